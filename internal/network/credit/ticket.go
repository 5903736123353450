package credit

import (
	"container/list"
	"time"
)

// Ticket follows one submission through a party.
type Ticket struct {
	client *Client
	cost   float64
	// precedingCost, less the client's closedCost, is the cost of the earlier tickets in Client.unreleased.
	precedingCost float64
	// unreleasedElement is nil once cost is part of the client's closedCost.
	unreleasedElement *list.Element
	// submittedAt and committedAt are zero until those events.
	openedAt, submittedAt, committedAt time.Time
	// openJobCount jobs are unanswered, and the latest answer was at answeredAt.
	openJobCount int
	answeredAt   time.Time
	// element is the ticket's entry in Client.submitted, if it has one.
	element *list.Element
	// previous is the client's latencies at openedAt, and so those of the round before.
	previous latencies
	// These start the samples of the client's and the party's throughput.
	clientStart, partyStart sampleStart
}

// OpenTicket records the arrival of an envelope with requestCount requests. byteCount is the
// size of the envelope and its responses. The caller must close the result.
func (c *Client) OpenTicket(now time.Time, requestCount, byteCount int) *Ticket {
	c.window.mutex.Lock()
	defer c.window.mutex.Unlock()
	opened := &Ticket{client: c, cost: EnvelopeCost + ComputeCost(requestCount, byteCount), openedAt: now}
	opened.chargeOverdraft()
	if c.throughput.isIdle(now) {
		c.latencies = latencies{}
	}
	opened.previous = c.latencies
	opened.clientStart = c.throughput.openSubmission(now, opened.cost)
	opened.partyStart = c.window.throughput.openSubmission(now, opened.cost)
	return opened
}

// MustYield reports whether the party should not yet pass the envelope to its mempool: the client's earlier
// submissions overdraw its grant by more than Window.overdraftLimit, and another client is saturated or overdraws too.
// Its peers are not affected, so the party still fetches an envelope that they acknowledge or propose.
func (t *Ticket) MustYield(now time.Time) bool {
	c, w := t.client, t.client.window
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.divideCredits(now)
	otherSaturatedCount := w.saturatedCount
	if c.isCountedAsSaturated {
		otherSaturatedCount--
	}
	isContended := otherSaturatedCount > 0 || w.overdraftLimit < MaxCallCost
	return isContended && c.computeOverdraft(now, t.precedingCost-c.closedCost) > w.overdraftLimit
}

// MarkOld takes an envelope out of its client's overdraft: it waits for old entries, and the client
// takes it out of its grant, or it has waited for so long that this party does not submit it.
func (t *Ticket) MarkOld() {
	t.client.window.mutex.Lock()
	defer t.client.window.mutex.Unlock()
	t.releaseOverdraft()
}

// MarkRevived undoes MarkOld for an envelope that this party submits after all. It then follows the client's other tickets.
func (t *Ticket) MarkRevived() {
	t.client.window.mutex.Lock()
	defer t.client.window.mutex.Unlock()
	t.chargeOverdraft()
}

func (t *Ticket) chargeOverdraft() {
	if c := t.client; t.unreleasedElement == nil {
		t.precedingCost, t.unreleasedElement = c.openedCost, c.unreleased.PushBack(t)
		c.openedCost += t.cost
	}
}

func (t *Ticket) releaseOverdraft() {
	if t.unreleasedElement == nil {
		return
	}
	// The end of a later ticket makes no room for an earlier one.
	for earlier := t.unreleasedElement.Prev(); earlier != nil; earlier = earlier.Prev() {
		earlier.Value.(*Ticket).precedingCost += t.cost
	}
	t.client.unreleased.Remove(t.unreleasedElement)
	t.unreleasedElement, t.client.closedCost = nil, t.client.closedCost+t.cost
}

// MarkAbandoned precedes the Close of a submission whose envelope stays in the mempool. Its cost then counts towards
// the overdraft of the submitter's clients, future ones included, until the caller calls releaseCost once.
func (t *Ticket) MarkAbandoned() (releaseCost func()) {
	w, submitterID, cost := t.client.window, t.client.submitterID, int(t.cost)
	w.addAbandonedCost(submitterID, cost)
	return func() { w.addAbandonedCost(submitterID, -cost) }
}

func (w *Window) addAbandonedCost(submitterID string, cost int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.abandonedCosts == nil {
		w.abandonedCosts = make(map[string]int)
	}
	w.abandonedCosts[submitterID] += cost
	if w.abandonedCosts[submitterID] == 0 {
		delete(w.abandonedCosts, submitterID)
	}
}

// MarkSubmitted starts the commit time: the mempool has taken the envelope, which took intakeDuration. Call it at most once.
func (t *Ticket) MarkSubmitted(now time.Time, intakeDuration time.Duration) {
	t.client.window.mutex.Lock()
	defer t.client.window.mutex.Unlock()
	t.submittedAt, t.element = now, t.client.submitted.PushBack(t)
	t.client.window.processors.intake.addSample(now, intakeDuration)
}

// MarkCommitted ends the commit time: the party has all that it needs from its peers and its disk.
// applyDelay is the time from the finalization of the block until it was applied.
func (t *Ticket) MarkCommitted(now time.Time, applyDelay time.Duration) {
	t.client.window.mutex.Lock()
	defer t.client.window.mutex.Unlock()
	t.committedAt = now
	t.client.window.processors.apply.addSample(now, applyDelay)
}

// OpenJob records the arrival of a job of a task's first session. The party's work lasts until CloseJob.
func (t *Ticket) OpenJob() {
	t.client.window.mutex.Lock()
	defer t.client.window.mutex.Unlock()
	t.openJobCount++
}

// CloseJob records the answer to a job that arrived at arrivedAt.
func (t *Ticket) CloseJob(now, arrivedAt time.Time) {
	t.client.window.mutex.Lock()
	defer t.client.window.mutex.Unlock()
	t.openJobCount, t.answeredAt = t.openJobCount-1, now
	if !t.committedAt.IsZero() {
		t.client.window.processors.signing.addSample(now, min(now.Sub(arrivedAt), now.Sub(t.committedAt)))
	}
}

// isAnswered reports whether the submission now waits only for its client or for other parties.
func (t *Ticket) isAnswered() bool { return !t.committedAt.IsZero() && t.openJobCount == 0 }

func (t *Ticket) getCommitWait(now time.Time) time.Duration {
	if t.submittedAt.IsZero() {
		return 0
	}
	if t.committedAt.IsZero() {
		return now.Sub(t.submittedAt)
	}
	return t.committedAt.Sub(t.submittedAt)
}

// getQueueingDelay ends when the party's last answer has passed the link. The client's wait for
// another party's shares is no queue of this party, and a smaller grant would not shorten it.
func (t *Ticket) getQueueingDelay(now time.Time) time.Duration {
	duration := now.Sub(t.openedAt) - t.client.getRoundTrip()
	if t.isAnswered() {
		duration = min(duration, max(t.answeredAt.Sub(t.openedAt), t.committedAt.Sub(t.openedAt))+t.client.linkDelay)
	}
	return duration - t.client.computeCommitTime(now, t.getCommitWait(now))
}

// Close ends the submission. isDelivered means that the client has its answers. They may be
// those of faster parties, but only a commit at this party counts for the shared credits.
func (t *Ticket) Close(now time.Time, isDelivered bool) {
	c, w := t.client, t.client.window
	w.mutex.Lock()
	defer w.mutex.Unlock()
	isCommitted := !t.committedAt.IsZero()
	if t.element != nil {
		c.submitted.Remove(t.element)
	}
	t.releaseOverdraft()
	c.throughput.closeSubmission(now, t.cost)
	w.throughput.closeSubmission(now, t.cost)
	// A client also releases the submissions that have timed out. In a stall they would all count as throughput.
	if !isDelivered || !isCommitted && (t.submittedAt.IsZero() || now.Sub(t.openedAt) > maxCommitTime) {
		return
	}
	w.deliveredAt = now
	c.recentCost.addTerm(now, t.cost-EnvelopeCost)
	commitWait := t.getCommitWait(now)
	t.recordLatencies(now, commitWait)
	delivered := delivery{
		cost:         t.cost,
		baseLatency:  c.getBaseLatency(now),
		isSteady:     max(commitWait, t.previous.commitWait) <= growthFactor*min(commitWait, t.previous.commitWait),
		isOverloaded: c.latencies.queueingDelay > targetDelay,
	}
	if c.overloadsProcessors(now) {
		// Such a party commits and reads in bursts, so neither a changed commit time nor a high sample shows more capacity.
		delivered.isSteady, delivered.isOverloaded = true, true
	}
	c.throughput.recordDelivery(now, t.clientStart, delivered)
	if isCommitted {
		w.throughput.recordDelivery(now, t.partyStart, delivered)
	}
}

func (t *Ticket) recordLatencies(now time.Time, commitWait time.Duration) {
	latest := &t.client.latencies
	latest.commitWait, latest.commitTime = commitWait, t.client.computeCommitTime(now, commitWait)
	latest.lastingCommitTime = min(latest.commitTime, t.previous.commitTime)
	sample := t.getQueueingDelay(now)
	latest.queueingDelay = max(sample, latest.queueingDelay+time.Duration(t.clientStart.weight/2*float64(sample-latest.queueingDelay)))
}
