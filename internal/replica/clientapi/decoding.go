package clientapi

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/purlane/custody/internal/platform/wait"
)

const (
	// With 1/decodingShareDivisor of its processors, a replica decodes more payouts than a party of that size can sign.
	decodingShareDivisor = 8
	// decodingBurst covers the largest call. It also bounds the charge for one frame, during which the host may have paused.
	decodingBurst = 50 * time.Millisecond
)

// decodingLimiter gives the clients that exceed their grants at most one processor, and 1/decodingShareDivisor of all.
// The Go scheduler has no priorities, and polls the sockets only every 10 ms while its processors are
// busy. Each step of a vote would otherwise wait behind their envelopes.
type decodingLimiter struct {
	permit *semaphore.Weighted
	// microseconds counts elapsed time, so that a host that withholds CPU time decodes less.
	microseconds *rate.Limiter
	// resumeAt belongs to the holder of permit.
	resumeAt time.Time
}

func newDecodingLimiter(processorCount int) *decodingLimiter {
	limit := rate.Limit(time.Second.Microseconds()) * rate.Limit(processorCount) / decodingShareDivisor
	return &decodingLimiter{permit: semaphore.NewWeighted(1), microseconds: rate.NewLimiter(limit, int(decodingBurst.Microseconds()))}
}

// runDecoding calls decode in the order of arrival. It fails without that call if ctx ends first.
func (l *decodingLimiter) runDecoding(ctx context.Context, decode func()) error {
	if err := l.permit.Acquire(ctx, 1); err != nil {
		return err
	}
	defer l.permit.Release(1)
	if err := wait.SleepUntil(ctx, l.resumeAt); err != nil {
		return err
	}
	startedAt := time.Now()
	decode()
	now := time.Now()
	l.resumeAt = now.Add(l.microseconds.ReserveN(startedAt, int(min(now.Sub(startedAt), decodingBurst).Microseconds())).DelayFrom(now))
	return nil
}
