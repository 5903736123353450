package delayproxy

import (
	"sync/atomic"

	"golang.org/x/time/rate"
)

const (
	// quantumSize is the number of bytes that a connection sends in one turn.
	quantumSize = 16 << 10
	burstSize   = 4 * quantumSize
)

// Bottleneck is a bandwidth limit that the connections through it share in round
// robin, whichever proxy carries them. The zero value has no limit.
type Bottleneck struct {
	limiter        atomic.Pointer[rate.Limiter]
	throttledBytes atomic.Int64
}

// CountThrottledBytes returns the number of bytes that the limit has delayed.
func (b *Bottleneck) CountThrottledBytes() int64 { return b.throttledBytes.Load() }

// Bottlenecks lists, for each Direction, the limits that its bytes pass.
type Bottlenecks [2][]*Bottleneck

// SetBandwidth changes the limit; 0 removes it.
func (b *Bottleneck) SetBandwidth(megabitsPerSecond int) {
	var limiter *rate.Limiter
	if megabitsPerSecond > 0 {
		limiter = rate.NewLimiter(rate.Limit(megabitsPerSecond)*1e6/8, burstSize)
	}
	b.limiter.Store(limiter)
}
