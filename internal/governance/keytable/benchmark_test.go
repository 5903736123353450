package keytable

import (
	"flag"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/purlane/custody/internal/platform/paged"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

var (
	benchmarkKeyCount    = flag.Int("keys", 10_000_000, "number of keys of BenchmarkTable")
	benchmarkActiveCount = flag.Int("active-keys", 1_000_000, "number of keys that sign, which are scattered among all")
	benchmarkBucketCount = flag.Uint64("buckets", windowMS/bucketMS+1, "number of intervals of 15 minutes in which each of those has signed")
)

const benchmarkEnvelopeSize, benchmarkPayoutsPerSecond = 512, 100_000

type benchmarkTable struct {
	*Table
	random       *rand.Rand
	nowMS, index uint64
}

// applyEnvelope does what the state machine does for payouts under a daily limit.
func (t *benchmarkTable) applyEnvelope(numbers []Number, amounts []uint64) {
	t.Prefetch(numbers)
	for i, number := range numbers {
		t.GetSpent(number, euro, t.nowMS)
		t.AddSpending(number, receipt.Amount{Currency: euro, MinorUnits: amounts[i]}, t.nowMS)
		t.index++
		t.ReplaceHead(number, t.index)
		t.GetPublicKey(number)
	}
	t.PublishHeads()
}

func measureLiveMiB() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc) / (1 << 20)
}

// BenchmarkTable reports times for each payout. Run it with -benchtime 20000x, which is 100 s of payouts.
func BenchmarkTable(b *testing.B) {
	table := &benchmarkTable{newTable(*benchmarkKeyCount), rand.New(rand.NewPCG(1, 0)), startMS, 1 << 32}
	active, amounts := make([]Number, *benchmarkActiveCount), make([]uint64, benchmarkEnvelopeSize)
	for i, number := range table.random.Perm(table.Count())[:len(active)] {
		active[i] = Number(number)
	}
	for i := range amounts {
		amounts[i] = 1000 + table.random.Uint64N(1_000_000)
	}
	for bucket := range *benchmarkBucketCount {
		for start := 0; start < len(active); start += benchmarkEnvelopeSize {
			table.nowMS = startMS + bucket*bucketMS + uint64(start*bucketMS/len(active))
			table.applyEnvelope(active[start:min(start+benchmarkEnvelopeSize, len(active))], amounts)
		}
	}
	zipf := rand.NewZipf(table.random, 1.1, 1, uint64(len(active)-1))
	b.Run("Zipf", func(b *testing.B) { table.measurePayouts(b, func() Number { return active[zipf.Uint64()] }, amounts) })
	b.Run("Uniform", func(b *testing.B) {
		table.measurePayouts(b, func() Number { return active[table.random.IntN(len(active))] }, amounts)
	})
	b.Run("Find", func(b *testing.B) {
		ids := make([][]byte, min(b.N*benchmarkEnvelopeSize, 1<<20))
		for i := range ids {
			ids[i] = buildKey(int(active[zipf.Uint64()])).ID
		}
		b.ResetTimer()
		for i := range b.N * benchmarkEnvelopeSize {
			table.Find(ids[i%len(ids)])
		}
		b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*benchmarkEnvelopeSize), "ns/op")
	})
	start, snapshot := time.Now(), table.Capture()
	captureTime := time.Since(start)
	liveMiB := measureLiveMiB()
	start = time.Now()
	assert.RequireValue(Restore(snapshot))
	b.Logf("%.0f MiB live, %d pages, of which %d in the journal; capture %v, restore %v", liveMiB, len(snapshot.Pages), table.journal.records.CountFullPages()+1, captureTime, time.Since(start))
	runtime.KeepAlive(table)
}

// measurePayouts starts at the end of a bucket, so every key closes one, and takes a snapshot each second of its time.
func (t *benchmarkTable) measurePayouts(b *testing.B, selectKey func() Number, amounts []uint64) {
	const envelopesPerSecond = benchmarkPayoutsPerSecond / benchmarkEnvelopeSize
	t.nowMS += bucketMS - t.nowMS%bucketMS
	var total time.Duration
	var durations []time.Duration
	var writtenBytes, peakBytes int
	numbers, previous := make([]Number, benchmarkEnvelopeSize), t.Capture()
	for envelope := range b.N {
		for i := range numbers {
			numbers[i] = selectKey()
		}
		t.nowMS += 1000 / envelopesPerSecond
		start := time.Now()
		t.applyEnvelope(numbers, amounts)
		durations = append(durations, time.Since(start))
		if total += durations[envelope]; (envelope+1)%envelopesPerSecond == 0 {
			next := t.Capture()
			byteCount := len(next.Root) + countNewBytes(previous.Pages, next.Pages)
			previous, writtenBytes, peakBytes = next, writtenBytes+byteCount, max(peakBytes, byteCount)
		}
	}
	payoutCount := float64(b.N * benchmarkEnvelopeSize)
	b.ReportMetric(float64(total.Nanoseconds())/payoutCount, "ns/op")
	b.ReportMetric(float64(slices.Max(durations).Microseconds()), "max-µs/envelope")
	b.ReportMetric(float64(writtenBytes)/payoutCount*benchmarkPayoutsPerSecond/1e6, "snapshot-MB/s")
	b.ReportMetric(float64(peakBytes)/1e6, "peak-MB/s")
}

func countNewBytes(previous, next []*paged.Page) (byteCount int) {
	isOld := map[*paged.Page]bool{}
	for _, page := range previous {
		isOld[page] = true
	}
	for _, page := range next {
		if !isOld[page] {
			byteCount += len(page.Data)
		}
	}
	return byteCount
}
