package client

import (
	"time"

	"github.com/purlane/custody/internal/protocol"
)

const (
	// hedgeWidth makes the first hedge reach an honest party, even if the primary
	// and one of the additional coordinators are faulty.
	hedgeWidth          = protocol.MaxFaulty
	hedgeMargin         = 50 * time.Millisecond
	checksPerHedgeDelay = 6
	// hedgeBackstop hedges even in a slow cluster, while there is time for an answer.
	hedgeBackstop = 4 * time.Second
	// Allowances for the size of an envelope, on top of the typical latency.
	allowancePerRequest = 200 * time.Microsecond
	allowancePerByte    = 50 * time.Nanosecond
)

// computeHedgeDelay returns the age at which an attempt is overdue.
func computeHedgeDelay(typicalLatency, sizeAllowance time.Duration) time.Duration {
	return typicalLatency*3/2 + hedgeMargin + sizeAllowance
}

// getHedgeDelay follows the current latency, which under overload rises while
// the exchange waits.
func (e *exchange) getHedgeDelay() time.Duration {
	sizeAllowance := time.Duration(len(e.requests))*allowancePerRequest + time.Duration(len(e.envelope))*allowancePerByte
	return computeHedgeDelay(e.client.pool.getTypicalLatency(), sizeAllowance)
}

// A hedgeCause is the reason to ask further parties.
type hedgeCause int

const (
	causeNone hedgeCause = iota
	// causeStraggler means that the awaited parties are slower than the cluster.
	causeStraggler
	// causeBackstop means that the whole cluster is slow.
	causeBackstop
)

// findHedgeCause is called every checkInterval. Suspects are stragglers at once.
// Other parties must be overdue, and slower than the cluster at two consecutive
// checks: while the whole cluster is slow, or is draining the backlog of a
// stall, another coordinator would only add load.
func (e *exchange) findHedgeCause(now time.Time, hedgeDelay, checkInterval time.Duration) hedgeCause {
	awaited := e.outstanding &^ e.overdue
	if awaited == 0 {
		return causeNone
	}
	age := now.Sub(e.lastSentAt)
	wasStraggler := e.isStraggler
	e.isStraggler = age >= hedgeDelay-checkInterval && !e.client.pool.isClusterSlow(now, age*3/4, e.answers)
	switch {
	case wasStraggler && e.isStraggler, e.overdue == 0 && awaited&^e.client.pool.getSuspects(now) == 0:
		return causeStraggler
	case age >= max(hedgeBackstop, 2*hedgeDelay):
		return causeBackstop
	}
	return causeNone
}

// hedgeAttempts always replaces a straggler, so the budget never delays a
// failover. Every other attempt is speculative and needs budget.
func (e *exchange) hedgeAttempts(now time.Time, cause hedgeCause) {
	if cause == causeNone {
		return
	}
	freeCount := 0
	if cause == causeStraggler {
		freeCount = e.refusals.countMissingAnswers()
	}
	count, inFlightCount := freeCount, e.client.admission.getInFlightCount()
	for count < hedgeWidth && e.client.hedgeBudget.reserveRequests(e.openCount, inFlightCount) {
		count++
	}
	awaited := e.outstanding
	sentCount := e.sendAttempts(now, count)
	usedCount := max(sentCount-freeCount, 0)
	e.client.hedgeBudget.releaseRequests((count - freeCount - usedCount) * e.openCount)
	e.reservedCount += usedCount * e.openCount
	if sentCount > 0 {
		e.overdue = awaited
		e.client.metrics.hedges.Inc()
	}
}
