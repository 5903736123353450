package relay_test

import (
	"strings"
	"testing"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/relay"
	"github.com/purlane/custody/internal/replica/relay/relaytest"
	"github.com/purlane/custody/internal/replica/storage"
)

// fixture is a relay of party 1 whose signer and coordinators the test plays.
type fixture struct {
	*relaytest.Log
	t        *testing.T
	relay    *relay.Relay
	endpoint transport.Endpoint
	signer   *transport.Conn
}

func startFixture(t *testing.T) *fixture {
	f := &fixture{Log: relaytest.NewLog(t, 0), t: t}
	f.relay, f.endpoint = relaytest.StartRelay(t, f.Log, 1)
	var err error
	if f.signer, err = relaytest.NewIdentity(t, f.Secrets(1).SignerKey).Dial(t.Context(), f.endpoint, transport.LaneSigner); err != nil {
		t.Fatal(err)
	}
	f.signer.Send(&wire.SignerHello{Purpose: wire.SignerHello_PURPOSE_SIGNING})
	return f
}

func (f *fixture) receiveCommand() *wire.SignerCommand {
	command := new(wire.SignerCommand)
	if err := f.signer.Receive(command); err != nil {
		f.t.Fatal(err)
	}
	return command
}

func (f *fixture) connectCoordinator(party protocol.PartyID) (conn *transport.Conn, poolID uint64) {
	conn, err := relaytest.NewIdentity(f.t, f.Secrets(party).ReplicaKey).Dial(f.t.Context(), f.endpoint, transport.LaneSigning)
	if err != nil {
		f.t.Fatal(err)
	}
	for {
		if command := f.receiveCommand(); command.GetOpenPool() != 0 && command.Coordinator == uint32(party) {
			return conn, command.GetOpenPool()
		}
	}
}

// appendRequests returns a request for count new entries with messages of size bytes.
func (f *fixture) appendRequests(poolID uint64, count, size int) *wire.SigningRequest {
	records := make([]storage.Record, count)
	for i := range records {
		records[i] = relaytest.NewRequest([32]byte{byte(i)}, make([]byte, size))
	}
	request := &wire.SigningRequest{PoolId: poolID, Checkpoint: f.AppendRecords(records...)}
	for i := range records {
		request.Indexes = append(request.Indexes, request.Checkpoint.Size-uint64(count-i))
	}
	return request
}

func (f *fixture) checkDisconnected(conn *transport.Conn) {
	f.t.Helper()
	var event wire.SigningEvent
	if err := conn.Receive(&event); err == nil {
		f.t.Errorf("got %v, expected the connection to end", &event)
	}
}

func TestUnservableRequestReachesSignerWithoutEntries(t *testing.T) {
	f := startFixture(t)
	conn, poolID := f.connectCoordinator(2)
	valid := f.appendRequests(poolID, 2, 10) // Index 0 starts a ceremony.
	checkpoint := f.AppendRecords(storage.Record{Entry: []byte{4}})
	for _, test := range []struct {
		indexes  []uint64
		size     uint64
		expected string
	}{
		{[]uint64{2, 1}, 4, "not ascending"},
		{[]uint64{4}, 4, "not below size"},
		{[]uint64{0, 1}, 4, "entry 0 is not a request"},
		{[]uint64{3}, 4, "entry 3 is not a request"},
		{[]uint64{1}, 99, "wait for log size 99"},
	} {
		conn.Send(&wire.SigningRequest{PoolId: poolID, Indexes: test.indexes, Checkpoint: &wire.Checkpoint{Size: test.size, Root: checkpoint.Root}})
		if job := f.receiveCommand().GetJob(); job.GetEntries() != nil || !strings.Contains(job.GetRelayError(), test.expected) {
			t.Errorf("got job %v, expected the error %q", job, test.expected)
		}
	}
	conn.Send(valid)
	if job := f.receiveCommand().GetJob(); len(job.GetEntries().GetEntries()) != 2 {
		t.Errorf("got job %v, expected two entries", job)
	}
}

func TestPoolBelongsToOneConnectionPair(t *testing.T) {
	f := startFixture(t)
	first, firstPoolID := f.connectCoordinator(2)
	other, otherPoolID := f.connectCoordinator(3)
	second, secondPoolID := f.connectCoordinator(2)
	f.checkDisconnected(first)

	second.Send(&wire.SigningRequest{PoolId: firstPoolID})
	second.Send(&wire.SigningRequest{PoolId: otherPoolID})
	second.Send(&wire.SigningRequest{PoolId: secondPoolID})
	if job := f.receiveCommand().GetJob(); job.GetRequest().GetPoolId() != secondPoolID || job.Id != 1 {
		t.Errorf("got job %v, expected the first job to be for pool %d", job, secondPoolID)
	}
	second.Close()
	if command := f.receiveCommand(); !command.GetClosePool() || command.Coordinator != 2 {
		t.Errorf("got %v, expected the pool of party 2 to close", command)
	}
	f.signer.Close()
	var event wire.SigningEvent
	if err := other.Receive(&event); err != nil || !event.GetPoolClosed() || event.PoolId != otherPoolID || f.relay.CountSigners() != 0 {
		t.Errorf("got %v and error %v, expected pool %d to close", &event, err, otherPoolID)
	}
}

func TestJobLimitSurvivesReconnectionAndSparesOthers(t *testing.T) {
	f := startFixture(t)
	greedy, poolID := f.connectCoordinator(2)
	for range wire.MaxPoolJobs {
		greedy.Send(&wire.SigningRequest{PoolId: poolID})
		f.receiveCommand()
	}
	greedy, poolID = f.connectCoordinator(2)
	greedy.Send(&wire.SigningRequest{PoolId: poolID})
	f.checkDisconnected(greedy)

	honest, poolID := f.connectCoordinator(3)
	for range wire.MaxPoolJobs + 1 {
		honest.Send(&wire.SigningRequest{PoolId: poolID})
		command := f.receiveCommand()
		for command.GetJob() == nil {
			command = f.receiveCommand()
		}
		f.signer.Send(&wire.SigningEvent{PoolId: poolID, Body: &wire.SigningEvent_Response{Response: &wire.SigningResponse{JobId: command.GetJob().Id}}})
		if err := honest.Receive(new(wire.SigningEvent)); err != nil {
			t.Fatal(err)
		}
	}
}

func TestUnansweredBytesAreBounded(t *testing.T) {
	f := startFixture(t)
	conn, poolID := f.connectCoordinator(2)
	request := f.appendRequests(poolID, wire.MaxSigningItems, protocol.MaxMessageSize)
	forwardedCount := 0
	for range 8 {
		conn.Send(request)
		if f.receiveCommand().GetJob().GetEntries() != nil {
			forwardedCount++
		}
	}
	if forwardedCount != 4 {
		t.Errorf("%d jobs of over 2 MiB were forwarded, expected 4 within %d bytes", forwardedCount, wire.MaxPoolJobBytes)
	}
}

func TestOversizedRequestEndsConnection(t *testing.T) {
	f := startFixture(t)
	for _, request := range []*wire.SigningRequest{
		{Indexes: make([]uint64, wire.MaxSigningItems+1)},
		{SigningPackage: make([]byte, wire.MaxSigningRequestSize)},
	} {
		conn, _ := f.connectCoordinator(2)
		conn.Send(request)
		f.checkDisconnected(conn)
	}
}
