package state_test

import (
	"testing"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

func TestUUIDAccountInTheFormOfAnIBANNeedsBlockVersion5(t *testing.T) {
	newRequest := func(requestID, account string) request {
		payout := receipt.Payout{RequestID: requestID, KeyID: "a", Beneficiary: "A", Account: account,
			Amount: receipt.Amount{Currency: receipt.Currency{'E', 'U', 'R'}, MinorUnits: 100}}
		return request{requestID, "a", string(assert.RequireValue(payout.BuildMessage()))}
	}
	n := newReadyNodeOfVersion(t, protocol.BlockVersion4)
	likeIBAN := newRequest("like-iban", "de41c7a0-52bb-4d8a-a1c7-9e2d4b60f5e8")
	base := n.store.GetSize()
	checkOutcome(t, n.submitRequests(likeIBAN, newRequest("other", "0e41c7a0-52bb-4d8a-a1c7-9e2d4b60f5e8")), base, "invalid_request 0")
	prepared := n.prepareEnvelope(n.signRequests("backend", backendKey, likeIBAN))
	n.startVersion5()
	base = n.store.GetSize()
	checkOutcome(t, n.applyPrepared(prepared)[0], base, "0")
}
