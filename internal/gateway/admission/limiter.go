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
	// overloadMemory is the time after an expiry for which the wait limit is OverloadWait.
	overloadMemory = 10 * time.Second
	// maxQueueTime is the age at which an overloaded gateway closes a connection that it has not read.
	maxQueueTime = RefusalAge
	// After an HTTP/1.1 call has waited for more than minCallDelay, new connections are limited for as long.
	minCallDelay = OverloadWait / 2

	// samplingInterval is the least time between two samples of the run queue.
	samplingInterval = time.Millisecond
	// maxRunnablePerCore allows for the goroutines that a packet or a timer wakes together with the sampler.
	maxRunnablePerCore = 4
	// permitsPerCore is about the number of calls that a core can start in one samplingInterval.
	permitsPerCore = 32
	// One of decayPeriod successes yields no permit, so without spare CPU the number of running calls falls.
	decayPeriod = 4
	// A call that took over maxReplacedLatency yields no permit, since the next one would miss the promised 2 s behind the
	// same backlog. If the cluster was the cause, the gateway has spare CPU, which yields permits.
	maxReplacedLatency = 2*time.Second - OverloadWait
	// maxPermits exceeds the number of calls that succeed at one moment.
	maxPermits = 4096
)

// A Limiter issues the permits with which streams pass to the server. They have two sources:
//
//   - Spare CPU. Calls that wait for the cluster use none, so neither latency nor a stall limits their number.
//   - Successful calls. While running calls take all CPU, new calls replace those that finish in time.
//
// All connections of a process share one Limiter.
type Limiter struct {
	permits chan struct{}
	// demand receives from the connections that lack a permit.
	demand       chan struct{}
	successCount atomic.Uint64
	// expiredAt is nil, or the latest time at which a stream reached the wait limit.
	expiredAt atomic.Pointer[time.Time]
	// delayedAt is nil, or the latest time at which an HTTP/1.1 call had waited for more than minCallDelay.
	delayedAt atomic.Pointer[time.Time]
	overload  overloadClock
	retries   retryPacer
	// lookupBatches is separate so that a batch of payouts never waits for the turn of a batch of lookups.
	batches, lookupBatches *batchQueue
}

// NewLimiter returns a Limiter whose IssuePermits must run while it has connections.
func NewLimiter() *Limiter {
	return &Limiter{permits: make(chan struct{}, maxPermits), demand: make(chan struct{}), batches: newBatchQueue(), lookupBatches: newBatchQueue()}
}

// IssuePermits issues the permits for spare CPU until ctx ends.
func (l *Limiter) IssuePermits(ctx context.Context) { l.issuePermits(ctx, countRunnable) }

func countRunnable() int {
	samples := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(samples)
	return int(samples[0].Value.Uint64())
}

func (l *Limiter) issuePermits(ctx context.Context, countRunnable func() int) {
	go l.collectBatchDebts(ctx, l.batches)
	go l.collectBatchDebts(ctx, l.lookupBatches)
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
			// Work that needs no permit, such as handshakes, must not exclude all streams.
			l.addPermits(1)
		}
		time.Sleep(samplingInterval)
	}
}

// WaitForPermit is for an HTTP/1.1 call. It reports whether the call got a permit within the wait limit.
func (l *Limiter) WaitForPermit() (waited time.Duration, hasPermit bool) {
	if l.takePermit() {
		return 0, true
	}
	startedAt := time.Now()
	expiry := time.NewTimer(l.getWaitLimit())
	defer expiry.Stop()
	for isExpired := false; !hasPermit && !isExpired; {
		select {
		case <-l.permits:
			hasPermit = true
		case l.demand <- struct{}{}:
		case <-expiry.C:
			isExpired = true
			l.recordExpiry()
			l.overload.recordShedding()
		}
	}
	waited = time.Since(startedAt)
	if waited > minCallDelay {
		l.delayedAt.Store(new(time.Now()))
	}
	return waited, hasPermit
}

// hasDelayedCalls reports whether the open HTTP/1.1 connections already bring more calls than can start.
func (l *Limiter) hasDelayedCalls() bool {
	delayedAt := l.delayedAt.Load()
	return delayedAt != nil && time.Since(*delayedAt) < minCallDelay
}

// RecordSuccess must be called for each call that was served, with the number of its requests and the time since its admission.
func (l *Limiter) RecordSuccess(requestCount int, latency time.Duration) {
	if latency > maxReplacedLatency {
		return
	}
	l.addPermits(l.countBonusPermits(requestCount, latency))
	for range 1 + requestCount/requestsPerPermit {
		if l.successCount.Add(1)%decayPeriod != 0 {
			l.addPermits(1)
		}
	}
}

func (l *Limiter) recordExpiry() { l.expiredAt.Store(new(time.Now())) }

// getWaitLimit returns OverloadWait only on evidence of overload. Without any, a queue is
// probably a burst, and a stream may wait until its refusal would be sent.
func (l *Limiter) getWaitLimit() time.Duration {
	if expiredAt := l.expiredAt.Load(); expiredAt != nil && time.Since(*expiredAt) < overloadMemory {
		return OverloadWait
	}
	return RefusalAge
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
