package sdk

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/replica/relay/relaytest"
	"github.com/purlane/custody/test/assert"
)

func TestSmallCallOvertakesTheQueuedEnvelopesOfALargeOne(t *testing.T) {
	// The sockets' buffers take less than half of the large envelopes.
	const largeCount, largeSize = 40, 1 << 20
	accepted := make(chan *transport.Conn, 1)
	endpoint := relaytest.ServeConnections(t, protocoltest.DeriveKey("replica"), func(conn *transport.Conn) {
		accepted <- conn
		<-conn.Context().Done()
	})
	conn := assert.RequireValue(relaytest.NewIdentity(t, protocoltest.DeriveKey("submitter")).Dial(t.Context(), endpoint, transport.LaneClient))
	engine := &Engine{metrics: newMetrics(nil)}
	engine.dispatcher = newDispatcher(engine)
	sendEnvelope := func(ctx context.Context, size int) *submission {
		owner := &call{kind: protocol.KindRequests, load: load{byteCount: size}}
		sent := &envelope{engine: engine, encoded: &protocol.Envelope{Frame: make([]byte, size)}, items: []item{{call: owner}}}
		s := newSubmission(ctx, sent, &epoch{connections: new(connections)})
		s.broadcastEnvelope(time.Now(), [protocol.PartyCount]*transport.Conn{conn})
		return s
	}
	var last *submission
	for range largeCount {
		last = sendEnvelope(t.Context(), largeSize)
	}
	ctx, cancel := context.WithCancel(t.Context())
	abandoned, small := sendEnvelope(ctx, largeSize), sendEnvelope(t.Context(), 100)
	last.releaseEnvelope()
	cancel()

	var submissionIDs []uint64
	for party, request := <-accepted, new(wire.ClientRequest); request.GetRelease() != last.id; {
		assert.RequireNoError(t, party.Receive(request))
		if submit := request.GetSubmit(); submit != nil {
			submissionIDs = append(submissionIDs, submit.SubmissionId)
		}
	}
	if index := slices.Index(submissionIDs, small.id); index < 0 || index > largeCount/2 {
		t.Errorf("the small envelope has index %d, expected at most %d", index, largeCount/2)
	}
	if !slices.Contains(submissionIDs, last.id) || slices.Contains(submissionIDs, abandoned.id) {
		t.Errorf("got the submissions %v before the release of %d, expected that one and not %d", submissionIDs, last.id, abandoned.id)
	}
}
