package logclient_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/internal/verify/logclient/logtest"
	"github.com/purlane/custody/test/assert"
)

func TestFalseChainStartsDemoteTheirSource(t *testing.T) {
	t.Parallel()
	logtest.Simulate(t, func(t *testing.T) {
		const pageCount, walkCount = 4, 150
		cluster := logtest.NewMemoryCluster(t)
		log := cluster.NewLog()
		for number := range pageCount * protocol.ChainPageSize {
			log.AddRequest("key-0", fmt.Sprint("payout-", number))
		}
		view := log.Publish()
		for _, starts := range []string{"[1099511627776]", "[100]", "[]"} {
			var liarCount atomic.Int64
			cluster.Serve(protocol.AllParties, view)
			cluster.Serve(protocol.NewPartySet(1), http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				switch {
				case strings.HasPrefix(request.URL.Path, "/chain-starts/"):
					liarCount.Add(1)
					fmt.Fprintf(writer, `{"indexes":%s}`, starts)
				case strings.HasPrefix(request.URL.Path, "/chain/1099511627776/"):
					http.NotFound(writer, request)
				default:
					view.ServeHTTP(writer, request)
				}
			}))
			client, start := cluster.NewClient(logclient.Options{}), time.Now()
			for walk := 0; walk < walkCount && time.Since(start) < 30*time.Second; walk++ {
				chain := logclient.ChainRange{Checkpoint: view.Checkpoint, FirstIndex: view.Size - 1, AfterIndex: view.Size - 2*protocol.ChainPageSize - 2}
				if starts == "[100]" {
					chain.AfterIndex = 99
				}
				assert.RequireNoError(t, client.WalkChain(t.Context(), chain, func([]logclient.ChainEntry) error { return nil }))
			}
			if count := liarCount.Load(); count > 1 {
				t.Errorf("the party was asked %d times for starts within its demotion, although it answered %s", count, starts)
			}
		}
	})
}
