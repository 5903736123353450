package byzantine

import (
	"crypto/sha256"
	"slices"
	"time"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/replica/ordering/consensus"
)

// variantSlotCount is the number of slots for which an equivocator keeps its victims.
const variantSlotCount = 64

// rewrittenProposal is what all peers get in place of one proposal of the replica.
type rewrittenProposal struct {
	block *protocol.Block
	frame []byte
}

// findRewrite rewrites each block once, for whichever link sends it first. The replica proposes
// on top of its own blocks, so a rewrite replaces the parent too. An unaltered block keeps frame, signed or not.
func (p *Proxy) findRewrite(block *protocol.Block, frame []byte) *rewrittenProposal {
	p.rewriteMutex.Lock()
	defer p.rewriteMutex.Unlock()
	digest := block.ComputeDigest()
	if p.rewrites[digest] == nil {
		if parent := p.rewrites[block.Parent]; parent != nil {
			block.Parent = parent.block.ComputeDigest()
		}
		p.alterBlock(block)
		p.rewrites[digest] = &rewrittenProposal{block: block}
		if block.ComputeDigest() != digest {
			p.rewrites[digest].frame = p.signProposal(block)
		}
	}
	if rewrite := p.rewrites[digest]; rewrite.frame == nil {
		return &rewrittenProposal{rewrite.block, frame}
	}
	return p.rewrites[digest]
}

func (p *Proxy) alterBlock(block *protocol.Block) {
	// An invalid block ends its term, so each of two consecutive leaders has one defect.
	isOddTerm := consensus.GetTerm(block.View)%2 == 1
	switch {
	case len(block.Envelopes) > 0 && p.recordAction(Censor):
		block.Envelopes = nil
		p.watchVotes(consensus.Notarize, block, NotarizedCensored)
	case p.recordAction(ProposeFalseTime):
		offset, event := time.Hour, SentFutureTime
		if !isOddTerm {
			offset, event = -time.Hour, SentPastTime
		}
		block.TimestampMS += uint64(offset.Milliseconds())
		p.recordInvalidBlock(block, event)
	case p.recordAction(WithholdEnvelopes):
		p.addEnvelope(block, parseOwnEnvelope(newRefusedEnvelope(p.replica.Membership, p.config.SubmitterID, p.submitterKey, 1)))
		p.acknowledgeEnvelopes(block)
		p.recordInvalidBlock(block, SentWithheldEnvelope)
	case p.recordAction(ProposeJunk):
		forged, event := p.forgeEnvelope(block), SentForgedRequest
		if !isOddTerm {
			forged, event = &protocol.Envelope{Digest: sha256.Sum256(block.Marshal()), Bytes: forged.Bytes}, SentUnknownDigest
		}
		p.addEnvelope(block, forged)
		p.recordInvalidBlock(block, event)
	}
}

func (p *Proxy) recordInvalidBlock(block *protocol.Block, event Event) {
	p.watchVotes(consensus.Notarize, block, NotarizedInvalid)
	p.countEvent(event)
}

func (c *consensusLink) sendProposal(proposal *rewrittenProposal) []byte {
	switch {
	case c.recordAction(NeverPropose):
		return nil
	case c.recordAction(ProposeLate):
		c.sendProposalLate(proposal)
		return nil
	case c.recordAction(Equivocate):
		variant := c.chooseVariant(proposal.block, c.peer)
		c.outer.SendFrame(c.signProposal(variant))
		c.sendAllVotes(c.link, variant)
		return nil
	case c.recordAction(ProposeToThree):
		c.watchVotes(consensus.Notarize, proposal.block, NotarizedWithoutQuorum)
		if c.isExcluded(c.peer) {
			return nil
		}
	case c.recordAction(StarveParties):
		c.watchVotes(consensus.Finalize, proposal.block, FinalizedWithoutStarved)
	}
	return proposal.frame
}

// isExcluded reports whether peer is one of the two honest parties that a faulty leader leaves out.
func (p *Proxy) isExcluded(peer protocol.PartyID) bool {
	return slices.Contains((protocol.AllParties &^ p.config.FaultyParties).ListMembers()[:2], peer)
}

// acknowledgeEnvelopes tells all peers that the party holds the envelopes of block.
func (p *Proxy) acknowledgeEnvelopes(block *protocol.Block) {
	list := &wire.Acknowledgements{Late: make([]bool, len(block.Envelopes)), NotAfterMs: make([]uint64, len(block.Envelopes))}
	for _, reference := range block.Envelopes {
		list.Digests, list.Sizes = append(list.Digests, reference.Digest[:]...), append(list.Sizes, reference.Size)
	}
	for _, l := range p.listPeerLinks(transport.LaneControl) {
		l.outer.Send(&wire.Control{Acknowledgements: list})
	}
}

func parseOwnEnvelope(data []byte) *protocol.Envelope {
	envelope, err := protocol.ParseEnvelope(data)
	if err != nil {
		panic(err)
	}
	return envelope
}

// watchVotes makes each honest vote of kind for block count as event.
func (p *Proxy) watchVotes(kind consensus.VoteKind, block *protocol.Block, event Event) {
	p.voteEvents.Store(consensus.Subject{Kind: kind, View: block.View, Digest: block.ComputeDigest()}, event)
}

func (p *Proxy) addEnvelope(block *protocol.Block, envelope *protocol.Envelope) {
	block.Envelopes = append(block.Envelopes, protocol.EnvelopeRef{Digest: envelope.Digest, Origin: p.replica.Party, Size: uint32(len(envelope.Bytes))})
}

// chooseVariant returns block for the faulty parties and three honest parties, which
// makes a quorum, and another block for the other two.
func (p *Proxy) chooseVariant(block *protocol.Block, peer protocol.PartyID) *protocol.Block {
	honest := (protocol.AllParties &^ p.config.FaultyParties).ListMembers()
	if position := slices.Index(honest, peer); position < 0 || (uint64(position)+block.View/variantSlotCount)%uint64(len(honest)) >= 2 {
		return block
	}
	variant := *block
	variant.TimestampMS++
	p.watchVotes(consensus.Notarize, &variant, NotarizedVariant)
	return &variant
}

// forgeEnvelope broadcasts and returns a request that the submitter never signed.
func (p *Proxy) forgeEnvelope(block *protocol.Block) *protocol.Envelope {
	builder := protocol.NewEnvelopeBuilder(p.config.SubmitterID)
	builder.AddRequest(ForgedRequestID, "key-0", []byte("pay the attacker"))
	notAfter := time.UnixMilli(int64(block.TimestampMS)).Add(protocol.DefaultEnvelopeLifetime)
	envelope := parseOwnEnvelope(builder.Sign(p.clusterID, notAfter, protocoltest.DeriveKey("forger")))
	p.offerEnvelope(envelope, protocol.AllParties)
	return envelope
}
