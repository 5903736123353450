package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
)

const (
	minRetryDelay = 50 * time.Millisecond
	maxRetryDelay = 500 * time.Millisecond
)

// An exchange obtains the results of one envelope from as many
// parties as necessary. It runs on one goroutine, which also verifies the answers.
type exchange struct {
	client   *Client
	requests []Request
	// Every attempt carries the same envelope, which the cluster applies at most once.
	envelope []byte
	// deliver is called exactly once for each position.
	deliver func(position int, result Result)

	// cancellation is set, and the delivered Result is empty, if a cancellation
	// entry answers the envelope.
	cancellation *receipt.Cancellation

	isResolved []bool
	openCount  int
	refusals   refusalTally

	answers chan answer
	// attempts holds the latest attempt at party i at index i-1.
	attempts [protocol.PartyCount]*attempt
	// The parties by the state of their latest attempt. overdue is the subset of
	// outstanding that has been hedged. A party in finished is not asked again.
	outstanding, overdue, failed, finished protocol.PartySet
	// excused holds the parties whose failure was not their own fault.
	excused     protocol.PartySet
	notAdmitted protocol.PartySet

	lastSentAt time.Time
	// stragglerSince is zero unless the awaited parties are slower than the cluster.
	stragglerSince time.Time
	// initialHedgeDelay is from before any stall that delays this exchange.
	initialHedgeDelay time.Duration
	isOrderingHedged  bool
	retryAt           time.Time
	retryDelay        time.Duration
	lastFailure       string
	// reservedCount is the exchange's part of the hedge budget.
	reservedCount int
}

func newExchange(client *Client, requests []Request, envelope []byte, deliver func(int, Result)) *exchange {
	return &exchange{
		client:     client,
		requests:   requests,
		envelope:   envelope,
		deliver:    deliver,
		isResolved: make([]bool, len(requests)),
		openCount:  len(requests),
		refusals:   refusalTally{},
		answers:    make(chan answer, protocol.PartyCount),
	}
}

// runAttempts returns once every position has been delivered.
func (e *exchange) runAttempts(ctx context.Context, deadline time.Time) {
	err := e.resolvePositions(ctx, deadline)
	for _, id := range e.outstanding.Members() {
		e.client.pool.cancelAttempt(e.attempts[id-1])
	}
	e.client.hedgeBudget.releaseRequests(e.reservedCount)
	if err != nil {
		if e.lastFailure != "" {
			err = fmt.Errorf("%w (last failure: %s)", err, e.lastFailure)
		}
		unknown := Result{Err: newUnknownOutcomeError(err)}
		for _, position := range e.listOpenPositions() {
			e.resolvePosition(position, unknown)
		}
		return
	}
	// Other parties did answer, so the cluster was not the cause.
	for _, id := range e.overdue.Members() {
		e.client.pool.penalizeAttempt(time.Now(), e.attempts[id-1], faultTimeout)
	}
	for _, id := range (e.failed &^ e.excused).Members() {
		e.client.pool.penalizeAttempt(time.Now(), e.attempts[id-1], faultFailure)
	}
}

func (e *exchange) resolvePositions(ctx context.Context, deadline time.Time) error {
	timer := time.NewTimer(time.Until(deadline))
	defer timer.Stop()
	e.initialHedgeDelay = e.getHedgeDelay()
	confirmationTime := min(e.initialHedgeDelay/confirmationDivisor, maxRetryDelay)
	ticker := time.NewTicker(min(confirmationTime, maxCheckInterval))
	defer ticker.Stop()
	for e.openCount > 0 {
		if e.notAdmitted.Count() >= protocol.Quorum {
			return fmt.Errorf("%d parties did not admit the request; check the submitter's ID and key, and the clock", e.notAdmitted.Count())
		}
		if e.finished == protocol.AllParties {
			return errors.New("the parties' answers do not agree")
		}
		if now := time.Now(); !now.Before(e.retryAt) {
			e.sendAttempts(now, e.refusals.countMissingAnswers()-(e.outstanding&^e.overdue).Count(), protocol.AllParties)
		}
		select {
		case received := <-e.answers:
			e.handleAnswer(time.Now(), received)
		case <-ticker.C:
			now := time.Now()
			if err := e.client.pool.checkQuorum(now); err != nil {
				return err
			}
			if len(e.answers) == 0 {
				e.hedgeAttempts(now, e.findHedgeCause(now, e.getHedgeDelay(), confirmationTime))
				e.hedgeOrdering(now)
			}
		case <-timer.C:
			return fmt.Errorf("no verified answer within %s", e.client.callTimeout)
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-e.client.ctx.Done():
			return errClosed
		}
	}
	return nil
}

// sendAttempts asks up to count more candidates for the open positions, and
// returns their number. It repeats a failed party only if no other one is available.
func (e *exchange) sendAttempts(now time.Time, count int, candidates protocol.PartySet) int {
	if count <= 0 {
		return 0
	}
	allowed := candidates &^ e.outstanding &^ e.finished
	selected := e.client.pool.selectParties(now, count, allowed&^e.failed)
	if len(selected) < count && e.failed != 0 {
		selected = append(selected, e.client.pool.selectParties(now, count-len(selected), allowed&e.failed)...)
	}
	positions := e.listOpenPositions()
	for _, id := range selected {
		sent := &attempt{party: id, sentAt: now, positions: positions, answers: e.answers}
		sent.isPrimary = e.requests[0].Message != nil && e.lastSentAt.IsZero()
		e.attempts[id-1], e.lastSentAt, e.stragglerSince = sent, now, time.Time{}
		e.outstanding, e.failed = e.outstanding.With(id), e.failed.Without(id)
		e.client.pool.sendAttempt(sent, e.buildRequest(positions))
	}
	return len(selected)
}

func (e *exchange) buildRequest(positions []uint32) *wire.ClientRequest {
	submit := &wire.Submit{Envelope: e.envelope}
	if len(positions) < len(e.requests) {
		submit.Positions = positions
	}
	return &wire.ClientRequest{Body: &wire.ClientRequest_Submit{Submit: submit}}
}

func (e *exchange) listOpenPositions() []uint32 {
	positions := make([]uint32, 0, e.openCount)
	for position, isResolved := range e.isResolved {
		if !isResolved {
			positions = append(positions, uint32(position))
		}
	}
	return positions
}

func (e *exchange) resolvePosition(position uint32, result Result) {
	e.isResolved[position] = true
	e.openCount--
	delete(e.refusals, position)
	e.deliver(int(position), result)
}

func (e *exchange) handleAnswer(now time.Time, received answer) {
	id := received.attempt.party
	e.outstanding, e.overdue = e.outstanding.Without(id), e.overdue.Without(id)
	results := received.response.GetResults()
	if results == nil {
		e.handleFailure(now, id, received.response.GetFailure())
		return
	}
	e.finished = e.finished.With(id)
	if err := e.acceptResults(now, received.attempt, results); err != nil {
		e.lastFailure = fmt.Sprintf("%s gave an invalid answer: %.200q", id, err)
		e.client.logger.Debug("invalid answer", "party", id, "error", err)
		e.client.pool.penalizeAttempt(now, received.attempt, faultInvalidAnswer)
	}
}

// handleFailure fails over at once after the first two failures, which faulty
// parties can cause, and with backoff after more.
func (e *exchange) handleFailure(now time.Time, id protocol.PartyID, failure *wire.Failure) {
	e.failed = e.failed.With(id)
	if failure == nil {
		e.lastFailure = fmt.Sprintf("%s disconnected or sent an empty answer", id)
	} else {
		e.lastFailure = fmt.Sprintf("%s answered %s %.200q", id, failure.Reason, failure.Detail)
	}
	switch failure.GetReason() {
	case wire.Failure_REASON_NOT_ADMITTED:
		e.notAdmitted = e.notAdmitted.With(id)
	case wire.Failure_REASON_BUSY:
		if e.client.pool.observeBusy(now, id) {
			e.client.admission.observeBusyCluster(now)
			e.excused = e.excused.With(id)
		}
	}
	isRepeated := e.retryDelay > 0 || e.failed.Count() > protocol.MaxFaulty || !e.hasUnaskedParty()
	if isRepeated {
		e.retryDelay = min(max(2*e.retryDelay, minRetryDelay), maxRetryDelay)
		e.retryAt = now.Add(e.retryDelay)
		e.excused |= e.failed
	}
}

// hasUnaskedParty reports whether a ready party has had no attempt yet.
func (e *exchange) hasUnaskedParty() bool {
	return e.client.pool.getReadyParties()&^(e.outstanding|e.failed|e.finished) != 0
}

// acceptResults resolves the positions that results decides. It keeps the valid
// receipts of an answer that is only incomplete.
func (e *exchange) acceptResults(now time.Time, answered *attempt, results *wire.Results) error {
	if err := checkPositions(answered.positions, results, e.requests[0].KeyID == ""); err != nil {
		return err
	}
	if e.requests[0].Message == nil && len(results.Positions) == 1 && len(results.Signatures) == 0 {
		var err error
		if e.cancellation, err = e.client.verifier.verifyCancellation(e.requests[0].RequestID, results); err == nil {
			e.resolvePosition(0, Result{})
		}
		return err
	}
	receipts, err := e.client.verifier.verifyReceipts(e.requests, results)
	if err != nil {
		return err
	}
	for i, position := range results.Positions {
		if !e.isResolved[position] {
			e.penalizeRefusals(now, position, refusal{})
			e.resolvePosition(position, Result{Receipt: &receipts[i]})
		}
	}
	for _, received := range results.Refusals {
		stated := refusal{refusalCodes[received.Code], received.Detail}
		if !e.isResolved[received.Position] && e.refusals.addAnswer(received.Position, stated, answered.party) {
			e.penalizeRefusals(now, received.Position, stated)
			e.resolvePosition(received.Position, Result{Err: &Error{Code: stated.code, Detail: stated.detail}})
		}
	}
	if answeredCount := len(results.Positions) + len(results.Refusals); answeredCount < len(answered.positions) {
		return fmt.Errorf("results has %d positions, expected %d", answeredCount, len(answered.positions))
	}
	if len(receipts) > 0 {
		e.client.pool.observeReceipt(now, answered, receipts[0].RequestID)
	}
	return nil
}

// penalizeRefusals penalizes the parties whose refusal of position differs from
// the definitive one.
func (e *exchange) penalizeRefusals(now time.Time, position uint32, definitive refusal) {
	for stated, parties := range e.refusals[position] {
		if stated != definitive {
			for _, id := range parties.Members() {
				e.client.pool.penalizeAttempt(now, e.attempts[id-1], faultFalseRefusal)
			}
		}
	}
}
