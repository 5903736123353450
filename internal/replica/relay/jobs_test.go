package relay

import (
	"runtime"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
)

// An empty cosignature has 2 bytes in a frame and about 100 in memory.
func TestRequestOfEmptyCosignaturesIsRefusedBeforeDecoding(t *testing.T) {
	cosignatures := slices.Repeat([]*wire.Cosignature{{}}, wire.MaxSigningRequestSize/2-8)
	frame := transport.Marshal(&wire.SigningRequest{Checkpoint: &wire.Checkpoint{Cosignatures: cosignatures}})
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := parseRequest(frame)
	runtime.ReadMemStats(&after)
	if allocated := after.TotalAlloc - before.TotalAlloc; err == nil || allocated > 4*wire.MaxSigningRequestSize {
		t.Errorf("request of %d bytes allocated %d bytes and gave error %v, expected an early refusal", len(frame), allocated, err)
	}
}

// FuzzParseRequest checks that a job is never larger than what it is charged.
func FuzzParseRequest(f *testing.F) {
	f.Add(transport.Marshal(&wire.SigningRequest{
		PoolId: 1, Signers: 0b1111, Indexes: []uint64{4, 5}, SigningPackage: []byte("package"),
		Checkpoint: &wire.Checkpoint{Size: 6, Root: make([]byte, 32), Cosignatures: []*wire.Cosignature{{Party: 1}}},
	}))
	f.Fuzz(func(t *testing.T, frame []byte) {
		request, err := parseRequest(frame)
		if err != nil {
			return
		}
		command := &wire.SignerCommand{Coordinator: 7, Body: &wire.SignerCommand_Job{Job: &wire.SignerJob{Id: 1 << 63, Request: request}}}
		if size := proto.Size(command); size > len(frame)+jobOverhead || request.CountNonces() > wire.MaxSigningItems {
			t.Errorf("request of %d bytes gives a job of %d bytes and %d nonces", len(frame), size, request.CountNonces())
		}
	})
}
