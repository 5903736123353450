package client

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

// fakeCluster serves the client lane of seven parties on loopback.
type fakeCluster struct {
	*fakeLog
	t       testing.TB
	client  *Client
	metrics *prometheus.Registry
	auditor *receipt.Verifier
	stop    [protocol.PartyCount]context.CancelFunc

	// maxPoolDepth is the largest depth that a party was asked for.
	maxPoolDepth atomic.Uint32
	// isShortOfNonces makes the parties fill only a pool whose depth is repeated twice, as if
	// they had lost its first reservation.
	isShortOfNonces atomic.Bool
	// isArchiveDown holds back each envelope with a request ID that begins with oldPrefix.
	isArchiveDown atomic.Bool
	// readiness holds what party i adds to its pongs at index i-1, or nil.
	readiness [protocol.PartyCount]atomic.Pointer[wire.Readiness]

	mutex     sync.Mutex // guards fakeLog and the fields below
	behaviors [protocol.PartyCount]behavior
	// skipsOutcomeHeads denies the tree head of each outcome its cosignatures.
	skipsOutcomeHeads bool
	// lookupItems holds the items of all jobs for lookups.
	lookupItems map[jobItem]bool
}

type jobItem struct {
	kind         wire.Job_Kind
	submissionID uint64
	position     uint32
}

// reservedListener keeps its port after Close. All clusters have the same keys, so a client
// would otherwise take another test's party on that port for the one that has stopped.
type reservedListener struct{ *net.TCPListener }

func (l reservedListener) Close() error { return l.SetDeadline(time.Now()) }

func (l reservedListener) Accept() (net.Conn, error) {
	conn, err := l.TCPListener.Accept()
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return nil, net.ErrClosed
	}
	return conn, err
}

// startCluster returns once its client is connected to all parties.
func startCluster(t testing.TB) *fakeCluster { return startClusterWithTimeout(t, CallTimeout) }

func startClusterWithTimeout(t testing.TB, callTimeout time.Duration) *fakeCluster {
	if test, ok := t.(*testing.T); ok {
		test.Parallel()
	}
	c := &fakeCluster{fakeLog: newFakeLog(), t: t, metrics: prometheus.NewRegistry(), lookupItems: map[jobItem]bool{}}
	var servers sync.WaitGroup
	t.Cleanup(servers.Wait)
	for _, id := range protocol.AllParties.ListMembers() {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		assert.RequireNoError(t, err)
		t.Cleanup(func() { listener.Close() })
		party := c.identities.Genesis.GetParty(id)
		party.Address, party.PublicURL = listener.Addr().String(), "http://"+listener.Addr().String()
		identity, err := transport.NewIdentity(c.identities.Secrets(id).ReplicaKey)
		assert.RequireNoError(t, err)
		var ctx context.Context
		ctx, c.stop[id-1] = context.WithCancel(t.Context())
		servers.Go(func() {
			identity.Serve(ctx, reservedListener{listener.(*net.TCPListener)}, slog.New(slog.DiscardHandler),
				func(transport.Lane, ed25519.PublicKey) bool { return true },
				func(conn *transport.Conn) {
					(&fakeParty{cluster: c, id: id, conn: conn, submissions: map[uint64]*appliedEnvelope{}}).serveRequests()
				})
		})
	}
	c.auditor = receipt.NewVerifier(assert.RequireValue(receipt.ParsePolicy(c.formatPolicy())))
	configuration := c.getConfig()
	configuration.Metrics = c.metrics
	var err error
	c.client, err = newClient(configuration, callTimeout)
	assert.RequireNoError(t, err)
	t.Cleanup(c.client.Close)
	waitUntil(t, "all parties are ready", func() bool { return c.readMetric("custody_client_ready_parties") == protocol.PartyCount })
	return c
}

func (c *fakeCluster) getConfig() Config {
	return Config{
		Genesis: config.MarshalGenesis(c.identities.Genesis), Policy: c.formatPolicy(),
		SubmitterID: "backend", SubmitterKey: protocoltest.DeriveKey("submitter"),
	}
}

func (c *fakeCluster) setBehavior(parties protocol.PartySet, behave behavior) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, id := range parties.ListMembers() {
		c.behaviors[id-1] = behave
	}
}

// readMetric returns the sum of the client's series of name that have all of labelValues.
func (c *fakeCluster) readMetric(name string, labelValues ...string) (sum float64) {
	for _, family := range assert.RequireValue(c.metrics.Gather()) {
		for _, metric := range family.Metric {
			matchCount := 0
			for _, label := range metric.Label {
				if slices.Contains(labelValues, label.GetValue()) {
					matchCount++
				}
			}
			if family.GetName() == name && matchCount == len(labelValues) {
				sum += metric.GetGauge().GetValue() + metric.GetCounter().GetValue()
			}
		}
	}
	return sum
}

func (c *fakeCluster) countEnvelopes() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.applied)
}

// requireReceipt checks result with the verifier that an auditor would use.
func (c *fakeCluster) requireReceipt(request Request, result Result) {
	c.t.Helper()
	signed, err := result.Unpack()
	assert.RequireNoError(c.t, err)
	assert.RequireNoError(c.t, c.auditor.Verify(signed))
	if signed.RequestID != request.RequestID || signed.KeyID != request.KeyID || !bytes.Equal(signed.Message, request.Message) {
		c.t.Fatalf("receipt for %q does not match request %q", signed.RequestID, request.RequestID)
	}
}

func (c *fakeCluster) signRequest(request Request) Result {
	signed, err := c.client.Sign(c.t.Context(), request)
	return Result{signed, AsError(err)}
}

func (c *fakeCluster) fetchReceipt(requestID string) Result {
	signed, err := c.client.GetReceipt(c.t.Context(), requestID)
	return Result{signed, AsError(err)}
}

func newRequest(requestID string) Request {
	return Request{RequestID: requestID, KeyID: testKeyID, Message: []byte("payout")}
}

func requireCode(t *testing.T, err *Error, expected Code) {
	t.Helper()
	if err == nil || err.Code != expected {
		t.Fatalf("got error %v, expected code %s", err, expected)
	}
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}
