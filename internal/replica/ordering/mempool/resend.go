package mempool

import (
	"time"

	"github.com/purlane/custody/internal/network/health"
)

// maxDuplicateBytes is the largest backlog of pending envelopes that a party fetches although the
// clients may resend it. The second transfer takes about 10 ms at the minimum bandwidth.
const maxDuplicateBytes = 64 << 10

// resendWait postpones the fetches of pending envelopes after a catch-up. A client sends no envelope
// to a party that is far behind, and all its unordered ones once that party takes envelopes again.
// Fetching them too would transfer each twice, just when the quorum waits for this party's link.
type resendWait struct {
	// The last catch-up lasted from behindAt to caughtUpAt, which is never while it lasts.
	behindAt, caughtUpAt instant
	// nextCopyDeadline is the time by which the next copy is expected, or 0 before the wait.
	nextCopyDeadline instant
}

// UpdateCatchUp reports whether a party that is behind should take envelopes from clients again. That is so
// from its last range on: earlier copies would delay the ranges, and later ones would leave the link idle.
func (c *Core) UpdateCatchUp(lacksHeaders bool) (isEnding bool) {
	ch := &c.chain
	if !c.network.IsBehind || lacksHeaders || len(ch.queue) > 0 && ch.endOffset-ch.queue[0].offset > lookaheadBytes {
		return false
	}
	if ch.completeCount == len(ch.queue) || ch.rangeEnd.height > ch.height {
		c.resends.startWait(c.now, c.getGracePeriod())
	}
	return c.resends.nextCopyDeadline != 0
}

// fetchSmallBacklog is called at the end of a catch-up. It does not end the wait: on a slow link
// the copies of later envelopes are still queued, and would be transferred twice as well.
func (c *Core) fetchSmallBacklog() {
	var backlog []*entry
	backlogBytes := 0
	for _, target := range c.proven {
		if c.isSettled(target) || !target.needsRequest() {
			continue
		}
		backlog, backlogBytes = append(backlog, target), backlogBytes+max(target.size, minQueryCost)
		if backlogBytes > maxDuplicateBytes {
			return
		}
	}
	for _, target := range backlog {
		c.sendQuery(target)
	}
}

// startWait allows one grace period for a client to learn that the party takes envelopes, and one
// for its first copy. Only the first call of a catch-up has an effect.
func (w *resendWait) startWait(now instant, grace time.Duration) {
	if w.nextCopyDeadline == 0 {
		w.nextCopyDeadline = now + 2*grace
	}
}

// recordCopy extends the wait for each direct copy of an envelope that was known before the end of the catch-up.
func (w *resendWait) recordCopy(late lateCopy, grace time.Duration) {
	if late.knownAt <= w.caughtUpAt && late.arrivedAt < max(w.nextCopyDeadline, w.caughtUpAt) {
		w.nextCopyDeadline = max(w.nextCopyDeadline, late.arrivedAt+grace)
	}
}

// getDeadline bounds the delay that a faulty submitter can cause to half the duration of the catch-up.
// The envelopes of that period arrive sooner, unless the load takes more than half of the link. A party is also
// behind during a whole outage, so the delay has a fixed limit too.
func (w *resendWait) getDeadline() instant {
	return min(w.nextCopyDeadline, w.caughtUpAt+min((w.caughtUpAt-w.behindAt)/2, health.ResponseTimeout))
}
