package sdk

import "time"

const (
	// A queue's latency is proportional to its load. So a latency is not that of a queue if
	// it keeps floorLatencyFraction of its value at floorLoadFraction of the load.
	floorLoadFraction    = 0.5
	floorLatencyFraction = 0.85
	// maxFloorLatency leaves a margin above the highest base latency that a window can serve.
	maxFloorLatency = maxWindowDuration * 6 / 10
)

// floorDetector finds the base latency of a shared cluster, if that exceeds the window's
// duration. All clients then shrink their windows, which acts as a common probe.
type floorDetector struct {
	// The reference is an answer with latency whose call met requestCount open requests.
	requestCount int
	latency      time.Duration
	// suspectedAt is zero unless all answers since then indicate a floor.
	suspectedAt time.Time
}

// recordAnswer reports whether latency is the base latency. As the first such answer may
// have met a stall, a call that was admitted after it must confirm it.
func (d *floorDetector) recordAnswer(now time.Time, answered ticket) bool {
	latency := now.Sub(answered.admittedAt)
	switch {
	case answered.clusterRequestCount >= d.requestCount, latency.Seconds() < floorLatencyFraction*d.latency.Seconds():
		*d = floorDetector{requestCount: answered.clusterRequestCount, latency: latency}
	case float64(answered.clusterRequestCount) > floorLoadFraction*float64(d.requestCount):
		d.suspectedAt = time.Time{}
	case d.suspectedAt.IsZero():
		d.suspectedAt = now
	case answered.admittedAt.After(d.suspectedAt):
		*d = floorDetector{}
		return true
	}
	return false
}
