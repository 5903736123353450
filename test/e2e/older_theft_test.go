package e2e

import (
	"encoding/json"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/purlane/custody/internal/gateway"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/operator/submit"
	"github.com/purlane/custody/internal/verify/reconcile"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
)

// A thief took one of the platform's IDs before the assumed time of the theft. The test follows "A stolen
// submitter key", and extends the void in step 3 only if docs/runbook.md says so.
func TestStolenKeyProcedureFindsAnOlderTheft(t *testing.T) {
	p := startPlatform(t)
	const extendStep = "did not list it as void, the theft is older: extend the void"
	hasExtendStep := strings.Contains(strings.Join(strings.Fields(readRepositoryFile(t, "docs/runbook.md")), " "), extendStep)
	own, _ := p.signMessage(p.addDebt("before-theft", "A"), nil)
	p.acceptReceipt(own, 0)
	debt := p.addDebt("taken", "A")
	thiefReceipt, stolen := p.signMessage(divertPayout(debt), nil)
	entry := assert.RequireValue(receipt.ParseRequestEntry(stolen.Entry))
	submitterID, loggedAt := string(entry.SubmitterID), time.UnixMilli(int64(entry.TimestampMS))
	voidPayouts := func(since time.Time) {
		index := applyProposal(t, p.running, createProposal(t, p.running, governance.VoidPayouts(submitterID, since)), 3)
		cluster.RequireNoError(t, submit.WaitForPublication(t.Context(), p.running.Genesis, index))
	}
	voidPayouts(loggedAt.Add(time.Millisecond))
	nextGateway := httptest.NewServer(gateway.NewHandler(addSubmitter(t, p.running, "next", "key-0"), p.running.Token, nil))
	defer nextGateway.Close()
	p.gatewayURL = nextGateway.URL

	// Steps 1 to 3.
	comparePayouts := func() (isListedAsVoid bool) {
		output := p.runCommand([]int{2}, "reconcile", "--policy", p.running.Manifest.PolicyFile, "--submitter", submitterID,
			"--expected", p.writePayouts("intended.jsonl", p.debts...), "--day", loggedAt.UTC().Format(time.DateOnly), "--format", "json", own)
		var report struct{ Differences []reconcile.Difference }
		cluster.RequireNoError(t, json.Unmarshal([]byte(output.Stdout), &report))
		p.callGateway([]int{3}, "cancel", "--expected", "intended.jsonl", debt.RequestID)
		return slices.ContainsFunc(report.Differences, func(difference reconcile.Difference) bool {
			if difference.Kind == "unexpected_payout" {
				t.Errorf("step 2 lists %+v, expected the theft to show only in step 3", difference)
			}
			return difference.RequestID == debt.RequestID && strings.HasSuffix(difference.Kind, "void_payout")
		})
	}
	if !comparePayouts() && hasExtendStep {
		voidPayouts(loggedAt)
		if !comparePayouts() {
			t.Errorf("step 2 does not list %q as void after the extension, so the procedure does not end", debt.RequestID)
		}
	}
	// Step 4 recalls nothing, because the bank has not seen the thief's receipt. Step 5 follows.
	p.reissuePayout(debt, "taken-fresh", "", 0)
	if result := p.acceptReceipt(thiefReceipt, 0, 2); result.ExitCode != 2 || !strings.Contains(result.Stderr, "void") {
		t.Errorf("the thief's receipt gives %+v, expected a rejection as void; the runbook has the step %q: %t", result, extendStep, hasExtendStep)
	}
	p.requireEachDebtPaidOnce()
}
