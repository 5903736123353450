// Package health has the durations, estimators and penalties by which all components
// judge other parties. It reads no clock, so that cores without I/O can use it.
package health

import (
	"math"
	"slices"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

// InfiniteLatency stands for a party that does not answer. Small multiples of it
// do not overflow.
const InfiniteLatency time.Duration = math.MaxInt64 / 16

// Estimator is an exponentially weighted moving average of a latency.
type Estimator struct{ mean time.Duration }

// AddSample gives sample a weight of 1/8, or all weight if it is the first.
func (e *Estimator) AddSample(sample time.Duration) {
	if e.mean == 0 {
		e.mean = sample
	}
	e.mean += (sample - e.mean) / 8
}

// GetMean returns 0 until there is a sample.
func (e *Estimator) GetMean() time.Duration { return e.mean }

// SelectQuorumLatency returns the fifth smallest of the parties' latencies. Two
// faulty parties cannot move it outside the range of the honest ones.
func SelectQuorumLatency(latencies [protocol.PartyCount]time.Duration) time.Duration {
	slices.Sort(latencies[:])
	return latencies[protocol.Quorum-1]
}

// Ejection is the period for which a party is avoided after a fault.
type Ejection struct {
	end      time.Time
	duration time.Duration
}

// Eject starts an ejection of at least minDuration. It lasts twice as long as the
// previous one if that ended less than four of its durations ago. Faults during
// an ejection count as one.
func (e *Ejection) Eject(now time.Time, minDuration time.Duration) {
	switch {
	case e.IsActive(now) && e.duration >= minDuration:
		return
	case now.Before(e.end.Add(4 * e.duration)):
		e.duration = max(min(2*e.duration, FaultWindow), minDuration)
	default:
		e.duration = minDuration
	}
	e.end = now.Add(e.duration)
}

// IsActive reports whether the ejection lasts beyond now.
func (e *Ejection) IsActive(now time.Time) bool { return now.Before(e.end) }

// GetEnd returns the end of the latest ejection.
func (e *Ejection) GetEnd() time.Time { return e.end }
