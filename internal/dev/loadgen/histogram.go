package loadgen

import (
	"encoding/json"
	"fmt"
	"math"
	"time"
)

// The buckets grow by 1% from 100 µs to about 2 minutes.
const (
	firstBucketBound = 100 * time.Microsecond
	bucketGrowth     = 1.01
	bucketCount      = 1408
)

// Latency is a duration that can be infinite. Its JSON form is milliseconds, or
// null if it is infinite.
type Latency time.Duration

// Infinite is the latency of a miss.
const Infinite = Latency(math.MaxInt64)

func (l Latency) String() string {
	if l == Infinite {
		return "infinite"
	}
	return fmt.Sprintf("%.1f ms", l.getMilliseconds())
}

// MarshalJSON implements json.Marshaler.
func (l Latency) MarshalJSON() ([]byte, error) {
	if l == Infinite {
		return []byte("null"), nil
	}
	return json.Marshal(math.Round(l.getMilliseconds()*100) / 100)
}

func (l Latency) getMilliseconds() float64 { return float64(l) / float64(time.Millisecond) }

// histogram counts latencies. Its quantiles are upper bounds, at most 1% high.
type histogram struct {
	counts                 [bucketCount]uint32
	answerCount, missCount int64
}

func (h *histogram) addAnswer(latency time.Duration) {
	bucket := math.Ceil(math.Log(float64(max(latency, firstBucketBound))/float64(firstBucketBound)) / math.Log(bucketGrowth))
	h.counts[min(int(bucket), bucketCount-1)]++
	h.answerCount++
}

func (h *histogram) mergeCounts(other *histogram) {
	for bucket, count := range other.counts {
		h.counts[bucket] += count
	}
	h.answerCount += other.answerCount
	h.missCount += other.missCount
}

// computePercentile returns the nearest-rank percentile, or 0 without samples.
func (h *histogram) computePercentile(percent int64) Latency {
	rank := ((h.answerCount+h.missCount)*percent + 99) / 100
	if rank == 0 {
		return 0
	}
	// The last bucket has no upper bound.
	for bucket, count := range h.counts[:bucketCount-1] {
		rank -= int64(count)
		if rank <= 0 {
			return Latency(math.Ceil(float64(firstBucketBound) * math.Pow(bucketGrowth, float64(bucket))))
		}
	}
	return Infinite
}
