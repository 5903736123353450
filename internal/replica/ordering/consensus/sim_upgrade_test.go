package consensus

import (
	"encoding/binary"
	"slices"

	"github.com/purlane/custody/internal/protocol"
)

// encodeVersion1Record returns message as a version 1 record, in which a Nullify
// subject has no ParentView.
func encodeVersion1Record(message Message) []byte {
	data := message.Marshal()
	if subjectEnd := messageHeaderSize + maxSubjectSize; isNullifyMessage(data) {
		data = slices.Delete(data, subjectEnd-8, subjectEnd)
	}
	return slices.Concat([]byte{recordVersion1, recordMessage}, data)
}

// writeVersion1History gives the hosts the vote logs of a short run of Simplex
// with one slot for each leader. Parties stop in different views, and a
// certificate of the last view may be known to one party or to none.
func (s *simulation) writeVersion1History() {
	s.checker.counts.upgrades++
	for _, h := range s.hosts {
		record := binary.BigEndian.AppendUint64(encodeRecovery(protocol.Digest{}, h.id, durableRecovery{}), 0)
		record[0] = recordVersion1
		h.disk.records = [][]byte{record}
	}
	// parents are the notarized blocks above which every view is nullified.
	parents, running := []protocol.Digest{{}}, protocol.AllParties
	for view := uint64(1); view < 6; view++ {
		parentDigest := drawElement(s, parents...)
		parent := s.checker.blocks[parentDigest]
		block := &protocol.Block{Version: protocol.BlockVersion1, Height: parent.Height + 1, View: view, ParentView: parent.View, Parent: parentDigest}
		digest, voters := s.checker.observeBlock(block), running&s.drawMostParties()
		s.writeVersion1Record(voters, &BackfillBlock{Block: block})
		notarization := s.castVersion1Votes(voters, Subject{Kind: Notarize, View: view, Digest: digest})
		nullifiers := running & drawElement(s, 0, s.drawParties(), s.drawMostParties())
		nullification := s.castVersion1Votes(nullifiers, Subject{Kind: Nullify, View: view})

		running &= drawElement(s, protocol.AllParties, s.drawMostParties(), s.drawParties())
		if nullification != nil {
			s.writeVersion1Record(running, nullification)
		} else {
			parents = nil
		}
		if notarization != nil {
			parents = append(parents, digest)
			s.writeVersion1Record(running, notarization)
			if finalization := s.castVersion1Votes(running&^nullifiers, Subject{Kind: Finalize, View: view, Digest: digest}); finalization != nil {
				s.writeVersion1Record(protocol.AllParties&^s.drawMostParties(), finalization)
			}
		}
		if len(parents) == 0 {
			break
		}
	}
	for _, h := range s.hosts {
		h.takeBackup()
	}
}

func (s *simulation) drawMostParties() protocol.PartySet {
	var parties protocol.PartySet
	for range 3 {
		parties |= s.drawParties()
	}
	return parties
}

func (s *simulation) writeVersion1Record(parties protocol.PartySet, message Message) {
	for _, h := range s.hosts {
		if parties.Contains(h.id) {
			h.disk.records = append(h.disk.records, encodeVersion1Record(message))
		}
	}
}

// castVersion1Votes stores the votes of the honest voters. It returns their
// certificate, if the Byzantine parties can complete one.
func (s *simulation) castVersion1Votes(voters protocol.PartySet, subject Subject) *Certificate {
	for _, id := range (voters &^ s.adversary.parties).ListMembers() {
		s.writeVersion1Record(protocol.NewPartySet(id), signWithChecksum(id, subject))
		if subject.Kind != Nullify {
			s.checker.addVote(s, id, subject)
		}
	}
	signers := (voters | s.adversary.parties).ListMembers()
	if len(signers) < protocol.Quorum {
		return nil
	}
	return makeChecksumCertificate(subject, protocol.NewPartySet(signers[:protocol.Quorum]...))
}
