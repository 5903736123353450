package storage

import (
	"encoding/binary"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/storage/idindex"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

// One iteration of each benchmark is one request. Set the final size with a
// flag such as -benchtime=40000000x.
const benchmarkBatchSize = 512

func getUsage(b *testing.B) (cpuTime time.Duration, writtenBytes float64) {
	var usage syscall.Rusage
	assert.RequireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), float64(usage.Oublock) * 512
}

// startMeasurement returns a function that reports the process's CPU time,
// background work included, and the bytes written and stored.
func startMeasurement(b *testing.B, directory string) (reportMetrics func()) {
	startTime, startBytes := getUsage(b)
	return func() {
		cpuTime, writtenBytes := getUsage(b)
		var storedBytes int64
		assert.RequireNoError(b, filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
			if err == nil {
				storedBytes += info.Size()
			}
			return err
		}))
		b.ReportMetric(float64(cpuTime-startTime)/float64(b.N), "cpu-ns/op")
		b.ReportMetric((writtenBytes-startBytes)/float64(b.N), "written-B/op")
		b.ReportMetric(float64(storedBytes)/float64(b.N), "stored-B/op")
	}
}

func measureIndex(b *testing.B, directory string, index *idindex.Index) {
	reportMetrics, random := startMeasurement(b, directory), rand.New(rand.NewPCG(1, 2))
	fingerprints, pairs := make([]uint64, benchmarkBatchSize), make([]idindex.Pair, benchmarkBatchSize)
	var longestInsert, tailStartTime time.Duration
	tailStart := b.N - b.N/20
	for count := 0; count < b.N; count += benchmarkBatchSize {
		if count <= tailStart && tailStart < count+benchmarkBatchSize {
			tailStartTime, _ = getUsage(b)
		}
		previous := pairs[1]
		for i := range pairs {
			fingerprints[i] = random.Uint64() >> (64 - idindex.FingerprintBits)
			pairs[i] = idindex.Pair{Fingerprint: fingerprints[i], Index: uint64(count + i)}
		}
		fingerprints[0] = previous.Fingerprint
		stored, end, err := index.SearchRuns(fingerprints)
		assert.RequireNoError(b, err)
		recent, err := index.SearchSince(fingerprints, end)
		assert.RequireNoError(b, err)
		if count > 0 && len(stored)+len(recent) == 0 {
			b.Fatalf("pair %v was not found", previous)
		}
		start := time.Now()
		assert.RequireNoError(b, index.Insert(pairs, uint64(count+len(pairs))))
		longestInsert = max(longestInsert, time.Since(start))
	}
	assert.RequireNoError(b, index.Freeze())
	assert.RequireNoError(b, index.WaitDurable(index.GetEnd()))
	endTime, _ := getUsage(b)
	b.ReportMetric(float64(endTime-tailStartTime)/float64(max(b.N-tailStart, 1)), "last-5%-cpu-ns/op")
	b.ReportMetric(float64(index.GetStatistics().RunCount), "runs")
	b.ReportMetric(longestInsert.Seconds()*1000, "max-insert-ms")
	assert.RequireNoError(b, index.Close())
	reportMetrics()
}

func BenchmarkSortedRuns(b *testing.B) {
	directory := b.TempDir()
	index, err := idindex.Open(directory, idindex.GetDefaultLimits(), idindex.TreeHead{}, func(err error) { b.Error(err) })
	assert.RequireNoError(b, err)
	measureIndex(b, directory, index)
}

// BenchmarkRequestPath does all that a replica asks of storage for a request
// with a 12-byte ID, a 16-byte message and one of 2,000 keys. The times include
// generating the requests.
func BenchmarkRequestPath(b *testing.B) {
	directory, logger := b.TempDir(), slog.New(slog.DiscardHandler)
	store, err := Open(directory, logger, nil)
	assert.RequireNoError(b, err)
	source := rand.NewChaCha8([32]byte{})
	keys := make([]receipt.RequestEntry, 2000)
	for i := range keys {
		keys[i] = receipt.RequestEntry{KeyID: fmt.Appendf(nil, "key-%d", i), SubmitterID: []byte("purlane")}
		_, _ = source.Read(keys[i].PublicKey[:])
	}
	entries, ids, indexes := make([]Entry, benchmarkBatchSize), make([][]byte, benchmarkBatchSize), make([]uint64, benchmarkBatchSize)
	reportMetrics := startMeasurement(b, directory)
	for height := uint64(1); store.GetSize() < uint64(b.N); height++ {
		envelope := make([]byte, 0, 60*benchmarkBatchSize)
		for i := range entries {
			key := &keys[source.Uint64()%uint64(len(keys))]
			indexes[i] = store.GetSize() + uint64(i)
			ids[i] = strconv.AppendUint(ids[i][:0], 1e11+indexes[i], 10)
			envelope = append(append(append(append(envelope, 12), ids[i]...), byte(len(key.KeyID))), key.KeyID...)
			_, _ = source.Read(key.Commitment[:])
			envelope = append(binary.BigEndian.AppendUint16(envelope, 32), key.Commitment[:]...)
			key.TimestampMS, key.RequestID = 18e11+height*5, ids[i]
			entries[i] = Entry{Data: key.Append(entries[i].Data[:0]), RequestID: ids[i], AttachmentOffset: len(envelope) - 32, Attachment: envelope[len(envelope)-32:]}
			key.PreviousIndex = indexes[i]
		}
		probe := store.ProbeRequests(ids)
		block := &protocol.Block{Version: protocol.BlockVersion2, Height: height, Envelopes: []protocol.EnvelopeRef{{Origin: 1, Size: uint32(len(envelope))}}}
		assert.RequireNoError(b, store.AppendBlock(protocol.FinalizedBlock{Block: block, Certificate: make([]byte, 360)}, [][]byte{envelope}))
		if matches, err := store.ResolveProbe(probe); err != nil || len(matches) > 0 {
			b.Fatalf("new IDs have matches %v and error %v", matches, err)
		}
		assert.RequireNoError(b, store.AppendEntries(height, 0, entries))
		_, err = store.SyncBlocks()
		assert.RequireNoError(b, err)
		_, err = store.ReadRecords(indexes)
		assert.RequireNoError(b, err)
		if height%1000 == 0 || store.GetSize() >= uint64(b.N) {
			store.SaveSnapshot(height, nil)
		}
	}
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc)/(1<<20), "heap-MiB")
	assert.RequireNoError(b, store.Close())
	reportMetrics()

	start := time.Now()
	store, err = Open(directory, logger, nil)
	assert.RequireNoError(b, err)
	b.ReportMetric(time.Since(start).Seconds()*1000, "open-ms")
	assert.RequireNoError(b, store.Close())
}

// BenchmarkManySegments times a start, the wait until the store is complete, and a status, with segments of
// two blocks. An earlier process has saved the inventory.
func BenchmarkManySegments(b *testing.B) {
	for _, segmentCount := range []uint64{1000, 10_000, 100_000} {
		b.Run(fmt.Sprint(segmentCount), func(b *testing.B) {
			sizes := getDefaultLimits()
			sizes.chainSegmentSize = 2
			directory := buildStoreOfSegments(b, sizes, segmentCount)
			store := openTestStoreWithLimits(b, directory, absentPeers{}, sizes)
			store.inventory.mutex.Lock()
			store.inventory.loadInventory()
			for number := range segmentCount {
				store.inventory.verified[segmentID{TableBlocks, number}] = readFileStamp(store.blocks.table.GetSegmentPath(number))
			}
			store.inventory.hasUnsavedSegments = true
			store.inventory.mutex.Unlock()
			assert.RequireNoError(b, store.Close())

			start := time.Now()
			store = openTestStoreWithLimits(b, directory, absentPeers{}, sizes)
			startTime := time.Since(start)
			for !store.GetStatus().IsComplete {
				time.Sleep(inventoryStepInterval)
			}
			completeTime := time.Since(start)
			for b.Loop() {
				store.inventory.mutex.Lock()
				store.inventory.nextStepTime = time.Time{}
				store.inventory.mutex.Unlock()
				store.GetStatus()
			}
			b.ReportMetric(startTime.Seconds()*1000, "start-ms")
			b.ReportMetric(completeTime.Seconds(), "complete-s")
		})
	}
}
