package wait

import (
	"context"
	"time"
)

// Backoff yields retry delays that double from Min up to Max. It reads no clock
// except in Sleep, so a deterministic core can use it too.
type Backoff struct {
	Min, Max  time.Duration
	lastDelay time.Duration
}

// NextDelay returns the delay before the next attempt.
func (b *Backoff) NextDelay() time.Duration {
	b.lastDelay = min(max(2*b.lastDelay, b.Min), b.Max)
	return b.lastDelay
}

// Sleep is SleepFor with NextDelay.
func (b *Backoff) Sleep(ctx context.Context) error { return SleepFor(ctx, b.NextDelay()) }

// Reset makes Min the next delay.
func (b *Backoff) Reset() { b.lastDelay = 0 }
