package consensus

import "github.com/purlane/custody/internal/protocol"

// A voter writes its Notarize vote while its spool still writes the block's envelopes, so that the
// two fsyncs overlap. Such a prepared vote binds the party like any other. But the party neither sends
// it, counts it nor votes for a child, until the record is durable and the block has been found valid.

// isPreparable reports whether a vote for block may precede its envelopes on disk. Earlier releases
// would send such a vote after a restart, so it is limited to the blocks that they cannot read.
func (c *Core) isPreparable(block *protocol.Block) bool {
	return block.Version >= protocol.BlockVersion5 && GetLeader(block.View) != c.self
}

// isPrepared reports whether this party has recorded its Notarize vote in view, but not cast it.
func (c *Core) isPrepared(view uint64) bool {
	r := c.rounds[view]
	return r != nil && r.preparedSequence != 0
}

// prepareNotarize records the vote for the proposal of r, and reports whether it is prepared. The
// vote for an uncertified parent must precede it in the vote log, or the child's could leave first.
func (c *Core) prepareNotarize(r *round) bool {
	block := r.proposal.block
	if c.isPreparable(block) && c.recordOwnVote(Subject{Kind: Notarize, View: block.View, Digest: r.proposal.digest}) != nil {
		r.preparedSequence = c.voteLog.sequence + 1
	}
	return r.preparedSequence != 0
}

// castNotarize votes for the valid proposal of r. It returns false if the vote must wait, or would contradict another.
func (c *Core) castNotarize(r *round) bool {
	if r.preparedSequence > c.durability.sequence || !c.admitNotarize() {
		return false
	}
	view := r.proposal.block.View
	if r.preparedSequence == 0 {
		subject := Subject{Kind: Notarize, View: view, Digest: r.proposal.digest}
		c.castVote(subject)
		return c.hasOwnVote(subject)
	}
	r.preparedSequence = 0
	vote := c.findOwnVote(Notarize, view)
	c.sendImmediately(c.others, vote)
	c.countVote(vote)
	return true
}

// restoreVote counts a vote from the vote log. That does not show whether a preparable
// one was cast, so it counts as prepared, and its block is checked again.
func (c *Core) restoreVote(vote *Vote) {
	held := c.chain.blocks[vote.Digest]
	if vote.Kind != Notarize || held == nil || !c.isPreparable(held.block) {
		c.countVote(vote)
	} else if vote.View > c.certifiedView {
		r := c.getRound(vote.View)
		r.proposal, r.preparedSequence = held, c.voteLog.sequence+1
	}
}
