package admission

import (
	"context"
	"runtime"
	"runtime/metrics"
	"sync/atomic"
	"time"
)

const (
	// OverloadWait leaves a call that has waited so long the time to be signed within a second.
	OverloadWait = 500 * time.Millisecond
	// An answer after more than minStallDuration shows a stall whose callers have waited. Its backlog delays
	// new streams only until it has drained, so for drainPeriod they may wait for drainWait.
	minStallDuration = 2 * time.Second
	drainPeriod      = 10 * time.Second
	drainWait        = 4 * time.Second

	// samplingInterval is the least time between two samples of the run queue.
	samplingInterval = time.Millisecond
	// maxRunnablePerCore allows for the goroutines that a packet or a timer wakes together with the sampler.
	maxRunnablePerCore = 4
	// permitsPerCore is about the number of calls that a core can start in one samplingInterval.
	permitsPerCore = 32
	// One of decayPeriod successes yields no permit, so without spare CPU the number of running calls falls.
	decayPeriod = 4
	// maxPermits exceeds the number of calls that succeed at one moment.
	maxPermits = 4096
)

// A Limiter issues the permits with which streams pass to the server. They have two sources:
//
//   - Spare CPU. Calls that wait for the cluster use none, so neither latency nor a stall limits their number.
//   - Successful calls. While the backlog of a stall takes all CPU, new calls replace those that finish.
//
// All connections of a process share one Limiter.
type Limiter struct {
	permits chan struct{}
	// demand receives from the connections that lack a permit.
	demand       chan struct{}
	successCount atomic.Uint64
	// stallEndedAt is nil, or the time of the latest answer after more than minStallDuration.
	stallEndedAt atomic.Pointer[time.Time]
	// timedOutAt is nil, or the latest time at which a caller showed a timeout that drainWait could exceed.
	timedOutAt atomic.Pointer[time.Time]
	// expiredAt is nil, or the latest time at which a stream reached the wait limit.
	expiredAt atomic.Pointer[time.Time]
}

// NewLimiter returns a Limiter whose IssuePermits must run while it has connections.
func NewLimiter() *Limiter {
	return &Limiter{permits: make(chan struct{}, maxPermits), demand: make(chan struct{})}
}

// IssuePermits issues the permits for spare CPU until ctx ends.
func (l *Limiter) IssuePermits(ctx context.Context) {
	samples := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	l.issuePermits(ctx, func() int {
		metrics.Read(samples)
		return int(samples[0].Value.Uint64())
	})
}

func (l *Limiter) issuePermits(ctx context.Context, countRunnable func() int) {
	for {
		select {
		case <-l.demand:
		case <-ctx.Done():
			return
		}
		coreCount := runtime.GOMAXPROCS(0)
		if countRunnable() < maxRunnablePerCore*coreCount {
			l.addPermits(permitsPerCore * coreCount)
		} else {
			// Work that needs no permit, such as HTTP/1.1 calls, must not exclude all streams.
			l.addPermits(1)
		}
		time.Sleep(samplingInterval)
	}
}

func (l *Limiter) recordLatency(latency time.Duration) {
	if latency > minStallDuration {
		l.stallEndedAt.Store(new(time.Now()))
	}
}

func (l *Limiter) recordSuccess() {
	if l.successCount.Add(1)%decayPeriod != 0 {
		l.addPermits(1)
	}
}

func (l *Limiter) recordAbandonment(waited time.Duration) {
	if OverloadWait < waited && waited < drainWait+minStallDuration {
		l.timedOutAt.Store(new(time.Now()))
	}
}

func (l *Limiter) recordExpiry() { l.expiredAt.Store(new(time.Now())) }

// getWaitLimit returns OverloadWait only on evidence of overload. Without any, a queue is
// probably a burst, and a stream may wait until its refusal would be sent.
func (l *Limiter) getWaitLimit() time.Duration {
	switch {
	case isWithinDrainPeriod(l.timedOutAt.Load()):
		return OverloadWait
	case isWithinDrainPeriod(l.stallEndedAt.Load()):
		return drainWait
	case isWithinDrainPeriod(l.expiredAt.Load()):
		return OverloadWait
	default:
		return RefusalAge
	}
}

func isWithinDrainPeriod(event *time.Time) bool {
	return event != nil && time.Since(*event) < drainPeriod
}

func (l *Limiter) addPermits(permitCount int) {
	for range permitCount {
		sendSignal(l.permits)
	}
}

func (l *Limiter) takePermit() bool {
	select {
	case <-l.permits:
		return true
	default:
		return false
	}
}

// sendSignal does nothing if signals is full.
func sendSignal(signals chan<- struct{}) {
	select {
	case signals <- struct{}{}:
	default:
	}
}
