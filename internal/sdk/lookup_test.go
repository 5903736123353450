package sdk

import (
	"context"
	"testing"

	"github.com/purlane/custody/internal/protocol"
)

func TestSearchThatEndsWithItsEpochResolvesNothing(t *testing.T) {
	engine := &Engine{ctx: t.Context()}
	engine.dispatcher = newDispatcher(engine)
	waiting := &call{done: make(chan struct{}), results: make([]Result, 2)}
	waiting.copyRequests([]Request{{RequestID: "lookup"}, {RequestID: "cancellation", Message: []byte("payout")}}, []int{0, 1}, 0)
	sent := &envelope{engine: engine, items: waiting.items, encoded: new(protocol.Envelope), isResolved: make([]bool, 2)}
	ctx, endEpoch := context.WithCancel(t.Context())
	endEpoch()
	newSubmission(ctx, sent, &epoch{keys: newKeyCache(nil, protocol.Digest{})}).resolveLogged([]loggedRequest{{position: 0}, {position: 1}})
	for position, result := range waiting.results {
		if result != (Result{}) {
			t.Errorf("position %d has the error %v, expected no result before the next epoch", position, result.Err)
		}
	}
}
