package storesync

import "time"

const (
	minResponseBytes = 64 << 10
	maxResponseBytes = 4 << 20
	// targetDelay is the time for which one response may occupy the path, and so
	// about the most by which it delays live traffic.
	targetDelay = 15 * time.Millisecond
	// maxRoundTrip bounds what a client gains by delaying all its acknowledgements.
	maxRoundTrip = 100 * time.Millisecond
)

// pacer sizes the responses to one peer by their queueing delay. They grow on a
// fast idle path, and shrink when live traffic fills a queue on it.
type pacer struct {
	byteLimit int
	// roundTrip is the shortest time from a response to its acknowledgement.
	roundTrip time.Duration
}

func newPacer() pacer { return pacer{byteLimit: minResponseBytes, roundTrip: maxRoundTrip} }

// observeResponse takes the time until the acknowledgement of byteCount bytes,
// and returns the part of it that exceeds the round trip.
func (p *pacer) observeResponse(byteCount int, elapsed time.Duration) (delay time.Duration) {
	p.roundTrip = min(p.roundTrip, elapsed)
	if delay = elapsed - p.roundTrip; delay > targetDelay {
		p.byteLimit = max(p.byteLimit*2/3, minResponseBytes)
	} else if byteCount >= p.byteLimit {
		p.byteLimit = min(p.byteLimit*5/4, maxResponseBytes)
	}
	return delay
}
