package e2e

import (
	"encoding/json"
	"fmt"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/gateway"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/verify/reconcile"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
)

const (
	payeeAccount = "DE89370400440532013000"
	thiefAccount = "GB82WEST12345698765432"
)

// platform plays a platform and its bank with the documented commands. A payout's reference names
// its debt, and requireEachDebtPaidOnce is the oracle of every procedure.
type platform struct {
	*testing.T
	running               *cluster.Cluster
	directory, gatewayURL string
	debts                 []receipt.Payout
	historyHashes         cluster.HistoryHashes
	// returnedIDs lists the payouts whose money came back.
	returnedIDs []string
	// partialPaymentCounts maps a debt's reference to the number of payments that precede that of its remainder.
	partialPaymentCounts map[string]int
}

func startPlatform(t *testing.T) *platform {
	return startPlatformWithOptions(t, devnet.Options{KeyCount: 2})
}

func startPlatformWithOptions(t *testing.T, options devnet.Options) *platform {
	cluster.RunInParallel(t)
	return newPlatform(t, cluster.Start(t, options))
}

// TestProcedures runs each check with its own ledger, on one cluster. The first two
// reconcile a key with the log, so they precede the other users of that key. The last sets a limit.
func TestProcedures(t *testing.T) {
	cluster.RunInParallel(t)
	running := cluster.Start(t, devnet.Options{KeyCount: 2})
	runCheck := func(name string, check func(*testing.T, *platform)) {
		t.Run(name, func(t *testing.T) { check(t, newPlatform(t, running)) })
	}
	runCheck("ReissueTablePaysEachDebtOnce", checkReissueTablePaysEachDebtOnce)
	runCheck("InitiationGoesThroughClusterAndLedger", checkInitiationGoesThroughClusterAndLedger)
	runCheck("ImportOfReplacementIDPaysEachDebtOnce", checkImportOfReplacementIDPaysEachDebtOnce)
	runCheck("ForeignMessagesLeaveEachDebtPaidOnce", checkForeignMessagesLeaveEachDebtPaidOnce)
	runCheck("ConflictProcedurePaysEachDebtOnce", checkConflictProcedurePaysEachDebtOnce)
	runCheck("InspectReportsAnEarlierRejection", checkInspectReportsAnEarlierRejection)
	runCheck("InspectReportsTheQuorumAfterARejection", checkInspectReportsTheQuorumAfterARejection)
}

func newPlatform(t *testing.T, running *cluster.Cluster) *platform {
	p := &platform{T: t, running: running, directory: t.TempDir(), gatewayURL: running.Manifest.Gateway.URL}
	p.runCommand([]int{0}, "bank", "init", "--state", "ledger", "--policy", running.Manifest.PolicyFile, "--bank", "BANKDEFF",
		"--keys", p.writeFile("keys.txt", []byte("key-0\n")), "--no-earlier-payments")
	return p
}

func (p *platform) writeFile(name string, content []byte) string {
	cluster.RequireNoError(p, os.WriteFile(filepath.Join(p.directory, name), content, 0o600))
	return name
}

func (p *platform) runCommand(expectedCodes []int, arguments ...string) cluster.Result {
	p.Helper()
	command := cluster.NewCommand(p, arguments...)
	command.Directory = p.directory
	result := p.historyHashes.RunCommand(p, command)
	if !slices.Contains(expectedCodes, result.ExitCode) {
		p.Fatalf("%q: exit code %d, expected one of %v\n%s%s", arguments, result.ExitCode, expectedCodes, result.Stdout, result.Stderr)
	}
	return result
}

func (p *platform) callGateway(expectedCodes []int, arguments ...string) cluster.Result {
	p.Helper()
	manifest := p.running.Manifest
	return p.runCommand(expectedCodes, append(arguments, "--gateway", p.gatewayURL, "--token-file", manifest.Gateway.TokenFile, "--policy", manifest.PolicyFile)...)
}

func (p *platform) addDebt(name, beneficiary string) receipt.Payout {
	debt := receipt.Payout{
		RequestID: name, KeyID: "key-0", Amount: receipt.Amount{Currency: receipt.Currency{'E', 'U', 'R'}, MinorUnits: 1000},
		Beneficiary: beneficiary, Reference: name, Account: payeeAccount, ExecutingBank: "BANKDEFF",
	}
	p.debts = append(p.debts, debt)
	return debt
}

// writePayouts exports payouts with exactly the text that a backend signs.
func (p *platform) writePayouts(name string, payouts ...receipt.Payout) string {
	var content []byte
	for _, payout := range payouts {
		content = append(append(content, assert.RequireValue(payout.BuildMessage())...), '\n')
	}
	return p.writeFile(name, content)
}

// signMessage signs as a backend or a thief does, and returns the file of the receipt.
func (p *platform) signMessage(payout receipt.Payout, replaced *receipt.Receipt) (string, *receipt.Receipt) {
	signed := p.running.Sign(p, client.Request{RequestID: payout.RequestID, KeyID: payout.KeyID, Message: assert.RequireValue(payout.BuildMessage())})
	signed.Replaced = replaced
	return p.writeFile(payout.RequestID+".receipt", append(signed.AppendJSON(nil), '\n')), signed
}

func (p *platform) listBatches() []string {
	return assert.RequireValue(filepath.Glob(filepath.Join(p.directory, "ledger", "batches", "*.jsonl")))
}

func (p *platform) acceptReceipt(name string, expectedCodes ...int) cluster.Result {
	p.Helper()
	return p.runCommand(expectedCodes, "bank", "accept", "--state", "ledger", "--last-batch", fmt.Sprint(len(p.listBatches())), name)
}

// reissuePayout signs debt under requestID, and returns the bank's answer.
func (p *platform) reissuePayout(debt receipt.Payout, requestID, replaces string, expectedCodes ...int) cluster.Result {
	p.Helper()
	debt.RequestID, debt.Replaces = requestID, replaces
	p.callGateway([]int{0}, "sign", "--out", requestID+".receipt", p.writePayouts(requestID+".jsonl", debt))
	return p.acceptReceipt(requestID+".receipt", expectedCodes...)
}

func (p *platform) requireEachDebtPaidOnce() {
	paymentsByDebt, paidUnits := map[string][]string{}, map[string]uint64{}
	for _, path := range p.listBatches() {
		for line := range strings.Lines(string(assert.RequireValue(os.ReadFile(path)))) {
			payout := assert.RequireValue(receipt.ParsePayout([]byte(strings.TrimSpace(line))))
			if payout.Account == payeeAccount && !slices.Contains(p.returnedIDs, payout.RequestID) {
				paymentsByDebt[payout.Reference] = append(paymentsByDebt[payout.Reference], payout.RequestID)
				paidUnits[payout.Reference] += payout.Amount.MinorUnits
			}
		}
	}
	for _, debt := range p.debts {
		if payments, expectedCount := paymentsByDebt[debt.Reference], 1+p.partialPaymentCounts[debt.Reference]; len(payments) != expectedCount {
			p.Errorf("the debt %s is paid by %q, expected a payment count of %d", debt.Reference, payments, expectedCount)
		}
		if paidUnits[debt.Reference] != debt.Amount.MinorUnits {
			p.Errorf("%q paid %d minor units for the debt %s, expected %d", paymentsByDebt[debt.Reference], paidUnits[debt.Reference], debt.Reference, debt.Amount.MinorUnits)
		}
	}
}

func divertPayout(payout receipt.Payout) receipt.Payout {
	payout.Account = thiefAccount
	return payout
}

// The reissue rules in docs/backend.md and docs/runbook.md that need no void.
func checkReissueTablePaysEachDebtOnce(t *testing.T, p *platform) {
	p.addDebt("unsent", "A")
	receiptNames := []string{}
	for name, beneficiary := range map[string]string{"plain": "A", "decomposed": "Jose\u0301", "invisible": "A\u200b Ltd\u00ad"} {
		receiptName, _ := p.signMessage(p.addDebt(name, beneficiary), nil)
		p.acceptReceipt(receiptName, 0)
		receiptNames = append(receiptNames, receiptName)
	}
	p.runCommand([]int{0}, append([]string{"reconcile", "--policy", p.running.Manifest.PolicyFile, "--expected", p.writePayouts("records.jsonl", p.debts...)}, receiptNames...)...)

	p.signMessage(p.addDebt("lost-response", "Jose\u0301"), nil)
	p.signMessage(divertPayout(p.addDebt("taken", "A")), nil)
	// An earlier release did not read the column pay_by.
	p.signMessage(p.addDebt("omitted-field", "A"), nil)
	p.debts[len(p.debts)-1].PayBy = "2999-01-01"
	p.writePayouts("records.jsonl", p.debts...)
	for _, debt := range p.debts {
		if result := p.callGateway([]int{0, 2, 3}, "cancel", "--expected", "records.jsonl", debt.RequestID); result.ExitCode == 2 {
			p.acceptReceipt(p.writeFile("proof.json", []byte(result.Stdout)), 0)
		} else {
			p.reissuePayout(debt, debt.RequestID+"-fresh", "", 0)
		}
	}

	for name, edit := range map[string]func(*receipt.Payout){
		"expired":         func(first *receipt.Payout) { first.PayBy = "2020-01-01" },
		"without-account": func(first *receipt.Payout) { first.Account = "" },
	} {
		debt := p.addDebt(name, "A")
		first := debt
		edit(&first)
		receiptName, _ := p.signMessage(first, nil)
		p.acceptReceipt(receiptName, 2)
		p.reissuePayout(debt, name+"-2", name, 0)
		p.reissuePayout(debt, name+"-3", name, 2)
	}

	debt := p.addDebt("returned", "A")
	p.reissuePayout(debt, "returned", "", 0)
	p.reissuePayout(debt, "returned-early", "returned", 2)
	p.runCommand([]int{0}, "bank", "return", "--state", "ledger", "returned")
	p.returnedIDs = append(p.returnedIDs, "returned")
	p.acceptReceipt("returned-early.receipt", 2)
	p.reissuePayout(debt, "returned-late", "returned", 0)

	debt = p.addDebt("misdirected", "A")
	first := debt
	first.ExecutingBank = "BANKGB2L"
	misdirected, _ := p.signMessage(first, nil)
	p.runCommand([]int{0}, "bank", "init", "--state", "other-ledger", "--policy", p.running.Manifest.PolicyFile, "--bank", first.ExecutingBank, "--keys", "keys.txt", "--no-earlier-payments")
	p.runCommand([]int{0}, "bank", "refuse", "--state", "other-ledger", "--last-batch", "0", misdirected)
	p.reissuePayout(debt, "misdirected-fresh", "", 0)
	p.runCommand([]int{2}, "bank", "accept", "--state", "other-ledger", "--last-batch", "1", misdirected)

	// The ID of a paid payout's replacement is taken for another bank. Its refusal says nothing about the first payout.
	debt = p.addDebt("paid-here", "A")
	p.reissuePayout(debt, "paid-here", "", 0)
	taken := debt
	taken.RequestID, taken.Replaces, taken.ExecutingBank = "paid-here-2", "paid-here", first.ExecutingBank
	takenReceipt, _ := p.signMessage(taken, nil)
	p.runCommand([]int{0}, "bank", "refuse", "--state", "other-ledger", "--last-batch", "1", takenReceipt)
	p.reissuePayout(debt, "paid-here-3", "paid-here", 2)

	// The first payout's own bank refuses the taken replacement, and with it the family.
	debt = p.addDebt("unpaid-here", "A")
	p.signMessage(debt, nil)
	taken = debt
	taken.RequestID, taken.Replaces, taken.Amount.MinorUnits = "unpaid-here-2", "unpaid-here", debt.Amount.MinorUnits+1
	takenReceipt, _ = p.signMessage(taken, nil)
	p.runCommand([]int{0}, "bank", "refuse", "--state", "ledger", "--last-batch", fmt.Sprint(len(p.listBatches())), takenReceipt)
	p.reissuePayout(debt, "unpaid-here-3", "unpaid-here", 2)
	p.reissuePayout(debt, "unpaid-here-4", "", 0)

	// The taken ID replaces a paid payout of another debt, so the bank neither refuses nor pays it.
	debt = p.addDebt("foreign-family", "A")
	taken = debt
	taken.Replaces = "paid-here"
	takenReceipt, _ = p.signMessage(taken, nil)
	refusal := p.runCommand([]int{1}, "bank", "refuse", "--state", "ledger", "--last-batch", fmt.Sprint(len(p.listBatches())), takenReceipt)
	if !strings.Contains(refusal.Stderr, `"paid-here"`) {
		t.Errorf("the error %q does not name the other debt's payout", refusal.Stderr)
	}
	p.reissuePayout(debt, "foreign-family-fresh", "", 0)
	p.acceptReceipt(takenReceipt, 2)

	// The logged payout lacks the row's replaces, so it is in a family of its own. The bank has paid it.
	debt = p.addDebt("other-family", "A")
	otherFamily, _ := p.signMessage(debt, nil)
	p.acceptReceipt(otherFamily, 0)
	debt.Replaces = "unpaid-first"
	p.callGateway([]int{1}, "cancel", "--expected", p.writePayouts("records.jsonl", debt), debt.RequestID)
	p.writeFile("logged.json", []byte(p.callGateway([]int{2}, "cancel", "--key", debt.KeyID, debt.RequestID).Stdout))
	p.acceptReceipt("logged.json", 0)
	p.requireEachDebtPaidOnce()
}

func (p *platform) refuseReceipt(name string) cluster.Result {
	p.Helper()
	return p.runCommand([]int{0}, "bank", "refuse", "--state", "ledger", "--last-batch", fmt.Sprint(len(p.listBatches())), name)
}

func (p *platform) requireErrorText(result cluster.Result, expected string) {
	p.Helper()
	if !strings.Contains(result.Stderr, expected) {
		p.Fatalf("standard error is %q, expected %q", result.Stderr, expected)
	}
}

// The reissue rules for a family or an ID that has a foreign message.
func checkForeignMessagesLeaveEachDebtPaidOnce(t *testing.T, p *platform) {
	// A thief's replacement pays the payee a part of the debt.
	debt := p.addDebt("underpaid", "A")
	firstReceipt, first := p.signMessage(debt, nil)
	foreign := debt
	foreign.RequestID, foreign.Replaces, foreign.Amount.MinorUnits = "thief-1", debt.RequestID, 400
	foreignReceipt, _ := p.signMessage(foreign, first)
	p.acceptReceipt(foreignReceipt, 0)
	p.partialPaymentCounts = map[string]int{debt.Reference: 1}
	p.requireErrorText(p.acceptReceipt(firstReceipt, 2), `"thief-1"`)
	debt.Amount.MinorUnits -= foreign.Amount.MinorUnits
	p.reissuePayout(debt, "underpaid-remainder", "", 0)

	// A replacement names the paid payout of another debt to the same payee.
	p.reissuePayout(p.addDebt("other-debt", "A"), "other-debt", "", 0)
	debt = p.addDebt("mistyped", "A")
	p.signMessage(debt, nil)
	p.requireErrorText(p.reissuePayout(debt, "mistyped-2", "other-debt", 2), `"other-debt"`)
	p.reissuePayout(debt, "mistyped-3", "mistyped", 0)

	// A backend omits the type of a replacement. The refusal names only its own ID, so the reissue keeps replaces.
	debt = p.addDebt("opaque", "A")
	p.reissuePayout(debt, "opaque", "", 0)
	p.running.Sign(t, client.Request{RequestID: "opaque-2", KeyID: debt.KeyID, Message: fmt.Appendf(nil, `{"account":%q,"replaces":"opaque"}`, payeeAccount)})
	logged := p.writeFile("logged.json", []byte(p.callGateway([]int{2}, "cancel", "--key", debt.KeyID, "opaque-2").Stdout))
	p.requireErrorText(p.refuseReceipt(logged), `"opaque-2" and its replacements are refused`)
	p.reissuePayout(debt, "opaque-3", "opaque", 2)

	// The ID is taken under a key that is not granted to the submitter.
	narrowGateway := httptest.NewServer(gateway.NewHandler(addSubmitter(t, p.running, "narrow", "key-0"), p.running.Token, nil))
	defer narrowGateway.Close()
	debt = p.addDebt("other-key", "A")
	foreign = debt
	foreign.KeyID = "key-1"
	p.signMessage(foreign, nil)
	p.gatewayURL = narrowGateway.URL
	p.requireErrorText(p.callGateway([]int{1}, "cancel", "--expected", p.writePayouts("records.jsonl", debt), debt.RequestID), "granted the logged key")
	p.callGateway([]int{1}, "cancel", "--key", foreign.KeyID, debt.RequestID)
	p.gatewayURL = p.running.Manifest.Gateway.URL
	p.refuseReceipt(p.writeFile("logged.json", []byte(p.callGateway([]int{2}, "cancel", "--key", foreign.KeyID, debt.RequestID).Stdout)))
	p.reissuePayout(debt, "other-key-fresh", "", 0)
	p.requireEachDebtPaidOnce()
}

// A bank recovers with a list of the IDs that it has paid, which hides a replacement's family.
func checkImportOfReplacementIDPaysEachDebtOnce(_ *testing.T, p *platform) {
	unpaid, _ := p.signMessage(p.addDebt("unpaid", "A"), nil)
	debt := p.addDebt("first", "A")
	first, _ := p.signMessage(debt, nil)
	p.reissuePayout(debt, "second", "first", 0)
	p.runCommand([]int{0}, "bank", "init", "--state", "recovered", "--policy", p.running.Manifest.PolicyFile, "--bank", "BANKDEFF", "--keys", "keys.txt",
		"--paid", p.writeFile("paid.txt", []byte("second\nunlogged\n")))
	runRecovered := func(expectedCode int, arguments ...string) cluster.Result {
		return p.runCommand([]int{expectedCode}, slices.Concat([]string{"bank"}, arguments, []string{"--state", "recovered", "--last-batch", "0"})...)
	}
	for _, command := range []string{"accept", "refuse"} {
		p.requireErrorText(runRecovered(1, command, first), `"second" was imported without its message, and may replace "first"`)
	}
	runRecovered(0, "accept", "--no-unknown-replacements", "second.receipt")
	p.requireErrorText(runRecovered(2, "accept", first), `payout "second" of the same family`)
	p.requireErrorText(runRecovered(0, "accept", unpaid), "1 accepted,")
}

// The numbered steps of "A stolen submitter key" in docs/runbook.md.
func TestStolenKeyProcedurePaysEachDebtOnce(t *testing.T) {
	p := startPlatform(t)
	earlier, earlierReceipt := p.signMessage(p.addDebt("before-theft", "A"), nil)
	p.acceptReceipt(earlier, 0)
	theftTime := time.UnixMilli(int64(assert.RequireValue(receipt.ParseRequestEntry(earlierReceipt.Entry)).TimestampMS) + 1)
	paid, _ := p.signMessage(p.addDebt("paid", "Jose\u0301"), nil)
	p.acceptReceipt(paid, 0)
	unpaid, _ := p.signMessage(p.addDebt("unpaid", "A"), nil)
	p.signMessage(p.addDebt("lost-response", "A"), nil)
	p.addDebt("unsent", "A")
	p.signMessage(divertPayout(p.addDebt("taken", "A")), nil)
	takenAndPaid, _ := p.signMessage(divertPayout(p.addDebt("taken-and-paid", "A")), nil)
	p.acceptReceipt(takenAndPaid, 0)
	fetched, _ := p.signMessage(divertPayout(p.addDebt("taken-and-fetched", "A")), nil)
	replacement := divertPayout(p.addDebt("replaced-by-thief", "A"))
	replaced, first := p.signMessage(p.debts[len(p.debts)-1], nil)
	replacement.RequestID, replacement.Replaces = "thief-1", first.RequestID
	thiefReplacement, _ := p.signMessage(replacement, first)
	p.acceptReceipt(thiefReplacement, 0)

	oldSubmitterID := string(assert.RequireValue(receipt.ParseRequestEntry(first.Entry)).SubmitterID)
	applyProposal(t, p.running, createProposal(t, p.running, governance.VoidPayouts(oldSubmitterID, theftTime)), 3)
	nextGateway := httptest.NewServer(gateway.NewHandler(addSubmitter(t, p.running, "next", "key-0"), p.running.Token, nil))
	defer nextGateway.Close()
	p.gatewayURL = nextGateway.URL

	// Steps 1 and 2. The outcome of each payout without a receipt is unknown.
	p.writePayouts("intended.jsonl", p.debts...)
	receiptNames := []string{earlier, paid, unpaid, fetched, replaced}
	output := p.runCommand([]int{2}, append([]string{"reconcile", "--policy", p.running.Manifest.PolicyFile, "--submitter", oldSubmitterID,
		"--expected", "intended.jsonl", "--format", "json"}, receiptNames...)...)
	var report struct{ Differences []reconcile.Difference }
	cluster.RequireNoError(t, json.Unmarshal([]byte(output.Stdout), &report))
	kindsByID := map[string][]string{}
	for _, difference := range report.Differences {
		kindsByID[difference.RequestID] = append(kindsByID[difference.RequestID], difference.Kind)
	}
	var thiefIDs []string
	for requestID, kinds := range kindsByID {
		if slices.Contains(kinds, "unexpected_payout") {
			thiefIDs = append(thiefIDs, requestID)
			if !slices.Contains(kinds, "void_payout") {
				t.Errorf("request %q has the differences %q, expected void_payout beside unexpected_payout", requestID, kinds)
			}
		}
	}
	if kinds := kindsByID["before-theft"]; len(kinds) != 0 {
		t.Errorf("the payout before the theft has the differences %q, expected none", kinds)
	}
	unsettledDebts := p.debts[1:]
	// Step 3. A payout that is listed only as void_payout is the platform's, as after exit code 2.
	exitCodes := map[string]int{}
	for _, debt := range unsettledDebts {
		exitCodes[debt.RequestID] = 2
		if kinds := kindsByID[debt.RequestID]; !slices.Contains(kinds, "void_payout") || slices.Contains(kinds, "different_payout") {
			exitCodes[debt.RequestID] = p.callGateway([]int{0, 2, 3}, "cancel", "--expected", "intended.jsonl", debt.RequestID).ExitCode
		}
		if exitCodes[debt.RequestID] == 3 {
			thiefIDs = append(thiefIDs, debt.RequestID)
		}
	}
	// Step 4.
	slices.Sort(thiefIDs)
	if expected := []string{"taken", "taken-and-fetched", "taken-and-paid", "thief-1"}; !slices.Equal(thiefIDs, expected) {
		t.Errorf("the thief's request IDs are %q, expected %q", thiefIDs, expected)
	}
	// Step 5.
	for _, debt := range unsettledDebts {
		needsFreshID := exitCodes[debt.RequestID] != 2
		if !needsFreshID {
			answer := p.reissuePayout(debt, debt.RequestID+"-2", debt.RequestID, 0, 2)
			needsFreshID = slices.ContainsFunc(thiefIDs, func(thiefID string) bool { return strings.Contains(answer.Stderr, `"`+thiefID+`"`) })
		}
		if needsFreshID {
			p.reissuePayout(debt, debt.RequestID+"-fresh", "", 0)
		}
	}
	p.requireEachDebtPaidOnce()
}
