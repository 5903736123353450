package coordinator

import (
	"cmp"
	"slices"
	"time"

	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/protocol"
)

// minBlockTimeout, plus two round trips, is how long a batch waits for the
// nonces of healthy parties before it uses parties on probation.
const minBlockTimeout = 100 * time.Millisecond

// scheduleSessions starts all sessions that can start now: first those of
// existing batches, then those of new ones. It returns the sessions to send.
func (c *Coordinator) scheduleSessions() (started []*session) {
	// These callbacks take other components' locks, so they run without the mutex.
	var logKey *frost.GroupKey
	if key, ok := c.config.GetLogKey(); ok {
		logKey = key
	}
	var suspects protocol.PartySet
	if c.config.GetSuspects != nil {
		suspects = c.config.GetSuspects()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	if logKey != nil && c.logKeyTime.IsZero() {
		c.logKeyTime = now
	}
	c.updateLogBatches(logKey)

	// While a batch waits for its first session, chunks with the same holders stay
	// in the queue, where they merge.
	var isBlocked [protocol.AllParties + 1]bool
	c.waiting = slices.DeleteFunc(c.waiting, func(b *batch) bool {
		if !b.isNeeded() || c.startNextSession(b, suspects, now) {
			return true
		}
		isBlocked[b.holders] = isBlocked[b.holders] || b.attemptCount == 0 && !b.isLog()
		return false
	})
	for i, next := range c.chunks {
		if next == nil || next.call.isCanceled {
			c.chunks[i] = nil
			continue
		}
		// Chunks also accumulate while all cores compute, so batch size follows load
		// without a timer.
		if isBlocked[next.holders] || next.isSmall() && len(c.arithmeticSlots) == cap(c.arithmeticSlots) {
			continue
		}
		if merged := mergeChunks(c.chunks[i:]); !c.startNextSession(merged, suspects, now) {
			c.waiting, isBlocked[merged.holders] = append(c.waiting, merged), true
		}
	}
	c.chunks = slices.DeleteFunc(c.chunks, func(next *chunk) bool { return next == nil })
	started, c.unsent = c.unsent, nil
	return started
}

// startNextSession starts a session for b if enough parties are available.
func (c *Coordinator) startNextSession(b *batch, suspects protocol.PartySet, now time.Time) bool {
	if slices.ContainsFunc(b.sessions, func(s *session) bool { return s.debtors == 0 }) {
		return false // That session's shares are being aggregated.
	}
	eligible := b.holders &^ b.getDebtors()
	if now.Before(b.retryTime) {
		eligible &^= b.failed
	}
	var buffer [protocol.PartyCount]*pool
	candidates, healthyCount := buffer[:0], 0
	for _, party := range c.parties {
		if !eligible.Contains(party.id) || party.standing == excluded || len(party.pools) == 0 {
			continue
		}
		if party.standing == healthy {
			healthyCount++
		}
		// A hedge would only queue behind an overdue request.
		if pool := party.selectPool(&b.work); pool != nil && (len(b.sessions) == 0 || !pool.isOverdue()) {
			candidates = append(candidates, pool)
		}
	}
	slices.SortFunc(candidates, func(x, y *pool) int { return compareCandidates(x, y, b.failed, suspects) })
	threshold := b.getThreshold()
	if b.blockTime.IsZero() {
		b.blockTime = now
	}
	if len(candidates) < threshold {
		return false
	}
	group := candidates[:threshold]
	// When healthy parties are merely busy, using a faulty one would waste the
	// work of the others. The wait is bounded, as a Byzantine party can withhold its nonces.
	if healthyCount >= threshold && group[threshold-1].party.standing != healthy &&
		now.Sub(b.blockTime) < minBlockTimeout+2*c.getBaseline().roundTrip {
		return false
	}
	b.blockTime = time.Time{}
	c.startSession(b, group)
	return true
}

// compareCandidates orders parties, each represented by its best pool. Healthy
// parties rotate: the least loaded come first, then the least recently used.
func compareCandidates(x, y *pool, failed, suspects protocol.PartySet) int {
	p, q := x.party, y.party
	order := cmp.Or(cmp.Compare(p.standing, q.standing), compareBools(x.isOverdue(), y.isOverdue()),
		compareBools(failed.Contains(p.id), failed.Contains(q.id)))
	if p.standing != healthy {
		return cmp.Or(order, p.faultTime.Compare(q.faultTime))
	}
	return cmp.Or(order, compareBools(suspects.Contains(p.id), suspects.Contains(q.id)),
		cmp.Compare(x.pendingItemCount, y.pendingItemCount), cmp.Compare(p.lastRequest, q.lastRequest))
}

// compareBools orders false before true.
func compareBools(x, y bool) int {
	switch {
	case x == y:
		return 0
	case y:
		return -1
	}
	return 1
}
