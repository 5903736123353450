package consensus

import (
	"time"

	"github.com/purlane/custody/internal/protocol"
)

// On slow disks a leader gets long timeouts for its certificates. So a party that grants those makes sure that
// the votes need no leader: it relays each proposal. Every honest party then holds the same block for
// the view, or a proof that the leader has proposed two. docs/design/consensus.md has the argument.

const (
	// minRelaySyncDelay is the sync delay from which a party relays proposals. Below it, two leaders
	// that use the timeouts of the certificates cost about a second.
	minRelaySyncDelay = timeoutMargin
	// maxClaimedSyncDelay is the wait for a vote log whose fsyncs take 200 ms. It bounds the time that a false claim gains.
	maxClaimedSyncDelay = 300 * time.Millisecond
	// maxProposalAge is the age of a block at its arrival from which a party that relays suspects the leader.
	maxProposalAge = protocol.MaxClockSkew - 750*time.Millisecond
)

// hasAttributableProposals reports whether the chain has reached the block version from which leaders sign every proposal.
func (c *Core) hasAttributableProposals() bool {
	return c.chain.delivered.block.Version >= protocol.BlockVersion6
}

// isAttributable reports whether a proposal of block must have the leader's signature. Earlier releases
// send none, and cannot read blocks of version 6.
func (c *Core) isAttributable(block *protocol.Block) bool {
	return block.Version >= protocol.BlockVersion6 || c.hasAttributableProposals()
}

// buildEarlyProposal returns the message that precedes the leader's vote on subject.
func (c *Core) buildEarlyProposal(block *protocol.Block, subject Subject) *Proposal {
	if !c.isAttributable(block) {
		return &Proposal{Block: block}
	}
	return &Proposal{Signature: c.scheme.signAttestation(subject), IsAttested: true, Block: block}
}

func (c *Core) handleProposal(from protocol.PartyID, proposal *Proposal) {
	view, leader := proposal.Block.View, GetLeader(proposal.Block.View)
	isAttributable := c.isAttributable(proposal.Block)
	if !c.others.Contains(leader) || from != leader && !isAttributable || !c.isInWindow(view) {
		return
	}
	subject := Subject{Kind: Notarize, View: view, Digest: proposal.Block.ComputeDigest()}
	if isAttributable && !c.addEvidence(from, proposal, subject) {
		return
	}
	if r := c.getRound(view); r.proposal == nil {
		r.proposal, r.proposedAt, c.changed = c.chain.addBlock(proposal.Block, subject.Digest), c.now, true
	}
	if from == leader && proposal.IsSigned() {
		c.handleVote(from, &Vote{Subject: subject, Signer: from, Signature: proposal.Signature})
	}
}

// addEvidence reports whether the leader has provably proposed subject. If it has proposed another block
// for that view too, addEvidence sends both proposals to all peers, once in a term.
func (c *Core) addEvidence(from protocol.PartyID, proposal *Proposal, subject Subject) bool {
	r, leader := c.getRound(subject.View), &c.peers[GetLeader(subject.View)]
	if r.evidence != nil && r.evidenceDigest == subject.Digest {
		return true
	}
	if r.evidence != nil && leader.equivocatedTerm >= GetTerm(subject.View) || !c.verifyProposal(from, proposal, subject) {
		return false
	}
	c.changed = true
	if r.evidence == nil {
		r.evidence, r.evidenceDigest = proposal, subject.Digest
		return true
	}
	leader.equivocatedTerm = GetTerm(subject.View)
	c.sendImmediately(c.others, r.evidence)
	c.sendImmediately(c.others, proposal)
	return true
}

func (c *Core) verifyProposal(from protocol.PartyID, proposal *Proposal, subject Subject) bool {
	if proposal.IsAttested {
		return c.verifyRelayedSignature(from, func() bool { return c.scheme.verifyAttestation(subject, proposal.Signature) })
	}
	return proposal.IsSigned() && c.verifyRelayedVote(from, Vote{Subject: subject, Signer: GetLeader(subject.View), Signature: proposal.Signature})
}

// getActiveClaim returns claimedSyncDelay while a finalization is late, and otherwise 0. So one
// slow disk causes no relay and no longer block interval while five other parties vote.
func (c *Core) getActiveClaim() time.Duration {
	t := &c.timing
	if t.claimedSyncDelay == 0 || !c.hasReached(t.dueAt+t.roundTrip+c.getLeastMargin()) {
		return 0
	}
	return t.claimedSyncDelay
}

// isClaimNeeded reports whether the peers may be waiting for this party's slow vote log. It can already
// hold a finalization with its own unsent vote, but they drop its claim if it falls silent.
func (c *Core) isClaimNeeded() bool {
	return c.hasAttributableProposals() && len(c.durability.pending) > 0 && c.timing.ownSyncDelay >= minRelaySyncDelay
}

// relayProposals sends each unfinalized proposal of the term to all peers once, if disks are slow.
func (c *Core) relayProposals() {
	if max(c.timing.getSyncDelay(), c.getActiveClaim()) < minRelaySyncDelay {
		return
	}
	lowestView := max(c.finalizedView, MakeView(c.getTerm(), 0), c.certifiedView-min(GetSlot(c.certifiedView), slotWindow))
	for view := lowestView + 1; c.isInPipeline(view); view++ {
		r := c.rounds[view]
		if r == nil || r.evidence == nil {
			continue
		}
		if !r.isRelayed {
			r.isRelayed = true
			c.sendImmediately(c.others, r.evidence)
		}
		// Such a block can be valid for some voters, and too old for those that get it or sync it later.
		arrivalMS := c.getClockMS() - uint64((c.now - r.proposedAt).Milliseconds())
		if view > c.certifiedView && r.evidence.Block.TimestampMS+uint64(maxProposalAge.Milliseconds()) < arrivalMS {
			c.term.hasInvalidProposal = true
		}
	}
}
