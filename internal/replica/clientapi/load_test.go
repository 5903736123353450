package clientapi

import (
	"math"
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

func TestAnotherSubmitterCountsAsOneClient(t *testing.T) {
	observer := &connection{submitterID: "backend"}
	var table loadTable
	table.addLoad(observer, openLoad{1, 10})
	for submitterID, connectionCount := range map[string]int{"backend": 2, "other": maxSubmitterConnections} {
		for range connectionCount {
			table.addLoad(&connection{submitterID: submitterID}, openLoad{1, 10})
		}
	}
	const requestCount = 2 + maxSubmitterConnections
	expected := &wire.ClientLoad{ClientCount: 3, RequestCount: requestCount, ByteCount: 10 * requestCount}
	if load := table.sumOthers(observer); !proto.Equal(load, expected) {
		t.Errorf("sumOthers returned %v, expected %v", load, expected)
	}
}

func TestGainScalesTheMeanLoadAndNeverLowersTheSum(t *testing.T) {
	sum := &wire.ClientLoad{ClientCount: 2, RequestCount: 100, ByteCount: 3 << 30}
	for gain, expected := range map[float64]*wire.ClientLoad{
		1:     sum,
		2:     {ClientCount: 2, RequestCount: 200, ByteCount: math.MaxUint32},
		0.375: {ClientCount: 6, RequestCount: 112, ByteCount: 27 << 27},
	} {
		if scaled := scaleMeanLoad(sum, gain); !proto.Equal(scaled, expected) {
			t.Errorf("a gain of %v gave %v, expected %v", gain, scaled, expected)
		}
	}
}

func TestEndedLoadLeavesTheTable(t *testing.T) {
	observer, sibling, other := &connection{submitterID: "backend"}, &connection{submitterID: "backend"}, &connection{submitterID: "other"}
	var table loadTable
	for _, step := range []struct {
		owner    *connection
		change   openLoad
		expected *wire.ClientLoad
	}{
		{sibling, openLoad{2, 20}, &wire.ClientLoad{ClientCount: 1, RequestCount: 2, ByteCount: 20}},
		{other, openLoad{3, 30}, &wire.ClientLoad{ClientCount: 2, RequestCount: 5, ByteCount: 50}},
		{observer, openLoad{4, 40}, &wire.ClientLoad{ClientCount: 2, RequestCount: 5, ByteCount: 50}},
		{sibling, openLoad{-2, -20}, &wire.ClientLoad{ClientCount: 1, RequestCount: 3, ByteCount: 30}},
		{other, openLoad{-3, -30}, &wire.ClientLoad{}},
		{observer, openLoad{-4, -40}, &wire.ClientLoad{}},
	} {
		table.addLoad(step.owner, step.change)
		if load := table.sumOthers(observer); !proto.Equal(load, step.expected) {
			t.Fatalf("after the change %v, sumOthers returned %v, expected %v", step.change, load, step.expected)
		}
	}
	if len(table.loads) != 0 {
		t.Errorf("the table keeps %d submitters, expected none", len(table.loads))
	}
}
