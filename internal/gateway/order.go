package gateway

import (
	"github.com/purlane/custody/client"
	"github.com/purlane/custody/receipt"
)

// errEarlierUndecided is the result of a request that could overtake the retry of an earlier one.
var errEarlierUndecided = client.Errorf(client.CodeUnavailable, "an earlier request of this call with the same request_id is undecided; retry both in the same order")

// requestOrder keeps requests with one ID in order when a call is sent in several rounds. It maps each
// canonical ID to the state that the requests before the current one have left. A round visits them in order.
type requestOrder map[string]idState

// idState is ordered: a higher state replaces a lower one.
type idState int

const (
	// idFree means that each earlier request is refused, or is sent in this round with a final result to come.
	idFree idState = iota
	// idAwaited means that an earlier request may still be sent after this round's.
	idAwaited
	// idUndecided means that an earlier request has a retryable result.
	idUndecided
	// idTaken means that the log has the ID, so the order no longer matters.
	idTaken
)

func (o requestOrder) getState(requestID string) idState {
	if len(o) == 0 {
		return idFree
	}
	return o[receipt.CanonicalizeRequestID(requestID)]
}

func (o requestOrder) raiseState(requestID string, state idState) {
	canonicalID := receipt.CanonicalizeRequestID(requestID)
	o[canonicalID] = max(o[canonicalID], state)
}

// showsLogEntry reports whether result, which must not be empty, means that the log has its request ID.
func showsLogEntry(result client.Result) bool {
	return result.Err == nil || result.Err.Code == client.CodeRequestIDConflict || result.Err.Code == client.CodeCancelled
}

func (o requestOrder) recordResult(requestID string, result client.Result) {
	switch {
	case showsLogEntry(result):
		o.raiseState(requestID, idTaken)
	case result.Err.IsRetryable():
		o.raiseState(requestID, idUndecided)
	}
}

// selectSequences returns the unanswered payouts that wait for a lookup or another payout, and those for which another waits.
func selectSequences(payouts []*privatePayout) []*privatePayout {
	payouts = selectPayouts(payouts, (*privatePayout).isUnanswered)
	useCounts := make(map[string]int, len(payouts))
	for _, p := range payouts {
		useCounts[receipt.CanonicalizeRequestID(p.RequestID)]++
		useCounts[receipt.CanonicalizeRequestID(p.replacesID)]++
	}
	return selectPayouts(payouts, func(p *privatePayout) bool {
		return p.needsLookup() || useCounts[receipt.CanonicalizeRequestID(p.RequestID)] > 1
	})
}
