package monitor

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/verify/logclient/logtest"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

func TestReportsEachChangeOfItsKeysOnce(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		f, stateDirectory := newKeyFixture(t), t.TempDir()
		var reported []string
		f.key.EmitChanges = func(changes []Change) error {
			for _, change := range changes {
				reported = append(reported, fmt.Sprintf("%s%v%s", change.Operation, change.KeyIDs, change.SubmitterID))
			}
			return nil
		}
		// Each step is a new process, and two parties hide all proposals.
		checkStep := func(operations []governance.Operation, expected ...string) {
			t.Helper()
			if len(operations) > 0 {
				f.log.AddEntries(f.ApproveProposal(operations...)...)
			}
			view, lying := f.log.Publish(), f.log.Publish()
			lying.HidesProposals = true
			f.Serve(protocol.AllParties, view)
			f.Serve(protocol.NewPartySet(1, 2), lying)
			m := newTestMonitor(t, f.Cluster, Config{Keys: f.key, StateDirectory: stateDirectory})
			checkReport(t, runPass(t, m), view)
			assert.RequireNoError(t, m.Close())
			if !slices.Equal(reported, expected) {
				t.Fatalf("reported %q, expected %q", reported, expected)
			}
			reported = nil
		}
		own, other := []string{"key-1"}, []string{"key-2"}
		limit := governance.Limit{Currency: receipt.Currency{'E', 'U', 'R'}, MaxAmount: 1, MaxDailyTotal: 1}
		checkStep(nil, "create-keys[key-1]", "grant-keys[key-1]backend")
		checkStep([]governance.Operation{
			governance.AddSubmitter("new", protocoltest.GetPublicKey(protocoltest.DeriveKey("new"))), governance.GrantKeys("new", other),
			governance.SetLimits("new", nil, limit), governance.FreezeKeys(other), governance.WithdrawKeys(logtest.SubmitterID, other),
		})
		checkStep([]governance.Operation{
			governance.GrantKeys("new", own), governance.SetLimits("", logtest.KeyIDs, limit), governance.RemoveLimits("new", nil),
			governance.FreezeKeys(own), governance.WithdrawKeys("new", own), governance.SetPrefix("new", "a"),
		}, "grant-keys[key-1]new", "set-limits[key-1]", "remove-limits[key-1]new", "freeze-keys[key-1]", "withdraw-keys[key-1]new")
		checkStep([]governance.Operation{governance.VoidPayouts("new", time.UnixMilli(0))}, "void-payouts[key-1]new")

		// A key that is followed from now on gets its whole history, and the other key none again.
		f.key.IDs = []string{"key-0", "key-1"}
		checkStep(nil, "create-keys[key-0]", "grant-keys[key-0]backend", "set-limits[key-0]")
	})
}

func TestCopiedGrantIsAChangeOfItsKey(t *testing.T) {
	permissions := keyPermissions{Grants: map[string]bool{"granted": true, "withdrawn": false}}
	for _, predecessorID := range []string{"granted", "withdrawn", "unknown"} {
		operation := governance.Operation{Kind: governance.KindCopyGrants, SubmitterID: "after-" + predecessorID, PredecessorID: predecessorID}
		expected := predecessorID == "granted"
		if isChange := permissions.applyOperation(&operation, false, false); isChange != expected || permissions.Grants[operation.SubmitterID] != expected {
			t.Errorf("the copy from %s is a change: %t, and the grants are %v", predecessorID, isChange, permissions.Grants)
		}
	}
}
