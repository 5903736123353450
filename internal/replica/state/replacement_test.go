package state_test

import (
	"strings"
	"testing"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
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
