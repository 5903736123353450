package logclient_test

import (
	"encoding/json"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/internal/verify/logclient/logtest"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

func TestRequestLookupEndsAtAProofButNotAtADenial(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		cluster := logtest.NewMemoryCluster(t)
		log := cluster.NewLog()
		index := log.AddRequest("key-0", "payout-1")
		signed := log.Publish().CreateReceipt(index)
		body := assert.RequireValue(json.Marshal(&struct {
			Entry []byte
			Proof receipt.Proof
		}{signed.Entry, signed.Proof}))
		var requestCount atomic.Int64
		cluster.Serve(protocol.AllParties, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			requestCount.Add(1)
			_, _ = writer.Write(body)
		}))
		client := cluster.NewClient(logclient.Options{Timeout: time.Hour})
		const lookupCount = 20
		requireEntries := func() {
			t.Helper()
			for range lookupCount {
				if entry, err := client.FindRequest(t.Context(), "payout-1"); entry == nil || entry.Index != index {
					t.Fatalf("got entry %v and error %v, expected index %d", entry, err, index)
				}
			}
		}
		requireEntries()
		if requestCount.Load() != lookupCount {
			t.Errorf("%d lookups made %d requests, expected one each, so that none waits for a paused party", lookupCount, requestCount.Load())
		}
		cluster.Serve(protocol.NewPartySet(1, 2, 3, 4, 5, 6), http.NotFoundHandler())
		requireEntries()
		cluster.Serve(protocol.AllParties, http.NotFoundHandler())
		if entry, err := client.FindRequest(t.Context(), "payout-1"); entry != nil || err != nil {
			t.Errorf("got entry %v and error %v, expected neither", entry, err)
		}
	})
}
