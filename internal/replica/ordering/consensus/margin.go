package consensus

import (
	"math"
	"time"

	"github.com/purlane/custody/internal/network/health"
	"github.com/purlane/custody/internal/protocol"
)

const (
	// responseTimeFactor is the number of response times in a margin. A finalization waits for
	// the quorum three times, and each time for a paused host too.
	responseTimeFactor = 5
	// expectedResponseTime is the highest response time of a quorum that is not slow.
	expectedResponseTime = keepaliveInterval * 6 / 5
	// marginHalfLife is the time in which a raised margin decays by half. A shorter one replaces
	// more leaders on starved hosts, and a longer one gives faulty leaders more time afterwards.
	marginHalfLife = 4 * time.Second
	// maxProgressMargin bounds the margin that timeouts give while one of the last two terms has
	// finalized a block. Three failed leaders then cost under 2 s at a round trip of 90 ms.
	maxProgressMargin = 7 * timeoutMargin
	// maxMargin exceeds a finalization on disks whose fsync takes a second.
	maxMargin = 4 * health.ResponseTimeout
)

// marginEstimator raises the margin of the leader timeout while the quorum is slow. It measures
// the response time: how long it takes until four voting peers have each sent a message, while
// a finalization is due. A party has four honest peers, which send keepalives whatever the
// leader and their disks do, so two faulty parties cannot make that time longer than those take.
// They can while one of the four does not vote, so that part of the margin ends when a peer starts to vote.
type marginEstimator struct {
	// margin and verifiedMargin have decayed until decayedAt. For verifiedMargin, a peer that is absent or does not vote counts as having responded.
	margin, verifiedMargin time.Duration
	decayedAt              instant
	// measuringSince is the start of the current measurement, or never.
	measuringSince instant
	responders     protocol.PartySet
	// isVerified is true once the current measurement has ended for verifiedMargin.
	isVerified bool
	// underestimatedAt is the end of the last measurement that asked for more than twice the margin.
	underestimatedAt instant
	// failedTermCount is the number of terms that countTermChange has counted since its last reset.
	failedTermCount int
}

// getMargin returns the part of the leader timeout that exceeds the delays of its steps.
func (c *Core) getMargin() time.Duration { return max(c.getLeastMargin(), c.estimator.margin) }

// getLeastMargin covers a retransmission, or the fetch of an envelope, on a slow network too.
func (c *Core) getLeastMargin() time.Duration { return max(timeoutMargin, c.timing.roundTrip) }

// updateMargin decays the margin, and limits the measurement to the time in which keepalives arrive.
func (c *Core) updateMargin() {
	e := &c.estimator
	decay := math.Exp2(-float64(c.now-e.decayedAt) / float64(marginHalfLife))
	e.margin, e.verifiedMargin, e.decayedAt = time.Duration(float64(e.margin)*decay), time.Duration(float64(e.verifiedMargin)*decay), c.now
	keepaliveAt := c.timing.dueAt + c.timing.getDelay()
	if _, isEnvelopeDue := c.payloads.GetWaitingSince(nil); !isEnvelopeDue {
		// A peer may have learned of the last finalization, or of the term, one delay later.
		keepaliveAt += c.timing.getVoteDelay()
	}
	if !c.hasVotingQuorum() || !c.hasReached(keepaliveAt) {
		e.measuringSince = never
	} else if e.measuringSince == never {
		e.measuringSince, e.responders, e.isVerified = c.now, 0, false
	}
}

// getMeasuredMargin returns the margin that the current measurement would ask for if it ended now.
func (c *Core) getMeasuredMargin() time.Duration {
	responseTime := max(c.now-c.estimator.measuringSince, 0)
	return min(c.timing.roundTrip+responseTimeFactor*(responseTime-expectedResponseTime), maxMargin)
}

// recordResponse is called for each message from a peer.
func (c *Core) recordResponse(from protocol.PartyID) {
	e := &c.estimator
	if e.measuringSince == never {
		return
	}
	if c.peers[from].probe.Voting {
		e.responders = e.responders.With(from)
	}
	measured := c.getMeasuredMargin()
	if !e.isVerified && c.countAwaitedVoters() <= protocol.MaxFaulty {
		e.verifiedMargin, e.isVerified = c.computeRaisedMargin(e.verifiedMargin, measured), true
	}
	if e.responders.Count() < protocol.Quorum-1 {
		return
	}
	e.margin = c.computeRaisedMargin(e.margin, measured)
	if measured > e.margin {
		e.underestimatedAt = c.now
	}
	e.measuringSince, e.responders, e.isVerified = c.now, 0, false
}

// countAwaitedVoters counts the voting peers that are not absent, and have not responded in the current measurement.
func (c *Core) countAwaitedVoters() (count int) {
	for id := protocol.PartyID(1); id <= protocol.PartyCount; id++ {
		if !c.estimator.responders.Contains(id) && c.isVoting(id) && c.getSilenceDuration(id) < minAbsence {
			count++
		}
	}
	return count
}

// recordNewVoter is called when a peer starts to vote. Two faulty parties may have set the response time without it.
func (c *Core) recordNewVoter() {
	e := &c.estimator
	e.margin, e.measuringSince = min(e.margin, e.verifiedMargin), never
}

// computeRaisedMargin at most doubles current, so that a single outage gives a faulty leader little time.
func (c *Core) computeRaisedMargin(current, margin time.Duration) time.Duration {
	return max(current, min(margin, 2*max(current, c.getLeastMargin())))
}

func (c *Core) raiseMargin(margin time.Duration) {
	e := &c.estimator
	e.margin, e.verifiedMargin = c.computeRaisedMargin(e.margin, margin), c.computeRaisedMargin(e.verifiedMargin, margin)
}

// countTermChange is called just before this party leaves its term. It doubles the margin for
// delays that the response time does not show. That takes three timeouts with no stopped
// leader between them, and three consecutive terms have three different leaders.
func (c *Core) countTermChange() {
	e := &c.estimator
	if c.now > c.term.enteredAt+health.FaultWindow {
		e.failedTermCount = 0
	}
	if c.now >= c.term.timedOutUntil {
		return
	}
	// A leader that has worked and then stopped shows nothing about the margin.
	if GetTerm(c.finalizedView) == c.getTerm() && !c.isAvailable(GetLeader(c.certifiedView)) {
		e.failedTermCount = 0
		return
	}
	e.failedTermCount++
	switch {
	case e.failedTermCount <= protocol.MaxFaulty:
	case c.getTerm() < GetTerm(c.finalizedView)+protocol.MaxFaulty:
		c.raiseMargin(maxProgressMargin)
	default:
		c.raiseMargin(maxMargin)
	}
}
