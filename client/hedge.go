package client

import (
	"time"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
)

const (
	// hedgeWidth makes the first hedge reach an honest party, even if the primary
	// and one of the additional coordinators are faulty.
	hedgeWidth  = protocol.MaxFaulty
	hedgeMargin = 50 * time.Millisecond
	// confirmationDivisor gives the part of the hedge delay for which a party must
	// stay slower than the cluster.
	confirmationDivisor = 6
	maxCheckInterval    = 40 * time.Millisecond
	// minOvertakerCount is a majority of the parties, which any five can supply.
	minOvertakerCount = 4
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
	// causeOvertaken means that most parties have answered later envelopes. After a
	// stall it is the first evidence: the cluster still looks slow, and the backlog
	// has raised the hedge delay.
	causeOvertaken
	// causeBackstop means that the whole cluster is slow.
	causeBackstop
)

// findHedgeCause is called periodically. Suspects are stragglers at once. Other
// parties must be overdue, and slower than the cluster for confirmationTime:
// while the whole cluster is slow, another coordinator would only add load.
func (e *exchange) findHedgeCause(now time.Time, hedgeDelay, confirmationTime time.Duration) hedgeCause {
	awaited := e.outstanding &^ e.overdue
	if awaited == 0 {
		return causeNone
	}
	age := now.Sub(e.lastSentAt)
	if age < hedgeDelay-confirmationTime || e.client.pool.isClusterSlow(now, age*3/4, e.answers) {
		e.stragglerSince = time.Time{}
	} else if e.stragglerSince.IsZero() {
		e.stragglerSince = now
	}
	switch {
	case !e.stragglerSince.IsZero() && now.Sub(e.stragglerSince) >= confirmationTime, e.overdue == 0 && awaited&^e.client.pool.getSuspects(now) == 0:
		return causeStraggler
	case age >= e.initialHedgeDelay && e.client.pool.findAnsweredSince(e.lastSentAt.Add(hedgeMargin)).Count() >= minOvertakerCount:
		return causeOvertaken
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
	freeCount, width := 0, hedgeWidth
	if cause == causeStraggler {
		freeCount = e.refusals.countMissingAnswers()
	}
	if cause == causeOvertaken {
		width = 1
	}
	count, inFlightCount := freeCount, e.client.admission.getInFlightCount()
	for count < width && e.client.hedgeBudget.reserveRequests(e.openCount, inFlightCount) {
		count++
	}
	awaited := e.outstanding
	candidates := protocol.AllParties
	// A lone attempt must avoid the second faulty party.
	if active := protocol.AllParties &^ e.client.pool.findLaggards(); count == 1 && e.client.pool.getReadyParties()&active&^(awaited|e.finished) != 0 {
		candidates = active
	}
	sentCount := e.sendAttempts(now, count, candidates)
	usedCount := max(sentCount-freeCount, 0)
	e.client.hedgeBudget.releaseRequests((count - freeCount - usedCount) * e.openCount)
	e.reservedCount += usedCount * e.openCount
	if sentCount > 0 {
		e.overdue = awaited
		e.client.metrics.hedges.Inc()
	}
}

// hedgeOrdering has two more parties order an overdue envelope that a slow
// cluster keeps from being hedged. That costs no signing. If the coordinator
// has withheld the envelope, the hedge after the stall then finds it logged, and
// takes four network delays instead of eleven.
func (e *exchange) hedgeOrdering(now time.Time) {
	if e.isOrderingHedged || e.overdue != 0 || now.Sub(e.lastSentAt) < e.initialHedgeDelay {
		return
	}
	e.isOrderingHedged = true
	parties := e.client.pool.selectParties(now, hedgeWidth, protocol.AllParties&^(e.outstanding|e.finished))
	e.client.pool.sendUnanswered(parties, &wire.ClientRequest{Body: &wire.ClientRequest_Order{Order: e.envelope}})
}
