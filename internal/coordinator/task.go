package coordinator

import (
	"context"
	"time"

	"github.com/purlane/custody/internal/coordinator/scheduler"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
)

// TaskOptions describes work for any Threshold of Holders.
type TaskOptions struct {
	Holders   protocol.PartySet
	Threshold int
	// NonceCount is the number of nonces that each signer of a session spends.
	NonceCount int
	// Due is closed once the parties can answer. It is nil if they can at once.
	Due <-chan struct{}
	// Group may be nil.
	Group *scheduler.Group
}

// Task is work that needs one successful session. One goroutine calls its methods,
// and those of its sessions.
type Task struct {
	coordinator *Coordinator
	scheduled   scheduler.Task
	// due is nil once the task is due.
	due   <-chan struct{}
	dueAt time.Time
	// signal announces an addition to started or complete.
	signal chan struct{}
	// input is nil until a session is aggregated, and does not change after Close.
	input *aggregationInput

	// Coordinator.mutex guards the fields below.
	sessions map[uint64]*Session
	// started holds the sessions whose jobs are unsent, and complete those that have
	// all results and are not yet verified.
	started, complete []*Session
}

// EventKind says what the owner of a task must do next.
type EventKind int

// The kinds of event.
const (
	// EventDue reports once that TaskOptions.Due is closed.
	EventDue EventKind = iota
	// EventStarted requires a call of Session.SendJobs.
	EventStarted
	// EventComplete requires a call of Session.ReportVerdict. It never precedes EventDue.
	EventComplete
)

// StartTask schedules sessions until the caller closes the result.
func (c *Coordinator) StartTask(options TaskOptions) *Task {
	task := &Task{
		coordinator: c,
		scheduled:   scheduler.Task{Holders: options.Holders, Threshold: options.Threshold, NonceCount: options.NonceCount, Group: options.Group},
		due:         options.Due,
		signal:      make(chan struct{}, 1),
		sessions:    make(map[uint64]*Session),
	}
	c.stepScheduler(func(now time.Time) {
		c.tasks[&task.scheduled] = task
		c.scheduler.AddTask(&task.scheduled)
		c.growPools(now, options.NonceCount)
	})
	if task.due == nil {
		task.markDue()
	}
	return task
}

func (t *Task) markDue() {
	t.coordinator.stepScheduler(func(now time.Time) {
		t.due, t.dueAt = nil, now
		t.coordinator.scheduler.MarkDue(now, &t.scheduled)
	})
}

// WaitForEvent returns the next event and, except for EventDue, its session.
func (t *Task) WaitForEvent(ctx context.Context) (EventKind, *Session, error) {
	for ctx.Err() == nil {
		if kind, session := t.takeSession(); session != nil {
			return kind, session, nil
		}
		select {
		case <-t.due:
			t.markDue()
			return EventDue, nil, nil
		case <-t.signal:
		case <-ctx.Done():
		}
	}
	return 0, nil, context.Cause(ctx)
}

// takeSession prefers a complete session, which can make the started ones needless.
func (t *Task) takeSession() (kind EventKind, session *Session) {
	t.coordinator.mutex.Lock()
	defer t.coordinator.mutex.Unlock()
	if len(t.complete) > 0 && t.due == nil {
		session, t.complete = t.complete[0], t.complete[1:]
		return EventComplete, session
	}
	if len(t.started) > 0 {
		session, t.started = t.started[0], t.started[1:]
	}
	return EventStarted, session
}

// Close ends the task.
func (t *Task) Close() {
	c := t.coordinator
	c.mutex.Lock()
	delete(c.tasks, &t.scheduled)
	c.scheduler.RemoveTask(&t.scheduled)
	c.supersedeSessions(t)
	unsent := t.started
	c.mutex.Unlock()
	// A party refuses a job without a signing package, and replaces its nonces.
	for _, session := range unsent {
		session.SendJobs(&wire.Job{Kind: wire.Job_KIND_PAYOUTS, Positions: make([]uint32, t.scheduled.NonceCount)})
	}
}

// openSession takes the commitments of a scheduled session, and passes it to its
// task. It requires the mutex.
func (c *Coordinator) openSession(now time.Time, scheduled *scheduler.Session) {
	task := c.tasks[scheduled.Task]
	session := &Session{
		Signers:   scheduled.Signers,
		Results:   make([]*wire.JobResult, len(scheduled.Jobs)),
		task:      task,
		scheduled: scheduled,
		startedAt: now,
	}
	for _, job := range scheduled.Jobs {
		member := &c.links[job.Party-1]
		session.Conns[job.Party-1] = member.conn
		if count := scheduled.Task.NonceCount; count > 0 {
			session.commitments = append(session.commitments, member.queues[job.PoolID].takeCommitments(count))
		}
	}
	task.sessions[scheduled.ID] = session
	task.started = append(task.started, session)
	wait.SendSignal(task.signal)
}
