package byzantine

import (
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/ordering/consensus"
)

// consensusLink misbehaves towards one peer on the consensus lane.
type consensusLink struct {
	*Proxy
	*link
	lateProposals lateProposals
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
	nullify := consensus.Subject{Kind: consensus.Nullify, View: consensus.MakeView(consensus.GetTerm(block.View)+1, 0), ParentView: block.ParentView, Digest: block.Parent}
	l.outer.SendFrame(consensus.SignVote(p.clusterID, p.replica.Party, p.replica.ReplicaKey, nullify).Marshal())
}

func (c *consensusLink) rewriteOutbound(frame []byte) []byte {
	message, err := consensus.ParseMessage(frame)
	if err != nil {
		return frame
	}
	if c.isEnabled(ThrottleFinalizations) {
		return c.throttleOutbound(message, frame)
	}
	if _, isProbe := message.(*consensus.Probe); !isProbe && c.isEnabled(StarveParties) && c.isExcluded(c.peer) {
		return nil
	}
	switch message := message.(type) {
	case *consensus.Probe:
		if c.recordAction(SuspectLeader) {
			message.TargetTerm = consensus.GetTerm(message.CertifiedView) + 1 + uint64(c.peer)%3
			return message.Marshal()
		}
		if message.TargetTerm != 0 && c.recordAction(WithholdSuspicion) {
			message.TargetTerm = 0
			return message.Marshal()
		}
	case *consensus.Proposal:
		return c.sendProposal(c.findRewrite(message.Block, frame))
	case *consensus.Vote:
		c.lastVote.Store(message)
		if message.Kind != consensus.Nullify && c.isEnabled(ProposeToThree) {
			return nil
		}
		if message.Kind != consensus.Nullify && c.config.FaultyParties.Contains(consensus.GetLeader(message.View)) && c.isEnabled(Equivocate) {
			return nil // sendAllVotes has sent the votes for this peer's variant.
		}
	case *consensus.Certificate:
		c.oldCertificate.CompareAndSwap(nil, message)
	case *consensus.Report:
		if c.recordAction(ForgeRecoveryData) {
			c.countEvent(SentForgedReport)
			return c.forgeReport(message)
		}
	case *consensus.BackfillBlock:
		if c.recordAction(ForgeRecoveryData) {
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

// observeInbound counts the watched votes, and supports the colluding party's proposals.
func (c *consensusLink) observeInbound(frame []byte) []byte {
	message, _ := consensus.ParseMessage(frame)
	if probe, isProbe := message.(*consensus.Probe); isProbe && c.isEnabled(ThrottleFinalizations) {
		return c.throttleInbound(probe)
	}
	if !c.config.FaultyParties.Contains(c.peer) {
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
	case c.isEnabled(ProposeToThree):
		return nil // With its own vote the replica would form certificates and pass them on.
	case c.recordAction(Equivocate):
		for _, l := range c.listPeerLinks(transport.LaneConsensus) {
			c.sendAllVotes(l, c.chooseVariant(proposal.Block, l.peer))
		}
	case c.recordAction(WithholdEnvelopes):
		c.acknowledgeEnvelopes(proposal.Block)
	case c.recordAction(ProposeJunk):
		c.forgeEnvelope(proposal.Block)
		for _, l := range c.listPeerLinks(transport.LaneConsensus) {
			c.sendAllVotes(l, proposal.Block)
		}
	}
	return frame
}
