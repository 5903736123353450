package sdk

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/purlane/custody/internal/network/credit"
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

func TestMessagesOfReadsDelayNoLookupOfAPayout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		engine := &Engine{ctx: t.Context(), metrics: newMetrics(nil), messages: newMessageBudget(), readMessages: newMessageBudget()}
		engine.dispatcher = newDispatcher(engine)
		engine.dispatcher.setGrant(credit.Grant{Limit: 1000})
		read, prerequisite := &call{kind: protocol.KindLookups}, &call{kind: protocol.KindLookups, onArchiveWait: func() {}}
		getBudget := func(c *call) *messageBudget {
			return (&envelope{engine: engine, items: []item{{call: c}}}).getMessageBudget()
		}
		requireRoom := func(c *call, expected bool) {
			t.Helper()
			engine.dispatcher.admitCalls(time.Now())
			if hasRoom := engine.dispatcher.admission.hasRoom(time.Now(), c.getClass()); hasRoom != expected {
				t.Errorf("hasRoom is %t for class %d, expected %t", hasRoom, c.getClass(), expected)
			}
		}
		releaseRead := getBudget(read).reserveReads(t.Context(), 2000)
		requireRoom(read, false)
		requireRoom(prerequisite, true)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if getBudget(prerequisite).reserveReads(ctx, 2000) == nil {
			t.Fatal("the lookups of payouts wait for the reservation of the reads")
		}
		releaseRead()
		requireRoom(read, false)
		requireRoom(prerequisite, false)
	})
}
