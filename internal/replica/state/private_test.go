package state_test

import (
	"strings"
	"testing"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/payoutcases"
)

// newPrivatePayout has the amount 12.50 EUR.
func newPrivatePayout(requestID, firstID string) request {
	payout := assert.RequireValue(receipt.ParsePayout([]byte(payoutcases.Version4)))
	payout.RequestID, payout.KeyID, payout.Replaces = requestID, "a", firstID
	return request{requestID, "a", string(assert.RequireValue(payout.BuildMessage()))}
}

func TestPrivatePayoutNeedsBlockVersion5(t *testing.T) {
	n := newReadyNodeOfVersion(t, protocol.BlockVersion4)
	size, payout := n.store.GetSize(), newPrivatePayout("first", "")
	outcome := n.submitRequests(payout)
	checkOutcome(t, outcome, 0, "invalid_request")
	if refusal := outcome.Refusals[0]; refusal.Cause != wire.Refusal_CAUSE_RULES_NOT_ACTIVE || n.store.GetSize() != size {
		t.Fatalf("refusal is %v after %d new entries, expected RULES_NOT_ACTIVE and none", refusal, n.store.GetSize()-size)
	}
	prepared := n.prepareEnvelope(n.signRequests("backend", backendKey, payout, newPrivatePayout("second", "first")))
	n.startVersion5()
	checkOutcome(t, n.applyPrepared(prepared)[0], n.store.GetSize()-2, "0 1")
	n.auditLog()
}

func TestPrivatePayoutFollowsTheRulesOfOtherPayouts(t *testing.T) {
	n := newReadyNodeOfVersion(t, protocol.BlockVersion5)
	n.applyOperations(governance.SetLimits("backend", nil, newEuroLimit(1250, 2000)))
	base, first := n.store.GetSize(), newPrivatePayout("first", "")
	unbound := request{"other", "a", newPrivatePayout("x", "").message}
	otherHash := request{"first", "a", strings.Replace(first.message, payoutcases.InstructionHash, receipt.HashInstruction(nil, nil), 1)}
	outcome := n.submitRequests(unbound, newPrivatePayout("early", "first"), first, first, otherHash, newPrivatePayout("second", "first"))
	checkOutcome(t, outcome, base, "invalid_request invalid_request 0 0 request_id_conflict limit_exceeded")
}
