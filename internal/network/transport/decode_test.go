package transport

import (
	"bytes"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/purlane/custody/internal/network/wire"
)

// receiveEcho decodes frame into message, through a connection.
func receiveEcho(t *testing.T, frame []byte, message proto.Message) error {
	conn, err := dialAs(t, "client", startServer(t, echoFrames), LaneControl)
	if err != nil {
		t.Fatal(err)
	}
	conn.SendFrame(frame)
	return conn.Receive(message)
}

func encodeRefusals(count int) []byte {
	outcome := &wire.Outcome{Refusals: slices.Repeat([]*wire.Refusal{{}}, count)}
	return Marshal(&wire.ClientResponse{Body: &wire.ClientResponse_Outcome{Outcome: outcome}})
}

// An empty element has 2 bytes in a frame and about 100 in memory.
func TestFrameWithTooManyFieldsIsRefused(t *testing.T) {
	if err := receiveEcho(t, encodeRefusals(100_000), new(wire.ClientResponse)); err == nil {
		t.Error("a frame of 100,000 nested messages was decoded")
	}
	if err := receiveEcho(t, Marshal(&wire.JobResult{Entries: &wire.ResultEntries{PreviousDistances: make([]uint64, 200_000)}}), new(wire.JobResult)); err == nil {
		t.Error("a frame of 200,000 packed integers was decoded")
	}
	response := &wire.ClientResponse_Outcome{Outcome: &wire.Outcome{ProposalEntry: encodeRefusals(100_000)}}
	if err := receiveEcho(t, Marshal(&wire.ClientResponse{Body: response}), new(wire.ClientResponse)); err != nil {
		t.Errorf("a frame with one large bytes field was refused: %v", err)
	}
}

func TestUnknownFieldsAreNotRetained(t *testing.T) {
	frame := protowire.AppendBytes(protowire.AppendTag(nil, 99, protowire.BytesType), bytes.Repeat([]byte{1}, 1000))
	var request wire.ClientRequest
	if err := receiveEcho(t, frame, &request); err != nil || proto.Size(&request) != 0 {
		t.Errorf("got a message of %d bytes and error %v, expected an empty one", proto.Size(&request), err)
	}
}

func FuzzEstimateOverhead(f *testing.F) {
	f.Add(encodeRefusals(3))
	f.Add([]byte{0x12, 0x02, 0x0a, 0xff})
	f.Fuzz(func(t *testing.T, frame []byte) {
		var response wire.ClientResponse
		count := estimateOverhead(frame, response.ProtoReflect().Descriptor()) / messageOverhead
		if Unmarshal(frame, &response) == nil && count < len(response.GetOutcome().GetRefusals()) {
			t.Errorf("counted %d fields in a message with %d refusals", count, len(response.GetOutcome().GetRefusals()))
		}
	})
}
