package scheduler

import (
	"slices"
	"time"

	"github.com/purlane/custody/internal/network/health"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
)

const (
	// inspectionInterval is the resolution at which late jobs are noticed.
	inspectionInterval = 4 * time.Millisecond
	// A task that too many parties have refused asks them again after a backoff.
	maxRetryDelay = 500 * time.Millisecond
)

// Task is work that any Threshold of Holders can do. The host sets the exported
// fields.
type Task struct {
	Holders   protocol.PartySet
	Threshold int
	// NonceCount is the number of nonces that each member of a session spends.
	NonceCount int
	// Group is nil, or shared by the tasks whose results are needed together.
	Group *Group

	// dueAt is zero until the members can answer.
	dueAt     time.Time
	isRemoved bool
	isStarted bool
	// sessions holds those that can still succeed.
	sessions []*Session
	// failedParties get no session of this task before retryAt.
	failedParties protocol.PartySet
	retryAt       time.Time
	backoff       wait.Backoff
	// earlyRefusers have refused before dueAt. That is correct if the outcome leaves nothing to
	// sign, so it counts as a fault only once other parties have done the task.
	earlyRefusers protocol.PartySet
}

// Group makes the first sessions of its tasks choose the same parties. A receipt so waits for five, and not for all seven.
type Group struct{ signers protocol.PartySet }

func (g *Group) getSigners() protocol.PartySet {
	if g == nil {
		return 0
	}
	return g.signers
}

// Cause says why a session was started.
type Cause string

// The causes of a session.
const (
	CauseFirst Cause = "first"
	// CauseHedge means that every running session waits for a late party.
	CauseHedge Cause = "hedge"
	// CauseRetry means that every earlier session has failed.
	CauseRetry Cause = "retry"
)

// Session is one attempt at a task. Its exported fields do not change.
type Session struct {
	ID      uint64
	Task    *Task
	Cause   Cause
	Signers protocol.PartySet
	// Jobs ascend by party.
	Jobs []Job

	sentAt         time.Time
	pendingSigners protocol.PartySet
}

// Job names the nonces of one member. PoolID is 0 if the task needs none.
type Job struct {
	Party                 protocol.PartyID
	PoolID, FirstSequence uint64
}

// getAge returns the time since the members could start to answer.
func (s *Session) getAge(now time.Time) time.Duration {
	if s.sentAt.IsZero() || s.Task.dueAt.IsZero() {
		return 0
	}
	return min(now.Sub(s.sentAt), now.Sub(s.Task.dueAt))
}

// Output is the work that the host must carry out.
type Output struct {
	// NeededNonceCount is the largest NonceCount of the tasks that needed a session, whether or not they got one.
	NeededNonceCount int
	// The host sends the jobs of each of Sessions, even if its task is removed
	// meanwhile, and then calls MarkSent.
	Sessions []*Session
	Faults   []Fault
	// Deadline is when the host must call Schedule again, or zero.
	Deadline time.Time
}

// Scheduler is not safe for concurrent use.
type Scheduler struct {
	parties [protocol.PartyCount]party
	// tasks are in the order of their arrival.
	tasks []*Task
	// sessions holds, by ID, those with pending signers.
	sessions      map[uint64]*Session
	lastSessionID uint64
	budget        hedgeBudget
	faults        []Fault

	available protocol.PartySet
	// inspectedAt is when assessment was made.
	inspectedAt time.Time
	assessment  assessment
}

// New returns a scheduler to which no party is available.
func New() *Scheduler {
	return &Scheduler{sessions: make(map[uint64]*Session)}
}

// AddTask queues task. Its first session starts as soon as there are nonces.
func (s *Scheduler) AddTask(task *Task) {
	task.backoff = wait.Backoff{Min: health.MinRetryDelay, Max: maxRetryDelay}
	s.tasks = append(s.tasks, task)
}

// MarkDue starts timing the members of task: its requests are now in the log. The host then calls Schedule.
func (s *Scheduler) MarkDue(now time.Time, task *Task) { task.dueAt = now }

// RemoveTask ends a task that is finished or abandoned. If it was due, its pending
// signers still owe their results.
func (s *Scheduler) RemoveTask(task *Task) { task.isRemoved, task.sessions = true, nil }

// MarkSent records that the jobs of session are on their way.
func (s *Scheduler) MarkSent(now time.Time, session *Session) { session.sentAt = now }

// HandleResult records a party's result. It returns the session if that can still
// succeed, and whether it now has all results. The host then calls RemoveTask or
// RejectSession.
func (s *Scheduler) HandleResult(now time.Time, id protocol.PartyID, sessionID uint64, isRefusal bool) (session *Session, isComplete bool) {
	session = s.sessions[sessionID]
	if session == nil || !session.pendingSigners.Contains(id) {
		return nil, false
	}
	s.settleJob(session, id)
	if age := session.getAge(now); age > 0 && !isRefusal {
		// The estimate follows a growing queue, but not the results that collect during a pause.
		if age <= 2*s.assessment.slack {
			s.getParty(id).addLagSample(now, age)
		}
		if age > s.assessment.slack && !s.assessment.usable.Contains(id) {
			s.getParty(id).ejection.Eject(now, max(lateEjectionFactor*age, minEjection))
		}
		if state, _ := s.GetHealth(now, id); state == Healthy {
			s.getParty(id).credit += session.Task.getCost()
		}
	}
	task := session.Task
	if !slices.Contains(task.sessions, session) {
		return nil, false
	}
	if isRefusal {
		if task.dueAt.IsZero() {
			task.earlyRefusers = task.earlyRefusers.With(id)
		} else {
			s.ReportFault(now, id, FaultRefusal)
		}
		s.RejectSession(now, session, protocol.NewPartySet(id))
		return nil, false
	}
	if session.pendingSigners != 0 {
		return session, false
	}
	for _, refuser := range task.earlyRefusers.ListMembers() {
		s.ReportFault(now, refuser, FaultRefusal)
	}
	task.earlyRefusers = 0
	return session, true
}

// IsSessionPending reports whether a result of the session is still expected.
func (s *Scheduler) IsSessionPending(sessionID uint64) bool { return s.sessions[sessionID] != nil }

func (s *Scheduler) settleJob(session *Session, id protocol.PartyID) {
	s.getParty(id).load -= session.Task.getCost()
	session.pendingSigners = session.pendingSigners.Without(id)
	if session.pendingSigners == 0 {
		delete(s.sessions, session.ID)
	}
}

// RejectSession ends a session that cannot succeed. The task's next sessions
// leave out failedParties.
func (s *Scheduler) RejectSession(now time.Time, session *Session, failedParties protocol.PartySet) {
	task := session.Task
	task.sessions = slices.DeleteFunc(task.sessions, func(other *Session) bool { return other == session })
	if task.failedParties == 0 {
		task.retryAt = now.Add(task.backoff.NextDelay())
	}
	task.failedParties |= failedParties
}

// Schedule starts a session for each task that has none with a prospect of
// finishing in time.
func (s *Scheduler) Schedule(now time.Time) Output {
	if now.Sub(s.inspectedAt) >= inspectionInterval {
		s.inspectParties(now)
	}
	s.tasks = slices.DeleteFunc(s.tasks, func(task *Task) bool { return task.isRemoved })
	var output Output
	// The parties that lack nonces for one task keep the rest for it.
	var depleted protocol.PartySet
	for _, task := range s.tasks {
		if s.isBlocked(now, task) {
			output.NeededNonceCount = max(output.NeededNonceCount, task.NonceCount)
			output.Sessions = append(output.Sessions, s.startSessions(now, task, &depleted)...)
		}
		// No job can become late before its task is due.
		if !task.dueAt.IsZero() || s.isBlocked(now, task) {
			output.Deadline = s.inspectedAt.Add(inspectionInterval)
		}
	}
	output.Faults, s.faults = s.faults, nil
	return output
}

// isBlocked reports whether each of the task's sessions, if any, waits for a
// party that is failing or late.
func (s *Scheduler) isBlocked(now time.Time, task *Task) bool {
	for _, session := range task.sessions {
		isLate := session.pendingSigners&^s.assessment.usable != 0 && session.getAge(now) > s.assessment.slack
		if !isLate && session.pendingSigners&s.assessment.failing == 0 {
			return false
		}
	}
	return true
}
