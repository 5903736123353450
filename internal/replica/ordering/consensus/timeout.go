package consensus

import (
	"time"

	"github.com/purlane/custody/internal/protocol"
)

const (
	// timeoutMargin, plus one delay for each step of a finalization, is the least leader timeout.
	// It absorbs the block interval, scheduling and fsyncs. A faulty leader can add nearly
	// this margin and one delay to every envelope without being replaced.
	timeoutMargin = 50 * time.Millisecond
	// keepaliveInterval is the longest that a party sends nothing while a finalization may be
	// due. So its peers know whether it could succeed the leader when that times out.
	keepaliveInterval = timeoutMargin / 3
	// maxExtension, plus one delay, is the longest that fetches can postpone a timeout. Two
	// faulty leaders in a row then cost under 2 s at a round trip of 80 ms.
	maxExtension = 8 * timeoutMargin
	// minLargeBlockBytes is half of the least size into which the mempool splits a backlog.
	minLargeBlockBytes = 256 << 10
)

// The steps from a ready envelope to its finalization, as numbers of one-way delays.
const (
	stepProposal = iota + 1
	stepNotarization
	stepFinalization
)

// timing is the state behind the leader timeout. It affects latency, never safety.
type timing struct {
	// roundTrip is that of the network, without any fsync.
	roundTrip time.Duration
	// peerSyncDelay is the time by which slow disks delay the votes of four peers, and ownSyncDelay those of this party.
	peerSyncDelay, ownSyncDelay time.Duration
	// hiddenSyncDelay is the part of ownSyncDelay that no two peers share. It is in no peer's peerSyncDelay.
	hiddenSyncDelay time.Duration
	// claimedSyncDelay is the highest delay that one party states, up to maxClaimedSyncDelay. It may be false, so
	// the timeouts use getSupportedClaim. It is zero unless proposals are attributable.
	claimedSyncDelay time.Duration
	// quorumPeak is the longest recent result of getQuorumWait.
	quorumPeak recentPeak
	// dueAt is the time since which this party expects a finalization. It may be
	// in the future.
	dueAt instant
	// observingSince is when this party first could vote or came out of a pause.
	// Earlier time counts against no peer.
	observingSince   instant
	hasStartedVoting bool
	// pauseEndedAt is when the host last ran again after missing a deadline, or zero.
	pauseEndedAt instant
	// extendedUntil is one leader timeout after a late step was last seen to wait for fetches.
	extendedUntil instant
}

func (t *timing) getDelay() time.Duration { return t.roundTrip / 2 }

// getSyncDelay includes the own disk: three parties with slow disks each have four fast peers, but wait for their spools.
func (t *timing) getSyncDelay() time.Duration { return max(t.peerSyncDelay, t.ownSyncDelay) }

// getSupportedClaim returns the part of claimedSyncDelay by which this party has seen the quorum to be late.
func (t *timing) getSupportedClaim() time.Duration { return min(t.claimedSyncDelay, t.quorumPeak.wait) }

// getVoteDelay returns the one-way delay of a message that waits for the vote log.
func (t *timing) getVoteDelay() time.Duration { return t.getDelay() + t.getSyncDelay() }

// getVoteRoundTrip returns the time until the answer to a message arrives, if it waits for the vote log.
func (t *timing) getVoteRoundTrip() time.Duration { return t.roundTrip + t.getSyncDelay() }

// detectPause notes that the host was not running at the deadline. It restarts the
// timeout only once for each due time, or a slow host would never time out.
func (c *Core) detectPause() {
	t, lateness := &c.timing, c.now-c.deadline
	if lateness <= timeoutMargin {
		return
	}
	t.pauseEndedAt, c.estimator.measuringSince = c.now, never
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
	t.dueAt = c.finalizedAt + heartbeatInterval + t.getDelay()
	if GetTerm(c.finalizedView) < c.getTerm() {
		t.dueAt = min(t.dueAt, c.term.enteredAt)
	}
	if readyAt, ok := c.payloads.GetWaitingSince(nil); ok {
		t.dueAt = min(t.dueAt, readyAt.Sub(c.start))
	}
	if !t.hasStartedVoting && c.mayVote() {
		t.observingSince, t.hasStartedVoting = c.now, true
	}
	t.dueAt = max(t.dueAt, t.observingSince)
}

// getStepTimeout returns the time from a due finalization by which step must be complete. A proposal
// waits for no disk, only for the block interval. The later steps wait for the spool and for each vote.
func (c *Core) getStepTimeout(step time.Duration) time.Duration {
	t := &c.timing
	// A claim may be false. So it does not add to a raised margin, and gains at most 2.25 fsyncs of 200 ms
	// for the notarization and 3.75 for the finalization.
	claimedTime := min(c.computeDiskTime(step, t.getSupportedClaim()), (2*step-1)*maxClaimedSyncDelay/2)
	return max(c.getVerifiedTimeout(step), step*t.getDelay()+claimedTime+c.getLeastMargin())
}

// getVerifiedTimeout returns the timeout of step without claimedSyncDelay. Two faulty parties cannot raise it
// while five honest ones vote.
func (c *Core) getVerifiedTimeout(step time.Duration) time.Duration {
	return step*c.timing.getDelay() + c.computeDiskTime(step, c.timing.getSyncDelay()) + c.getMargin()
}

// computeDiskTime returns the time that syncDelay adds to step.
func (c *Core) computeDiskTime(step, syncDelay time.Duration) time.Duration {
	if step == stepProposal {
		return c.computeBlockInterval(syncDelay) - c.computeBlockInterval(0)
	}
	return (step + 1) * syncDelay
}

func (c *Core) isLeaderSuspected() bool {
	leader := GetLeader(c.certifiedView)
	if leader == 0 || c.term.hasInvalidProposal || c.peers[leader].equivocatedTerm == c.getTerm() {
		return true
	}
	if leader != c.self && (!c.isReachable(leader) || c.isLeaderAbsent(leader)) {
		return true
	}
	// A leader stops voting for a moment if one finalization delivers more blocks than
	// its store may lag. Replacing it then could repeat at the start of every term.
	if leader != c.self && !c.isVoting(leader) && c.hasReached(c.timing.dueAt) {
		return true
	}
	// No leader can finalize while the quorum itself is late.
	if !c.hasTimedOut() || c.getMeasuredMargin() > c.getMargin() {
		return false
	}
	c.extendTimeout()
	if c.isAvailable(leader) && c.isTimeoutExtended() {
		return false
	}
	c.term.timedOutUntil = c.now + c.getStepTimeout(stepFinalization)
	return true
}

// getTimeoutStart returns the time from which the steps are timed.
func (c *Core) getTimeoutStart() instant {
	return max(c.timing.dueAt, c.term.announcedAt, c.estimator.underestimatedAt)
}

// extendTimeout restarts the timeout while voters fetch envelopes that the leader had to
// propose. A submitter causes that by omitting other voters for each envelope.
func (c *Core) extendTimeout() {
	if c.payloads.IsQuorumFetching(MakeView(c.getTerm(), 1), c.start.Add(c.getTimeoutStart())) {
		c.timing.extendedUntil = c.now + c.getStepTimeout(stepFinalization)
	}
}

func (c *Core) isTimeoutExtended() bool {
	limit := c.getTimeoutStart() + c.timing.getVoteDelay() + maxExtension
	return !c.hasReached(min(c.timing.extendedUntil, limit))
}

// hasTimedOut reports whether a step is late. All steps have the same margin, so a leader
// that stalls the first one is replaced two delays earlier at no higher risk of an error.
func (c *Core) hasTimedOut() bool {
	start := c.getTimeoutStart()
	if !c.hasReached(start + c.getStepTimeout(stepProposal)) {
		return false
	}
	return c.isProposalLate(start) || c.hasReached(max(c.findOldestOmitted(c.getCertifiedDigest()), start)+c.getStepTimeout(stepNotarization)) ||
		c.hasReached(start+c.getStepTimeout(stepFinalization))
}

// findOldestOmitted returns the time at which the oldest envelope outside the chain up to digest was ready, or never.
func (c *Core) findOldestOmitted(digest protocol.Digest) instant {
	branch, _, _ := c.chain.collectBranch(digest)
	if readyAt, ok := c.payloads.GetWaitingSince(c.listBlocks(branch)); ok {
		return readyAt.Sub(c.start)
	}
	return never
}

// isProposalLate reports whether the leader has omitted an envelope although it could have proposed it.
func (c *Core) isProposalLate(start instant) bool {
	headView, headDigest, isOnBranch := c.findPipelineHead()
	if accepted := c.term.accepted; accepted != nil {
		headView, headDigest = accepted.block.View, accepted.digest
	}
	if !isOnBranch {
		return false
	}
	readyAt, timeout := c.findOldestOmitted(headDigest), c.getStepTimeout(stepProposal)
	if !c.hasReached(max(readyAt, start) + timeout) {
		return false
	}
	// A full pipeline is no excuse if its last block entered it when the envelope was overdue. The block's
	// arrival does not count, since a leader can send it in advance, above a gap or beyond the pipeline.
	if r := c.rounds[headView]; r != nil && r.checkedAt != 0 {
		overdueAt := readyAt + timeout
		if isLarge(r.proposal.block) {
			// A backlog gets the time of a notarization, but no claim extends that while the pipeline advances.
			overdueAt = max(readyAt, start) + c.getVerifiedTimeout(stepNotarization)
		}
		if r.checkedAt >= overdueAt {
			return true
		}
	}
	// A leader of an earlier release can fill its pipeline while its position is as low as the last finalization.
	if !c.hasAttributableProposals() {
		return headView < max(c.finalizedView, MakeView(c.getTerm(), 0))+c.limits.pipelineDepth
	}
	return c.isInPipeline(headView+1) && c.hasReached(c.term.fullAt+timeout)
}

// recordFullPipeline is called just before the position rises. The leader can use the new room only from now on.
// A proposal above a missing or pending block fills no pipeline.
func (c *Core) recordFullPipeline() {
	lastView := c.certifiedView + c.limits.pipelineDepth
	if r := c.rounds[lastView]; r != nil && (c.term.acceptedView >= lastView || r.notarize.received.Contains(c.self)) {
		c.term.fullAt = c.now
	}
}

// isLarge reports whether block can be one part of a backlog, and so lack older envelopes.
func isLarge(block *protocol.Block) bool {
	byteCount := 0
	for _, ref := range block.Envelopes {
		byteCount += int(ref.Size)
	}
	return byteCount >= minLargeBlockBytes || len(block.Envelopes) == protocol.MaxBlockEnvelopes
}

// isOverdue reports whether a finalization takes longer than it does without a lost message.
func (c *Core) isOverdue() bool {
	return c.hasReached(c.timing.dueAt + stepFinalization*c.timing.getVoteDelay() + timeoutMargin/4)
}

// isSilent reports whether peer has missed the messages that a running party sends
// while a finalization is due.
func (c *Core) isSilent(peer protocol.PartyID) bool {
	return c.getSilenceDuration(peer) >= c.getMargin()*3/4
}

// getSilenceDuration returns how long peer has sent nothing while a finalization is due. It is negative before that.
func (c *Core) getSilenceDuration(peer protocol.PartyID) time.Duration {
	return c.now - max(c.timing.dueAt+c.timing.getDelay(), c.peers[peer].heardAt)
}

// isAvailable reports whether party could lead now. It has no memory of faults.
func (c *Core) isAvailable(party protocol.PartyID) bool {
	if party == c.self {
		return c.mayVote()
	}
	return c.isVoting(party) && !c.isSilent(party)
}
