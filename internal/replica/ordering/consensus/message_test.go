package consensus

import (
	"bytes"
	"reflect"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

func listSampleMessages() []Message {
	block := &protocol.Block{Version: protocol.MinProposedBlockVersion, Height: 1, View: MakeView(1, 1), TimestampMS: uint64(simEpoch.UnixMilli()), Envelopes: []protocol.EnvelopeRef{makeEnvelopeRef(1)}}
	vote, certificate := signTestVote(1, makeSubject(Notarize, block)), makeCertificate(makeSubject(Finalize, block))
	query := Query{Challenge: [32]byte{1}, Sequence: 1}
	return []Message{
		vote,
		&Proposal{Signature: vote.Signature, Block: block},
		&Proposal{Block: block},
		attestBlock(1, &protocol.Block{Version: protocol.BlockVersion6, Height: 1, View: block.View, TimestampMS: block.TimestampMS}),
		certificate,
		signTestVote(1, makeNullifySubject(block, 2)),
		makeCertificate(makeNullifySubject(block, 2)),
		&Probe{CertifiedView: 3, TargetTerm: 1, FinalizedView: 2, DurableView: 1, TimestampUS: 5, EchoesUS: [protocol.PartyCount]uint64{6: 4}, Voting: true, Overdue: true},
		&query,
		&Report{Query: query, Incarnation: [32]byte{2}, Certificates: []*Certificate{certificate}, Votes: []*Vote{vote}},
		&BackfillRequest{Digest: vote.Digest, AboveView: 1},
		&BackfillBlock{Block: block},
	}
}

func TestMessagesRoundTrip(t *testing.T) {
	largest := &Proposal{Signature: Signature{1}, Block: &protocol.Block{Version: protocol.MinProposedBlockVersion}}
	for range protocol.MaxBlockEnvelopes {
		largest.Block.Envelopes = append(largest.Block.Envelopes, protocol.EnvelopeRef{Origin: 1})
	}
	for _, message := range append(listSampleMessages(), largest) {
		data := message.Marshal()
		if parsed, err := ParseMessage(data); err != nil || !reflect.DeepEqual(parsed, message) {
			t.Errorf("%T parsed as %+v with error %v", message, parsed, err)
		}
		for _, malformed := range [][]byte{data[:len(data)-1], append(data, 0)} {
			if _, err := ParseMessage(malformed); err == nil {
				t.Errorf("%T of %d bytes was accepted with %d", message, len(data), len(malformed))
			}
		}
	}
}

// FuzzReceive checks that encodings are canonical and that no single message
// from a peer makes a voting Core panic.
func FuzzReceive(f *testing.F) {
	for _, message := range listSampleMessages() {
		f.Add(message.Marshal())
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		message, err := ParseMessage(data)
		if err != nil {
			return
		}
		if encoded := message.Marshal(); !bytes.Equal(encoded, data) {
			t.Fatalf("%x was encoded again as %x", data, encoded)
		}
		party := newFixture(t)
		party.receiveMessage(1, message)
		party.advanceClock(300 * time.Millisecond)
	})
}

func FuzzReplayRecord(f *testing.F) {
	firstStart := CreateFirstStartRecord(testCluster.Genesis, fixtureParty)
	f.Add(firstStart)
	f.Add(CreateForceRecord(testCluster.Genesis, fixtureParty))
	for _, message := range listSampleMessages() {
		f.Add(encodeMessageRecord(message))
	}
	f.Fuzz(func(t *testing.T, record []byte) {
		core, err := New(newTestConfig(new(fixture), 1), Stored{Records: [][]byte{record}}, simEpoch)
		if err == nil && record[1] != recordRecovery && !core.GetStatus().Stale {
			t.Errorf("a vote log that starts with %x is not stale", record)
		}
	})
}
