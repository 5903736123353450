// Package wait suspends goroutines until a time or the end of a context, and
// wakes goroutines that wait on a channel.
package wait

import (
	"context"
	"time"
)

// SleepFor blocks until duration has passed or ctx ends, and returns ctx.Err().
func SleepFor(ctx context.Context, duration time.Duration) error {
	if duration > 0 {
		select {
		case <-ctx.Done():
		case <-time.After(duration):
		}
	}
	return ctx.Err()
}

// SleepUntil is SleepFor with an absolute deadline.
func SleepUntil(ctx context.Context, deadline time.Time) error {
	return SleepFor(ctx, time.Until(deadline))
}

// SendSignal sends on channel unless that would block. With a capacity of 1,
// the signals sent while the receiver is busy merge into one.
func SendSignal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
