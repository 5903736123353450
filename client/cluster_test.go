package client

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"log/slog"
	"math/bits"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/crypto/frost/frosttest"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/tlog/cosign"
	"github.com/purlane/custody/internal/tlog/multiproof"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

const (
	testKeyID   = "key-0"
	frozenKeyID = "frozen"
)

// A behavior answers a Submit, or returns nil to stay silent.
// answerHonestly applies the request and returns the honest answer.
type behavior func(request *wire.ClientRequest, answerHonestly func() *wire.Results) *wire.ClientResponse

func answerWith(results *wire.Results) *wire.ClientResponse {
	return &wire.ClientResponse{Body: &wire.ClientResponse_Results{Results: results}}
}

func failWith(reason wire.Failure_Reason) behavior {
	return func(*wire.ClientRequest, func() *wire.Results) *wire.ClientResponse {
		return &wire.ClientResponse{Body: &wire.ClientResponse_Failure{Failure: &wire.Failure{Reason: reason}}}
	}
}

func behaveHonestly(_ *wire.ClientRequest, answerHonestly func() *wire.Results) *wire.ClientResponse {
	return answerWith(answerHonestly())
}

func omitResponse(*wire.ClientRequest, func() *wire.Results) *wire.ClientResponse { return nil }

// refuseWith logs a submitted request, and refuses its position 0 anyway.
func refuseWith(code wire.Refusal_Code, detail string) behavior {
	return func(_ *wire.ClientRequest, answerHonestly func() *wire.Results) *wire.ClientResponse {
		answerHonestly()
		return answerWith(&wire.Results{Refusals: []*wire.Refusal{{Code: code, Detail: detail}}})
	}
}

type loggedRequest struct {
	entry, salt, message []byte
	keyID                string
}

// fakeLog is the finalized state that all fake replicas share.
type fakeLog struct {
	identities *protocoltest.Cluster
	logKey     ed25519.PrivateKey

	mutex      sync.Mutex
	requests   []loggedRequest
	indexes    map[string]uint64
	subtrees   map[[2]uint64][32]byte
	signatures map[string][]byte
}

func newFakeLog() *fakeLog {
	return &fakeLog{
		identities: protocoltest.NewCluster("test.example/client"), logKey: protocoltest.DeriveKey("log"),
		indexes: map[string]uint64{}, subtrees: map[[2]uint64][32]byte{}, signatures: map[string][]byte{},
	}
}

var testGroupKey, testShares = frosttest.Deal(testKeyID, protocol.PayoutThreshold)

func (l *fakeLog) formatPolicy() []byte {
	return cosign.FormatPolicy(l.identities.Genesis, protocoltest.GetPublicKey(l.logKey))
}

func (l *fakeLog) ReadSubtreeHash(begin, end uint64) ([32]byte, error) {
	hash, found := l.subtrees[[2]uint64{begin, end}]
	switch {
	case found:
	case end-begin == 1:
		hash = receipt.HashLeaf(l.requests[begin].entry)
	default:
		middle := begin + 1<<(bits.Len64(end-begin-1)-1)
		left, _ := l.ReadSubtreeHash(begin, middle)
		right, _ := l.ReadSubtreeHash(middle, end)
		hash = receipt.HashChildren(left, right)
	}
	l.subtrees[[2]uint64{begin, end}] = hash
	return hash, nil
}

func (l *fakeLog) applyRequest(request *protocol.Request) (uint64, wire.Refusal_Code) {
	index, found := l.indexes[string(request.ID)]
	switch keyID := string(request.KeyID); {
	case found && (l.requests[index].keyID != keyID || !bytes.Equal(l.requests[index].message, request.Message())):
		return 0, wire.Refusal_CODE_REQUEST_ID_CONFLICT
	case found:
		return index, 0
	case keyID == frozenKeyID:
		return 0, wire.Refusal_CODE_FORBIDDEN
	case keyID != testKeyID:
		return 0, wire.Refusal_CODE_UNKNOWN_KEY
	}
	salt := request.Opening[:protocol.SaltSize]
	entry := receipt.RequestEntry{
		PublicKey: testGroupKey.PublicKey, Commitment: receipt.ComputeCommitment(salt, request.Message()),
		KeyID: request.KeyID, RequestID: request.ID, SubmitterID: []byte("backend"),
	}
	index = uint64(len(l.requests))
	l.indexes[string(request.ID)] = index
	l.requests = append(l.requests, loggedRequest{entry.Append(nil), salt, request.Message(), testKeyID})
	return index, 0
}

// An outcome is the log index of a request, unless it has a refusal code.
type outcome struct {
	index uint64
	code  wire.Refusal_Code
}

func (l *fakeLog) applyEnvelope(envelope *protocol.Envelope) []outcome {
	outcomes := make([]outcome, len(envelope.Requests))
	for position := range outcomes {
		outcomes[position].index, outcomes[position].code = l.applyRequest(&envelope.Requests[position])
	}
	return outcomes
}

// buildResults answers positions, or all of outcomes if positions is empty.
func (l *fakeLog) buildResults(outcomes []outcome, positions []uint32) *wire.Results {
	results := &wire.Results{}
	for i, applied := range outcomes {
		position := uint32(i)
		if len(positions) > 0 && !slices.Contains(positions, position) {
			continue
		}
		if applied.code != 0 {
			results.Refusals = append(results.Refusals, &wire.Refusal{Position: position, Code: applied.code, Detail: "honest detail"})
			continue
		}
		logged := l.requests[applied.index]
		if l.signatures[string(logged.message)] == nil {
			l.signatures[string(logged.message)] = frosttest.Sign(testGroupKey, testShares, logged.message)
		}
		results.Positions, results.Indexes = append(results.Positions, position), append(results.Indexes, applied.index)
		results.Entries, results.Salts = append(results.Entries, logged.entry), append(results.Salts, logged.salt...)
		results.Signatures = append(results.Signatures, l.signatures[string(logged.message)]...)
	}
	if len(results.Indexes) > 0 {
		results.Checkpoint = l.signCheckpoint(protocol.Quorum)
		results.Proof, _ = multiproof.Build(l, slices.Compact(slices.Sorted(slices.Values(results.Indexes))), uint64(len(l.requests)))
	}
	return proto.CloneOf(results)
}

func (l *fakeLog) signCheckpoint(cosignerCount int) *wire.Checkpoint {
	genesis, size := l.identities.Genesis, uint64(len(l.requests))
	root, _ := l.ReadSubtreeHash(0, size)
	checkpoint := &wire.Checkpoint{Size: size, Root: root[:]}
	checkpoint.LogSignature = ed25519.Sign(l.logKey, receipt.Checkpoint{Origin: genesis.Origin, Size: size, Root: root}.Body())
	for _, id := range protocol.AllParties.Members()[:cosignerCount] {
		checkpoint.Cosignatures = append(checkpoint.Cosignatures, cosign.Sign(genesis, id, l.identities.Secrets(id).CosignerKey, size, root, uint64(time.Now().Unix())))
	}
	return checkpoint
}

// A receivedRequest is a message that a fake replica received, other than a ping.
type receivedRequest struct {
	party protocol.PartyID
	*wire.ClientRequest
}

// fakeCluster serves the client lane of seven parties on loopback.
type fakeCluster struct {
	*fakeLog
	t       testing.TB
	client  *Client
	auditor *receipt.Verifier
	stop    [protocol.PartyCount]context.CancelFunc

	// fakeLog.mutex guards the fields below.
	behaviors [protocol.PartyCount]behavior
	paused    protocol.PartySet
	applied   map[protocol.Digest][]outcome
	received  []receivedRequest
}

// startCluster returns once its client is connected to all parties. The first
// call then goes to party 1, and its first hedge to parties 2 and 3.
func startCluster(t testing.TB) *fakeCluster {
	if test, ok := t.(*testing.T); ok {
		test.Parallel()
	}
	c := &fakeCluster{fakeLog: newFakeLog(), t: t, applied: map[protocol.Digest][]outcome{}}
	c.setBehavior(protocol.AllParties, behaveHonestly)
	var servers sync.WaitGroup
	t.Cleanup(servers.Wait)
	for _, id := range protocol.AllParties.Members() {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		assert.RequireNoError(t, err)
		party := c.identities.Genesis.Party(id)
		party.Address, party.PublicURL = listener.Addr().String(), "http://"+listener.Addr().String()
		identity, err := transport.NewIdentity(c.identities.Secrets(id).ReplicaKey)
		assert.RequireNoError(t, err)
		var ctx context.Context
		ctx, c.stop[id-1] = context.WithCancel(t.Context())
		servers.Go(func() {
			identity.Serve(ctx, listener, slog.New(slog.DiscardHandler),
				func(transport.Lane, ed25519.PublicKey) bool { return true },
				func(conn *transport.Conn) { c.serveConnection(id, conn) })
		})
	}
	c.auditor = receipt.NewVerifier(assert.RequireValue(receipt.ParsePolicy(c.formatPolicy())))
	var err error
	c.client, err = New(c.getConfig())
	assert.RequireNoError(t, err)
	t.Cleanup(c.client.Close)
	waitUntil(t, "all parties are ready", func() bool { return c.client.pool.getReadyParties() == protocol.AllParties })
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
	for _, id := range parties.Members() {
		c.behaviors[id-1] = behave
	}
}

func (c *fakeCluster) serveConnection(id protocol.PartyID, conn *transport.Conn) {
	for {
		request := &wire.ClientRequest{}
		if conn.Receive(request) != nil {
			return
		}
		c.mutex.Lock()
		behave, isPaused := c.behaviors[id-1], c.paused.Contains(id)
		if request.Body != nil {
			c.received = append(c.received, receivedRequest{id, request})
		}
		c.mutex.Unlock()
		switch {
		case isPaused, request.GetCancel(), request.GetOrder() != nil:
		case request.Body == nil:
			conn.Send(&wire.ClientResponse{Id: request.Id})
		default:
			go func() {
				if response := behave(request, func() *wire.Results { return c.answerRequest(request, conn.PeerKey()) }); response != nil {
					response.Id = request.Id
					conn.Send(response)
				}
			}()
		}
	}
}

func (c *fakeCluster) answerRequest(request *wire.ClientRequest, peerKey ed25519.PublicKey) *wire.Results {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	envelope, err := protocol.ParseEnvelope(request.GetSubmit().Envelope)
	if err != nil || !envelope.VerifySignature(c.identities.Genesis.ClusterID(), peerKey) || !envelope.IsValidAt(uint64(time.Now().UnixMilli())) {
		c.t.Errorf("envelope is malformed, expired or not signed by the TLS key: %v", err)
		return &wire.Results{}
	}
	if envelope.Kind == protocol.KindLookups {
		index, found := c.indexes[string(envelope.Requests[0].ID)]
		if !found {
			return c.buildResults([]outcome{{code: wire.Refusal_CODE_NOT_FOUND}}, nil)
		}
		results := c.buildResults([]outcome{{index: index}}, nil)
		results.Message = bytes.Clone(c.requests[index].message)
		return results
	}
	if c.applied[envelope.Digest] == nil {
		c.applied[envelope.Digest] = c.applyEnvelope(envelope)
	}
	return c.buildResults(c.applied[envelope.Digest], request.GetSubmit().Positions)
}

func (c *fakeCluster) listReceived(isSelected func(receivedRequest) bool) []receivedRequest {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(c.received), func(request receivedRequest) bool { return !isSelected(request) })
}

func (c *fakeCluster) listSubmits() []receivedRequest {
	return c.listReceived(func(request receivedRequest) bool { return request.GetSubmit() != nil })
}

func (c *fakeCluster) countEnvelopes() int {
	envelopes := map[string]bool{}
	for _, request := range c.listSubmits() {
		envelopes[string(request.GetSubmit().Envelope)] = true
	}
	return len(envelopes)
}

func (c *fakeCluster) getPartyState(id protocol.PartyID) party {
	c.client.pool.mutex.Lock()
	defer c.client.pool.mutex.Unlock()
	return *c.client.pool.getParty(id)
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

func newRequest(requestID string) Request { return Request{requestID, testKeyID, []byte("payout")} }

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
