// Package logtest builds logs with real ceremonies and approvals, and serves
// chosen views of them through the real store and log server, for tests.
package logtest

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/tlog/cosign"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/receipt"
)

// SubmitterID is the submitter that is granted all keys.
const SubmitterID = "backend"

// KeyIDs are the payout keys of every cluster.
var KeyIDs = []string{"key-0", "key-1", "key-2"}

// Cluster holds the keys of seven parties, and one HTTP server for each.
type Cluster struct {
	*protocoltest.Cluster
	Policy     *receipt.Policy
	PolicyText []byte
	// RulesVersion is the block version that the set-up entries reach, by default the newest.
	// It must not change after the first NewLog.
	RulesVersion uint8

	t testing.TB
	*generatedKeys
	proposal [][]byte
	handlers [protocol.PartyCount]atomic.Pointer[http.Handler]
}

// partyKey is the context key of the party that received a request.
type partyKey struct{}

// NewCluster starts servers on loopback that answer with status 503. All clusters of a process have the same keys.
func NewCluster(t testing.TB) *Cluster { return newCluster(t, serveOnLoopback) }

// NewMemoryCluster is NewCluster with the servers of ServeInMemory.
func NewMemoryCluster(t testing.TB) *Cluster { return newCluster(t, ServeInMemory) }

func serveOnLoopback(t testing.TB, handler http.Handler) string {
	server := httptest.NewServer(handler)
	t.Cleanup(func() {
		server.CloseClientConnections()
		server.Close()
	})
	return server.URL
}

func newCluster(t testing.TB, startServer func(testing.TB, http.Handler) (url string)) *Cluster {
	c := &Cluster{Cluster: protocoltest.NewCluster(origin), RulesVersion: protocol.MaxBlockVersion, t: t, generatedKeys: getSharedKeys(t)}
	c.Serve(protocol.AllParties, NewStatusHandler(http.StatusServiceUnavailable))
	for _, party := range protocol.AllParties.ListMembers() {
		c.Genesis.GetParty(party).PublicURL = startServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			(*c.handlers[party-1].Load()).ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), partyKey{}, party)))
		}))
	}
	c.PolicyText = cosign.FormatPolicy(c.Genesis, c.keys[""].group.PublicKey[:])
	var err error
	if c.Policy, err = receipt.ParsePolicy(c.PolicyText); err != nil {
		t.Fatal(err)
	}
	return c
}

// Serve makes handler answer the requests to parties from now on.
func (c *Cluster) Serve(parties protocol.PartySet, handler http.Handler) {
	for _, party := range parties.ListMembers() {
		c.handlers[party-1].Store(&handler)
	}
}

// RecordResponse returns the response of handler, as the party whose URL request has. It uses no connection.
func (c *Cluster) RecordResponse(handler http.Handler, request *http.Request) *httptest.ResponseRecorder {
	var addressed protocol.PartyID
	for _, party := range protocol.AllParties.ListMembers() {
		if c.Genesis.GetParty(party).PublicURL == "http://"+request.URL.Host {
			addressed = party
		}
	}
	recorder := httptest.NewRecorder()
	handler.ServeHTTP(recorder, request.WithContext(context.WithValue(context.Background(), partyKey{}, addressed)))
	return recorder
}

// NewClient returns a client that is closed at the end of the test.
func (c *Cluster) NewClient(options logclient.Options) *logclient.Client {
	client, err := logclient.New(c.Policy, options)
	if err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(client.Close)
	return client
}

// SignCheckpoint returns a note that cosigners signed at the given time. As in
// a real cluster, it has the log key's signature only if they are a quorum.
func (c *Cluster) SignCheckpoint(size uint64, root [32]byte, cosigners protocol.PartySet, at time.Time) []byte {
	checkpoint := &wire.Checkpoint{Size: size, Root: root[:]}
	for _, party := range cosigners.ListMembers() {
		checkpoint.Cosignatures = append(checkpoint.Cosignatures, cosign.Sign(c.Genesis, party, c.Secrets(party).CosignerKey, size, root, uint64(at.Unix())))
	}
	if cosigners.Count() >= protocol.Quorum {
		checkpoint.LogSignature = c.keys[""].signMessage(receipt.Checkpoint{Origin: c.Genesis.Origin, Size: size, Root: root}.Body())
	}
	return cosign.FormatNote(c.Genesis, c.Policy.Log.PublicKey, checkpoint)
}
