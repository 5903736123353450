package clientapi

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/test/assert"
)

func TestLargeAnonymousFramesDisplaceOnlyEachOther(t *testing.T) {
	f := startFixture(t)
	// Each connection sends two invalid envelopes, and must count once.
	dialAndSubmit := func(label string, envelopeSize int) client {
		c := f.dialAs(label)
		for submissionID := range uint64(2) {
			c.sendSubmit(submissionID, make([]byte, envelopeSize))
			if response := c.receiveResponse(); response.GetFailure() == nil {
				t.Fatalf("%s sent %d invalid bytes and got %v, expected a failure", label, envelopeSize, response)
			}
		}
		return c
	}
	retained := []client{dialAndSubmit("anonymous", maxSmallFrameSize/2), dialAndSubmit("backend", maxSmallFrameSize)}
	oldest := dialAndSubmit("anonymous", maxSmallFrameSize)
	for range maxLargeFrameSenders {
		retained = append(retained, dialAndSubmit("anonymous", maxSmallFrameSize))
	}
	if oldest.exchangePing() != nil {
		t.Errorf("the oldest of %d senders of large frames is still connected", maxLargeFrameSenders+1)
	}
	for index, c := range retained {
		if c.exchangePing() == nil {
			t.Errorf("connection %d was closed, expected only the oldest sender of large frames to be", index)
		}
	}
}

func TestRevokedSubmittersFrameCountsWithItsDecodedSize(t *testing.T) {
	f := startFixture(t)
	f.applyEnvelope(f.buildProposal(governance.RevokeSubmitter("backend")))
	builder := protocol.NewEnvelopeBuilder("backend")
	for range protocol.MaxEnvelopeRequests {
		builder.AddRequest(strings.Repeat("i", protocol.MaxRequestIDSize), strings.Repeat("k", protocol.MaxNameSize), []byte("m"))
	}
	data := builder.Sign(f.log.Genesis.ClusterID(), time.Now().Add(protocol.DefaultEnvelopeLifetime), protocoltest.DeriveKey("backend"))
	frame := assert.RequireValue(protocol.ParseEnvelope(data)).Frame
	if len(frame) > maxSmallFrameSize/2 || len(data) <= maxSmallFrameSize {
		t.Fatalf("the frame has %d bytes and the envelope %d, expected only the envelope to be large", len(frame), len(data))
	}
	clients := make([]client, maxLargeFrameSenders+1)
	for i := range clients {
		clients[i] = f.dialAs("backend")
		clients[i].sendSubmit(1, frame)
		if count := len(clients[i].receiveResponse().GetOutcome().GetRefusals()); count != protocol.MaxEnvelopeRequests {
			t.Fatalf("connection %d got %d refusals, expected %d", i, count, protocol.MaxEnvelopeRequests)
		}
	}
	for i, c := range clients {
		if isClosed := c.exchangePing() == nil; isClosed != (i == 0) {
			t.Errorf("connection %d is closed: %t, expected only the oldest to be", i, isClosed)
		}
	}
}

func TestUnknownKeyGetsNoFrameDecoded(t *testing.T) {
	f := startFixture(t)
	truncated := f.buildRequests("backend", 8).Frame[:100]
	for label, expected := range map[string]error{"anonymous": errUnknownKey, "backend": errInvalidInput} {
		c := f.dialAs(label)
		c.sendSubmit(1, truncated)
		if failure := c.receiveResponse().GetFailure(); !strings.HasPrefix(failure.GetDetail(), expected.Error()) {
			t.Errorf("%s got the failure %v, expected %q", label, failure, expected)
		}
	}
}

// checkBurstIsForbidden requires a refusal of each envelope of "backend", although the
// refusals exceed both maxAnonymousSubmissions and maxAnonymousQueuedBytes.
func checkBurstIsForbidden(t *testing.T, f *fixture) {
	const envelopeCount = 64
	builder := protocol.NewEnvelopeBuilder("backend")
	for range protocol.MaxEnvelopeRequests {
		builder.AddRequest("id", "key", []byte("m"))
	}
	data := builder.Sign(f.log.Genesis.ClusterID(), time.Now().Add(protocol.DefaultEnvelopeLifetime), protocoltest.DeriveKey("backend"))
	c, frame := f.dialAs("backend"), assert.RequireValue(protocol.ParseEnvelope(data)).Frame
	go func() {
		for submissionID := range uint64(envelopeCount) {
			c.sendSubmit(submissionID, frame)
		}
	}()
	for index := range envelopeCount {
		response := c.receiveResponse()
		if refusals := response.GetOutcome().GetRefusals(); len(refusals) != protocol.MaxEnvelopeRequests || refusals[0].Code != wire.Refusal_CODE_FORBIDDEN {
			t.Fatalf("response %d has %d refusals and the failure %v, expected %d times forbidden", index, len(refusals), response.GetFailure(), protocol.MaxEnvelopeRequests)
		}
	}
	if len(f.submitted) > 0 {
		t.Errorf("%d envelopes were submitted for ordering, expected none", len(f.submitted))
	}
}

func TestEachEnvelopeOfARevokedSubmitterIsRefusedAtItsFirstSubmit(t *testing.T) {
	f := startFixture(t)
	f.applyEnvelope(f.buildProposal(governance.RevokeSubmitter("backend")))
	checkBurstIsForbidden(t, f)
}

func (f *fixture) rotateBackendKey() {
	f.applyEnvelope(f.buildProposal(governance.RotateSubmitter("backend", protocoltest.GetPublicKey(protocoltest.DeriveKey("successor")))))
}

func TestEachEnvelopeOfARotatedKeyIsForbidden(t *testing.T) {
	f := startFixture(t)
	f.rotateBackendKey()
	checkBurstIsForbidden(t, f)
}

func TestRotationRefusesNoEnvelopeThatIsOrCanBeApplied(t *testing.T) {
	f := startFixture(t)
	applied := f.buildRequests("backend", 1)
	f.applyEnvelope(applied)
	f.rotateBackendKey()
	c := f.dialAs("backend")
	c.sendSubmit(1, applied.Bytes)
	if outcome := c.receiveResponse().GetOutcome(); len(outcome.GetRefusals()) != 1 || outcome.Refusals[0].Code != wire.Refusal_CODE_UNKNOWN_KEY {
		t.Errorf("got outcome %v, expected unknown_key as before the rotation", outcome)
	}
	// The new key can still submit its envelope, and an expired one may have been applied.
	for keyLabel, lifetime := range map[string]time.Duration{"successor": protocol.DefaultEnvelopeLifetime, "backend": -time.Hour} {
		builder := protocol.NewEnvelopeBuilder("backend")
		builder.AddRequest("id", "key", []byte("m"))
		c.sendSubmit(2, builder.Sign(f.log.Genesis.ClusterID(), time.Now().Add(lifetime), protocoltest.DeriveKey(keyLabel)))
		c.checkFailure(2, wire.Failure_REASON_NOT_ADMITTED)
	}
	if len(f.submitted) > 0 {
		t.Errorf("%d envelopes were submitted for ordering, expected none", len(f.submitted))
	}
}

func TestClientsOfRetiredKeysDisplaceNoConnection(t *testing.T) {
	f := startFixture(t)
	f.rotateBackendKey()
	f.applyEnvelope(f.buildProposal(governance.RevokeSubmitter("backend")))
	f.applyEnvelope(f.buildProposal(governance.RevokeSubmitter("other")))
	labels := append([]string{"anonymous"}, slices.Repeat([]string{"backend", "successor", "other"}, maxSubmitterConnections)...)
	clients := make([]client, len(labels))
	for index, label := range labels {
		clients[index] = f.dialAs(label)
		clients[index].exchangePing()
	}
	for index, c := range clients {
		if c.exchangePing() == nil {
			t.Fatalf("connection %d, of %s, was closed, expected all %d to be served", index, labels[index], len(clients))
		}
	}
}

func TestLargeFramesOfRetiredKeysDisplaceNoOperator(t *testing.T) {
	f := startFixture(t)
	f.rotateBackendKey()
	f.applyEnvelope(f.buildProposal(governance.RevokeSubmitter("other")))
	sendLargeFrame := func(label string) client {
		c := f.dialAs(label)
		c.sendSubmit(1, make([]byte, maxSmallFrameSize))
		c.checkFailure(1, wire.Failure_REASON_NOT_ADMITTED)
		return c
	}
	operator, oldestRetired := sendLargeFrame("anonymous"), sendLargeFrame("backend")
	for range maxLargeFrameSenders {
		sendLargeFrame("other")
	}
	if isOperatorServed, isRetiredServed := operator.exchangePing() != nil, oldestRetired.exchangePing() != nil; !isOperatorServed || isRetiredServed {
		t.Errorf("isOperatorServed is %t and isRetiredServed is %t, expected true and false", isOperatorServed, isRetiredServed)
	}
}

func TestIdleConnectionsOfARotatedKeyDoNotExcludeItsSuccessor(t *testing.T) {
	f := startFixture(t)
	for range maxSubmitterConnections {
		c := f.dialAs("backend")
		c.exchangePing()
	}
	f.rotateBackendKey()
	if f.dialAs("successor").exchangePing() == nil {
		t.Errorf("the new key is not served beside %d idle connections of the old one", maxSubmitterConnections)
	}
}

func TestEndedConnectionsDisplaceNoSenderOfLargeFrames(t *testing.T) {
	f := startFixture(t)
	sendLargeFrame := func() client {
		c := f.dialAs("anonymous")
		c.sendSubmit(1, make([]byte, maxSmallFrameSize))
		c.checkFailure(1, wire.Failure_REASON_NOT_ADMITTED)
		return c
	}
	oldest := sendLargeFrame()
	for index := range maxLargeFrameSenders {
		poller := sendLargeFrame()
		if oldest.exchangePing() == nil {
			t.Fatalf("the oldest connection was closed beside 1 open and %d ended ones, expected it to be served", index)
		}
		poller.Close()
		f.waitForConnectionCount("", 1)
	}
}
