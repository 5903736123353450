package sdk

import (
	"testing"
	"time"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/replica/relay/relaytest"
	"github.com/purlane/custody/test/assert"
)

func TestFailureDelaysTheEnvelopeOnlyToItsSender(t *testing.T) {
	const failing, returning protocol.PartyID = 1, 2
	endpoint := relaytest.ServeConnections(t, protocoltest.DeriveKey("replica"), func(conn *transport.Conn) { <-conn.Context().Done() })
	identity := relaytest.NewIdentity(t, protocoltest.DeriveKey("submitter"))
	var conns [protocol.PartyCount]*transport.Conn
	for _, id := range []protocol.PartyID{failing, returning} {
		conns[id-1] = assert.RequireValue(identity.Dial(t.Context(), endpoint, transport.LaneClient))
	}
	sent := &envelope{engine: &Engine{metrics: newMetrics(nil)}, encoded: new(protocol.Envelope), items: []item{{call: new(call)}}}
	s, now := newSubmission(t.Context(), sent, &epoch{connections: new(connections)}), time.Unix(1000, 0)

	s.handleFailure(now, failing, &wire.Failure{Reason: wire.Failure_REASON_BUSY})
	s.broadcastEnvelope(now, conns)
	if s.conns[failing-1] != nil || s.conns[returning-1] == nil {
		t.Errorf("during the backoff the envelope was sent on %v, expected only the connection of %s", s.conns, returning)
	}
	s.broadcastEnvelope(now.Add(minResendDelay), conns)
	if s.conns != conns {
		t.Errorf("after the backoff the envelope was sent on %v, expected %v", s.conns, conns)
	}
}
