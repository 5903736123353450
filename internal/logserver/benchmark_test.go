package logserver

import (
	"cmp"
	"encoding/binary"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/storage"
)

var (
	benchmarkEntryCount = flag.Uint64("entries", 1<<20, "size of the tree in BenchmarkLargeTree")
	benchmarkDirectory  = flag.String("directory", "", "store that BenchmarkLargeTree extends and keeps; by default a temporary one")
)

// BenchmarkLargeTree requests uniformly random proofs. Its entries have 5 bytes,
// so that 10^9 of them fit in 10 GB.
func BenchmarkLargeTree(b *testing.B) {
	directory, size := cmp.Or(*benchmarkDirectory, b.TempDir()), *benchmarkEntryCount
	store := openTestStore(b, directory)
	entries := make([]storage.Entry, 4096)
	for index := store.GetSize(); index < size; index += uint64(len(entries)) {
		entries = entries[:min(uint64(len(entries)), size-index)]
		for i := range entries {
			entries[i].Data = binary.BigEndian.AppendUint32(append(entries[i].Data[:0], 3), uint32(index)+uint32(i))
		}
		requireNoError(b, store.AppendEntries(0, 0, entries))
	}
	store.SaveSnapshot(0, nil)
	requireNoError(b, store.Close())
	start := time.Now()
	store = openTestStore(b, directory)
	b.Logf("opened a store of %d entries in %v", store.GetSize(), time.Since(start))

	server := New(store, &testSource{note: []byte("note\n"), size: size}, &protocol.Genesis{}, slog.New(slog.DiscardHandler), nil)
	baseURL := startServer(b, server)
	client := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1024}}
	var seed atomic.Uint64
	for _, kind := range []string{"inclusion", "consistency"} {
		b.Run("handler/"+kind, func(b *testing.B) {
			random := rand.New(rand.NewPCG(seed.Add(1), 0))
			for b.Loop() {
				matched, argument := server.findRoute(fmt.Sprintf("/proof/%s/%d/%d", kind, random.Uint64N(size), size))
				_, err := matched.handle(nil, argument)
				requireNoError(b, err)
			}
		})
		b.Run("http/"+kind, func(b *testing.B) {
			b.SetParallelism(8)
			b.RunParallel(func(iterations *testing.PB) {
				for random := rand.New(rand.NewPCG(seed.Add(1), 0)); iterations.Next(); {
					if result := sendRequest(b, client, http.MethodGet, fmt.Sprintf("%s/proof/%s/%d/%d", baseURL, kind, random.Uint64N(size), size), ""); result.code != http.StatusOK {
						b.Errorf("status is %d, expected 200", result.code)
					}
				}
			})
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "proofs/s")
		})
	}
}
