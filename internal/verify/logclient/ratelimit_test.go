package logclient_test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/internal/verify/logclient/logtest"
)

func TestObeysRetryAfterAboveRequestTimeout(t *testing.T) {
	cluster := logtest.NewCluster(t)
	view := cluster.NewLog().Publish()
	for _, party := range protocol.AllParties.ListMembers() {
		var wasRefused atomic.Bool
		cluster.Serve(protocol.NewPartySet(party), http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if wasRefused.Swap(true) {
				view.ServeHTTP(writer, request)
				return
			}
			writer.Header().Set("Retry-After", "2")
			writer.WriteHeader(http.StatusTooManyRequests)
		}))
	}
	client := cluster.NewClient(logclient.Options{Timeout: time.Second, RateLimitTimeout: time.Minute})
	if _, err := client.OpenTree(t.Context(), view.Checkpoint, logclient.Sources{}); err != nil {
		t.Fatal(err)
	}
}
