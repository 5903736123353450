package clientapi

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/replica/relay/relaytest"
)

func TestPongTellsASubmitterTheOpenLoadOfOtherConnections(t *testing.T) {
	f := startFixture(t)
	busy, observer, envelope := f.dialAs("backend"), f.dialAs("other"), f.buildRequests("backend", 3)
	busy.sendSubmit(1, envelope.Bytes)
	<-f.submitted
	expected := &wire.ClientLoad{ClientCount: 1, RequestCount: 3, ByteCount: uint32(len(envelope.Bytes))}
	if load := observer.exchangePing().OtherLoad; !proto.Equal(load, expected) {
		t.Errorf("another submitter got %v, expected %v", load, expected)
	}
	if load := busy.exchangePing().OtherLoad; !proto.Equal(load, new(wire.ClientLoad)) {
		t.Errorf("the only busy submitter got %v, expected zeros", load)
	}
	if load := f.dialAs("anonymous").exchangePing().OtherLoad; load != nil {
		t.Errorf("an anonymous client got %v, expected nil", load)
	}
	busy.Close()
	relaytest.WaitUntil(t, "the load is zero", func() bool { return proto.Equal(observer.exchangePing().OtherLoad, new(wire.ClientLoad)) })
}
