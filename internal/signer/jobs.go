package signer

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/signer/gate"
	"github.com/purlane/custody/internal/signer/nonce"
)

// jobTimeout bounds the wait for evidence. A correct relay aborts a job sooner.
const jobTimeout = 30 * time.Second

var (
	errAborted = errors.New("the relay aborted the job")
	errExpired = fmt.Errorf("the job got no evidence within %v", jobTimeout)
)

// job holds its nonces from its arrival to its result. scheduler.mutex guards it.
type job struct {
	id        uint64
	account   *account
	nonces    *nonce.Batch
	itemCount int
	deadline  time.Time
	byteCount int // of the encoded request and evidence
	// request is nil once a worker has started to prepare it.
	request  *wire.SignerJob
	prepared *gate.Job
	evidence *wire.JobEvidence
}

// openJob takes the nonces before anything else about the job is checked, so
// that each nonce reaches at most one signing package.
func (s *scheduler) openJob(request *wire.SignerJob, byteCount int) error {
	if s.jobs[request.Id] != nil {
		return fmt.Errorf("job %d is already open", request.Id)
	}
	nonces, err := s.takeNonces(request.Nonces)
	source := s.pools[request.Nonces.GetPoolId()]
	if err != nil {
		if source != nil {
			s.recordRefusal(source.account, err)
		}
		s.sendResult(request.Id, nil, err)
		return nil
	}
	opened := &job{id: request.Id, account: source.account, nonces: nonces, itemCount: int(request.Nonces.Count), deadline: time.Now().Add(jobTimeout), request: request}
	s.jobs[opened.id] = opened
	if s.chargeMessage(opened, byteCount, len(request.Messages) <= int(request.Nonces.Count)) {
		s.queueNewJob(opened)
	}
	return nil
}

// addEvidence ignores a job that has ended or has its evidence.
func (s *scheduler) addEvidence(evidence *wire.JobEvidence, byteCount int) {
	target := s.jobs[evidence.JobId]
	if target == nil || target.evidence != nil {
		return
	}
	hasShortLists := len(evidence.Entries) <= len(evidence.Indexes) && len(evidence.Indexes) <= wire.MaxSigningItems &&
		len(evidence.Checkpoint.GetCosignatures()) <= protocol.PartyCount
	if !s.chargeMessage(target, byteCount, hasShortLists) {
		return
	}
	target.evidence = evidence
	if isPreparing := target.request == nil && target.prepared == nil; !isPreparing {
		target.removeFromNewJobs()
		target.queueProven()
	}
}

// chargeMessage counts a message of byteCount bytes that the job retains, or
// refuses the job. If the lists are short, the frame and its decoded fields take at most twice byteCount.
func (s *scheduler) chargeMessage(target *job, byteCount int, hasShortLists bool) bool {
	target.byteCount += byteCount
	s.openJobBytes += byteCount
	switch {
	case !hasShortLists:
		s.endJob(target, nil, errors.New("the job has too many messages, entries or cosignatures"))
	case s.openJobBytes > wire.MaxOpenJobBytes:
		s.endJob(target, nil, fmt.Errorf("open jobs have more than %d bytes", wire.MaxOpenJobBytes))
	default:
		return true
	}
	return false
}

// abortJob ends a job that has no evidence. One that has is about to end anyway.
func (s *scheduler) abortJob(id uint64, cause error) {
	if target := s.jobs[id]; target != nil && target.evidence == nil {
		s.endJob(target, nil, cause)
	}
}

func (j *job) removeFromNewJobs() {
	if j.request != nil {
		j.account.newJobs = slices.DeleteFunc(j.account.newJobs, func(other *job) bool { return other == j })
	}
}

// queueProven takes a job that has its evidence, and that no worker has.
func (j *job) queueProven() {
	if j.prepared != nil && j.prepared.IsCheckpoint() {
		j.account.provenCheckpoints = append(j.account.provenCheckpoints, j)
	} else {
		j.account.provenJobs = append(j.account.provenJobs, j)
	}
}

// prepareJobs releases the mutex meanwhile. It returns those of targets that now have their evidence too.
func (s *scheduler) prepareJobs(targets []*job) (proven []*job) {
	requests := make([]*wire.SignerJob, len(targets))
	for i, target := range targets {
		requests[i], target.request = target.request, nil
	}
	var prepared []*gate.Job
	var errs []error
	s.runBatch(targets, func() { prepared, errs = s.gate.PrepareJobs(requests...) })
	for i, target := range targets {
		target.prepared = prepared[i]
		target.account.recordCheck(errs[i])
		switch {
		case s.jobs[target.id] != target:
		case errs[i] != nil:
			s.endJob(target, nil, errs[i])
		case target.evidence != nil:
			proven = append(proven, target)
		}
	}
	return proven
}

// signJob takes the account's first proven job, and prepares it if necessary. It releases the mutex for both steps.
func (s *scheduler) signJob(owner *account) {
	target := owner.provenJobs[0]
	owner.provenJobs[0], owner.provenJobs = nil, owner.provenJobs[1:]
	if target.request != nil && len(s.prepareJobs([]*job{target})) == 0 {
		return
	}
	var shares []byte
	var err error
	s.runUnlocked(owner, func() { shares, err = s.gate.SignJob(target.prepared, target.evidence, target.nonces) })
	s.endJob(target, shares, err)
}

// endJob erases the job's nonces, if the gate has not, and then sends its result.
func (s *scheduler) endJob(target *job, shares []byte, refusal error) {
	target.nonces.EraseNonces()
	target.removeFromNewJobs()
	delete(s.jobs, target.id)
	s.openJobBytes -= target.byteCount
	s.sendResult(target.id, shares, refusal)
	s.metrics.shares.Add(float64(len(shares) / frost.ShareSize))
	if refusal != nil && !errors.Is(refusal, errAborted) {
		s.recordRefusal(target.account, refusal)
	}
}

func (s *scheduler) sendResult(jobID uint64, shares []byte, refusal error) {
	result := &wire.SignerResult{JobId: jobID, Shares: shares}
	if refusal != nil {
		result.Refusal = fmt.Sprintf("%.200s", refusal)
	}
	s.sendEvent(&wire.SignerEvent{Body: &wire.SignerEvent_Result{Result: result}})
}

func (s *scheduler) recordRefusal(owner *account, refusal error) {
	owner.refusals.Inc()
	level := slog.LevelWarn
	if errors.Is(refusal, gate.ErrNoShare) {
		level = slog.LevelInfo
	}
	s.refusalLog.Do(func() {
		s.logger.Log(context.Background(), level, "refused to sign", "coordinator", owner.name, "error", refusal)
	})
}
