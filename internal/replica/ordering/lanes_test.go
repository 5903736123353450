package ordering

import (
	"testing"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
)

func FuzzDecodeControl(f *testing.F) {
	f.Add(transport.Marshal(&wire.Control{
		Acknowledgements: &wire.Acknowledgements{Digests: make([]byte, digestSize), Sizes: []uint32{1}, Fetched: []bool{true}, NotAfterMs: []uint64{1}},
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
