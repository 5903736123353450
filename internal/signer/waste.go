package signer

import (
	"time"

	"github.com/purlane/custody/internal/network/wire"
)

const (
	// wasteInterval is the time in which a coordinator may waste one pool of nonces.
	wasteInterval = time.Second
	// wasteBurstPools is the number of pools that it may waste at once. A refusal
	// of all running jobs, or a reconnection, wastes at most one.
	wasteBurstPools = 8
	// activityTimeout is how long a coordinator is active after a new entry.
	activityTimeout = time.Second
)

// wasteLimiter is a leaky bucket of the nonces that one coordinator spent on
// refused jobs, closed pools and repeated entries. Its pool is not refilled
// while the bucket overflows.
type wasteLimiter struct {
	// emptyTime is when the bucket will be empty.
	emptyTime time.Time
}

// addWaste records nonceCount wasted nonces, or a credit if it is negative. The
// overflow is capped at one pool, which is all that can be spent without a
// refill, so refills resume at most wasteInterval after the last call.
func (l *wasteLimiter) addWaste(now time.Time, nonceCount int) {
	level := max(l.emptyTime.Sub(now), 0) + time.Duration(nonceCount)*wasteInterval/wire.PoolCapacity
	l.emptyTime = now.Add(min(level, (wasteBurstPools+1)*wasteInterval))
}

// getRefillDelay returns the time from now until refills are allowed, or 0.
func (l *wasteLimiter) getRefillDelay(now time.Time) time.Duration {
	if !l.emptyTime.After(now) {
		return 0
	}
	return max(l.emptyTime.Sub(now)-wasteBurstPools*wasteInterval, 0)
}

// signedIndexes holds, for each residue of its length, the highest log index
// that was signed for one coordinator. Index 0 is the genesis, not a request.
type signedIndexes [1 << 16]uint64

// recordIndexes returns how many of indexes are new. An index is new at most
// once, and not after a higher one with the same residue.
func (s *signedIndexes) recordIndexes(indexes []uint64) (newCount int) {
	for _, index := range indexes {
		if highest := &s[index%uint64(len(s))]; index > *highest {
			*highest = index
			newCount++
		}
	}
	return newCount
}
