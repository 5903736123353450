package byzantine

import (
	"crypto/sha256"
	"slices"
	"time"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/replica/ordering/consensus"
)

// consensusLink misbehaves towards one peer on the consensus lane. The links
// rewrite a broadcast independently, so every choice is deterministic.
type consensusLink struct {
	*Proxy
	*link
}

func (p *Proxy) signVote(kind consensus.VoteKind, view uint64, digest protocol.Digest) *consensus.Vote {
	return consensus.SignVote(p.clusterID, p.replica.Party, p.replica.ReplicaKey, consensus.Subject{Kind: kind, View: view, Digest: digest})
}

func (p *Proxy) signProposal(block *protocol.Block) []byte {
	return (&consensus.Proposal{Block: block, Signature: p.signVote(consensus.Notarize, block.View, block.ComputeDigest()).Signature}).Marshal()
}

// sendAllVotes sends the three contradictory votes of block's view.
func (p *Proxy) sendAllVotes(l *link, block *protocol.Block) {
	l.outer.SendFrame(p.signVote(consensus.Notarize, block.View, block.ComputeDigest()).Marshal())
	l.outer.SendFrame(p.signVote(consensus.Finalize, block.View, block.ComputeDigest()).Marshal())
	l.outer.SendFrame(p.signVote(consensus.Nullify, block.View, protocol.Digest{}).Marshal())
}

func (c *consensusLink) rewriteOutbound(frame []byte) []byte {
	message, err := consensus.ParseMessage(frame)
	if err != nil {
		return frame
	}
	switch message := message.(type) {
	case *consensus.Proposal:
		return c.rewriteProposal(message.Block, frame)
	case *consensus.Vote:
		c.view.Store(max(c.view.Load(), message.View))
		if c.config.Liars.Contains(consensus.GetLeader(message.View)) && c.isEnabled(Equivocate) {
			return nil // sendAllVotes has sent the votes for this peer's variant.
		}
	case *consensus.Certificate:
		c.oldCertificate.CompareAndSwap(nil, message)
	case *consensus.Report:
		if c.act(LieInRecovery) {
			c.countEvent(SentForgedReport)
			return c.forgeReport(message)
		}
	case *consensus.BackfillBlock:
		if c.act(LieInRecovery) {
			message.Block.Envelopes = nil
			message.Block.TimestampMS++
			return message.Marshal()
		}
	}
	return frame
}

// forgeReport claims, in turn, that nothing has happened, that little has, and
// that the cluster is far ahead and the peer has voted there.
func (c *consensusLink) forgeReport(report *consensus.Report) []byte {
	switch (report.Sequence + uint64(report.Challenge[0])) % 3 {
	case 0:
		report.Certificates, report.Votes = nil, nil
	case 1:
		report.Certificates, report.Votes = nil, nil
		if old := c.oldCertificate.Load(); old != nil {
			report.Certificates = []*consensus.Certificate{old}
		}
	default:
		for _, certificate := range report.Certificates {
			certificate.View += 1 << 40
		}
		for _, vote := range report.Votes {
			vote.View += 1 << 40
		}
	}
	return report.Marshal()
}

func (c *consensusLink) rewriteProposal(block *protocol.Block, frame []byte) []byte {
	isEvenRotation := block.View/protocol.PartyCount%2 == 0
	switch {
	case c.act(NeverPropose):
		return nil
	case c.act(ProposeLate):
		// The voters time out 150 ms and two round trips after entering the view,
		// and the proposal takes half a round trip to reach them.
		c.watchVotes(consensus.Finalize, block, FinalizedLate)
		time.AfterFunc(130*time.Millisecond+3*c.config.RoundTrip/2, func() { c.outer.SendFrame(frame) })
		return nil
	case c.act(Equivocate):
		variant := c.chooseVariant(block, c.peer)
		c.outer.SendFrame(c.signProposal(variant))
		c.sendAllVotes(c.link, variant)
		return nil
	case c.act(Censor):
		if len(block.Envelopes) > 0 {
			c.countEvent(SentCensoredBlock)
		}
		block.Envelopes = nil
	case c.act(ProposeFalseTime):
		block.TimestampMS += uint64(time.Hour.Milliseconds())
		if isEvenRotation {
			block.TimestampMS -= uint64(2 * time.Hour.Milliseconds())
		}
		c.watchVotes(consensus.Notarize, block, NotarizedInvalid)
	case c.withheld.Load() != nil && c.act(WithholdEnvelopes):
		c.addEnvelope(block, c.withheld.Load())
		c.countEvent(SentWithheldEnvelope)
	case c.act(ProposeJunk):
		forged, event := c.forgeEnvelope(block), SentForgedRequest
		if !isEvenRotation {
			forged, event = &protocol.Envelope{Digest: sha256.Sum256(block.Marshal()), Bytes: forged.Bytes}, SentUnknownDigest
		}
		c.addEnvelope(block, forged)
		c.watchVotes(consensus.Notarize, block, NotarizedInvalid)
		c.countEvent(event)
	default:
		return frame
	}
	return c.signProposal(block)
}

// watchVotes makes each honest vote of kind for block count as event.
func (p *Proxy) watchVotes(kind consensus.VoteKind, block *protocol.Block, event Event) {
	p.voteEvents.Store(consensus.Subject{Kind: kind, View: block.View, Digest: block.ComputeDigest()}, event)
}

func (p *Proxy) addEnvelope(block *protocol.Block, envelope *protocol.Envelope) {
	block.Envelopes = append(block.Envelopes, protocol.EnvelopeRef{Digest: envelope.Digest, Origin: p.replica.Party, Size: uint32(len(envelope.Bytes))})
}

// chooseVariant returns block for the liars and three honest parties, which
// makes a quorum, and another block for the other two.
func (p *Proxy) chooseVariant(block *protocol.Block, peer protocol.PartyID) *protocol.Block {
	honest := (protocol.AllParties &^ p.config.Liars).Members()
	if position := slices.Index(honest, peer); position < 0 || (uint64(position)+block.View)%uint64(len(honest)) >= 2 {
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
	builder.AddRequest(ForgedRequestID, "key-0", [protocol.SaltSize]byte{}, []byte("pay the liars"))
	notAfter := time.UnixMilli(int64(block.TimestampMS)).Add(protocol.DefaultEnvelopeLifetime)
	envelope, err := protocol.ParseEnvelope(builder.Sign(p.clusterID, notAfter, protocoltest.DeriveKey("forger")))
	if err != nil {
		panic(err)
	}
	for _, l := range p.listPeerLinks(transport.LaneEnvelopes) {
		l.outer.SendFrame(envelope.Bytes)
	}
	return envelope
}

// observeInbound counts the watched votes, and supports the accomplice's proposals.
func (c *consensusLink) observeInbound(frame []byte) []byte {
	message, _ := consensus.ParseMessage(frame)
	if !c.config.Liars.Contains(c.peer) {
		if vote, isVote := message.(*consensus.Vote); isVote {
			if event, isWatched := c.voteEvents.Load(vote.Subject); isWatched {
				c.countEvent(event.(Event))
			}
		}
		return frame
	}
	proposal, isProposal := message.(*consensus.Proposal)
	switch {
	case !isProposal:
	case c.act(Equivocate):
		for _, l := range c.listPeerLinks(transport.LaneConsensus) {
			c.sendAllVotes(l, c.chooseVariant(proposal.Block, l.peer))
		}
	case c.act(ProposeJunk):
		c.forgeEnvelope(proposal.Block)
		for _, l := range c.listPeerLinks(transport.LaneConsensus) {
			c.sendAllVotes(l, proposal.Block)
		}
	}
	return frame
}
