package relaytest

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/replica/relay"
	"github.com/purlane/custody/internal/signer"
)

// Timeout bounds each wait of a test. It only turns a hang into a failure.
const Timeout = 60 * time.Second

// Logger discards its records.
var Logger = slog.New(slog.DiscardHandler)

// WaitUntil fails the test if condition does not become true.
func WaitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(Timeout); !condition(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout waiting until %s", description)
		}
	}
}

// StartService calls run in a goroutine. The returned function, and the end of the
// test, cancel its context and wait for it.
func StartService(t testing.TB, run func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { run(ctx) })
	stop = func() {
		cancel()
		running.Wait()
	}
	t.Cleanup(stop)
	return stop
}

// NewIdentity returns the TLS identity of key.
func NewIdentity(t testing.TB, key ed25519.PrivateKey) *transport.Identity {
	identity, err := transport.NewIdentity(key)
	if err != nil {
		t.Fatal(err)
	}
	return identity
}

// ServeConnections accepts any peer on a new loopback port, with the TLS key key.
func ServeConnections(t testing.TB, key ed25519.PrivateKey, handle func(*transport.Conn)) transport.Endpoint {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	return serveListener(t, listener, key, handle)
}

func serveListener(t testing.TB, listener net.Listener, key ed25519.PrivateKey, handle func(*transport.Conn)) transport.Endpoint {
	identity := NewIdentity(t, key)
	StartService(t, func(ctx context.Context) {
		identity.Serve(ctx, listener, Logger, func(transport.Lane, ed25519.PublicKey) bool { return true }, handle)
	})
	return transport.Endpoint{Address: listener.Addr().String(), Key: protocoltest.GetPublicKey(key)}
}

// NewRelayConfig returns the configuration of a relay on the log.
func (l *Log) NewRelayConfig() relay.Config {
	ignored := prometheus.ObserverFunc(func(float64) {})
	return relay.Config{
		SaveCheckpoint: func(*wire.Checkpoint) {},
		Store:          l, State: l, Checkpoints: l, Submit: l.SubmitEnvelope,
		CosignSeconds: ignored, SignSeconds: ignored, Logger: Logger, Metrics: prometheus.NewRegistry(),
	}
}

// StartRelay serves a relay of party on log.
func StartRelay(t testing.TB, log *Log, party protocol.PartyID) (*relay.Relay, transport.Endpoint) {
	started := relay.New(log.NewRelayConfig())
	return started, ServeConnections(t, log.Secrets(party).ReplicaKey, func(conn *transport.Conn) {
		if conn.GetLane() == transport.LaneSigner {
			started.ServeSigner(conn)
		} else if coordinator, ok := log.Genesis.FindReplica(conn.GetPeerKey()); ok {
			started.ServePeer(conn, coordinator)
		}
	})
}

// StartSigner runs a new signer of party that dials address.
func StartSigner(t testing.TB, cluster *protocoltest.Cluster, party protocol.PartyID, address string) (started *signer.Signer, stop func()) {
	secrets := cluster.Secrets(party)
	started, err := signer.New(signer.Config{
		Membership: cluster.Genesis, Party: party, SignerKey: secrets.SignerKey, EncryptionKey: secrets.EncryptionKey,
		ReplicaAddress: address, Logger: Logger, Metrics: prometheus.NewRegistry(),
	})
	if err != nil {
		t.Fatal(err)
	}
	return started, StartService(t, func(ctx context.Context) {
		if err := started.Run(ctx); err != nil {
			t.Errorf("signer of %s: %v", party, err)
		}
	})
}
