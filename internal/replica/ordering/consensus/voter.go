package consensus

import (
	"slices"

	"github.com/purlane/custody/internal/protocol"
)

// findOwnVote returns this party's Notarize or Finalize vote in view, or nil.
func (c *Core) findOwnVote(kind VoteKind, view uint64) *Vote {
	for _, vote := range c.ownVotes {
		if vote.Kind == kind && vote.View == view {
			return vote
		}
	}
	return nil
}

func (c *Core) hasOwnVote(subject Subject) bool {
	return slices.ContainsFunc(c.ownVotes, func(vote *Vote) bool { return vote.Subject == subject })
}

// isLive reports whether vote concerns only views above the last finalization. A
// Nullify vote that covers a finalized view can never be part of a certificate,
// so it no longer binds this party.
func (c *Core) isLive(vote *Vote) bool { return vote.getFirstView() > c.finalizedView }

// areContradictory reports whether an honest party must not vote for both a and b.
func areContradictory(a, b Subject) bool {
	if a.Kind == b.Kind {
		return a.Kind != Nullify && a.View == b.View && a.Digest != b.Digest
	}
	return a.Kind == Finalize && b.coversView(a.View) || b.Kind == Finalize && a.coversView(b.View)
}

// castVote does nothing if the vote would repeat or contradict a live one.
func (c *Core) castVote(subject Subject) {
	if vote := c.recordOwnVote(subject); vote != nil {
		c.sendOwnVote(c.others, vote)
		c.countVote(vote)
	}
}

// recordOwnVote is the only function that signs. It returns nil if the vote would repeat or contradict a live one.
func (c *Core) recordOwnVote(subject Subject) *Vote {
	for _, vote := range c.ownVotes {
		if vote.Subject == subject || c.isLive(vote) && areContradictory(vote.Subject, subject) {
			return nil
		}
	}
	vote := c.scheme.signVote(subject)
	if subject.Kind == Notarize {
		// The voters' logs may hold the only copies of a notarized block.
		held := c.chain.blocks[subject.Digest]
		held.voted = true
		c.persistMessage(&BackfillBlock{Block: held.block})
	}
	c.ownVotes = append(c.ownVotes, vote)
	c.persistMessage(vote)
	return vote
}

// sendOwnVote sends a leader's Notarize vote as a Proposal, and a Nullify vote
// after the certificate of its parent, without which no peer counts it.
func (c *Core) sendOwnVote(to protocol.PartySet, vote *Vote) {
	if held := c.chain.blocks[vote.Digest]; vote.Kind == Notarize && GetLeader(vote.View) == c.self && held != nil {
		c.sendMessage(to, &Proposal{Signature: vote.Signature, Block: held.block})
		return
	}
	if vote.Kind == Nullify {
		if index, ok := c.findNotarization(vote.ParentView); ok {
			c.sendMessage(to, c.notarizations[index])
		} else if c.finalization != nil {
			c.sendMessage(to, c.finalization)
		}
	}
	c.sendMessage(to, vote)
}

// resendVotes repeats the stored votes that can still complete a useful
// certificate. It signs nothing, and does so at most once in a stall timeout.
func (c *Core) resendVotes(peer protocol.PartyID) {
	p, to := &c.peers[peer], protocol.NewPartySet(peer)
	if c.now < p.nextResendAt {
		return
	}
	p.nextResendAt = c.now + c.getStallTimeout()
	// The peer may hold another nullification than the one that slot 1 rests on.
	c.sendHighestCertificates(to)
	for _, vote := range c.ownVotes {
		if c.isLive(vote) && (vote.Kind == Finalize || vote.View > c.certifiedView && !c.isPrepared(vote.View)) {
			c.sendOwnVote(to, vote)
		}
	}
}
