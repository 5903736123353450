package consensus

import (
	"time"

	"github.com/purlane/custody/internal/protocol"
)

// adversary controls the Byzantine parties and sees every message. Each of them
// runs a production Core, or two as twins, whose output the adversary rewrites.
// The rates are probabilities per opportunity.
type adversary struct {
	parties protocol.PartySet

	// dropRate withholds a message from some of its recipients.
	dropRate float64
	// equivocationRate replaces a proposal with altered blocks.
	equivocationRate float64
	// lieRate falsifies a recovery report.
	lieRate float64
	// suspicionRate asks for a random term.
	suspicionRate float64
	// forgeryRate corrupts a vote, a certificate or a backfilled block.
	forgeryRate float64
	// certificateRate completes a certificate as soon as honest votes allow it,
	// and shows it to only some parties.
	certificateRate float64

	// variants maps the digest of a proposal to its altered block, which the parties
	// in variantGroup received.
	variants     map[protocol.Digest]protocol.Digest
	variantGroup protocol.PartySet
}

func (s *simulation) drawParties() protocol.PartySet {
	return protocol.PartySet(s.random.Uint32()) & protocol.AllParties
}

// drawOmission reports whether h withholds an acknowledgement, query or envelope.
func (s *simulation) drawOmission(h *simHost) bool {
	return s.adversary.parties.Contains(h.id) && s.drawBool(s.adversary.dropRate) ||
		s.obstruction.parties.Contains(h.id) && s.drawBool(s.obstruction.omissionRate)
}

func (s *simulation) sendAsByzantine(h *simHost, message Outgoing) {
	a := &s.adversary
	to, data := message.To, message.Data
	if s.drawBool(a.dropRate) {
		to &= drawElement(s, 0, s.drawParties())
	}
	switch messageType := data[1]; {
	case messageType == typeProposal && a.equivocationRate > 0:
		to &^= s.proposeVariant(h, to, *mustParse(data).(*Proposal).Block)
	case messageType == typeReport && s.drawBool(a.lieRate):
		data = s.falsifyReport(mustParse(data).(*Report), message.To.ListMembers()[0]).Marshal()
	case messageType == typeProbe && s.drawBool(a.suspicionRate):
		probe := mustParse(data).(*Probe)
		probe.TargetTerm = GetTerm(probe.CertifiedView) + s.random.Uint64N(2*maxTermStep)
		data = probe.Marshal()
	case s.drawBool(a.forgeryRate):
		data = s.forgeMessage(mustParse(data)).Marshal()
	}
	s.broadcastMessage(h, to, data)
}

// proposeVariant may send an altered block to some of the parties, and returns
// those. It usually extends an altered parent, so that the pipeline forks.
func (s *simulation) proposeVariant(h *simHost, to protocol.PartySet, block protocol.Block) protocol.PartySet {
	a, original := &s.adversary, block.ComputeDigest()
	if parent, ok := a.variants[block.Parent]; ok && s.drawBool(0.8) {
		block.Parent = parent
		a.variantGroup = drawElement(s, a.variantGroup, a.variantGroup, protocol.AllParties)
	} else if s.drawBool(a.equivocationRate) {
		s.alterBlock(&block)
		a.variantGroup = drawElement(s, protocol.AllParties, s.drawParties())
	} else {
		return 0
	}
	a.variants[original] = s.checker.observeBlock(&block)
	vote := signWithChecksum(h.id, Subject{Kind: Notarize, View: block.View, Digest: a.variants[original]})
	s.broadcastMessage(h, to&a.variantGroup, (&Proposal{Signature: vote.Signature, Block: &block}).Marshal())
	return a.variantGroup
}

func (s *simulation) alterBlock(block *protocol.Block) {
	switch s.random.IntN(13) {
	case 0, 1, 2, 3:
		// Another recent parent, which may be uncertified or skip a finalized view.
		digests := s.checker.digests
		block.Parent = digests[max(0, len(digests)-2-s.random.IntN(4))]
		parent := s.checker.blocks[block.Parent]
		block.Height, block.Envelopes = parent.Height+1, nil
		if s.drawBool(0.8) {
			block.ParentView = parent.View
		}
	case 4:
		block.TimestampMS += uint64(drawElement(s, -time.Hour, -time.Second, 4*time.Second, time.Hour).Milliseconds())
	case 5:
		block.Height++
	case 6:
		block.Envelopes = []protocol.EnvelopeRef{makeEnvelopeRef(unknownEnvelope)}
	case 7:
		if len(s.envelopes) > 0 {
			block.Envelopes = []protocol.EnvelopeRef{makeEnvelopeRef(s.random.IntN(len(s.envelopes)))}
		}
	case 8:
		block.Version = drawElement[uint8](s, block.Version-1, block.Version-1, protocol.MaxBlockVersion)
	default:
		block.TimestampMS++
	}
}

// falsifyReport hides certificates and votes, and replays or forges a vote of the recipient.
func (s *simulation) falsifyReport(report *Report, recipient protocol.PartyID) *Report {
	report.Certificates, report.Votes = nil, nil
	if votes := s.checker.parties[recipient].votes; len(votes) > 0 && s.drawBool(0.3) {
		vote := signWithChecksum(recipient, drawElement(s, votes...))
		if s.drawBool(0.3) {
			vote.View += MakeView(9, 0)
		}
		report.Votes = []*Vote{vote}
	}
	return report
}

func (s *simulation) forgeMessage(message Message) Message {
	switch message := message.(type) {
	case *Vote:
		message.Signature[0]++
	case *Certificate:
		if message.Kind == Notarize {
			message.Kind = Finalize
		} else {
			message.View += MakeView(s.random.Uint64N(3)+1, 0)
		}
	case *Proposal:
		if message.IsAttested {
			message.Block.TimestampMS++
		}
	case *BackfillBlock:
		message.Block.TimestampMS++
	case *Probe:
		message.Voting, message.Overdue = s.drawBool(0.5), s.drawBool(0.5)
	}
	return message
}

// exploitVotes is called when the honest signers and the Byzantine parties
// together are exactly a quorum.
func (s *simulation) exploitVotes(subject Subject, signers protocol.PartySet) {
	a := &s.adversary
	if a.parties == 0 || !s.drawBool(a.certificateRate) {
		return
	}
	certificate := makeChecksumCertificate(subject, signers|a.parties)
	event := simEvent{host: drawElement(s, s.hosts...), from: a.parties.ListMembers()[0], data: certificate.Marshal()}
	s.queue.pushEvent(s.now+drawElement(s, 0, 0, s.drawDuration(time.Second)), event)
}

func makeChecksumCertificate(subject Subject, signers protocol.PartySet) *Certificate {
	certificate := &Certificate{Subject: subject, Signers: signers}
	for i, signer := range signers.ListMembers() {
		certificate.Signatures[i] = signWithChecksum(signer, subject).Signature
	}
	return certificate
}
