package idindex

import (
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

var indexDirectory = flag.String("ids", "", "the directory store/ids of a stopped replica")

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
