package logclient_test

import (
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/internal/verify/logclient/logtest"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

func TestObeysRetryAfterAboveRequestTimeout(t *testing.T) {
	t.Parallel()
	logtest.Simulate(t, func(t *testing.T) {
		cluster := logtest.NewMemoryCluster(t)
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
	})
}

func TestRefusalOfChainDoesNotDelayCheckpoint(t *testing.T) {
	t.Parallel()
	logtest.Simulate(t, func(t *testing.T) {
		cluster := logtest.NewMemoryCluster(t)
		view := cluster.NewLog().Publish()
		cluster.Serve(protocol.AllParties, logtest.RoutePrefix("/chain/", http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Retry-After", "30")
			writer.WriteHeader(http.StatusTooManyRequests)
		}), view))
		client := cluster.NewClient(logclient.Options{})
		chain := logclient.ChainRange{Checkpoint: view.Checkpoint, FirstIndex: view.Size - 1}
		assert.CheckErrorText(t, client.WalkChain(t.Context(), chain, func([]logclient.ChainEntry) error { return nil }), "429")
		if answers := client.FetchCheckpoints(t.Context()); !slices.ContainsFunc(answers, func(answer logclient.Answer[*receipt.SignedCheckpoint]) bool { return answer.Err == nil }) {
			t.Errorf("got answers %v, expected checkpoints", answers)
		}
	})
}

func TestTwoRateLimitingPartiesDoNotHoldAnError(t *testing.T) {
	t.Parallel()
	logtest.Simulate(t, func(t *testing.T) {
		const timeout = 10 * time.Second
		cluster := logtest.NewMemoryCluster(t)
		for statusCode, limit := range map[int]time.Duration{http.StatusNotFound: 2 * timeout, http.StatusServiceUnavailable: 4 * timeout} {
			cluster.Serve(protocol.AllParties, logtest.NewStatusHandler(statusCode))
			cluster.Serve(protocol.NewPartySet(1, 2), logtest.NewStatusHandler(http.StatusTooManyRequests))
			client, start := cluster.NewClient(logclient.Options{Timeout: timeout, RateLimitTimeout: 10 * time.Minute}), time.Now()
			if err := client.ProveKeyName(t.Context(), "mistyped"); err == nil || time.Since(start) > limit {
				t.Errorf("status %d: got the error %v after %v of virtual time, expected one within %v", statusCode, err, time.Since(start), limit)
			}
		}
	})
}
