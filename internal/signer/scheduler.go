package signer

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/signer/gate"
	"github.com/purlane/custody/internal/signer/nonce"
)

// taskKind ascends from the most urgent kind of work to the least.
type taskKind int

const (
	taskSign taskKind = iota
	taskPrepare
	taskRefill
	taskNone
)

// priorityStep is how much more worker time an account must have used before
// another account's task of the next less urgent kind runs ahead of its own.
const priorityStep = 10 * time.Millisecond

// account is the pools, jobs and worker time of one submitter or party.
// scheduler.mutex guards it.
type account struct {
	name  string
	pools []*pool
	// newJobs wait to be prepared. The others have their evidence, and provenCheckpoints are prepared jobs for the log key.
	newJobs, provenJobs, provenCheckpoints []*job
	virtualTime                            time.Duration
	busySeconds, refusals                  prometheus.Counter
	// isolatedUntil follows the latest job that failed the gate's check.
	isolatedUntil time.Time
}

// scheduler owns the pools and jobs of one connection to the replica, and shares
// the workers among the accounts by start-time fair queueing. Its methods in
// jobs.go and pools.go require the mutex.
type scheduler struct {
	gate      *gate.Gate
	nonces    *nonce.Store
	sendEvent func(*wire.SignerEvent) // It must not block.
	logger    *slog.Logger
	metrics   *metrics
	// refusalLog limits the log lines that a faulty coordinator can cause.
	refusalLog rate.Sometimes
	// maxRefills keeps some workers free for jobs.
	maxRefills int
	limits     poolLimits

	mutex   sync.Mutex // guards the fields below
	hasWork sync.Cond
	// accounts outlive their pools, so reconnecting gains a coordinator nothing.
	accounts     []*account
	pools        map[uint64]*pool
	jobs         map[uint64]*job
	openJobBytes int
	virtualTime  time.Duration // the latest start time of a task
	refillCount  int
	isClosed     bool
	// isEvicted holds the IDs of the evicted pools that the relay has not closed yet.
	isEvicted map[uint64]bool
	// reservedPools are the last that lacked the nonces of a job, oldest first.
	reservedPools []*pool
	// smallJobs, with smallItemCount items, wait for batchTimer before they become newJobs. Some may have ended.
	smallJobs            []*job
	smallItemCount       int
	batchTimer           *time.Timer
	isSigningCheckpoints bool
}

func (s *Signer) newScheduler(workerCount int, sendEvent func(*wire.SignerEvent)) *scheduler {
	created := &scheduler{
		gate: s.gate, nonces: nonce.NewStore(nonceCapacity, s.signerKey), sendEvent: sendEvent, logger: s.logger, metrics: s.metrics,
		refusalLog: rate.Sometimes{Interval: time.Second}, maxRefills: max(1, workerCount*3/4),
		limits: defaultPoolLimits, pools: make(map[uint64]*pool), jobs: make(map[uint64]*job), isEvicted: make(map[uint64]bool),
	}
	created.hasWork.L = &created.mutex
	created.batchTimer = time.AfterFunc(math.MaxInt64, created.flushSmallJobs)
	return created
}

// handleCommand takes a command whose encoding has byteCount bytes. An error
// means that the relay is faulty.
func (s *scheduler) handleCommand(command *wire.SignerCommand, byteCount int) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer s.hasWork.Signal()
	switch body := command.Body.(type) {
	case *wire.SignerCommand_SetPool:
		return s.setPool(body.SetPool)
	case *wire.SignerCommand_ClosePool:
		s.closePool(body.ClosePool)
	case *wire.SignerCommand_Job:
		return s.openJob(body.Job, byteCount)
	case *wire.SignerCommand_Evidence:
		s.addEvidence(body.Evidence, byteCount)
	case *wire.SignerCommand_AbortJob:
		s.abortJob(body.AbortJob, errAborted)
	case *wire.SignerCommand_Discard:
		if nonces, err := s.takeNonces(body.Discard); err == nil {
			nonces.EraseNonces()
		}
	default:
		return errors.New("command has no known body")
	}
	return nil
}

// openAccount requires the mutex.
func (s *scheduler) openAccount(name string) (*account, error) {
	if index := slices.IndexFunc(s.accounts, func(a *account) bool { return a.name == name }); index >= 0 {
		return s.accounts[index], nil
	}
	if len(s.accounts) == maxPools {
		return nil, fmt.Errorf("account %q exceeds the limit of %d accounts", name, maxPools)
	}
	opened := &account{name: name, busySeconds: s.metrics.busySeconds.WithLabelValues(name), refusals: s.metrics.refusals.WithLabelValues(name)}
	s.accounts = append(s.accounts, opened)
	return opened, nil
}

// reclaimMemory ends the jobs whose deadline is before now, and evicts pools.
func (s *scheduler) reclaimMemory(now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for id, open := range s.jobs {
		if open.deadline.Before(now) {
			s.abortJob(id, errExpired)
		}
	}
	s.decayUse()
	s.evictPools()
	s.hasWork.Signal()
}

// stopWorkers makes runWorker return after its current task.
func (s *scheduler) stopWorkers() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	s.batchTimer.Stop()
	s.hasWork.Broadcast()
}

// runWorker runs tasks until stopWorkers is called or memory cannot be locked.
func (s *scheduler) runWorker() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for !s.isClosed {
		kind, err := s.runNextTask()
		if err != nil {
			return err
		}
		if kind == taskNone {
			s.hasWork.Wait()
		}
	}
	return nil
}

// runNextTask returns the kind of the task that it ran. It requires the mutex.
func (s *scheduler) runNextTask() (taskKind, error) {
	owner, kind := s.selectTask()
	switch kind {
	case taskSign:
		if s.canSignCheckpoints(owner) {
			s.signCheckpointBatch(owner)
		} else {
			s.signJob(owner)
		}
	case taskPrepare:
		s.prepareBatch(owner)
	case taskRefill:
		return kind, s.refillPool(owner)
	case taskNone:
	}
	return kind, nil
}

// selectTask returns the task with the least virtual start time. It requires the mutex.
func (s *scheduler) selectTask() (selected *account, selectedKind taskKind) {
	selectedKind = taskNone
	var selectedTime time.Duration
	canRefill := s.refillCount < s.maxRefills && s.nonces.CountAvailable() > 0
	for _, candidate := range s.accounts {
		kind := s.getMostUrgentKind(candidate, canRefill)
		if kind == taskNone {
			continue
		}
		// An idle account saves up just enough time for any of its tasks to go first.
		candidate.virtualTime = max(candidate.virtualTime, s.virtualTime-time.Duration(taskNone)*priorityStep)
		if startTime := candidate.virtualTime + time.Duration(kind)*priorityStep; selected == nil || startTime < selectedTime {
			selected, selectedKind, selectedTime = candidate, kind, startTime
		}
	}
	return selected, selectedKind
}

func (s *scheduler) canSignCheckpoints(owner *account) bool {
	return len(owner.provenCheckpoints) > 0 && !s.isSigningCheckpoints
}

func (s *scheduler) getMostUrgentKind(owner *account, canRefill bool) taskKind {
	switch {
	case len(owner.provenJobs) > 0 || s.canSignCheckpoints(owner):
		return taskSign
	case len(owner.newJobs) > 0:
		return taskPrepare
	case canRefill:
		if target, _ := s.selectRefill(owner); target != nil {
			return taskRefill
		}
	}
	return taskNone
}

// runUnlocked runs work without the mutex, and charges its duration to owner.
func (s *scheduler) runUnlocked(owner *account, work func()) {
	owner.chargeTime(s.measureUnlocked(owner, work))
}

func (a *account) chargeTime(duration time.Duration) {
	a.busySeconds.Add(duration.Seconds())
	a.virtualTime += duration
}

// measureUnlocked runs work, which starts at the virtual time of owner, without the mutex.
func (s *scheduler) measureUnlocked(owner *account, work func()) time.Duration {
	s.virtualTime = max(s.virtualTime, owner.virtualTime)
	if _, kind := s.selectTask(); kind != taskNone {
		s.hasWork.Signal()
	}
	s.mutex.Unlock()
	start := time.Now()
	work()
	duration := time.Since(start)
	s.mutex.Lock()
	return duration
}
