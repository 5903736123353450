package admission

import (
	"math/rand/v2"
	"sync"
	"time"
)

const (
	// Each shed call or connection counts as overload for sheddingInterval.
	sheddingInterval = time.Second
	// An overload of up to maxBurstDuration does not delay retries.
	maxBurstDuration = 5 * time.Second
	// maxOverloadDuration keeps the longest Retry-After at four minutes.
	maxOverloadDuration = maxBurstDuration + 2*time.Minute
)

// overloadClock measures how long the gateway has been shedding. Other time counts against that at half the rate.
type overloadClock struct {
	mutex sync.Mutex // guards the fields below
	// duration is the measurement at shedAt.
	duration time.Duration
	shedAt   time.Time
}

func (c *overloadClock) recordShedding() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.duration, c.shedAt = c.getDurationLocked(), time.Now()
}

func (c *overloadClock) getDurationLocked() time.Duration {
	elapsed := time.Since(c.shedAt)
	overloaded := min(elapsed, sheddingInterval)
	return max(min(c.duration+overloaded, maxOverloadDuration)-(elapsed-overloaded)/2, 0)
}

// SelectRetryDelay returns the Retry-After for an HTTP/1.1 caller. Each of its attempts runs a handler, so the
// backlog of a long outage drains only if the mean delay grows with that backlog, and so with the overload's duration.
func (l *Limiter) SelectRetryDelay() time.Duration {
	l.overload.mutex.Lock()
	defer l.overload.mutex.Unlock()
	return RefusalAge + rand.N(max(2*(l.overload.getDurationLocked()-maxBurstDuration), 1))
}
