package replica

import (
	"crypto/ed25519"
	"errors"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/replica/heartbeat"
	"github.com/purlane/custody/internal/replica/ordering/consensus"
	"github.com/purlane/custody/internal/replica/state"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/test/assert"
)

var identities = protocoltest.NewCluster("example.org/replica")

// clientLane serves the client lane of a replica that is recovering, and so
// answers every request with a failure.
type clientLane struct {
	*clientServer
	t        *testing.T
	endpoint transport.Endpoint
	// ended receives the server's side of each connection that it stops serving.
	ended chan *transport.Conn
}

func startClientLane(t *testing.T) *clientLane {
	logger := slog.New(slog.DiscardHandler)
	r := &replica{heartbeats: heartbeat.New(1, nil), registry: prometheus.NewRegistry(), ordering: new(ordering), store: assert.RequireValue(storage.Open(t.TempDir(), logger, nil))}
	t.Cleanup(func() { _ = r.store.Close() })
	r.machine, r.metrics = assert.RequireValue(state.New(identities.Genesis, r.store, nil)), newMetrics(r)
	r.ordering.status.Store(new(consensus.Status))
	listener := assert.RequireValue(net.Listen("tcp", "127.0.0.1:0"))
	lane := &clientLane{
		clientServer: &clientServer{replica: r}, t: t, ended: make(chan *transport.Conn, 2*maxAnonymousConnections),
		endpoint: transport.Endpoint{Address: listener.Addr().String(), Key: identities.Genesis.Party(1).ReplicaKey},
	}
	go assert.RequireValue(transport.NewIdentity(identities.Secrets(1).ReplicaKey)).Serve(t.Context(), listener, logger,
		func(transport.Lane, ed25519.PublicKey) bool { return true },
		func(conn *transport.Conn) { lane.serveConnection(conn); lane.ended <- conn })
	return lane
}

func (l *clientLane) dialAs(label string) *transport.Conn {
	return assert.RequireValue(assert.RequireValue(transport.NewIdentity(protocoltest.DeriveKey(label))).Dial(l.t.Context(), l.endpoint, transport.LaneClient))
}

func (l *clientLane) applyOperation(operation governance.Operation) {
	proposal := assert.RequireValue(governance.NewProposal(identities.Genesis, time.Now().Add(time.Hour), operation))
	var approvals []governance.Approval
	for _, party := range protocol.AllParties.Members() {
		approvals = append(approvals, proposal.Approve(party, identities.Secrets(party).OperatorKey))
	}
	data := protocol.WrapBody(protocol.KindGovernance, time.Now().Add(protocol.DefaultEnvelopeLifetime), governance.MarshalBody(proposal, approvals))
	prepared := l.machine.Prepare(assert.RequireValue(protocol.ParseEnvelope(data)))
	outcome := assert.RequireValue(l.machine.Apply(&protocol.Block{TimestampMS: uint64(time.Now().UnixMilli())}, []*state.Prepared{prepared}))[0]
	if !outcome.Applied || len(outcome.Refusals) > 0 {
		l.t.Fatalf("%s has outcome %v", operation.Kind, outcome)
	}
}

func sendPing(conn *transport.Conn) error {
	conn.Send(new(wire.ClientRequest))
	return conn.Receive(new(wire.ClientResponse))
}

func TestIdleAnonymousConnectionsDoNotExcludeAnOperator(t *testing.T) {
	lane := startClientLane(t)
	var conns []*transport.Conn
	for range maxAnonymousConnections + 1 {
		conns = append(conns, lane.dialAs("anonymous"))
		if err := sendPing(conns[len(conns)-1]); err != nil {
			t.Fatalf("connection %d: %v", len(conns), err)
		}
	}
	if sendPing(conns[0]) == nil {
		t.Errorf("more than %d anonymous connections are served", maxAnonymousConnections)
	}
}

func TestUnreadResponsesAreBoundedWithoutAuthority(t *testing.T) {
	for _, label := range []string{"anonymous", "revoked"} {
		lane := startClientLane(t)
		lane.applyOperation(governance.AddSubmitter("revoked", protocoltest.GetPublicKey(protocoltest.DeriveKey("revoked"))))
		conn := lane.dialAs(label)
		if err := sendPing(conn); err != nil {
			t.Fatal(err)
		}
		lane.applyOperation(governance.RevokeSubmitter("revoked"))
		var err error
		for err == nil {
			err = conn.SendFrameWait(nil)
		}
		if queued := (<-lane.ended).QueuedBytes(); queued > 1<<20 {
			t.Errorf("%s key: the replica queued %d bytes, expected at most 1 MiB", label, queued)
		}
	}
}

// A call retains its positions until it ends, and no quota counts them.
func TestRepeatedPositionsAreRefused(t *testing.T) {
	builder := protocol.NewEnvelopeBuilder("backend")
	builder.AddRequest("1", "a", [protocol.SaltSize]byte{}, []byte("m"))
	envelope := assert.RequireValue(protocol.ParseEnvelope(builder.Sign(protocol.Digest{}, time.Now(), protocoltest.DeriveKey("backend"))))
	server := new(clientServer)
	server.openRequests.Store(maxOpenRequests)
	if _, err := server.submitRequests(t.Context(), envelope, []uint32{0, 0}); !errors.Is(err, errInvalidInput) {
		t.Errorf("got error %v, expected %v", err, errInvalidInput)
	}
}

func TestOnlyTheSubmitterCanHaveItsEnvelopeOrdered(t *testing.T) {
	lane := startClientLane(t)
	for _, id := range []string{"backend", "other"} {
		lane.applyOperation(governance.AddSubmitter(id, protocoltest.GetPublicKey(protocoltest.DeriveKey(id))))
	}
	builder := protocol.NewEnvelopeBuilder("backend")
	builder.AddRequest("1", "a", [protocol.SaltSize]byte{}, []byte("m"))
	envelope := builder.Sign(identities.Genesis.ClusterID(), time.Now().Add(time.Second), protocoltest.DeriveKey("backend"))
	// The fixture has no mempool, so reaching it panics.
	reachesMempool := func(label string, data []byte) (isReached bool) {
		defer func() { isReached = recover() != nil }()
		lane.orderEnvelope(protocoltest.GetPublicKey(protocoltest.DeriveKey(label)), data)
		return false
	}
	if !reachesMempool("backend", envelope) {
		t.Error("the submitter's envelope did not reach the mempool")
	}
	if reachesMempool("other", envelope) || reachesMempool("anonymous", envelope) || reachesMempool("backend", envelope[:20]) {
		t.Error("an envelope from another key, or a truncated one, reached the mempool")
	}
}
