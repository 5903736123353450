package consensus

import (
	"cmp"
	"slices"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

// heartbeatInterval separates the empty blocks that advance block time.
const heartbeatInterval = time.Second

// advancePipeline casts the Finalize and Notarize votes of the current term.
func (c *Core) advancePipeline() {
	// A vote can complete a finalization, which shortens c.notarizations.
	for _, notarization := range slices.Clone(c.notarizations) {
		if GetTerm(notarization.View) == c.getTerm() && notarization.View > c.finalizedView {
			c.castVote(Subject{Kind: Finalize, View: notarization.View, Digest: notarization.Digest})
		}
	}
	c.relayProposals()
	view, digest, ok := c.findPipelineHead()
	switch {
	case !ok:
	case GetLeader(view) == c.self:
		c.proposeBlock(view+1, digest)
	default:
		c.notarizeProposals(view+1, digest)
	}
}

// getCertifiedDigest returns the block of the highest certificate.
func (c *Core) getCertifiedDigest() protocol.Digest {
	if c.highest == nil {
		return c.base.Digest
	}
	return c.highest.Digest
}

// findPipelineHead follows this party's Notarize votes from its highest
// certificate, and returns the last view and the digest that the next block must
// extend. It returns false if those votes are for another branch.
func (c *Core) findPipelineHead() (view uint64, digest protocol.Digest, ok bool) {
	digest = c.getCertifiedDigest()
	for view = c.certifiedView; ; view++ {
		vote := c.findOwnVote(Notarize, view+1)
		if vote == nil || c.isPrepared(view+1) {
			return view, digest, true
		}
		// In slot 1 the vote may rest on another nullification than c.highest.
		if held := c.chain.blocks[vote.Digest]; held == nil || GetSlot(view) > 0 && held.block.Parent != digest {
			return 0, protocol.Digest{}, false
		}
		digest = vote.Digest
	}
}

func (c *Core) isInPipeline(view uint64) bool {
	return GetTerm(view) == c.getTerm() && view <= c.certifiedView+c.limits.pipelineDepth
}

// getBlockInterval returns the average time between blocks under load.
func (c *Core) getBlockInterval() time.Duration {
	return c.computeBlockInterval(c.timing.peerSyncDelay)
}

// computeBlockInterval grows on a slow network and with slow disks, so that the pipeline does not
// fill before a notarization.
func (c *Core) computeBlockInterval(syncDelay time.Duration) time.Duration {
	return max(c.limits.blockInterval, 2*(c.timing.roundTrip+syncDelay)/protocol.PipelineDepth)
}

// proposeBlock proposes a child of parentDigest in view if one is due.
func (c *Core) proposeBlock(view uint64, parentDigest protocol.Digest) {
	if !c.isInPipeline(view) || !c.hasReached(c.term.nextBlockAt) {
		return
	}
	parent, ancestors, ok := c.listAncestors(parentDigest)
	if !ok {
		return
	}
	// A leader that has resumed needs blocks to rejoin, as a recovering peer does.
	isDue := GetSlot(view) == 1 || c.payloads.HasWork(ancestors) || !c.recovery.confirmed || c.admitEmptyBlock() ||
		c.hasReached(max(c.finalizedAt, c.term.nextBlockAt)+heartbeatInterval)
	if !isDue {
		return
	}
	timestampMS := max(c.getClockMS(), parent.block.TimestampMS)
	envelopes := c.payloads.BuildPayload(ancestors, timestampMS)
	block := &protocol.Block{
		Version:     c.computeBlockVersion(parent.block, envelopes),
		Height:      parent.block.Height + 1,
		View:        view,
		ParentView:  parent.block.View,
		Parent:      parent.digest,
		TimestampMS: timestampMS,
		Envelopes:   envelopes,
	}
	// The blocks of a backlog follow each other at once. A late block shortens the next
	// interval, so that envelopes which arrive at the block rate, with jitter, do not wait.
	if len(block.Envelopes) == 0 || !c.payloads.HasWork(append(ancestors, block)) {
		interval := max(c.getBlockInterval(), c.computeBlockInterval(min(c.getActiveClaim(), c.timing.getSupportedClaim())))
		c.term.nextBlockAt = max(c.term.nextBlockAt+interval, c.now+interval/2)
	}
	subject := Subject{Kind: Notarize, View: view, Digest: c.chain.addBlock(block, block.ComputeDigest()).digest}
	c.sendImmediately(c.others, c.buildEarlyProposal(block, subject))
	c.castVote(subject)
	c.changed = true
}

func (c *Core) getClockMS() uint64 { return uint64(c.clock.UnixMilli()) }

// notarizeProposals votes for the valid proposals from view on, in slot order.
// It checks those above a Pending one too, so that their fetches overlap.
func (c *Core) notarizeProposals(view uint64, parentDigest protocol.Digest) {
	isParentVoted, isParentRecorded, isParentAccepted := true, true, true
	for ; c.isInPipeline(view); view++ {
		r := c.rounds[view]
		if r == nil || r.proposal == nil || !c.hasValidParent(r.proposal.block, parentDigest) {
			return
		}
		parent, ancestors, ok := c.listAncestors(r.proposal.block.Parent)
		if !ok {
			return
		}
		r.checkedAt = cmp.Or(r.checkedAt, c.now)
		verdict := c.checkProposal(r.proposal.block, parent.block, ancestors)
		if verdict == protocol.BlockInvalid {
			c.term.hasInvalidProposal = true
			return
		}
		isParentAccepted = isParentAccepted && verdict != protocol.BlockPending
		if isParentAccepted {
			c.term.acceptedView = max(c.term.acceptedView, view)
		}
		isParentVoted = isParentVoted && verdict == protocol.BlockValid && c.castNotarize(r)
		if isParentAccepted && !isParentVoted {
			c.term.accepted = r.proposal
			isParentRecorded = isParentRecorded && c.prepareNotarize(r)
		}
		parentDigest = r.proposal.digest
	}
}

// notarizeBurst is the number of Notarize votes that may exceed the rate limit.
const notarizeBurst = 128

// admitNotarize limits a voter to 1.25 times the leader's block rate, so that a
// faulty leader cannot make blocks faster than the hosts store them. The burst
// covers the proposals that queue up during a pause.
func (c *Core) admitNotarize() bool {
	cost := c.limits.blockInterval * 4 / 5
	if !c.hasReached(c.term.nextBlockAt - notarizeBurst*cost) {
		return false
	}
	c.term.nextBlockAt = max(c.term.nextBlockAt, c.now) + cost
	return true
}

// hasValidParent reports whether block extends the block of the preceding slot,
// which has precedingDigest, or in slot 1 the parent that a nullification names.
func (c *Core) hasValidParent(block *protocol.Block, precedingDigest protocol.Digest) bool {
	if GetSlot(block.View) == 1 {
		return slices.Contains(c.term.firstParents, block.Parent)
	}
	return block.Parent == precedingDigest
}

func (c *Core) checkProposal(block, parent *protocol.Block, ancestors []*protocol.Block) protocol.Verdict {
	if block.Height != parent.Height+1 || block.ParentView != parent.View ||
		!isValidTime(block.TimestampMS, parent.TimestampMS, c.getClockMS()) {
		return protocol.BlockInvalid
	}
	verdict := c.payloads.CheckPayload(ancestors, block, GetLeader(block.View))
	if verdict != protocol.BlockPending && block.Version != c.computeBlockVersion(parent, block.Envelopes) {
		return protocol.BlockInvalid
	}
	return verdict
}

// computeBlockVersion returns the only valid version of a child of parent with envelopes.
// A leader has no choice, so it cannot spend an activation in a block that ignores it.
func (c *Core) computeBlockVersion(parent *protocol.Block, envelopes []protocol.EnvelopeRef) uint8 {
	return max(c.firstRules, parent.Version, c.payloads.FindActivatedVersion(envelopes))
}

// isValidTime applies only to proposals, never to certified blocks. A block may
// always be as far ahead as its parent, because its leader has no other choice.
func isValidTime(blockMS, parentMS, clockMS uint64) bool {
	skewMS := uint64(protocol.MaxClockSkew.Milliseconds())
	return blockMS >= parentMS && blockMS <= max(parentMS, clockMS+skewMS) && blockMS+skewMS >= clockMS
}
