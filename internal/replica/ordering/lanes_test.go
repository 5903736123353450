package ordering

import (
	"testing"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
)

func TestEachAcknowledgementHasOneLateFlag(t *testing.T) {
	list := &wire.Acknowledgements{Digests: make([]byte, 2*digestSize), Sizes: make([]uint32, 2), Late: []bool{false, true}, NotAfterMs: make([]uint64, 2)}
	message, err := decodeControl(&wire.Control{Acknowledgements: list})
	if err != nil || message.Acknowledgements[0].IsLate || !message.Acknowledgements[1].IsLate {
		t.Errorf("decodeControl returned %+v and %v, expected IsLate at index 1 only", message, err)
	}
	list.Late = make([]bool, 3)
	if _, err := decodeControl(&wire.Control{Acknowledgements: list}); err == nil {
		t.Error("decodeControl accepted 3 flags for 2 acknowledgements, expected an error")
	}
}

func FuzzDecodeControl(f *testing.F) {
	f.Add(transport.Marshal(&wire.Control{
		Acknowledgements: &wire.Acknowledgements{Digests: make([]byte, digestSize), Sizes: []uint32{1}, Late: []bool{true}, NotAfterMs: []uint64{1}},
		Queries:          &wire.EnvelopeQueries{Digests: make([]byte, digestSize), Heights: []uint64{1}},
		AbsentDigests:    make([]byte, digestSize),
	}))
	f.Add(transport.Marshal(&wire.Control{Acknowledgements: &wire.Acknowledgements{Digests: make([]byte, digestSize), Sizes: []uint32{1}}}))
	f.Fuzz(func(t *testing.T, frame []byte) {
		var control wire.Control
		if transport.Unmarshal(frame, &control) != nil {
			return
		}
		if message, err := decodeControl(&control); err == nil && max(len(message.Acknowledgements), len(message.Queries)) > maxDigestsPerMessage {
			t.Fatalf("decoded %d acknowledgements and %d queries", len(message.Acknowledgements), len(message.Queries))
		}
	})
}
