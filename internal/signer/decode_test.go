package signer

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
)

func FuzzDecodeCommandEqualsUnmarshal(f *testing.F) {
	for _, count := range []int{0, 3, wire.MaxSigningItems + 1} {
		list := slices.Repeat([][]byte{[]byte("a")}, count)
		job := transport.Marshal(&wire.SignerCommand{Body: &wire.SignerCommand_Job{Job: &wire.SignerJob{Id: 1, PublicKeys: []byte("k"), Messages: list}}})
		f.Add(job)
		f.Add(slices.Concat(job, job))
		f.Add(transport.Marshal(&wire.SignerCommand{Body: &wire.SignerCommand_Evidence{Evidence: &wire.JobEvidence{Indexes: []uint64{7}, Entries: list, Proof: []byte("p")}}}))
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		var expected wire.SignerCommand
		expectedErr := transport.Unmarshal(frame, &expected)
		// A longer frame can exceed the limit of the decoding overhead, which is counted for each part.
		if actual, err := decodeCommand(frame); len(frame) < 16<<10 && ((err == nil) != (expectedErr == nil) || err == nil && !proto.Equal(actual, &expected)) {
			t.Fatalf("got %v and the error %v, expected %v and %v", actual, err, &expected, expectedErr)
		}
	})
}
