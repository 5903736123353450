package clientapi

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/proto"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/replica/chain"
	"github.com/purlane/custody/internal/replica/ordering/mempool"
	"github.com/purlane/custody/internal/replica/relay"
	"github.com/purlane/custody/internal/replica/relay/relaytest"
	"github.com/purlane/custody/internal/replica/state"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/test/assert"
)

// fixture is a server with the submitters "backend" and "other". The test orders envelopes.
type fixture struct {
	*Server
	t        *testing.T
	log      *relaytest.Log
	endpoint transport.Endpoint
	// connect is nil unless the server is in memory.
	connect      transport.Connector
	isRecovering atomic.Bool
	// submitted receives each envelope that the state admits.
	submitted chan *protocol.Envelope
	// acknowledged stands for the peers' acknowledgement of any envelope.
	acknowledged chan struct{}
}

func startFixture(t *testing.T, edits ...func(*Server)) *fixture {
	f := newFixture(t, edits...)
	f.endpoint = relaytest.ServeConnections(t, f.log.Secrets(1).ReplicaKey, f.ServeConnection)
	return f
}

// startMemoryFixture is for the clock of testing/synctest.
func startMemoryFixture(t *testing.T, edits ...func(*Server)) *fixture {
	f := newFixture(t, edits...)
	f.endpoint, f.connect = relaytest.ServeInMemory(t, f.log.Secrets(1).ReplicaKey, f.ServeConnection)
	return f
}

func newFixture(t *testing.T, edits ...func(*Server)) *fixture {
	f := &fixture{t: t, log: relaytest.NewLog(t, 0), submitted: make(chan *protocol.Envelope, 128), acknowledged: make(chan struct{})}
	store := assert.RequireValue(storage.Open(t.TempDir(), relaytest.Logger, nil))
	t.Cleanup(func() { _ = store.Close() })
	machine := assert.RequireValue(state.New(f.log.Genesis, store, nil))
	f.Server = NewServer(Config{
		Machine: machine, Outcomes: NewOutcomes(), Relay: relay.New(f.log.NewRelayConfig()), ReadEntry: store.ReadEntry,
		WatchEnvelope: func(protocol.Digest) (<-chan struct{}, func()) { return f.acknowledged, func() {} },
		Submit: func(envelope *protocol.Envelope, _ func([]uint32)) (time.Duration, error) {
			if err := machine.Admit(machine.Prepare(envelope)); err != nil {
				return 0, fmt.Errorf("%w: %w", mempool.ErrNotAdmitted, err)
			}
			f.submitted <- envelope
			return 0, nil
		},
		WaitForHead:    func(context.Context, uint64) (*wire.Checkpoint, error) { return new(wire.Checkpoint), nil },
		IsCaughtUp:     func() bool { return !f.isRecovering.Load() },
		TakesEnvelopes: func() bool { return !f.isRecovering.Load() },
		BuildReadiness: func(ed25519.PublicKey) *wire.Readiness {
			return &wire.Readiness{SubmitterId: strings.Repeat("x", 1<<12)}
		},
		OrderSeconds: prometheus.ObserverFunc(func(float64) {}), Logger: relaytest.Logger,
	})
	for _, edit := range edits {
		edit(f.Server)
	}
	f.addSubmitter("backend")
	f.addSubmitter("other")
	return f
}

func (f *fixture) addSubmitter(id string) {
	f.applyEnvelope(f.buildProposal(governance.AddSubmitter(id, protocoltest.GetPublicKey(protocoltest.DeriveKey(id)))))
}

func (f *fixture) buildProposal(operation governance.Operation) *protocol.Envelope {
	proposal := assert.RequireValue(governance.NewProposal(f.log.Genesis, time.Now().Add(time.Hour), operation))
	var approvals []governance.Approval
	for _, party := range protocol.AllParties.ListMembers() {
		approvals = append(approvals, proposal.Approve(party, f.log.Secrets(party).OperatorKey))
	}
	data := protocol.WrapBody(protocol.KindGovernance, time.Now().Add(protocol.DefaultEnvelopeLifetime), governance.MarshalBody(proposal, approvals))
	return assert.RequireValue(protocol.ParseEnvelope(data))
}

// buildRequests returns an envelope with requestCount messages of the largest size.
func (f *fixture) buildRequests(submitterID string, requestCount int) *protocol.Envelope {
	builder := protocol.NewEnvelopeBuilder(submitterID)
	for i := range requestCount {
		builder.AddRequest(fmt.Sprint(i), "key", make([]byte, protocol.MaxMessageSize))
	}
	data := builder.Sign(f.log.Genesis.ClusterID(), time.Now().Add(protocol.DefaultEnvelopeLifetime), protocoltest.DeriveKey(submitterID))
	return assert.RequireValue(protocol.ParseEnvelope(data))
}

func newBlock(envelope *protocol.Envelope, outcome *state.Outcome) chain.AppliedBlock {
	return chain.AppliedBlock{
		Block: &protocol.Block{TimestampMS: uint64(time.Now().UnixMilli())}, Envelopes: []*state.Prepared{{Envelope: envelope}}, Outcomes: []*state.Outcome{outcome},
	}
}

func (f *fixture) applyWithoutRecording(envelope *protocol.Envelope) chain.AppliedBlock {
	applied := newBlock(envelope, nil)
	applied.Outcomes = assert.RequireValue(f.config.Machine.Apply(applied.Block, []*state.Prepared{f.config.Machine.Prepare(envelope)}))
	return applied
}

func (f *fixture) applyEnvelope(envelope *protocol.Envelope) {
	f.config.Outcomes.RecordBlock(f.applyWithoutRecording(envelope))
}

type client struct {
	*transport.Conn
	t *testing.T
}

func (f *fixture) dialAs(label string) client {
	identity := relaytest.NewIdentity(f.t, protocoltest.DeriveKey(label))
	if f.connect != nil {
		identity.Connect = f.connect
	}
	return client{assert.RequireValue(identity.Dial(f.t.Context(), f.endpoint, transport.LaneClient)), f.t}
}

var pingRequest = &wire.ClientRequest{Body: &wire.ClientRequest_Ping{Ping: true}}

// receiveResponse returns nil if the connection has ended.
func (c client) receiveResponse() *wire.ClientResponse {
	if response := new(wire.ClientResponse); c.Receive(response) == nil {
		return response
	}
	return nil
}

// exchangePing returns nil unless the next response is a Pong.
func (c client) exchangePing() *wire.Pong {
	c.Send(pingRequest)
	return c.receiveResponse().GetPong()
}

func (c client) sendSubmit(submissionID uint64, envelope []byte) {
	_ = c.SendWait(&wire.ClientRequest{Body: &wire.ClientRequest_Submit{Submit: &wire.Submit{SubmissionId: submissionID, Envelope: envelope}}})
}

func (c client) sendRead(submissionID uint64) {
	c.Send(&wire.ClientRequest{Body: &wire.ClientRequest_Job{Job: &wire.Job{Kind: wire.Job_KIND_READ, SubmissionId: submissionID, Positions: []uint32{0}}}})
}

func (c client) checkFailure(submissionID uint64, expected wire.Failure_Reason) {
	c.t.Helper()
	if response := c.receiveResponse(); response.GetFailure().GetReason() != expected || response.GetFailure().SubmissionId != submissionID {
		c.t.Errorf("got %v, expected submission %d to fail with %v", response, submissionID, expected)
	}
}

func (c client) checkJobRefused(expected string) {
	c.t.Helper()
	if response := c.receiveResponse(); !strings.Contains(response.GetResult().GetRefusal(), expected) {
		c.t.Errorf("got %v, expected the refusal %q", response, expected)
	}
}

func TestSubmissionReportsItsOutcomeAndAuthorizesJobsUntilReleased(t *testing.T) {
	f := startFixture(t)
	c, envelope := f.dialAs("backend"), f.buildRequests("backend", 1)
	c.sendSubmit(7, envelope.Bytes)
	c.sendRead(7)
	checkpoint := f.log.AppendRecords(relaytest.NewRequest([32]byte{}, []byte("m")))
	applied := newBlock(<-f.submitted, &state.Outcome{Applied: true, Indexes: []uint64{1}})
	applied.Head = chain.TreeHead{Size: checkpoint.Size, Root: [32]byte(checkpoint.Root)}
	// A block outside the envelope's time window, and one that repeats it, decide nothing.
	for _, block := range []chain.AppliedBlock{newBlock(envelope, new(state.Outcome)), applied, newBlock(envelope, new(state.Outcome))} {
		f.config.Outcomes.RecordBlock(block)
	}
	late := f.dialAs("backend")
	late.sendRead(7)
	late.checkJobRefused("submission is not open")
	late.sendSubmit(7, envelope.Bytes)
	late.sendRead(7)
	for _, caller := range []client{c, late} {
		expected := &wire.Outcome{SubmissionId: 7, TreeSize: checkpoint.Size, TreeRoot: checkpoint.Root}
		if response := caller.receiveResponse(); !proto.Equal(response.GetOutcome(), expected) {
			t.Fatalf("got %v, expected %v", response, expected)
		}
		if response := caller.receiveResponse(); !slices.Equal(response.GetResult().GetEntries().GetIndexDeltas(), []int64{1}) {
			t.Fatalf("got %v, expected entry 1", response)
		}
	}
	c.Send(&wire.ClientRequest{Body: &wire.ClientRequest_Release{Release: 7}})
	c.sendRead(7)
	c.checkJobRefused("submission is not open")
}

func TestReleaseRefusesOpenJobsAndRemovesTheWaiter(t *testing.T) {
	f := startFixture(t)
	c := f.dialAs("backend")
	c.sendSubmit(1, f.buildRequests("backend", 1).Bytes)
	c.sendRead(1)
	<-f.submitted
	c.Send(&wire.ClientRequest{Body: &wire.ClientRequest_Release{Release: 1}})
	c.checkJobRefused("released")
	relaytest.WaitUntil(t, "no waiter is left", func() bool {
		f.config.Outcomes.mutex.Lock()
		defer f.config.Outcomes.mutex.Unlock()
		return len(f.config.Outcomes.waiters) == 0
	})
}

func TestAppliedEnvelopeWithoutARetainedOutcomeIsUnavailable(t *testing.T) {
	f := startFixture(t)
	c, envelope := f.dialAs("backend"), f.buildRequests("backend", 1)
	f.applyWithoutRecording(envelope)
	c.sendSubmit(1, envelope.Bytes)
	c.checkFailure(1, wire.Failure_REASON_UNAVAILABLE)
}

func TestOnlyTheSubmitterCanHaveItsEnvelopeOrdered(t *testing.T) {
	f := startFixture(t)
	envelope := f.buildRequests("backend", 1).Bytes
	ceremony := protocol.WrapBody(protocol.KindCeremony, time.Now(), []byte("body"))
	for label, envelopes := range map[string][][]byte{
		"other": {envelope}, "anonymous": {envelope, ceremony}, "backend": {envelope[:20], ceremony, slices.Concat(envelope[:len(envelope)-8], make([]byte, 8))},
	} {
		for _, data := range envelopes {
			c := f.dialAs(label)
			c.sendSubmit(1, data)
			c.checkFailure(1, wire.Failure_REASON_NOT_ADMITTED)
		}
	}
	f.isRecovering.Store(true)
	c := f.dialAs("backend")
	c.sendSubmit(1, envelope)
	c.checkFailure(1, wire.Failure_REASON_UNAVAILABLE)
	if pong := c.exchangePing(); pong.GetCaughtUp() || pong.GetReadiness() == nil || len(f.submitted) > 0 {
		t.Errorf("got pong %v and %d submitted envelopes, expected a recovering replica and none", pong, len(f.submitted))
	}
}

func TestRevokedSubmitterGetsOnlyRefusals(t *testing.T) {
	f := startFixture(t)
	c, operator := f.dialAs("backend"), f.dialAs("anonymous")
	c.exchangePing()
	revocation := f.buildProposal(governance.RevokeSubmitter("backend"))
	operator.sendSubmit(1, revocation.Bytes)
	f.applyEnvelope(<-f.submitted)
	first := operator.receiveResponse().GetOutcome()
	operator.sendSubmit(1, protocol.WrapBody(protocol.KindGovernance, time.Now().Add(protocol.MaxEnvelopeLifetime), revocation.Body))
	if second := operator.receiveResponse().GetOutcome(); len(first.GetProposalEntry()) == 0 || !proto.Equal(first, second) {
		t.Errorf("got outcomes %v and %v, expected the same entry for both envelopes of the proposal", first, second)
	}

	if c.exchangePing() != nil {
		t.Error("the revoked submitter has kept its connection")
	}
	c = f.dialAs("backend")
	for range maxAnonymousSubmissions + 1 {
		c.sendSubmit(1, f.buildRequests("backend", 1).Bytes)
		if outcome := c.receiveResponse().GetOutcome(); len(outcome.GetRefusals()) != 1 || outcome.Refusals[0].Code != wire.Refusal_CODE_FORBIDDEN {
			t.Errorf("got outcome %v, expected a refusal", outcome)
		}
		c.sendRead(1)
		c.checkJobRefused("not that of the submitter")
	}
}

func TestOpenSubmissionsAreBoundedBySubmitter(t *testing.T) {
	f := startFixture(t)
	// fillBudget opens submissions until one fails, and returns the number before it.
	fillBudget := func(label string, envelope *protocol.Envelope) (submissionCount int) {
		for c := f.dialAs(label); ; submissionCount++ {
			c.sendSubmit(uint64(submissionCount), envelope.Bytes)
			c.Send(pingRequest)
			if c.receiveResponse().GetFailure().GetReason() == wire.Failure_REASON_BUSY {
				return submissionCount
			}
		}
	}
	large := f.buildRequests("backend", 127)
	first, second, other := fillBudget("backend", large), fillBudget("backend", large), fillBudget("other", f.buildRequests("other", 127))
	if (first+other)*len(large.Bytes) > maxOpenSubmissionBytes || first < other || second != 0 || other == 0 {
		t.Errorf("opened %d submissions, %d on a second connection and %d of another submitter", first, second, other)
	}
	if count := fillBudget("anonymous", f.buildProposal(governance.RevokeSubmitter("backend"))); count != maxAnonymousSubmissions {
		t.Errorf("an operator opened %d submissions, expected %d", count, maxAnonymousSubmissions)
	}
}

func TestConnectionsAreBounded(t *testing.T) {
	f := startFixture(t)
	for label, limit := range map[string]int{"anonymous": maxAnonymousConnections, "backend": maxSubmitterConnections} {
		var clients []client
		for range limit {
			clients = append(clients, f.dialAs(label))
			if clients[len(clients)-1].exchangePing() == nil {
				t.Fatalf("%s: connection %d is not served", label, len(clients))
			}
		}
		// Idle connections must not exclude an operator.
		isNewestServed, isOldestServed := f.dialAs(label).exchangePing() != nil, clients[0].exchangePing() != nil
		if isNewestServed == isOldestServed || isNewestServed != (label == "anonymous") {
			t.Errorf("%s: isNewestServed is %t and isOldestServed is %t", label, isNewestServed, isOldestServed)
		}
	}
}

func TestUnreadResponsesAreBounded(t *testing.T) {
	f := startFixture(t)
	const connectionCount = 4
	for submitterID, limit := range map[string]int{"": connectionCount * maxAnonymousQueuedBytes, "backend": maxSubmitterQueuedBytes} {
		var clients []client
		for range connectionCount {
			clients = append(clients, f.dialAs(submitterID))
			clients[len(clients)-1].exchangePing()
		}
		f.mutex.Lock()
		served := slices.Clone(f.groups[submitterID].conns)
		f.mutex.Unlock()
		for !slices.ContainsFunc(served, func(conn *transport.Conn) bool { return conn.Context().Err() != nil }) {
			queuedBytes := 0
			for i, c := range clients {
				for range 16 {
					c.Send(pingRequest)
				}
				if byteCount := served[i].GetQueuedBytes(); served[i].Context().Err() == nil {
					queuedBytes += byteCount
				}
			}
			time.Sleep(time.Millisecond)
			if queuedBytes > 2*limit {
				t.Fatalf("submitter %q has %d queued bytes, the limit is %d", submitterID, queuedBytes, limit)
			}
		}
	}
}

func TestOutcomesAreBoundedBySizeAndExpiry(t *testing.T) {
	outcomes := NewOutcomes()
	outcome := &state.Outcome{Applied: true, Indexes: make([]uint64, 1<<20/indexSize)}
	notAfterMS := uint64(time.Now().Add(time.Hour).UnixMilli())
	for i := range byte(100) {
		outcomes.RecordBlock(newBlock(&protocol.Envelope{Digest: protocol.Digest{i}, NotAfterMS: notAfterMS}, outcome))
	}
	if len(outcomes.decisions) != maxOutcomeBytes>>20-1 || outcomes.decisions[protocol.Digest{99}] == nil {
		t.Errorf("%d outcomes of 1 MiB are retained, expected the newest within %d bytes", len(outcomes.decisions), maxOutcomeBytes)
	}
	outcomes.RecordBlock(chain.AppliedBlock{Block: &protocol.Block{TimestampMS: notAfterMS + 1}})
	if len(outcomes.decisions) != 0 || outcomes.byteCount != 0 {
		t.Errorf("%d expired outcomes of %d bytes are retained", len(outcomes.decisions), outcomes.byteCount)
	}
}

func TestSubmitterCannotDisplaceTheOutcomesOfAnother(t *testing.T) {
	outcomes := NewOutcomes()
	notAfterMS := uint64(time.Now().Add(time.Hour).UnixMilli())
	quiet := &protocol.Envelope{SubmitterID: "other", Digest: protocol.Digest{255}, NotAfterMS: notAfterMS}
	outcomes.RecordBlock(newBlock(quiet, &state.Outcome{Applied: true}))
	large := &state.Outcome{Applied: true, Indexes: make([]uint64, 1<<20/indexSize)}
	for i := range byte(100) {
		outcomes.RecordBlock(newBlock(&protocol.Envelope{SubmitterID: "backend", Digest: protocol.Digest{i}, NotAfterMS: notAfterMS}, large))
	}
	if isRetained := outcomes.decisions[quiet.Digest] != nil; !isRetained || outcomes.byteCount > maxOutcomeBytes {
		t.Errorf("isRetained is %t among %d bytes, expected true within %d", isRetained, outcomes.byteCount, maxOutcomeBytes)
	}
}

func TestResponsesAfterTheLastRequestAreBounded(t *testing.T) {
	f := startFixture(t)
	for range 8 {
		f.dialAs("backend").exchangePing()
	}
	f.mutex.Lock()
	served := slices.Clone(f.groups["backend"].conns)
	f.mutex.Unlock()
	result := make([]byte, 1<<20)
	for range 32 {
		for _, conn := range served {
			conn.SendFrame(result)
		}
	}
	queuedBytes := 0
	for _, conn := range served {
		if conn.Context().Err() == nil {
			queuedBytes += conn.GetQueuedBytes()
		}
	}
	if queuedBytes > maxSubmitterQueuedBytes {
		t.Errorf("the open connections have %d queued bytes, the limit is %d", queuedBytes, maxSubmitterQueuedBytes)
	}
}
