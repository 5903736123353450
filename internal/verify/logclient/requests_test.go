package logclient_test

import (
	"encoding/json"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/tlog/cosign"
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
				if entry, err := client.FindRequest(t.Context(), "payout-1", index+1); entry == nil || entry.Index != index {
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
		cluster.Serve(protocol.AllParties, log.Publish())
		if entry, err := client.FindRequest(t.Context(), "payout-2", index+1); entry != nil || err != nil {
			t.Errorf("got entry %v and error %v, expected neither", entry, err)
		}
	})
}

func TestProxyCannotHideRequest(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		cluster := logtest.NewMemoryCluster(t)
		log := cluster.NewLog()
		earlierSize := log.Publish().Size
		earlierAbsences := map[protocol.PartyID]cosign.Absence{}
		for _, party := range protocol.AllParties.ListMembers() {
			earlierAbsences[party] = cosign.SignAbsence(cluster.Secrets(party).CosignerKey, cluster.Policy.Log.Name, earlierSize, "payout-1")
		}
		log.AddRequest("key-0", "payout-1")
		view := log.Publish()
		serveAbsence := func(party protocol.PartyID, absence cosign.Absence) {
			cluster.Serve(protocol.NewPartySet(party), logtest.RoutePrefix("/absence/", http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
				_, _ = writer.Write(assert.RequireValue(json.Marshal(absence)))
			}), http.NotFoundHandler()))
		}
		requireError := func(name string) {
			t.Helper()
			client := cluster.NewClient(logclient.Options{})
			if entry, err := client.FindRequest(t.Context(), "payout-1", view.Size); entry != nil || err == nil {
				t.Errorf("%s: got entry %v and error %v, expected an error", name, entry, err)
			}
		}

		cluster.Serve(protocol.AllParties, http.NotFoundHandler())
		requireError("status 404 without a statement")
		cluster.Serve(protocol.AllParties, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			request.URL.Path = strings.Replace(request.URL.Path, "payout-1", "payout-2", 1)
			view.ServeHTTP(writer, request)
		}))
		requireError("statements about another ID")
		for party, absence := range earlierAbsences {
			serveAbsence(party, absence)
		}
		requireError("statements from before the request")
		for _, party := range protocol.NewPartySet(1, 2).ListMembers() {
			serveAbsence(party, cosign.SignAbsence(cluster.Secrets(party).CosignerKey, cluster.Policy.Log.Name, view.Size, "payout-1"))
		}
		requireError("false statements of two parties")
	})
}
