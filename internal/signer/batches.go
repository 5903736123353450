package signer

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/purlane/custody/internal/network/health"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/signer/gate"
)

// The arithmetic of a small job is mostly a fixed cost, and leaves the vector lanes empty. So the
// small jobs of all accounts are prepared in batches, and those for one checkpoint are signed in batches.
// The methods of this file require scheduler.mutex, except for flushSmallJobs.
const (
	// A job of fewer than smallJobSize payouts waits for up to batchDelay for others. Its evidence ends that wait.
	smallJobSize = 128
	batchDelay   = 8 * time.Millisecond
	// maxBatchSize payouts, or maxCheckpointBatchSize jobs for the log key, hold a worker for about 2 ms.
	maxBatchSize           = 256
	maxCheckpointBatchSize = 64
)

func (j *job) isSmall() bool {
	return j.request.GetKind() == wire.Job_KIND_PAYOUTS && j.itemCount < smallJobSize
}

// recordCheck takes the error of a job's check. An invalid package makes the gate check the whole batch
// again, at the expense of the other accounts. So each job of that account then runs alone for health.FaultWindow.
func (a *account) recordCheck(err error) {
	if err != nil && !errors.Is(err, gate.ErrNoShare) {
		a.isolatedUntil = time.Now().Add(health.FaultWindow)
	}
}

func (s *scheduler) queueNewJob(opened *job) {
	if !opened.isSmall() {
		opened.account.newJobs = append(opened.account.newJobs, opened)
		return
	}
	if len(s.smallJobs) == 0 {
		s.batchTimer.Reset(batchDelay)
	}
	s.smallJobs, s.smallItemCount = append(s.smallJobs, opened), s.smallItemCount+opened.itemCount
	if s.smallItemCount >= maxBatchSize {
		s.queueSmallJobs()
	}
}

// flushSmallJobs runs when batchTimer fires.
func (s *scheduler) flushSmallJobs() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.queueSmallJobs()
	s.hasWork.Signal()
}

func (s *scheduler) queueSmallJobs() {
	for _, waiting := range s.smallJobs {
		if s.jobs[waiting.id] == waiting && waiting.evidence == nil {
			waiting.account.newJobs = append(waiting.account.newJobs, waiting)
		}
	}
	s.smallJobs, s.smallItemCount = nil, 0
	s.batchTimer.Stop()
}

// takeBatch removes the first job from owner's queue, and then the matching ones from the queues of all accounts,
// until it has maxSize items. The jobs of an isolated account are in no batch with others.
func (s *scheduler) takeBatch(owner *account, getQueue func(*account) *[]*job, maxSize int, isMatch func(first, other *job) bool) []*job {
	queue := getQueue(owner)
	first := (*queue)[0]
	(*queue)[0], *queue = nil, (*queue)[1:]
	batch, size := []*job{first}, first.itemCount
	now := time.Now()
	if now.Before(owner.isolatedUntil) {
		return batch
	}
	takeMatches := func(source *account) {
		if now.Before(source.isolatedUntil) {
			return
		}
		*getQueue(source) = slices.DeleteFunc(*getQueue(source), func(other *job) bool {
			if size >= maxSize || !isMatch(first, other) {
				return false
			}
			batch, size = append(batch, other), size+other.itemCount
			return true
		})
	}
	takeMatches(owner)
	for i := 0; i < len(s.accounts) && size < maxSize; i++ {
		takeMatches(s.accounts[i])
	}
	return batch
}

func (s *scheduler) prepareBatch(owner *account) {
	isMatch := func(first, other *job) bool { return first.isSmall() && other.isSmall() }
	for _, proven := range s.prepareJobs(s.takeBatch(owner, func(a *account) *[]*job { return &a.newJobs }, maxBatchSize, isMatch)) {
		proven.queueProven()
	}
}

// signCheckpointBatch runs on one worker at a time, so that the other jobs of a checkpoint collect meanwhile.
// A batch has only one tree head, so no account can make the others wait for the cosignatures of many.
func (s *scheduler) signCheckpointBatch(owner *account) {
	targets := s.takeBatch(owner, func(a *account) *[]*job { return &a.provenCheckpoints }, maxCheckpointBatchSize, func(first, other *job) bool {
		expected, actual := first.evidence.Checkpoint, other.evidence.Checkpoint
		return actual.GetSize() == expected.GetSize() && bytes.Equal(actual.GetRoot(), expected.GetRoot())
	})
	jobs := make([]gate.CheckpointJob, len(targets))
	for i, target := range targets {
		jobs[i] = gate.CheckpointJob{Job: target.prepared, Checkpoint: target.evidence.Checkpoint, Nonces: target.nonces}
	}
	var shares [][]byte
	var errs []error
	s.isSigningCheckpoints = true
	s.runBatch(targets, func() { shares, errs = s.gate.SignCheckpoints(jobs...) })
	s.isSigningCheckpoints = false
	for i, target := range targets {
		target.account.recordCheck(errs[i])
		s.endJob(target, shares[i], errs[i])
	}
}

// runBatch runs work without the mutex, and divides its duration among the accounts of targets by their items.
func (s *scheduler) runBatch(targets []*job, work func()) {
	itemCount := 0
	for _, target := range targets {
		itemCount += target.itemCount
	}
	duration := s.measureUnlocked(targets[0].account, work)
	for _, target := range targets {
		target.account.chargeTime(duration * time.Duration(target.itemCount) / time.Duration(itemCount))
	}
}
