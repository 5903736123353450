package logserver

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestResponsesArePacedAndRefusedAfterOneQueuedSecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bytesPerSecond = 1_000_000
		budget, start, body := newAdmission(1, 8), time.Now(), bytes.Repeat([]byte("abc"), bytesPerSecond)
		var output bytes.Buffer
		if err := budget.writeBody(t.Context(), &output, body); err != nil || !bytes.Equal(output.Bytes(), body) {
			t.Fatalf("wrote %d of %d bytes, with error %v", output.Len(), len(body), err)
		}
		if simulated := time.Since(start).Round(100 * time.Millisecond); simulated != 3*time.Second {
			t.Errorf("writing took %s of simulated time, expected 3s", simulated)
		}
		var writers sync.WaitGroup
		defer writers.Wait()
		for range bytesPerSecond/writeSize + 1 {
			writers.Go(func() { _ = budget.writeBody(t.Context(), io.Discard, body[:writeSize]) })
		}
		synctest.Wait()
		if budget.acquireWorker(t.Context(), 0) {
			t.Error("a request was admitted behind more than a second of queued responses")
		}
	})
}

func TestBulkReadersDoNotBlockCheckpoint(t *testing.T) {
	log := newTestLog(t, 300)
	log.server.bulkAdmission.chargeCost(time.Hour)
	log.server.chainAdmission.chargeCost(time.Hour)
	log.fetchPath(t, "/tile/0/000", http.StatusTooManyRequests, "no-store")
	log.fetchPath(t, "/chain/299/0/300", http.StatusTooManyRequests, "no-store")
	log.fetchPath(t, "/checkpoint", http.StatusOK, "no-store")
}

func TestTileReadersDoNotBlockChains(t *testing.T) {
	log := newTestLog(t, 300)
	log.server.bulkAdmission.chargeCost(time.Hour)
	log.fetchPath(t, "/chain/299/0/300", http.StatusOK, immutable)
	log.fetchPath(t, "/chain-starts/299/0", http.StatusOK, immutable)
}

// Chains and tiles together stay within the bandwidth that is configured for both.
func TestChainsUseUpBandwidthOfTiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bytesPerSecond = 1_000_000
		tiles, chains, start := newAdmission(1, 8), newAdmission(1, 8), time.Now()
		chains.lowerPriority = tiles
		var writers sync.WaitGroup
		for _, budget := range []*admission{tiles, chains} {
			writers.Go(func() { _ = budget.writeBody(t.Context(), io.Discard, make([]byte, 3*bytesPerSecond)) })
		}
		writers.Wait()
		if simulated := time.Since(start).Round(time.Second); simulated != 6*time.Second {
			t.Errorf("writing took %s of simulated time, expected 6s", simulated)
		}
	})
}

func TestHeadsRequestHasOneLimitOfHopsForAllKeys(t *testing.T) {
	const hopsPerKey = 2000
	log := newTestLog(t, testKeyCount*(hopsPerKey+1))
	path := "/heads/3?keys=key-0"
	log.fetchPath(t, path+strings.Repeat(",key-0", maxChainHops/hopsPerKey-1), http.StatusOK, "no-store")
	log.fetchPath(t, path+strings.Repeat(",key-0", 99), http.StatusServiceUnavailable, "no-store")
}

func TestChainRoutesRefuseBadArguments(t *testing.T) {
	log := newTestLog(t, 300)
	for expected, paths := range map[int]string{
		http.StatusBadRequest: "/chain/ /chain/5/5/9 /chain/9/0/9 /chain-starts/x/0 /heads/9 /heads/9?keys=a,,b /heads/9?keys=a" + strings.Repeat(",a", 100),
		http.StatusNotFound:   "/chain/5/0/301 /chain-starts/300/0 /heads/301?keys=key-0",
	} {
		for path := range strings.FieldsSeq(paths) {
			log.fetchPath(t, path, expected, "no-store")
		}
	}
}
