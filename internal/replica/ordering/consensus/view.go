package consensus

import (
	"time"

	"github.com/purlane/custody/internal/protocol"
)

const (
	// MaxClockSkew is how far a block's time may be from a voter's clock.
	MaxClockSkew = 5 * time.Second

	heartbeatInterval = time.Second
	// finalizationGrace, plus one round trip, is how long after a notarization
	// its finalization may take before a descendant is due.
	finalizationGrace = 25 * time.Millisecond
	// advanceGrace, plus one round trip, is how much longer than the leader timer
	// the advance timer runs.
	advanceGrace = 50 * time.Millisecond
)

// viewTimers is the state of the current view that does not outlive it.
type viewTimers struct {
	enteredAt instant
	// workAt is when Payloads began to report work, or never.
	workAt instant
	// startAt is when the leader and advance timers start. It may be in the future.
	startAt  instant
	resendAt instant
	// misbehaved is true if the proposal is invalid or omits an old envelope.
	misbehaved bool
	// rejected is true if the proposal is invalid.
	rejected bool
}

func (c *Core) enterView(view uint64) {
	c.view = view
	c.current = viewTimers{enteredAt: c.now, workAt: never, startAt: never}
	c.getRound(view).enteredAt = c.now
	c.clearSkipsWithoutProgress()
}

func (c *Core) handleProposal(from protocol.PartyID, proposal *Proposal) {
	view := proposal.Block.View
	if from != GetLeader(view) || !c.isInWindow(view) || c.getRound(view).proposal != nil {
		return
	}
	r := c.getRound(view)
	r.proposal, r.proposedAt = c.chain.addBlock(proposal.Block, proposal.Block.ComputeDigest()), c.now
	c.changed = true
	if view > c.view || c.now-r.enteredAt <= c.getSlowThreshold() {
		c.peers[from].suspicion.endProbation(c.now)
	}
	subject := Subject{Kind: Notarize, View: view, Digest: r.proposal.digest}
	c.handleVote(from, &Vote{Subject: subject, Signer: from, Signature: proposal.Signature})
}

// actInView proposes, votes and resends in the current view. A vote can end the
// view, in which case applyRules calls it again.
func (c *Core) actInView() {
	c.chain.viewFetch.request = BackfillRequest{}
	view, r := c.view, c.getRound(c.view)
	if !c.mayVote(view) {
		c.current.startAt = never
		return
	}
	if r.proposal == nil {
		c.awaitProposal(r)
	} else {
		c.startTimers(min(c.current.startAt, r.proposedAt))
		c.voteOnProposal(r)
	}
	if c.view == view && c.findOwnVote(Nullify, view) == nil && c.shouldNullify(r) {
		c.castVote(Subject{Kind: Nullify, View: view})
	}
	if c.view == view && c.ownVotes[view] != nil && c.hasReached(c.current.resendAt) {
		c.current.resendAt = c.scheduleAfter(c.getBaseTimeout())
		c.sendHighestCertificates(c.others)
		c.resendVotes(c.others)
	}
}

func (c *Core) startTimers(dueAt instant) {
	c.current.startAt = max(dueAt, c.current.enteredAt, c.pacing.votingSince)
}

// awaitProposal determines when a block is due, and proposes it if this party
// is the leader.
func (c *Core) awaitProposal(r *round) {
	parent, ancestors, ok := c.selectParent()
	if !ok {
		c.startTimers(0)
		return
	}
	dueAt := c.finalizedAt + heartbeatInterval
	if parentRound := c.rounds[parent.block.View]; parentRound != nil {
		// Only a descendant can finalize a block whose own view failed to.
		dueAt = parentRound.notarizedAt + c.pacing.roundTrip + finalizationGrace
	}
	if !c.payloads.HasWork(ancestors) {
		c.current.workAt = never
	} else if c.current.workAt == never {
		c.current.workAt = c.now
	}
	dueAt = min(dueAt, c.current.workAt)
	c.startTimers(dueAt)
	if GetLeader(c.view) != c.self || c.findOwnVote(Notarize, c.view) != nil {
		return
	}
	// These reasons concern the leader alone. If they started the timers, a
	// faulty peer could make one party time out on an honest leader.
	isUrgent := c.view <= c.recovery.hurryThroughView || c.isSkippedByPeers()
	if isUrgent || c.hasReached(dueAt) {
		c.proposeBlock(r, parent, ancestors)
	}
}

func (c *Core) proposeBlock(r *round, parent *heldBlock, ancestors []*protocol.Block) {
	timestampMS := max(c.getClockMS(), parent.block.TimestampMS)
	block := &protocol.Block{
		Version:     protocol.BlockVersion2,
		Height:      parent.block.Height + 1,
		View:        c.view,
		ParentView:  parent.block.View,
		Parent:      parent.digest,
		TimestampMS: timestampMS,
		Envelopes:   c.payloads.BuildPayload(ancestors, timestampMS),
	}
	r.proposal, r.proposedAt = c.chain.addBlock(block, block.ComputeDigest()), c.now
	c.startTimers(min(c.current.startAt, c.now))
	c.castVote(Subject{Kind: Notarize, View: c.view, Digest: r.proposal.digest})
}

func (c *Core) getClockMS() uint64 { return uint64(c.clock.UnixMilli()) }

// getLastFinal returns the view and digest of the highest block known to be
// final. The block store can be ahead of the vote log after a crash.
func (c *Core) getLastFinal() (uint64, protocol.Digest) {
	if delivered := c.chain.delivered; delivered.block.View >= c.finalizedView {
		return delivered.block.View, delivered.digest
	}
	return c.finalizedView, c.finalization.Digest
}

// selectParent returns the highest notarized or final block above which every
// view is nullified. It starts backfill and returns false if data is missing.
func (c *Core) selectParent() (*heldBlock, []*protocol.Block, bool) {
	finalView, digest := c.getLastFinal()
	for view := c.view - 1; view > finalView; view-- {
		if notarization := c.findCertificate(Notarize, view); notarization != nil {
			digest = notarization.Digest
			break
		}
		if c.findCertificate(Nullify, view) == nil {
			c.requestBackfill(&c.chain.viewFetch, BackfillRequest{AboveView: finalView, ThroughView: view})
			return nil, nil, false
		}
	}
	return c.listAncestors(digest)
}

// voteOnProposal votes Notarize once the proposal is known to be valid. It does
// so after a Nullify vote too: that is safe, and lets a view end without a
// timeout when only some parties skip its leader.
func (c *Core) voteOnProposal(r *round) {
	if c.current.rejected || c.findOwnVote(Notarize, c.view) != nil {
		return
	}
	ancestors, verdict := c.checkProposal(r.proposal.block)
	switch verdict {
	case Invalid:
		c.current.rejected, c.current.misbehaved = true, true
	case Valid:
		readyBefore := c.start.Add(r.proposedAt - c.getSlowThreshold())
		c.current.misbehaved = c.payloads.FindOmitted(ancestors, r.proposal.block, readyBefore)
		c.castVote(Subject{Kind: Notarize, View: c.view, Digest: r.proposal.digest})
	}
}

func (c *Core) checkProposal(block *protocol.Block) ([]*protocol.Block, Verdict) {
	if block.Version != protocol.BlockVersion2 {
		return nil, Invalid
	}
	if verdict := c.checkParentCertificates(block); verdict != Valid {
		return nil, verdict
	}
	parent, ancestors, ok := c.listAncestors(block.Parent)
	if !ok {
		return nil, Pending
	}
	if block.Height != parent.block.Height+1 || !isValidTime(block.TimestampMS, parent.block.TimestampMS, c.getClockMS()) {
		return nil, Invalid
	}
	return ancestors, c.payloads.CheckPayload(ancestors, block)
}

// checkParentCertificates checks that the parent is notarized or final, and
// that every view between the parent and block is nullified.
func (c *Core) checkParentCertificates(block *protocol.Block) Verdict {
	finalView, parentDigest := c.getLastFinal()
	if block.ParentView < finalView || block.ParentView >= block.View {
		return Invalid
	}
	for view := block.View - 1; view > finalView && view >= block.ParentView; view-- {
		kind := Nullify
		if view == block.ParentView {
			kind = Notarize
		}
		certificate := c.findCertificate(kind, view)
		if certificate == nil {
			c.requestBackfill(&c.chain.viewFetch, BackfillRequest{AboveView: max(finalView, block.ParentView, 1) - 1, ThroughView: view})
			return Pending
		}
		if kind == Notarize {
			parentDigest = certificate.Digest
		}
	}
	if block.Parent != parentDigest {
		return Invalid
	}
	return Valid
}

// isValidTime applies only to proposals, never to certified blocks. A block may
// always be as far ahead as its parent, because its leader has no other choice.
func isValidTime(blockMS, parentMS, clockMS uint64) bool {
	skewMS := uint64(MaxClockSkew.Milliseconds())
	return blockMS >= parentMS && blockMS <= max(parentMS, clockMS+skewMS) && blockMS+skewMS >= clockMS
}

func (c *Core) shouldNullify(r *round) bool {
	leader, nullifiers := GetLeader(c.view), r.tallies[Nullify].received
	// With four Nullify votes the view can be finalized only with faulty votes.
	if c.current.rejected || nullifiers.Contains(leader) || nullifiers.Count() >= protocol.Quorum-1 {
		return true
	}
	if c.listSkippedLeaders().Contains(leader) {
		return true
	}
	timeout := c.getTimeout()
	if r.proposal != nil {
		timeout += c.pacing.roundTrip + advanceGrace
	} else if leader != c.self && c.hasReached(c.getSilenceDeadline(leader)) {
		return true
	}
	if !c.hasReached(c.current.startAt + timeout) {
		return false
	}
	c.countTimeout()
	return true
}
