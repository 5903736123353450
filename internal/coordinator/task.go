package coordinator

import (
	"context"
	"slices"
	"time"

	"github.com/purlane/custody/internal/coordinator/scheduler"
	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
)

// Call is a submitted envelope whose jobs may precede its outcome.
type Call struct {
	ID uint64
	// Ordered is closed once the outcome is known.
	Ordered <-chan struct{}
	// Open submits the envelope on conn, unless it already has.
	Open func(id protocol.PartyID, conn *transport.Conn)
}

// Task is work for any Threshold of Holders.
type Task struct {
	// Call is nil for work that the parties can do at once.
	Call       *Call
	Holders    protocol.PartySet
	Threshold  int
	NonceCount int
	// IsNeeded, if set, is called after Call.Ordered is closed. False ends the task.
	IsNeeded func() bool
	// BeginSession returns the part of the job that all signers share. Calls may be
	// concurrent. commitments has NonceCount commitments of each signer.
	BeginSession func(signers protocol.PartySet, commitments [][]frost.Commitment) (*wire.Job, FinishSession)
}

// FinishSession checks the result of each signer, and keeps what the task needs.
// It runs on the goroutine of RunTask, after Call.Ordered is closed. A nil error
// ends the task, even if there are culprits.
type FinishSession func(results []*wire.JobResult) (culprits protocol.PartySet, err error)

// run is one running call of RunTask.
type run struct {
	*Task
	scheduled scheduler.Task
	sessions  map[uint64]*session
	// complete holds the sessions that have all results; signal announces them.
	complete []*session
	signal   chan struct{}
}

type session struct {
	*scheduler.Session
	run         *run
	startedAt   time.Time
	conns       []*transport.Conn
	commitments [][]frost.Commitment
	results     []*wire.JobResult
	// finish delivers the second result of BeginSession.
	finish chan FinishSession
}

// RunTask starts sessions until one succeeds or ctx ends.
func (c *Coordinator) RunTask(ctx context.Context, task *Task) error {
	current := &run{
		Task: task, sessions: make(map[uint64]*session), signal: make(chan struct{}, 1),
		scheduled: scheduler.Task{Holders: task.Holders, Threshold: task.Threshold, NonceCount: task.NonceCount},
	}
	c.stepScheduler(func(now time.Time) {
		c.runs[&current.scheduled] = current
		c.scheduler.AddTask(&current.scheduled)
		c.growPools(now, task.NonceCount)
	})
	defer c.removeRun(current)
	if task.Call != nil {
		select {
		case <-task.Call.Ordered:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	if task.IsNeeded != nil && !task.IsNeeded() {
		return nil
	}
	c.mutex.Lock()
	dueAt := time.Now()
	c.scheduler.MarkDue(dueAt, &current.scheduled)
	c.mutex.Unlock()
	for {
		select {
		case <-current.signal:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		c.mutex.Lock()
		complete := current.complete
		current.complete = nil
		c.mutex.Unlock()
		if slices.ContainsFunc(complete, c.finishSession) {
			c.metrics.observeTask(task, time.Since(dueAt))
			return nil
		}
	}
}

func (c *Coordinator) removeRun(finished *run) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.runs, &finished.scheduled)
	c.scheduler.RemoveTask(&finished.scheduled)
}

// openSession takes the commitments of a scheduled session. It requires the mutex.
func (c *Coordinator) openSession(scheduled *scheduler.Session) *session {
	s := &session{Session: scheduled, run: c.runs[scheduled.Task], results: make([]*wire.JobResult, len(scheduled.Jobs)), finish: make(chan FinishSession, 1)}
	for _, job := range s.Jobs {
		member := &c.links[job.Party-1]
		s.conns = append(s.conns, member.conn)
		if count := s.run.NonceCount; count > 0 {
			s.commitments = append(s.commitments, member.queues[job.PoolID].takeCommitments(count))
		}
	}
	s.run.sessions[s.ID], s.startedAt = s, time.Now()
	return s
}

func (c *Coordinator) sendSession(s *session) {
	c.metrics.countSession(s)
	c.arithmeticSlots <- struct{}{}
	job, finish := s.run.BeginSession(s.Signers, s.commitments)
	<-c.arithmeticSlots
	s.finish <- finish
	job.SessionId, job.Signers = s.ID, uint32(s.Signers)
	for i, member := range s.Jobs {
		if call := s.run.Call; call != nil {
			job.CallId = call.ID
			call.Open(member.Party, s.conns[i])
		}
		job.PoolId, job.FirstSequence = member.PoolID, member.FirstSequence
		s.conns[i].Send(&wire.ClientRequest{Body: &wire.ClientRequest_Job{Job: job}})
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.scheduler.MarkSent(time.Now(), s.Session)
}

func (c *Coordinator) handleResult(id protocol.PartyID, result *wire.JobResult) {
	if result.Refusal != "" {
		c.logger.Debug("party refused a job", "party", id.String(), "session", result.SessionId, "refusal", result.Refusal[:min(len(result.Refusal), 200)])
		defer wait.SendSignal(c.wake)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	scheduled, isComplete := c.scheduler.HandleResult(time.Now(), id, result.SessionId, result.Refusal != "")
	if scheduled == nil {
		return
	}
	s := c.runs[scheduled.Task].sessions[scheduled.ID]
	s.results[slices.IndexFunc(s.Jobs, func(job scheduler.Job) bool { return job.Party == id })] = result
	if isComplete {
		s.run.complete = append(s.run.complete, s)
		wait.SendSignal(s.run.signal)
	}
}

// finishSession reports whether a session that has all results succeeded.
func (c *Coordinator) finishSession(s *session) bool {
	culprits, err := (<-s.finish)(s.results)
	if culprits == 0 && err == nil {
		c.metrics.sessionSeconds.Observe(time.Since(s.startedAt).Seconds())
		return true
	}
	c.stepScheduler(func(now time.Time) {
		for _, id := range culprits.ListMembers() {
			if state, _ := c.scheduler.GetHealth(now, id); state != scheduler.Excluded {
				c.logger.Warn("party sent invalid data", "party", id.String(), "fault", scheduler.FaultInvalidShare, "error", err)
			}
			c.links[id-1].invalidResultCount++
			c.scheduler.ReportFault(now, id, scheduler.FaultInvalidShare)
		}
		if culprits == 0 {
			c.logger.Error("session failed without a culprit", "signers", s.Signers.String(), "error", err)
			culprits = s.Signers
		}
		if err != nil {
			c.scheduler.RejectSession(now, s.Session, culprits)
		}
	})
	return err == nil
}
