package credit

import (
	"container/list"
	"time"
)

// Ticket follows one submission through a party.
type Ticket struct {
	client *Client
	cost   float64
	// precedingCost is the client's openedCost before this ticket.
	precedingCost float64
	// submittedAt and committedAt are zero until those events.
	openedAt, submittedAt, committedAt time.Time
	// element is the ticket's entry in Client.uncommitted, if it has one.
	element *list.Element
}

// OpenTicket records the arrival of an envelope with requestCount requests. byteCount is the
// size of the envelope and its responses. The caller must close the result.
func (c *Client) OpenTicket(now time.Time, requestCount, byteCount int) *Ticket {
	c.window.mutex.Lock()
	defer c.window.mutex.Unlock()
	opened := &Ticket{client: c, cost: EnvelopeCost + ComputeCost(requestCount, byteCount), precedingCost: c.openedCost, openedAt: now}
	c.openedCost += opened.cost
	c.throughput.openSubmission(now)
	c.window.throughput.openSubmission(now)
	return opened
}

// MustYield reports whether the party should not yet pass the envelope to its mempool: the client's
// earlier submissions exceed its grant by more than a call can, and another client is saturated.
// Its peers are not affected, so the party still fetches an envelope that they acknowledge or propose.
func (t *Ticket) MustYield(now time.Time) bool {
	c, w := t.client, t.client.window
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.divideCredits(now)
	otherSaturatedCount := w.saturatedCount
	if c.isSaturated(now) {
		otherSaturatedCount--
	}
	return otherSaturatedCount > 0 && t.precedingCost-c.closedCost > c.computeLimit(now)+MaxCallCost
}

// MarkSubmitted starts the commit time: the mempool has taken the envelope, which took intakeDuration. Call it at most once.
func (t *Ticket) MarkSubmitted(now time.Time, intakeDuration time.Duration) {
	t.client.window.mutex.Lock()
	defer t.client.window.mutex.Unlock()
	t.submittedAt, t.element = now, t.client.uncommitted.PushBack(t)
	t.client.window.processors.intake.addSample(now, intakeDuration)
}

// MarkCommitted ends the commit time: the party has all that it needs from its peers and its disk.
// applyDelay is the time from the finalization of the block until it was applied.
func (t *Ticket) MarkCommitted(now time.Time, applyDelay time.Duration) {
	t.client.window.mutex.Lock()
	defer t.client.window.mutex.Unlock()
	t.endCommitTime(now)
	t.client.window.processors.apply.addSample(now, applyDelay)
}

func (t *Ticket) endCommitTime(now time.Time) {
	if t.element != nil {
		t.client.uncommitted.Remove(t.element)
		t.element, t.committedAt = nil, now
	}
}

// Close ends the submission. isDelivered means that the client has its answers. They may be
// those of faster parties, but only a commit at this party counts for the shared credits.
func (t *Ticket) Close(now time.Time, isDelivered bool) {
	c, w := t.client, t.client.window
	w.mutex.Lock()
	defer w.mutex.Unlock()
	isCommitted := !t.committedAt.IsZero()
	t.endCommitTime(now)
	c.closedCost += t.cost
	c.throughput.closeSubmission(now)
	w.throughput.closeSubmission(now)
	if !isDelivered {
		return
	}
	latency := now.Sub(t.openedAt)
	c.latestCommitWait = t.committedAt.Sub(t.submittedAt)
	c.latestCommitTime = c.computeCommitTime(now, c.latestCommitWait)
	queueingDelay := latency - c.latestCommitTime - c.demand.RoundTrip
	c.wasQueued = queueingDelay > saturationDelay
	delivered := delivery{t.cost, latency, c.latestCommitTime, c.wasQueued}
	c.throughput.recordDelivery(now, delivered)
	if isCommitted {
		w.throughput.recordDelivery(now, delivered)
	}
}
