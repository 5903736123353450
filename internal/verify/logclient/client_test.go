package logclient_test

import (
	"bytes"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/internal/verify/logclient/logtest"
	"github.com/purlane/custody/receipt"
)

var (
	testOptions = logclient.Options{Timeout: 2 * time.Second}
	firstTwo    = protocol.NewPartySet(1, 2)
	// askFirstTwo makes parties 1 and 2 receive a new client's first request.
	askFirstTwo = logclient.Sources{Preferred: 0b11}
)

// readTree returns the root of all entries that the client returns.
func readTree(t *testing.T, client *logclient.Client, view *logtest.View) ([32]byte, error) {
	tree, err := client.OpenTree(t.Context(), view.Checkpoint, askFirstTwo)
	if err != nil {
		return [32]byte{}, err
	}
	var leafHashes [][32]byte
	for index := uint64(0); index*logclient.TileWidth < view.Size; index++ {
		entries, err := tree.FetchBundle(t.Context(), index)
		if err != nil {
			return [32]byte{}, err
		}
		for _, entry := range entries {
			leafHashes = append(leafHashes, receipt.HashLeaf(entry))
		}
	}
	return receipt.HashTree(leafHashes), nil
}

func TestReadsTreesAtTileBoundaries(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		cluster := logtest.NewMemoryCluster(t)
		log := cluster.NewLog()
		for _, size := range []uint64{255, 256, 257, 512, 65536, 65536 + 256 + 1} {
			view := log.ExtendTo(size, "a").Publish()
			cluster.Serve(protocol.AllParties, view)
			if root, err := readTree(t, cluster.NewClient(logclient.Options{}), view); err != nil || root != view.Root {
				t.Fatalf("size %d: got root %x and error %v, expected %x", size, root, err, view.Root)
			}
		}
	})
}

func TestTilesAreCheckedAgainstCheckpoint(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		cluster := logtest.NewMemoryCluster(t)
		view := cluster.NewLog().ExtendTo(65536+300, "a").Publish()
		forged := cluster.NewLog().ExtendTo(256, "b").Publish()
		handlers := map[string]http.Handler{
			// The forged tile and bundle match each other.
			"forged tile and bundle": logtest.RoutePrefix("/tile/0/000", forged, logtest.RoutePrefix("/tile/entries/000", forged, view)),
			"truncated bundle":       logtest.RewriteBodies(view, "/tile/entries/000", func(body []byte) []byte { return body[:len(body)-1] }),
			"extended bundle":        logtest.RewriteBodies(view, "/tile/entries/000", func(body []byte) []byte { return append(body, 0, 0) }),
			"oversized tile":         logtest.RewriteBodies(view, "/tile/1/000", func(body []byte) []byte { return bytes.Repeat(body, 100) }),
			"HTML page":              logtest.NewStatusHandler(http.StatusOK),
		}
		for _, path := range []string{"/tile/2/000.p/1", "/tile/1/001.p/1", "/tile/1/000", "/tile/0/257.p/44", "/tile/entries/001", "/tile/entries/257.p/44"} {
			handlers["flipped bit in "+path] = logtest.RewriteBodies(view, path, logtest.FlipLastBit)
		}
		for name, handler := range handlers {
			cluster.Serve(protocol.AllParties, handler)
			if _, err := readTree(t, cluster.NewClient(logclient.Options{}), view); !errors.Is(err, logclient.ErrInvalid) {
				t.Errorf("%s: got error %v, expected ErrInvalid", name, err)
			}
		}
	})
}

func TestFailsOverFromFaultyParties(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		cluster := logtest.NewMemoryCluster(t)
		log := cluster.NewLog()
		stale := log.ExtendTo(100, "a").Publish()
		view := log.ExtendTo(1000, "a").Publish()
		for name, test := range map[string]struct {
			handler   http.Handler
			isInvalid bool
		}{
			"altered entries": {logtest.RewriteBodies(view, "/tile/entries/", logtest.FlipLastBit), true},
			"another history": {cluster.NewLog().ExtendTo(1000, "b").Publish(), true},
			"stale":           {stale, false},
			"no answer":       {logtest.NewHangingHandler(), false},
			"closed":          {logtest.NewClosingHandler(), false},
			"rate limit":      {logtest.NewStatusHandler(http.StatusTooManyRequests), false},
		} {
			cluster.Serve(protocol.AllParties, view)
			cluster.Serve(firstTwo, test.handler)
			client := cluster.NewClient(testOptions)
			if root, err := readTree(t, client, view); err != nil || root != view.Root {
				t.Errorf("%s: got root %x and error %v, expected %x", name, root, err, view.Root)
			}
			if actual := client.ListInvalidResponders(); actual&^askFirstTwo.Preferred != 0 || (actual != 0) != test.isInvalid {
				t.Errorf("%s: got invalid responders %07b", name, actual)
			}
		}
	})
}

func TestProofsAreComparedWithCheckpointRoot(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		cluster := logtest.NewMemoryCluster(t)
		log := cluster.NewLog()
		older := log.ExtendTo(100, "a").Publish()
		view := log.ExtendTo(300, "a").Publish()
		// Every response is well formed and valid in another tree of the same size.
		cluster.Serve(protocol.AllParties, cluster.NewLog().ExtendTo(100, "a").ExtendTo(300, "b").Publish())
		client := cluster.NewClient(testOptions)
		if _, err := client.FetchPrefix(t.Context(), older.Checkpoint, view.Checkpoint, logclient.Sources{}); !errors.Is(err, logclient.ErrInvalid) {
			t.Errorf("FetchPrefix: got error %v, expected ErrInvalid", err)
		}
		chain := logclient.ChainRange{Checkpoint: view.Checkpoint, FirstIndex: 200}
		if err := client.WalkChain(t.Context(), chain, func([]logclient.ChainEntry) error { return nil }); !errors.Is(err, logclient.ErrInvalid) {
			t.Errorf("WalkChain: got error %v, expected ErrInvalid", err)
		}
	})
}

// A cache that ignores query parameters would confuse requests that had any.
func TestProofAndTileRequestsHaveNoQueryParameters(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		cluster := logtest.NewMemoryCluster(t)
		log := cluster.NewLog()
		views := []*logtest.View{log.ExtendTo(100, "a").Publish(), log.ExtendTo(128, "a").Publish(), log.ExtendTo(300, "a").Publish()}
		cluster.Serve(protocol.AllParties, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.RawQuery != "" {
				t.Errorf("request %s depends on a query parameter", request.URL)
			}
			views[2].ServeHTTP(writer, request)
		}))
		client := cluster.NewClient(testOptions)
		for _, older := range views {
			// The prefix is found whether or not the caller knows its root.
			for _, claimed := range []receipt.Checkpoint{older.Checkpoint, {Size: older.Size}} {
				if prefix, err := client.FetchPrefix(t.Context(), claimed, views[2].Checkpoint, logclient.Sources{}); err != nil || prefix.Root != older.Root {
					t.Errorf("size %d: got root %x and error %v, expected %x", older.Size, prefix.Root, err, older.Root)
				}
			}
			if _, err := readTree(t, client, older); err != nil {
				t.Error(err)
			}
		}
	})
}

func TestObeysRetryAfterAndFollowsNoRedirect(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		cluster := logtest.NewMemoryCluster(t)
		view, client := cluster.NewLog().Publish(), cluster.NewClient(testOptions)
		var requestCount atomic.Int32
		cluster.Serve(protocol.AllParties, view)
		cluster.Serve(protocol.NewPartySet(1), http.RedirectHandler(cluster.Genesis.GetParty(3).PublicURL+"/checkpoint", http.StatusFound))
		cluster.Serve(protocol.NewPartySet(2), http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			requestCount.Add(1)
			writer.Header().Set("Retry-After", "30")
			writer.WriteHeader(http.StatusTooManyRequests)
		}))
		for range 3 {
			for witness, answer := range client.FetchCheckpoints(t.Context()) {
				if (answer.Err != nil) != (witness < 2) {
					t.Errorf("witness %d: got error %v", witness, answer.Err)
				}
			}
		}
		if actual := requestCount.Load(); actual != 1 {
			t.Errorf("the rate-limited party received %d requests, expected 1", actual)
		}
	})
}
