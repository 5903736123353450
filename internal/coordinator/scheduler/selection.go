package scheduler

import (
	"cmp"
	"slices"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

// sessionOverhead is the fixed cost of a session, in nonces.
const sessionOverhead = 8

func (t *Task) getCost() int { return t.NonceCount + sessionOverhead }

// startSessions starts one session for task, if enough parties can take it. After
// one fault it starts enough for one of them to avoid any second faulty party.
func (s *Scheduler) startSessions(now time.Time, task *Task, depleted *protocol.PartySet) (started []*Session) {
	candidates := s.listCandidates(now, task, depleted)
	if candidates.Count() < task.Threshold {
		return nil
	}
	cause := CauseRetry
	if !task.isStarted {
		cause, task.isStarted = CauseFirst, true
		s.budget.recordFirstSession(now, task)
	} else if len(task.sessions) > 0 {
		cause = CauseHedge
		if !s.chargeHedge(now, task) {
			return nil
		}
	}
	// common holds the parties that are in all new sessions.
	common := s.selectSigners(candidates, task.Threshold, 0, task.Group.getSigners())
	if task.Group != nil && cause == CauseFirst {
		task.Group.signers |= common
	}
	started = append(started, s.startSession(task, common, cause))
	// A task that is not due has time for a second hedge.
	if cause == CauseFirst || task.dueAt.IsZero() || (s.assessment.usable&^task.failedParties).Count() <= protocol.Quorum {
		return started
	}
	for {
		candidates &= s.listCandidates(now, task, new(protocol.PartySet))
		if candidates.Count() < task.Threshold {
			break
		}
		signers := s.selectSigners(candidates, task.Threshold, common, 0)
		if signers&common == common || !s.budget.chargeGuard(task) {
			break
		}
		started, common = append(started, s.startSession(task, signers, cause)), common&signers
	}
	return started
}

// listCandidates returns the parties that can take a session of task. A task without
// any session takes late parties too, since the others may withhold their nonces.
func (s *Scheduler) listCandidates(now time.Time, task *Task, depleted *protocol.PartySet) protocol.PartySet {
	candidates := s.available & task.Holders
	if task.NonceCount > 0 {
		candidates = s.removeDepleted(candidates, task.NonceCount, depleted)
	}
	if (candidates&s.assessment.usable&^task.failedParties).Count() < task.Threshold && !now.Before(task.retryAt) {
		task.failedParties = 0
	}
	candidates &^= task.failedParties
	if usable := candidates & s.assessment.usable; usable.Count() >= task.Threshold || len(task.sessions) > 0 {
		return usable
	}
	return candidates
}

// removeDepleted removes the parties that lack nonceCount nonces for this task or
// lacked them for an older one, which smaller tasks must not starve.
func (s *Scheduler) removeDepleted(candidates protocol.PartySet, nonceCount int, depleted *protocol.PartySet) protocol.PartySet {
	var lacking protocol.PartySet
	for id := protocol.PartyID(1); id <= protocol.PartyCount; id++ {
		if s.getParty(id).findDeepestPool(nonceCount) == nil {
			lacking = lacking.With(id)
		}
	}
	if nonceCount == 1 {
		return candidates &^ lacking
	}
	*depleted |= lacking
	return candidates &^ *depleted
}

// selectSigners returns count of candidates: first those outside avoided, then the
// preferred ones, those in shared, those within their credit, the least loaded and
// the least recently used.
func (s *Scheduler) selectSigners(candidates protocol.PartySet, count int, avoided, shared protocol.PartySet) protocol.PartySet {
	compareMembership := func(set protocol.PartySet, a, b protocol.PartyID) int {
		return (set & protocol.NewPartySet(a)).Count() - (set & protocol.NewPartySet(b)).Count()
	}
	members := candidates.ListMembers()
	var overLimit protocol.PartySet
	for _, id := range members {
		if p := s.getParty(id); p.load > p.credit {
			overLimit = overLimit.With(id)
		}
	}
	slices.SortStableFunc(members, func(a, b protocol.PartyID) int {
		return cmp.Or(
			compareMembership(avoided, a, b),
			compareMembership(s.assessment.preferred, b, a),
			compareMembership(shared, b, a),
			compareMembership(overLimit, a, b),
			cmp.Compare(s.getParty(a).load, s.getParty(b).load),
			cmp.Compare(s.getParty(a).lastSessionID, s.getParty(b).lastSessionID),
		)
	})
	return protocol.NewPartySet(members[:count]...)
}

func (s *Scheduler) startSession(task *Task, signers protocol.PartySet, cause Cause) *Session {
	s.lastSessionID++
	session := &Session{ID: s.lastSessionID, Task: task, Cause: cause, Signers: signers, pendingSigners: signers}
	for _, id := range signers.ListMembers() {
		member, job := s.getParty(id), Job{Party: id}
		if task.NonceCount > 0 {
			pool := member.findDeepestPool(task.NonceCount)
			job.PoolID, job.FirstSequence = pool.poolID, pool.next
			pool.next += uint64(task.NonceCount)
		}
		member.load, member.lastSessionID = member.load+task.getCost(), session.ID
		session.Jobs = append(session.Jobs, job)
	}
	s.sessions[session.ID], task.sessions = session, append(task.sessions, session)
	return session
}
