package admission

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// pacingWindow is the least time over which the rate of started streams is measured.
	pacingWindow = time.Second
	// maxPacedDelay bounds the Retry-After of a refused stream, since some callers ignore it or never return, and since
	// the measured rate falls while a backlog drains. It is the most that pacing can add to a recovery.
	maxPacedDelay = 8 * time.Second
)

// retryPacer spreads the retries of refused streams, so that they return at the rate at which streams start. If each
// returned after a second, the attempts would grow with the backlog, and refusing them would take the CPU time that drains it.
type retryPacer struct {
	// startCount counts the streams that have passed since windowStart.
	startCount atomic.Int64

	mutex       sync.Mutex // guards the fields below
	windowStart time.Time
	// interval is the mean time between two started streams in the last window, or 0 if the overload is newer.
	interval time.Duration
	// lastRetryAt is the latest time that a refused stream has been given.
	lastRetryAt time.Time
}

// reserveRetry returns the Retry-After of a stream that is refused at now.
func (p *retryPacer) reserveRetry(now time.Time) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if elapsed := now.Sub(p.windowStart); elapsed >= pacingWindow {
		p.windowStart, p.interval = now, elapsed/time.Duration(max(p.startCount.Swap(0), 1))
		if elapsed >= 2*pacingWindow {
			// No stream was refused for a whole window, so the gateway has had spare capacity.
			p.interval, p.lastRetryAt = 0, now
		}
	}
	delay := max(p.lastRetryAt.Sub(now)+p.interval, RefusalAge)
	if delay > maxPacedDelay {
		return RefusalAge + rand.N(maxPacedDelay-RefusalAge)
	}
	p.lastRetryAt = now.Add(delay)
	return delay
}
