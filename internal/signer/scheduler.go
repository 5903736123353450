package signer

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
)

// refillHandicap is how much more worker time a coordinator with a waiting job
// must have used before another coordinator's refill runs ahead of that job.
const refillHandicap = 20 * time.Millisecond

// account is one coordinator's pool, queue and use of the workers. All but the
// pool outlive the connection, so reconnecting gains a coordinator nothing.
type account struct {
	coordinator protocol.PartyID
	pool        *pool // nil while the coordinator is not connected
	jobs        []queuedJob
	queuedBytes int
	virtualTime time.Duration
	waste       wasteLimiter
	signed      signedIndexes
	// lastNewTime is when a new entry was last signed.
	lastNewTime time.Time
	// resumeTimer is not nil while refills are paused.
	resumeTimer *time.Timer
}

type queuedJob struct {
	job  *wire.SignerJob
	size int
}

// task is a job or, if job is nil, a refill of pool.
type task struct {
	account *account
	job     *wire.SignerJob
	pool    *pool
	// nonceErr is why the job's nonces are not in the worker's workspace.
	nonceErr error
}

// scheduler owns the pools of one connection to the replica, and shares the
// workers among the coordinators by start-time fair queueing.
type scheduler struct {
	// maxRefills keeps half of the workers free for jobs.
	maxRefills int

	mutex       sync.Mutex // guards the fields below, with the pools
	hasWork     sync.Cond
	accounts    [protocol.PartyCount]account
	virtualTime time.Duration // the latest start time of a task
	refillCount int
	isClosed    bool
}

func newScheduler(workerCount int) *scheduler {
	s := &scheduler{maxRefills: (workerCount + 1) / 2}
	s.hasWork.L = &s.mutex
	for i := range s.accounts {
		s.accounts[i].coordinator = protocol.PartyID(i + 1)
	}
	return s
}

// replacePool erases the coordinator's pool and installs next, which may be nil.
func (s *scheduler) replacePool(coordinator protocol.PartyID, next *pool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	account := &s.accounts[coordinator-1]
	if account.pool != nil {
		s.chargeWaste(account, int(account.pool.end-account.pool.oldest+account.pool.reservedCount))
		account.pool.nonces.release()
	}
	account.pool = next
	s.hasWork.Signal()
}

// close erases all pools and ends the workers.
func (s *scheduler) close() {
	for _, coordinator := range protocol.AllParties.Members() {
		s.replacePool(coordinator, nil)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	s.hasWork.Broadcast()
}

// enqueueJob queues a job whose encoding has size bytes.
func (s *scheduler) enqueueJob(coordinator protocol.PartyID, job *wire.SignerJob, size int) error {
	if job.Request == nil || len(job.Request.Indexes) > wire.MaxSigningItems {
		return fmt.Errorf("job %d has no request, or more than %d indexes", job.Id, wire.MaxSigningItems)
	}
	// size bounds the decoded job only if its lists are short.
	cosignatureCount := len(job.Request.Checkpoint.GetCosignatures())
	entryCount := max(len(job.Entries.GetEntries()), len(job.Entries.GetAttachments()))
	if cosignatureCount > protocol.PartyCount || entryCount > wire.MaxSigningItems {
		return fmt.Errorf("job %d has %d cosignatures and %d entries or attachments, the limits are %d and %d",
			job.Id, cosignatureCount, entryCount, protocol.PartyCount, wire.MaxSigningItems)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	account := &s.accounts[coordinator-1]
	if len(account.jobs) >= wire.MaxPoolJobs || account.queuedBytes+size > wire.MaxPoolJobBytes {
		return fmt.Errorf("the queue of %s is full with %d jobs of %d bytes", coordinator, len(account.jobs), account.queuedBytes)
	}
	account.jobs = append(account.jobs, queuedJob{job, size})
	account.queuedBytes += size
	s.hasWork.Signal()
	return nil
}

// takeTask waits for the next task. For a job it also moves the nonces from the
// pool into space, before anything about the job is verified, so that each
// nonce reaches at most one job. It returns false once the scheduler is closed.
func (s *scheduler) takeTask(space *workspace) (task, bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	account := s.selectAccount()
	for ; account == nil && !s.isClosed; account = s.selectAccount() {
		s.hasWork.Wait()
	}
	if s.isClosed {
		return task{}, false
	}
	s.hasWork.Signal() // Another worker looks for further work.
	// An idle account saves up no more time than the handicap.
	account.virtualTime = max(account.virtualTime, s.virtualTime-refillHandicap)
	s.virtualTime = max(s.virtualTime, account.virtualTime)

	next := task{account: account, pool: account.pool}
	if len(account.jobs) == 0 {
		s.refillCount++
		next.pool.reservedCount += refillSize
		return next, true
	}
	next.job = account.jobs[0].job
	account.queuedBytes -= account.jobs[0].size
	account.jobs[0], account.jobs = queuedJob{}, account.jobs[1:]
	if request := next.job.Request; next.pool == nil || next.pool.id != request.PoolId {
		next.nonceErr = fmt.Errorf("pool %d is not a pool of %s", request.PoolId, account.coordinator)
	} else {
		next.nonceErr = next.pool.takeNonces(request.FirstSequence, space.nonces[:request.CountNonces()])
	}
	return next, true
}

// selectAccount returns the account with work and the least virtual time.
func (s *scheduler) selectAccount() *account {
	var selected *account
	var selectedTime time.Duration
	for i := range s.accounts {
		account := &s.accounts[i]
		startTime := account.virtualTime
		if len(account.jobs) == 0 {
			if account.pool == nil || account.resumeTimer != nil || !account.pool.hasRoomForRefill() || s.refillCount >= s.maxRefills {
				continue
			}
			startTime += refillHandicap
		}
		if selected == nil || startTime < selectedTime {
			selected, selectedTime = account, startTime
		}
	}
	return selected
}

// chargeWaste adds nonceCount to the account's waste. It requires the mutex.
func (s *scheduler) chargeWaste(account *account, nonceCount int) {
	account.waste.addWaste(time.Now(), nonceCount)
	if account.resumeTimer == nil {
		s.updateRefillPause(account)
	}
}

// chargeRepeats charges the signed indexes that are not new, while another
// coordinator is active. Each new index offsets one, which covers hedges and
// client retries at any rate. It requires the mutex.
func (s *scheduler) chargeRepeats(account *account, indexes []uint64) {
	now := time.Now()
	newCount := account.signed.recordIndexes(indexes)
	if newCount > 0 {
		account.lastNewTime = now
	}
	wasteCount := -newCount
	for i := range s.accounts {
		if other := &s.accounts[i]; other != account && now.Sub(other.lastNewTime) < activityTimeout {
			wasteCount += len(indexes) - newCount
			break
		}
	}
	s.chargeWaste(account, wasteCount)
}

// updateRefillPause pauses the refills of account until its waste is within the
// limit, or resumes them. It requires the mutex.
func (s *scheduler) updateRefillPause(account *account) {
	delay := account.waste.getRefillDelay(time.Now())
	if delay == 0 {
		account.resumeTimer = nil
		s.hasWork.Signal()
		return
	}
	account.resumeTimer = time.AfterFunc(delay, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.updateRefillPause(account)
	})
}

// finishJob charges the job's duration and waste to its coordinator. jobErr is
// the cause of a refusal; a share that the signer lacks is not charged as waste.
func (s *scheduler) finishJob(finished task, duration time.Duration, jobErr error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	finished.account.virtualTime += duration
	if jobErr == nil {
		s.chargeRepeats(finished.account, finished.job.Request.Indexes)
	} else if !errors.Is(jobErr, errNoShare) {
		s.chargeWaste(finished.account, finished.job.Request.CountNonces())
	}
}

// finishRefill charges the refill's duration and, unless its pool is gone, adds
// the nonces in space to it. It calls announce with their first sequence number
// under the lock, so that announcements are in order. It zeroes those in space.
func (s *scheduler) finishRefill(finished task, duration time.Duration, space *workspace, announce func(firstSequence uint64)) {
	nonces := space.nonces[:refillSize]
	defer clear(nonces)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.refillCount--
	finished.account.virtualTime += duration
	if finished.account.pool == finished.pool {
		announce(finished.pool.addNonces(nonces))
	}
}
