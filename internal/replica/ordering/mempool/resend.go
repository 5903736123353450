package mempool

import "time"

// resendWait postpones the fetches of pending envelopes after a catch-up. A client sends no
// envelope to a party that is behind, and all its unordered ones once that party has caught up.
// Fetching them too would transfer each twice, just when the quorum waits for this party's link.
type resendWait struct {
	// The last catch-up lasted from behindAt to caughtUpAt.
	behindAt, caughtUpAt instant
	// nextCopyDeadline is the time by which the next copy is expected.
	nextCopyDeadline instant
}

// startWait allows one grace period for a client to learn of the catch-up's end, and one for its first copy.
func (w *resendWait) startWait(now instant, grace time.Duration) {
	w.caughtUpAt, w.nextCopyDeadline = now, now+2*grace
}

// recordCopy extends a running wait for each direct copy of an envelope that was known before it.
func (w *resendWait) recordCopy(late lateCopy, grace time.Duration) {
	if late.knownAt <= w.caughtUpAt && late.arrivedAt < w.nextCopyDeadline {
		w.nextCopyDeadline = max(w.nextCopyDeadline, late.arrivedAt+grace)
	}
}

// getDeadline bounds the delay that a faulty submitter can cause to half the duration of the catch-up.
// The envelopes of that period arrive sooner, unless the load takes more than half of the link.
func (w *resendWait) getDeadline() instant {
	return min(w.nextCopyDeadline, w.caughtUpAt+(w.caughtUpAt-w.behindAt)/2)
}
