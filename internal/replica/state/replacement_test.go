package state_test

import (
	"testing"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

func TestReplacementNeedsBlockVersion3(t *testing.T) {
	n := newVersion2Node(t)
	payout := receipt.Payout{RequestID: "second", KeyID: "a", Beneficiary: "A", Replaces: "first",
		Amount: receipt.Amount{Currency: receipt.Currency{'E', 'U', 'R'}, MinorUnits: 1}}
	replacement := request{payout.RequestID, payout.KeyID, string(assert.RequireValue(payout.BuildMessage()))}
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
