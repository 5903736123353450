package membership

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/verify/reconcile"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/suite"
)

// TestStolenKeyProcedurePaysEachPrivateDebtOnce follows "A stolen submitter key" in docs/runbook.md and
// its section "A taken ID". The thief has the gateway's token, and the platform loses receipts.
func TestStolenKeyProcedurePaysEachPrivateDebtOnce(t *testing.T) {
	suite.RequireFull(t)
	cluster.RunInParallel(t)
	const bankName, otherAccount = "BANKDEFF", "DE02500105170137075030"
	f := startFixture(t, 1)
	b := f.createDocumentedBank(bankName, "key-0 debits "+debtorAccount, "--no-earlier-payments")
	var debts []string
	var intendedRows string
	addDebt := func(debt string) string {
		row := formatPrivateRow(debt, debt, bankName, "")
		debts, intendedRows = append(debts, debt), intendedRows+row
		return row
	}
	signRow := func(row string) string { return f.signRows(f.Endpoint, row, 0, "1 signed") }
	divertRow := strings.NewReplacer(payeeAccount, otherAccount).Replace

	signRow(addDebt("lost-before-theft"))
	time.Sleep(time.Second)
	theftTime := time.Now().UTC()
	time.Sleep(time.Second)
	paid, unpaid := signRow(addDebt("paid")), signRow(addDebt("unpaid"))
	signRow(addDebt("lost"))
	addDebt("unsent")
	taken := signRow(divertRow(addDebt("taken")))
	for _, receiptsFile := range []string{
		paid, signRow(addDebt("paid-and-lost")), signRow(divertRow(addDebt("taken-and-paid"))),
		// This payout has another hash than the platform's, but pays the same account.
		signRow(strings.Replace(addDebt("respelled-and-paid"), "Payee", "PAYEE", 1)),
	} {
		b.acceptWithKeys(receiptsFile, 0, "1 accepted,")
	}

	f.runCommand("governance", "revoke-self", "--genesis", f.genesisFile, "--submitter-key", filepath.Join(filepath.Dir(f.Manifest.Gateway.ConfigFile), "submitter.key"), devnet.SubmitterID)
	f.runCommand(f.approveOperation("void-payouts", devnet.SubmitterID, "--since", theftTime.Format(time.RFC3339Nano))...)
	next := f.addSubmitter("next")
	callGateway := func(arguments ...string) cluster.Result {
		return cluster.NewCommand(t, append(arguments, "--gateway", next.Manifest.Gateway.URL, "--token-file", next.Manifest.Gateway.TokenFile, "--policy", f.policyFile)...).Run(t)
	}
	reissueDebt := func(debt, replaces string) string {
		return f.signRows(next, formatPrivateRow(debt+"-2", debt, bankName, replaces), 0, "1 signed")
	}

	// Steps 1 and 2.
	intended := f.writeFile("intended", payoutHeader+intendedRows)
	var report struct{ Differences []reconcile.Difference }
	assert.RequireNoError(t, json.Unmarshal([]byte(f.requireResult(2, "void_payout",
		"reconcile", "--policy", f.policyFile, "--submitter", devnet.SubmitterID, "--expected", intended, "--format", "json", paid, unpaid)), &report))
	kindsByID := map[string][]string{}
	for _, difference := range report.Differences {
		kindsByID[difference.RequestID] = append(kindsByID[difference.RequestID], difference.Kind)
	}

	// Steps 3 and 5.
	outcomes := map[string]string{}
	for _, debt := range debts {
		result := cluster.Result{ExitCode: 2}
		if outcomes[debt] = "only void"; !slices.Equal(kindsByID[debt], []string{"void_payout"}) {
			result = callGateway("cancel", "--expected", intended, debt)
			outcomes[debt] = fmt.Sprint("exit code ", result.ExitCode)
		}
		isVoid := slices.ContainsFunc(kindsByID[debt], func(kind string) bool { return strings.HasSuffix(kind, "void_payout") })
		switch {
		case result.ExitCode == 0:
			b.acceptWithKeys(reissueDebt(debt, ""), 0, "1 accepted,")
		case result.ExitCode == 2 && !isVoid:
			b.acceptWithKeys(f.writeFile("recovered", result.Stdout), 0, "1 accepted,")
		case result.ExitCode == 2 && strings.HasPrefix(debt, "paid"):
			b.acceptWithKeys(reissueDebt(debt, debt), 2, "same family")
		case result.ExitCode == 2:
			b.acceptWithKeys(reissueDebt(debt, debt), 0, "1 accepted,")
		case b.settleTakenID(debt, f.writeFile("logged", callGateway("cancel", "--key", "key-0", debt).Stdout)):
			b.acceptWithKeys(reissueDebt(debt, ""), 0, "1 accepted,")
		}
	}
	if expected := map[string]string{
		"paid": "only void", "unpaid": "only void", "lost-before-theft": "exit code 2", "lost": "exit code 2", "paid-and-lost": "exit code 2",
		"unsent": "exit code 0", "taken": "exit code 1", "taken-and-paid": "exit code 1", "respelled-and-paid": "exit code 1",
	}; !maps.Equal(outcomes, expected) {
		t.Errorf("outcomes are %q, expected %q", outcomes, expected)
	}
	b.acceptWithKeys(f.writeFile("late", string(assert.RequireValue(os.ReadFile(unpaid)))+string(assert.RequireValue(os.ReadFile(taken)))), 2, "2 rejected")

	paymentCounts := map[string]int{}
	for _, payout := range b.payouts {
		if payout.Account == payeeAccount {
			paymentCounts[payout.Reference]++
		}
	}
	for _, debt := range debts {
		if paymentCounts[debt] != 1 {
			t.Errorf("the debt %s has %d payments, expected 1", debt, paymentCounts[debt])
		}
	}
}

// settleTakenID refuses the logged payout or, if the bank has paid it, confirms its payee.
func (b *documentedBank) settleTakenID(requestID, receiptsFile string) (permitsFreshID bool) {
	for _, payout := range b.payouts {
		if payout.RequestID == requestID {
			b.runAndBook(1, requestID, "refuse", receiptsFile)
			return payout.Account != payeeAccount
		}
	}
	b.runAndBook(0, "are refused", "refuse", receiptsFile)
	return true
}
