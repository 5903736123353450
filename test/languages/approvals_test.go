package languages

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/approval"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
)

// checkApprovals makes every payout of key-0 need an approval.
func checkApprovals(t *testing.T, driven driver, running *cluster.Cluster) {
	publicKey, key, err := ed25519.GenerateKey(nil)
	assert.RequireNoError(t, err)
	euro, keyIDs := receipt.Currency{'E', 'U', 'R'}, []string{"key-0"}
	assert.RequireNoError(t, running.Manifest.SubmitOperations(t.Context(), governance.SetLimits("", keyIDs, governance.Limit{Currency: euro}),
		governance.SetApprovers("", keyIDs, governance.NewApproverList(1, publicKey), governance.Limit{Currency: euro, MaxAmount: 10000, MaxDailyTotal: 10000})))
	private := newPayoutCall("approved-1", "Ada")
	prepared := assert.RequireValue(running.Client.PreparePayouts(t.Context(), []client.Request{{Message: private.Payout}}))
	payout := receipt.Payout{RequestID: "approved-2", KeyID: "key-0", Amount: receipt.Amount{Currency: euro, MinorUnits: 1}, Beneficiary: "Ada"}
	message := assert.RequireValue(payout.BuildMessage())
	tree := assert.RequireValue(approval.NewTree([][32]byte{approval.HashMessage(prepared[0].Payout.Message), approval.HashMessage(message)}))

	input := newScript(running, private, call{Method: "sign_message", RequestID: payout.RequestID, KeyID: "key-0", Message: string(message)},
		newPayoutCall("unapproved", "Eve"), call{Method: "create_key", KeyID: "merchant-0"})
	checkOutcomes(t, driven.runScript(t, input), "approval_required:", "approval_required:", "approval_required:", `"public_key"`)
	input.Approvals = []*client.Approval{approval.Sign(key, running.Genesis.ClusterID(), time.Now().Add(time.Hour), tree)}
	checkOutcomes(t, driven.runScript(t, input), `"instruction"`, `"signature"`, "approval_required:", `"public_key"`)
}
