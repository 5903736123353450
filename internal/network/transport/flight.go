package transport

import "time"

const (
	sampleRoundTripCount = 4
	// A stripe may have burstSegmentCount segments unacknowledged at any recent rate. Over
	// all stripes, that exceeds the queue of a slow or shared link. So for congestionMemory
	// after an overflow, it may have only congestedSegmentCount.
	burstSegmentCount     = 16
	congestedSegmentCount = 4
	congestionMemory      = 10 * time.Second
	// Random loss also hits a few stripes at once, but not minOverflowCount and a third of them.
	minOverflowCount = 6
)

// flightLimit bounds a connection's unacknowledged bytes to twice those recently sent in a
// round trip. Without it, all stripes double their windows together in slow start, and
// overflow the queue of the path's bottleneck. It reads no clock.
type flightLimit struct {
	stripeCount, byteLimit int
	// sampledBytes were sent since sampleStart.
	sampledBytes int
	sampleStart  time.Time
	overflowedAt time.Time
	isCongested  bool
}

func (f *flightLimit) updateLimit(now time.Time, roundTrip time.Duration, stripeCount int) {
	f.stripeCount, f.isCongested = stripeCount, now.Sub(f.overflowedAt) < congestionMemory
	roundTrip = max(roundTrip, minLoadedRoundTrip)
	if elapsed := now.Sub(f.sampleStart); elapsed > sampleRoundTripCount*roundTrip {
		f.byteLimit = int(2 * float64(f.sampledBytes) * float64(roundTrip) / float64(elapsed))
		f.sampleStart, f.sampledBytes = now, 0
	}
}

// recordRetransmissions takes the number of stripes that are recovering from a loss.
func (f *flightLimit) recordRetransmissions(now time.Time, count int) {
	if count >= max(minOverflowCount, f.stripeCount/3) {
		f.overflowedAt = now
	}
}

// getStripeLimit returns the unacknowledged bytes that one stripe may have.
func (f *flightLimit) getStripeLimit(segmentSize int) int {
	segmentCount := burstSegmentCount
	if f.isCongested {
		segmentCount = congestedSegmentCount
	}
	return max(f.byteLimit/f.stripeCount, segmentCount*segmentSize)
}
