package state_test

import (
	"strings"
	"testing"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/replica/state"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

func newReplacement(requestID, keyID, firstID string) request {
	payout := receipt.Payout{RequestID: requestID, KeyID: keyID, Beneficiary: "A", Replaces: firstID,
		Amount: receipt.Amount{Currency: receipt.Currency{'E', 'U', 'R'}, MinorUnits: 100}}
	return request{requestID, keyID, string(assert.RequireValue(payout.BuildMessage()))}
}

func TestReplacementNeedsBlockVersion3(t *testing.T) {
	n := newVersion2Node(t)
	replacement := newReplacement("second", "a", "first")
	checkOutcome(t, n.submitRequests(replacement), 0, "invalid_request")
	n.blockVersion = protocol.BlockVersion3
	n.applyEnvelopes()
	size := n.store.GetSize()
	n.submitRequests(replacement)
	if n.store.GetSize() != size+1 {
		t.Fatalf("log has %d entries after the replacement, expected %d", n.store.GetSize(), size+1)
	}
	n.auditLog()
}

func TestReplacementNeedsItsFirstPayoutInTheLog(t *testing.T) {
	n := newReadyNodeOfVersion(t, protocol.BlockVersion5)
	n.submitRequests(request{"of-key-b", "b", "m"}, request{formatUUID(1), "a", "m"}, request{`"quoted"`, "a", "m"})
	n.cancelRequest("backend", "cancelled", "a")
	for firstID, expectedDetail := range map[string]string{
		"absent": "not in the log", "of-key-b": "another key_id", "cancelled": "only a signed payout", formatUpperUUID(1): formatUUID(1),
	} {
		outcome := n.submitRequests(newReplacement("second", "a", firstID))
		checkOutcome(t, outcome, 0, "invalid_request")
		if refusal := outcome.Refusals[0]; refusal.Cause != wire.Refusal_CAUSE_FIRST_PAYOUT_NOT_LOGGED || !strings.Contains(refusal.Detail, expectedDetail) {
			t.Errorf("replaces %q: refusal is %v, expected %q in its detail", firstID, refusal, expectedDetail)
		}
	}
	// The refusals have left the ID unused.
	base := n.store.GetSize()
	checkOutcome(t, n.submitRequests(newReplacement("second", "a", formatUUID(1)), newReplacement("third", "a", `"quoted"`)), base, "0 1")
	checkOtherSpelling(t, n.submitRequests(newReplacement(formatUpperUUID(1), "a", formatUUID(1))), formatUUID(1))
}

func TestEarlierPositionCountsAsFirstPayout(t *testing.T) {
	n := newReadyNodeOfVersion(t, protocol.BlockVersion5)
	n.applyOperations(governance.SetLimits("backend", nil, newEuroLimit(100, 200)))
	base, replacement := n.store.GetSize(), newReplacement("second", "a", "first")
	// The limit has room for two payouts, so the refused ones must not be charged.
	outcome := n.submitRequests(replacement, newPayout("first", "c", "1.00 EUR"), replacement, newPayout("first", "a", "1.00 EUR"), replacement)
	checkOutcome(t, outcome, base, "invalid_request forbidden invalid_request 0 1")
}

func TestReplacementPreparedBeforeItsFirstPayout(t *testing.T) {
	n := newReadyNodeOfVersion(t, protocol.BlockVersion5)
	base := n.store.GetSize()
	prepared := n.prepareEnvelope(n.signRequests("backend", backendKey, newReplacement("second", "a", formatUpperUUID(1))))
	n.submitRequests(request{formatUpperUUID(1), "a", "m"})
	checkOutcome(t, n.applyPrepared(prepared)[0], base, "1")
}

func TestEarlyReplacementFromVersion4KeepsItsReceipt(t *testing.T) {
	n := newReadyNodeOfVersion(t, protocol.BlockVersion4)
	base, logged := n.store.GetSize(), newReplacement("second", "a", "first")
	checkOutcome(t, n.submitRequests(logged), base, "0")
	prepared := n.prepareEnvelope(n.signRequests("backend", backendKey, logged, newReplacement("third", "a", "first")))
	n.startVersion5()
	checkOutcome(t, n.applyPrepared(prepared)[0], base, "0 invalid_request")
}

func (n *node) submitAs(submitterID string, requests ...request) *state.Outcome {
	return n.applyEnvelopes(n.signRequests(submitterID, protocoltest.DeriveKey(submitterID), requests...))[0]
}

func (n *node) replaceSubmitter(oldID, newID string) {
	n.applyOperations(assert.RequireValue(n.auditLog().BuildReplacement(oldID, newID, protocoltest.GetPublicKey(protocoltest.DeriveKey(newID))))...)
}

func TestPrefixRestrictsReplacements(t *testing.T) {
	n := newReadyNodeOfVersion(t, protocol.BlockVersion5)
	n.addSubmitter("first", "a")
	n.submitAs("first", newPayout("unprefixed", "a", "1.00 EUR"))
	n.submitRequests(newPayout("foreign", "a", "1.00 EUR"), newPayout("b-foreign", "a", "1.00 EUR"))
	n.applyOperations(governance.SetPrefix("first", "b-"))
	n.replaceSubmitter("first", "second")
	base, logged := n.store.GetSize(), newReplacement("b-0", "a", "foreign")
	checkOutcome(t, n.submitAs("second", logged), base, "0")
	prepared := n.prepareEnvelope(n.signRequests("second", protocoltest.DeriveKey("second"), logged, newReplacement("b-1", "a", "foreign")))
	n.blockVersion = protocol.BlockVersion6
	checkOutcome(t, n.applyPrepared(prepared)[0], base, "0 forbidden")
	base = n.store.GetSize()
	checkOutcome(t, n.submitAs("second", newReplacement("b-1", "a", "b-foreign"), newReplacement("b-2", "a", "unprefixed")), base, "0 1")

	// A submitter keeps its own payouts, and those of all its predecessors, under another prefix.
	n.replaceSubmitter("second", "third")
	n.applyOperations(governance.SetPrefix("third", "c-"))
	n.submitAs("third", newPayout("c-1", "a", "1.00 EUR"))
	n.applyOperations(governance.SetPrefix("third", "d-"))
	n.restoreFromSnapshot()
	base = n.store.GetSize()
	outcome := n.submitAs("third", newReplacement("d-1", "a", "c-1"), newReplacement("d-2", "a", "b-1"), newReplacement("d-3", "a", "unprefixed"), newReplacement("d-4", "a", "b-foreign"))
	checkOutcome(t, outcome, base, "0 1 2 forbidden")
	// A revocation alone makes nobody a successor.
	n.applyOperations(governance.RevokeSubmitter("backend"))
	checkOutcome(t, n.submitAs("third", newReplacement("d-4", "a", "foreign")), 0, "forbidden")
}

func TestReplacementNeedsTheApprovalsOfItsKey(t *testing.T) {
	n := newReadyNodeOfVersion(t, protocol.BlockVersion5)
	n.limitWithApprovers("a")
	n.submitApproved("x y", newPayout("large", "a", "100.00 EUR"))
	base, logged, replacement := n.store.GetSize(), newReplacement("1", "a", "large"), newReplacement("2", "a", "large")
	checkOutcome(t, n.submitRequests(logged), base, "0")
	n.blockVersion = protocol.BlockVersion6
	outcome := n.submitRequests(logged, replacement)
	checkOutcome(t, outcome, base, "0 approval_required")
	requireDetail(t, outcome, "key a has approvers, so a payout with replaces needs their approval")
	base = n.store.GetSize()
	checkOutcome(t, n.submitApproved("x", replacement), base, "approval_required")
	checkOutcome(t, n.submitApproved("x z", replacement), base, "0")
	checkOutcome(t, n.submitRequests(newPayout("3", "b", "100.00 EUR"), newReplacement("4", "b", "3")), base, "1 2")
}

func TestReplacementNeedsTheApprovalsOfTheFirstSubmitter(t *testing.T) {
	n := newReadyNode(t)
	n.addSubmitter("other", "a")
	n.submitAs("other", newPayout("first", "a", "100.00 EUR"))
	n.applyOperations(governance.SetLimits("other", nil, newEuroLimit(600, 1000)), governance.SetApprovers("other", nil, listApprovers(1, "x"), newEuroLimit(10000, 15000)))
	base, replacement := n.store.GetSize(), newReplacement("1", "a", "first")
	checkOutcome(t, n.submitAs("other", replacement), base, "approval_required")
	checkOutcome(t, n.submitRequests(replacement), base, "approval_required")
	checkOutcome(t, n.submitApproved("x", replacement), base, "0")
	n.applyOperations(governance.RevokeSubmitter("other"))
	checkOutcome(t, n.submitRequests(newReplacement("2", "a", "first")), base, "approval_required")
	n.applyOperations(governance.SetLimits("backend", nil, newEuroLimit(600, 1000)), governance.SetApprovers("backend", nil, listApprovers(1, "y"), newEuroLimit(10000, 15000)))
	base = n.store.GetSize()
	checkOutcome(t, n.submitApproved("y", newReplacement("2", "a", "first")), base, "0")
}

func TestReplacementThatNoApprovalPermitsExceedsTheLimit(t *testing.T) {
	for submitterID, keyIDs := range map[string][]string{"backend": nil, "": {"a"}} {
		n := newReadyNode(t)
		n.addSubmitter("other", "a")
		n.submitAs("other", newPayout("first", "a", "100.00 EUR"))
		n.applyOperations(governance.SetLimits("other", nil, newEuroLimit(600, 1000)), governance.SetApprovers("other", nil, listApprovers(1, "x"), newEuroLimit(10000, 15000)))
		n.applyOperations(governance.SetLimits(submitterID, keyIDs, newEuroLimit(100, 100)))
		base := n.store.GetSize()
		checkOutcome(t, n.submitRequests(newReplacement("1", "a", "first")), base, "approval_required")
		// That refusal has not used the daily total.
		checkOutcome(t, n.submitApproved("x", newReplacement("1", "a", "first")), base, "0")
		checkOutcome(t, n.submitRequests(newReplacement("2", "a", "first")), base, "limit_exceeded")
	}
}

func TestLimitsRestrictReplacements(t *testing.T) {
	n := newReadyNodeOfVersion(t, protocol.BlockVersion5)
	n.addSubmitter("small", "a")
	n.submitAs("small", newPayout("own", "a", "100.00 EUR"))
	n.submitRequests(newPayout("large", "a", "25000.00 EUR"))
	n.applyOperations(governance.SetLimits("small", nil, newEuroLimit(1000, 5000)))
	base, logged := n.store.GetSize(), newReplacement("1", "a", "large")
	checkOutcome(t, n.submitAs("small", logged), base, "0")
	n.blockVersion = protocol.BlockVersion6
	n.applyEnvelopes()
	replacement := newReplacement("2", "a", "large")
	outcome := n.submitAs("small", logged, replacement)
	checkOutcome(t, outcome, base, "0 limit_exceeded")
	requireDetail(t, outcome, "replaces is a payout of submitter backend")

	// A successor with narrower limits keeps its predecessor's payouts.
	n.replaceSubmitter("small", "next")
	n.applyOperations(governance.SetLimits("next", nil, newEuroLimit(900, 5000)))
	base = n.store.GetSize()
	checkOutcome(t, n.submitAs("next", newReplacement("3", "a", "own"), replacement), base, "0 limit_exceeded")

	// Only the largest single payout counts, in each currency of the first submitter.
	n.applyOperations(governance.SetLimits("backend", nil, newEuroLimit(901, 9000)))
	checkOutcome(t, n.submitAs("next", replacement), 0, "limit_exceeded")
	n.applyOperations(governance.SetLimits("backend", nil, newEuroLimit(900, 9000)))
	base = n.store.GetSize()
	checkOutcome(t, n.submitAs("next", replacement), base, "0")
	n.applyOperations(governance.SetLimits("backend", nil, governance.Limit{Currency: receipt.Currency{'G', 'B', 'P'}, MaxAmount: 1, MaxDailyTotal: 1}))
	checkOutcome(t, n.submitAs("next", newReplacement("4", "a", "large")), 0, "limit_exceeded")
}

func TestApproversPermitReplacementOfWiderSubmitter(t *testing.T) {
	n := newReadyNode(t)
	n.addSubmitter("other", "a")
	n.submitAs("other", newPayout("large", "a", "25000.00 EUR"))
	n.applyOperations(governance.SetLimits("backend", nil, newEuroLimit(600, 1000)))
	replacement := newReplacement("1", "a", "large")
	checkOutcome(t, n.submitRequests(replacement), 0, "limit_exceeded")
	n.applyOperations(governance.SetApprovers("backend", nil, listApprovers(1, "y"), newEuroLimit(10000, 15000)))
	base := n.store.GetSize()
	checkOutcome(t, n.submitRequests(replacement), base, "approval_required")
	checkOutcome(t, n.submitApproved("y", replacement), base, "0")
}
