package consensus

import (
	"maps"
	"slices"

	"github.com/purlane/custody/internal/protocol"
)

// maxTermStep is the largest step from one term to the next. It passes over two
// unavailable leaders.
const maxTermStep = protocol.MaxFaulty + 1

// termState is the state that does not outlive the current term.
type termState struct {
	enteredAt instant
	// unannounced is the certificate by which this party entered the term, until the Output of
	// requiredSequence is durable. The party forwards it at announcedAt, and times the leader from then.
	unannounced      *Certificate
	requiredSequence uint64
	announcedAt      instant
	// accepted is the last proposal whose vote waits only for this party's disk or rate limit, or nil.
	accepted *heldBlock
	// acceptedView is the highest view whose proposal this party has accepted.
	acceptedView uint64
	// firstParents are the blocks that the known nullifications allow as the
	// parent of slot 1.
	firstParents []protocol.Digest
	// nextBlockAt paces the leader's proposals, or another party's Notarize votes.
	nextBlockAt instant
	// fullAt is when a certificate last made room in a full pipeline.
	fullAt instant
	// hasInvalidProposal is true while an invalid proposal blocks the pipeline.
	hasInvalidProposal bool
	// timedOutUntil is the time until which this party's last timeout explains a term change.
	timedOutUntil instant
	// echoAt is the time from which this party joins the three peers that ask for a later term.
	echoAt instant
	// leaderAbsentAt is when the leader last began to count as absent, or zero.
	leaderAbsentAt instant
	// target is the later term that this party asks for, or zero. It is not a
	// vote: it is unsigned, and withdrawn as soon as its cause ends.
	target uint64
}

func (c *Core) getTerm() uint64 { return GetTerm(c.certifiedView) }

// enterTerm is called once c.certifiedView is in a new term. It drops what no
// later block can depend on, so that terms without a finalization leave nothing
// uncertified behind.
func (c *Core) enterTerm() {
	c.term = termState{enteredAt: c.now, echoAt: never}
	termStart, notarizedView := MakeView(c.getTerm(), 0), c.finalizedView
	if count := len(c.notarizations); count > 0 {
		notarizedView = c.notarizations[count-1].View
	}
	maps.DeleteFunc(c.nullifyTallies, func(subject Subject, _ *tally) bool { return subject.View <= termStart })
	maps.DeleteFunc(c.rounds, func(view uint64, _ *round) bool { return view > notarizedView && view < termStart })
	maps.DeleteFunc(c.chain.blocks, func(_ protocol.Digest, held *heldBlock) bool {
		return !held.voted && !held.final && held.block.View > notarizedView && held.block.View < termStart
	})
}

// announceTerm forwards the certificate of the term's start, which the leader may lack.
func (c *Core) announceTerm() {
	if c.term.unannounced != nil && c.durability.sequence >= c.term.requiredSequence {
		c.sendImmediately(c.others, c.term.unannounced)
		c.term.unannounced, c.term.announcedAt = nil, c.now
	}
}

// castDueVotes ends the term if five parties ask for that, and otherwise works in it.
func (c *Core) castDueVotes() {
	c.chain.pipelineFetch.request, c.term.hasInvalidProposal, c.term.accepted = BackfillRequest{}, false, nil
	if !c.mayVote() {
		return
	}
	if target := c.findSupportedTerm(protocol.Quorum, c.term.target); target != 0 {
		c.nullifyUntil(target)
	} else if c.getTerm() > 0 {
		c.advancePipeline()
	}
}

// nullifyUntil votes to start term from each certified block that no own Finalize
// vote is above. All honest parties thus vote for the highest block that one of
// them voted to finalize, whichever notarizations above it they see.
func (c *Core) nullifyUntil(term uint64) {
	for _, parent := range append([]*Certificate{c.finalization}, c.notarizations...) {
		subject := Subject{Kind: Nullify, View: MakeView(term, 0), ParentView: c.base.View, Digest: c.base.Digest}
		if parent != nil {
			subject.ParentView, subject.Digest = parent.View, parent.Digest
		}
		if term > c.getTerm() {
			c.castVote(subject)
		}
	}
}

// updateTargetTerm asks for a later term if this party suspects the leader, if
// three peers ask for it, or if an own Nullify vote keeps it from finalizing.
func (c *Core) updateTargetTerm() {
	var target uint64
	if c.mayVote() {
		target = c.findEchoedTerm()
		if c.isLeaderSuspected() {
			target = max(target, c.selectNextTerm())
		}
		for _, vote := range c.ownVotes {
			if vote.Kind == Nullify && c.isLive(vote) && vote.View > c.certifiedView {
				target = max(target, GetTerm(vote.View))
			}
		}
	}
	if target != c.term.target {
		c.term.target, c.changed = target, true
	}
}

// findEchoedTerm returns the term that three peers ask for, or zero. A party whose slow disk is not
// in their timeouts first casts the votes that they may be waiting for, so that even a short term finalizes blocks.
func (c *Core) findEchoedTerm() uint64 {
	target := c.findSupportedTerm(protocol.WeakQuorum, 0)
	if target == 0 {
		c.term.echoAt = never
		return 0
	}
	c.payloads.RecordSuspicion()
	if c.term.echoAt = min(c.term.echoAt, c.now+c.timing.hiddenSyncDelay); !c.hasReached(c.term.echoAt) {
		return 0
	}
	return target
}

// findSupportedTerm returns the highest later term that partyCount parties ask
// for or exceed, or zero. This party counts with ownTarget.
func (c *Core) findSupportedTerm(partyCount int, ownTarget uint64) uint64 {
	var targets [protocol.PartyCount]uint64
	for i := range targets {
		if id := protocol.PartyID(i + 1); id == c.self {
			targets[i] = ownTarget
		} else if c.isReachable(id) {
			targets[i] = c.peers[id].probe.TargetTerm
		}
	}
	slices.Sort(targets[:])
	if target := targets[protocol.PartyCount-partyCount]; target > c.getTerm() {
		return min(target, c.getTerm()+maxTermStep)
	}
	return 0
}

// selectNextTerm returns the first term within maxTermStep whose leader is
// available, or else the next one.
func (c *Core) selectNextTerm() uint64 {
	for term := c.getTerm() + 1; c.isNextTerm(term); term++ {
		if leader := getTermLeader(term); c.isAvailable(leader) && !c.isAbsentWithLeader(leader) {
			return term
		}
	}
	return c.getTerm() + 1
}
