package status

import (
	"math"
	"slices"
	"sync"
	"time"
)

const (
	maxLatencySampleCount = 1024
	maxLatencySampleAge   = time.Minute
)

// Latency is the time from an envelope's arrival at a replica to its finalized outcome.
type Latency struct {
	MedianMS int `json:"median_ms"`
	P99MS    int `json:"p99_ms"`
}

// LatencyWindow holds the latest samples. The zero value is empty, and it is
// safe for concurrent use.
type LatencyWindow struct {
	mutex     sync.Mutex // guards the fields below
	samples   [maxLatencySampleCount]latencySample
	nextIndex int
}

type latencySample struct {
	recordedAt   time.Time
	milliseconds int
}

// AddSample replaces the oldest sample.
func (w *LatencyWindow) AddSample(now time.Time, seconds float64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.samples[w.nextIndex] = latencySample{now, int(math.Ceil(1000 * seconds))}
	w.nextIndex = (w.nextIndex + 1) % maxLatencySampleCount
}

// ComputeLatency returns nil if no sample is recent.
func (w *LatencyWindow) ComputeLatency(now time.Time) *Latency {
	recent := make([]int, 0, maxLatencySampleCount)
	w.mutex.Lock()
	for _, sample := range &w.samples {
		if now.Sub(sample.recordedAt) <= maxLatencySampleAge {
			recent = append(recent, sample.milliseconds)
		}
	}
	w.mutex.Unlock()
	if len(recent) == 0 {
		return nil
	}
	slices.Sort(recent)
	return &Latency{MedianMS: recent[len(recent)/2], P99MS: recent[len(recent)*99/100]}
}
