package history

import (
	"math"
	"time"

	"github.com/purlane/custody/internal/dev/loadgen"
)

const (
	windowSeconds = 10
	// Bucket i holds latencies up to 1 ms × bucketRatio^i. The last one holds the
	// misses and the latencies above six minutes.
	bucketRatio = 1.02
	bucketCount = 650
)

type histogram [bucketCount]uint32

// latencySeries has one histogram for each second of scheduled time.
type latencySeries struct {
	firstSecond int
	seconds     []*histogram
}

func (s *latencySeries) addSample(scheduledAt tick, latency time.Duration, isMiss bool) {
	second := int(time.Duration(scheduledAt) * tickDuration / time.Second)
	if len(s.seconds) == 0 || second < s.firstSecond {
		s.firstSecond = second
	}
	for len(s.seconds) <= second {
		s.seconds = append(s.seconds, new(histogram))
	}
	bucket := bucketCount - 1
	if !isMiss {
		bucket = min(bucket, int(math.Ceil(math.Log(max(1, latency.Seconds()*1000))/math.Log(bucketRatio))))
	}
	s.seconds[second][bucket]++
}

func (s *latencySeries) computeWorstWindowP99() (worst loadgen.Latency) {
	seconds := s.seconds[s.firstSecond:]
	for first := range max(1, len(seconds)-windowSeconds+1) {
		var window histogram
		var total uint64
		for _, second := range seconds[first:min(len(seconds), first+windowSeconds)] {
			for bucket, count := range second {
				window[bucket] += count
				total += uint64(count)
			}
		}
		if total == 0 {
			continue
		}
		bucket := 0
		for covered := uint64(window[0]); covered*100 < total*99; covered += uint64(window[bucket]) {
			bucket++
		}
		if bucket == bucketCount-1 {
			return loadgen.Infinite
		}
		worst = max(worst, loadgen.Latency(math.Pow(bucketRatio, float64(bucket))*float64(time.Millisecond)))
	}
	return worst
}
