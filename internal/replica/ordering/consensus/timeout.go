package consensus

import (
	"time"

	"github.com/purlane/custody/internal/protocol"
)

const (
	// timeoutMargin, plus three one-way delays, is the leader timeout. It absorbs the
	// block interval, scheduling and fsyncs. A faulty leader can add nearly this
	// margin and one delay to every envelope without being replaced.
	timeoutMargin = 50 * time.Millisecond
	// maxMarginBackoff bounds the doublings of the margin. Two faulty leaders in a
	// row then cost under 2 s at a round trip of 80 ms.
	maxMarginBackoff = 3
	// marginBackoffWindow is how long a replaced leader counts towards the doublings.
	marginBackoffWindow = time.Minute
	// maxStallBackoff is the number of doublings of the whole timeout while terms
	// finalize nothing.
	maxStallBackoff = 5
)

// timing is the state behind the leader timeout. It affects latency, never safety.
type timing struct {
	roundTrip time.Duration
	// dueAt is the time since which this party expects a finalization. It may be
	// in the future.
	dueAt instant
	// observingSince is when this party first could vote or came out of a pause.
	// Earlier time counts against no peer.
	observingSince   instant
	hasStartedVoting bool
	// pauseEndedAt is when the host last ran again after missing a deadline, or zero.
	pauseEndedAt instant

	termsSinceFinalization int
	// countedUntil holds, at index i-1, the end of the window that began when party i
	// was last replaced for a timeout although it was running.
	countedUntil [protocol.PartyCount]instant
}

// detectPause notes that the host was not running at the deadline. It restarts the
// timeout only once for each due time, or a slow host would never time out.
func (c *Core) detectPause() {
	t, lateness := &c.timing, c.now-c.deadline
	if lateness <= timeoutMargin {
		return
	}
	t.pauseEndedAt = c.now
	if t.observingSince < t.dueAt {
		t.observingSince = c.now
	}
	if lateness >= time.Duration(c.limits.blockWindow)*c.limits.blockInterval {
		c.restartCatchUp()
	}
}

func (c *Core) updateDueTime() {
	t := &c.timing
	// Like an envelope, the heartbeat is due one delay after its proposal.
	t.dueAt = c.finalizedAt + heartbeatInterval + t.roundTrip/2
	if GetTerm(c.finalizedView) < c.getTerm() {
		t.dueAt = min(t.dueAt, c.term.enteredAt)
	}
	if readyAt, ok := c.payloads.GetWaitingSince(); ok {
		t.dueAt = min(t.dueAt, readyAt.Sub(c.start))
	}
	if !t.hasStartedVoting && c.mayVote() {
		t.observingSince, t.hasStartedVoting = c.now, true
	}
	t.dueAt = max(t.dueAt, t.observingSince)
}

func (c *Core) computeTimeout(marginBackoffLimit int) time.Duration {
	t := &c.timing
	replacedCount := 0
	for _, until := range t.countedUntil {
		if c.now < until {
			replacedCount++
		}
	}
	// Faulty leaders explain two replaced parties, and two terms without a finalization.
	marginBackoff := min(max(replacedCount-protocol.MaxFaulty, 0), marginBackoffLimit)
	stallBackoff := min(max(t.termsSinceFinalization-protocol.MaxFaulty, 0), maxStallBackoff)
	threeDelays := t.roundTrip * 3 / 2
	return max(threeDelays+timeoutMargin<<marginBackoff, (threeDelays+timeoutMargin)<<stallBackoff)
}

// getLeaderTimeout returns the time that a due finalization may take.
func (c *Core) getLeaderTimeout() time.Duration { return c.computeTimeout(maxMarginBackoff) }

// getSilenceTimeout returns the timeout for a leader that sends nothing at all.
// It backs off less, because load delays a finalization more than a probe.
func (c *Core) getSilenceTimeout() time.Duration { return c.computeTimeout(1) }

// countTermChange is called just before this party leaves its term. If it has timed
// out on a leader that is running, its timeout may be too short for the present load.
func (c *Core) countTermChange() {
	t := &c.timing
	leader := GetLeader(c.certifiedView)
	if t.termsSinceFinalization == 0 && c.term.hasTimedOut && c.isAvailable(leader) {
		t.countedUntil[leader-1] = c.now + marginBackoffWindow
	}
	t.termsSinceFinalization++
}

func (c *Core) isLeaderSuspected() bool {
	leader := GetLeader(c.certifiedView)
	if leader == 0 || c.term.hasInvalidProposal || leader != c.self && !c.isReachable(leader) {
		return true
	}
	// A leader stops voting for a moment if one finalization delivers more blocks than
	// its store may lag. Replacing it then could repeat at the start of every term.
	if leader != c.self && !c.isVoting(leader) && c.hasReached(c.timing.dueAt) {
		return true
	}
	isLate := c.hasReached(max(c.timing.dueAt, c.term.enteredAt)+c.getLeaderTimeout()) ||
		leader != c.self && c.hasReached(c.getSilenceStart(leader)+c.getSilenceTimeout())
	c.term.hasTimedOut = c.term.hasTimedOut || isLate
	return isLate
}

// getSilenceStart returns the time since which peer has sent nothing although a
// finalization is due.
func (c *Core) getSilenceStart(peer protocol.PartyID) instant {
	return max(c.timing.dueAt, c.peers[peer].heardAt)
}

// isSilent reports whether peer has missed the probes that a running party sends
// while a finalization is overdue.
func (c *Core) isSilent(peer protocol.PartyID) bool {
	return c.now >= c.getSilenceStart(peer)+c.getSilenceTimeout()*3/4
}

// isAvailable reports whether party could lead now. It has no memory of faults.
func (c *Core) isAvailable(party protocol.PartyID) bool {
	if party == c.self {
		return c.mayVote()
	}
	return c.isVoting(party) && !c.isSilent(party)
}
