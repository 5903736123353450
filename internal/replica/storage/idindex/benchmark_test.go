package idindex

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/test/assert"
)

var (
	indexDirectory    = flag.String("ids", "", "the directory store/ids of a stopped replica")
	backfillPairCount = flag.Uint64("pairs", 1e7, "the number of pairs that BenchmarkBackfill inserts")
	backfillFilterMiB = flag.Uint64("filter-mib", 4096, "the memory for filters in BenchmarkBackfill")
)

func getUsage(b *testing.B) (cpuTime time.Duration, devicePageCount int64) {
	const rusageBlockSize = 512
	var usage syscall.Rusage
	assert.RequireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), usage.Inblock * rusageBlockSize / int64(os.Getpagesize())
}

func evictRuns(b *testing.B, index *Index) {
	for _, listed := range index.listRuns() {
		assert.RequireNoError(b, durable.DropCache(listed.file, 0))
	}
}

// BenchmarkFreshSearch searches a real index, none of which is in the page cache,
// with memory for a percentage of its filters. An operation is one fingerprint.
func BenchmarkFreshSearch(b *testing.B) {
	if *indexDirectory == "" {
		b.Skip("-ids is not set")
	}
	const batchSize = 200
	var allFilterBytes uint64
	for _, percent := range []uint64{0, 50, 90, 100} {
		limits, start := GetDefaultLimits(), time.Now()
		limits.FilterBytes = allFilterBytes * percent / 100
		index := assert.RequireValue(Open(*indexDirectory, limits, testTreeHead, func(err error) { b.Error(err) }))
		statistics := waitForFilters(b, index)
		loadTime := time.Since(start)
		allFilterBytes = 0
		for _, listed := range index.listRuns() {
			allFilterBytes += listed.estimateFilterSize()
		}
		b.Run(fmt.Sprintf("%d%%", percent), func(b *testing.B) {
			evictRuns(b, index)
			readCount, fingerprints := index.pageReadCount.Load(), make([]uint64, batchSize)
			startCPUTime, startPageCount := getUsage(b)
			b.ResetTimer()
			for range b.N / batchSize {
				for i := range fingerprints {
					fingerprints[i] = rand.Uint64() >> (64 - FingerprintBits)
				}
				assert.RequireValue(index.SearchSince(fingerprints, 0))
			}
			cpuTime, pageCount := getUsage(b)
			b.ReportMetric(float64(index.pageReadCount.Load()-readCount)/float64(b.N), "reads/op")
			b.ReportMetric(float64(pageCount-startPageCount)/float64(b.N), "device-reads/op")
			b.ReportMetric(float64(cpuTime-startCPUTime)/float64(b.N), "cpu-ns/op")
			b.ReportMetric(float64(statistics.FilterBytes)/float64(index.GetEnd()), "filter-bytes/entry")
			b.ReportMetric(float64(statistics.RunCount), "runs")
			b.ReportMetric(loadTime.Seconds(), "load-s")
		})
		assert.RequireNoError(b, index.Close())
	}
}

func readWrittenBytes(b *testing.B) (byteCount float64) {
	counters, err := os.ReadFile("/proc/self/io")
	if err != nil {
		b.Skip(err)
	}
	assert.RequireValue(fmt.Sscanf(string(counters), "rchar: %f\nwchar: %f", new(float64), &byteCount))
	return byteCount
}

// BenchmarkBackfill inserts -pairs as fast as a backfill may, until searches are fast.
func BenchmarkBackfill(b *testing.B) {
	for _, isBulkLoad := range []bool{false, true} {
		b.Run(fmt.Sprintf("bulk=%t", isBulkLoad), func(b *testing.B) {
			limits := GetDefaultLimits()
			limits.FilterBytes = *backfillFilterMiB << 20
			index := assert.RequireValue(Open(b.TempDir(), limits, testTreeHead, func(err error) { b.Error(err) }))
			defer index.Close()
			if isBulkLoad {
				index.StartBulkLoad()
			}
			startCPUTime, _ := getUsage(b)
			writtenBytes, pairs := readWrittenBytes(b), make([]Pair, 1<<16)
			for begin := uint64(0); begin < *backfillPairCount; begin = index.GetEnd() {
				for i := range pairs {
					pairs[i] = Pair{Fingerprint: rand.Uint64() >> (64 - FingerprintBits), Index: begin + uint64(i)}
				}
				assert.RequireNoError(b, errors.Join(index.WaitForMergeBacklog(b.Context()), index.Insert(pairs, 0)))
			}
			b.ReportMetric(b.Elapsed().Seconds(), "insert-s")
			assert.RequireNoError(b, index.WaitForFastSearches(b.Context()))
			cpuTime, _ := getUsage(b)
			pairCount := float64(index.GetEnd())
			b.ReportMetric(pairCount/b.Elapsed().Seconds(), "pairs/s")
			b.ReportMetric(float64(cpuTime-startCPUTime)/pairCount, "cpu-ns/pair")
			b.ReportMetric((readWrittenBytes(b)-writtenBytes)/pairCount, "written-bytes/pair")
		})
	}
}

// BenchmarkFixedFilterMemory grows an index to a multiple of the pairs for which the filters have
// memory. Ten years with 8 GiB are the multiple 56.
func BenchmarkFixedFilterMemory(b *testing.B) {
	const filteredPairCount, stepsPerMultiple = 1 << 18, 3
	limits := Limits{MemtablePairs: 1 << 13, UnpartitionedRunPairs: 3 << 13, FilterBytes: filteredPairCount * 6 / 5}
	for _, multiple := range []int{1, 6, 56} {
		b.Run(fmt.Sprint(multiple), func(b *testing.B) {
			index := assert.RequireValue(Open(b.TempDir(), limits, testTreeHead, func(err error) { b.Error(err) }))
			defer index.Close()
			var maxReads float64
			var maxFilterBytes uint64
			writtenBytes := readWrittenBytes(b)
			measureGrowth(b, index, multiple*stepsPerMultiple, filteredPairCount/stepsPerMultiple, func(reads float64, statistics Statistics) {
				maxReads, maxFilterBytes = max(maxReads, reads), max(maxFilterBytes, statistics.FilterBytes)
			})
			b.ReportMetric(maxReads, "max-reads")
			b.ReportMetric(float64(maxFilterBytes)/float64(limits.FilterBytes), "max-memory/limit")
			b.ReportMetric((readWrittenBytes(b)-writtenBytes)/float64(index.GetEnd()), "written-bytes/pair")
		})
	}
}
