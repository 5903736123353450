package membership

import (
	"cmp"
	"maps"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/suite"
)

// documentedBank runs the procedures of docs/banks.md. Its fields are the bank's records
// outside the ledger.
type documentedBank struct {
	*paymentSystem
	name, keysFile string
	// history holds the options of the first init that describe earlier payments.
	history []string
	// returnSizes maps the ID of a returned payout to the log size of its return.
	returnSizes map[string]string
	refusedFile string
}

func (b *documentedBank) buildInitArguments(options ...string) []string {
	return append([]string{"bank", "init", "--state", b.ledger, "--policy", b.Manifest.PolicyFile, "--bank", b.name, "--keys", b.keysFile}, options...)
}

func (f *fixture) createDocumentedBank(name, keys string, history ...string) *documentedBank {
	b := &documentedBank{
		paymentSystem: &paymentSystem{fixture: f, ledger: f.allocatePath(name)},
		name:          name, keysFile: f.writeFile("keys", keys), history: history, returnSizes: map[string]string{},
	}
	if strings.Contains(keys, " sole ") {
		f.requireResult(1, "--no-other-banks", b.buildInitArguments(history...)...)
	}
	f.runCommand(append(b.buildInitArguments(history...), "--no-other-banks")...)
	return b
}

func (b *documentedBank) acceptWithKeys(receiptsFile string, expectedCode int, expectedText string) {
	b.t.Helper()
	b.runAndBook(expectedCode, expectedText, "accept", "--keys", b.keysFile, receiptsFile)
}

func (b *documentedBank) replaceKeys(keys string, expectedCode int, expectedText string, options ...string) {
	b.t.Helper()
	cluster.RequireNoError(b.t, os.WriteFile(b.keysFile, []byte(keys), 0o600))
	b.requireResult(expectedCode, expectedText, append([]string{"bank", "set-keys", "--state", b.ledger, "--keys", b.keysFile}, options...)...)
}

func (b *documentedBank) takeBackup() string {
	backup := b.allocatePath("backup")
	cluster.RequireNoError(b.t, os.CopyFS(backup, os.DirFS(b.ledger)))
	cluster.RequireNoError(b.t, os.RemoveAll(filepath.Join(backup, "index")))
	return backup
}

func (b *documentedBank) restoreBackup(backup string) {
	cluster.RequireNoError(b.t, os.RemoveAll(b.ledger))
	cluster.RequireNoError(b.t, os.CopyFS(b.ledger, os.DirFS(backup)))
}

func (b *documentedBank) repeatChanges() {
	b.runCommand("bank", "set-keys", "--state", b.ledger, "--keys", b.keysFile, "--no-other-banks")
	for requestID, logSize := range b.returnSizes {
		b.runCommand("bank", "return", "--state", b.ledger, "--log-size", logSize, requestID)
	}
}

func (b *documentedBank) createSuccessor() {
	cluster.RequireNoError(b.t, os.RemoveAll(b.ledger))
	booked := []string{"--booked", b.writeFile("booked", b.bookedLines), "--last-batch", strconv.Itoa(b.lastBatch)}
	b.requireResult(1, "--paid", b.buildInitArguments(booked...)...)
	booked = append(booked, b.history...)
	b.requireResult(1, "--history-hash is missing", b.buildInitArguments(booked...)...)
	booked = append(booked, "--history-hash", b.historyHash)
	if b.refusedFile != "" {
		b.requireResult(1, "had other refusals", b.buildInitArguments(booked...)...)
		booked = append(booked, "--refused", b.refusedFile)
	}
	b.runCommand(b.buildInitArguments(booked...)...)
	b.repeatChanges()
}

func TestBankProceduresPayEachDebtOnce(t *testing.T) {
	checkBankProcedures(t, false)
}

func TestBankProceduresPayEachPrivateDebtOnce(t *testing.T) {
	suite.RequireFull(t)
	checkBankProcedures(t, true)
}

func checkBankProcedures(t *testing.T, isPrivate bool) {
	cluster.RunInParallel(t)
	const oldName, newName, soleLine = "BANKDEFF", "BANKGB2L", "key-0 debits " + debtorAccount + "\nkey-0 sole "
	const openPeriod = soleLine + "2020-01-01T00:00:00Z"
	soleName := oldName
	f := startFixture(t, 1)
	var allReceipts []byte
	signRow := func(requestID, debt, bankName, replaces string) string {
		row := formatRow(requestID, debt, bankName, replaces)
		if isPrivate {
			// A private payout always names its bank.
			row = formatPrivateRow(requestID, debt, cmp.Or(bankName, soleName), replaces)
		}
		path := f.signRows(f.Endpoint, row, 0, "1 signed")
		allReceipts = append(allReceipts, assert.RequireValue(os.ReadFile(path))...)
		return path
	}

	// Create the ledger, and accept receipts.
	signRow("imported", "imported", "", "")
	oldBank := f.createDocumentedBank(oldName, openPeriod, "--paid", f.writeFile("paid", "imported\n"))
	newBank := f.createDocumentedBank(newName, "key-9", "--no-earlier-payments")
	oldBank.acceptWithKeys(signRow("returned", "returned", "", ""), 0, "1 accepted,")
	backup := oldBank.takeBackup()

	// Refuse a payout.
	misdirected := signRow("misdirected", "misdirected", newName, "")
	newBank.acceptWithKeys(misdirected, 2, "not in this bank's key list")
	newBackup := newBank.takeBackup()
	newBank.runAndBook(0, `"misdirected" and its replacements are refused`, "refuse", misdirected)
	newBank.refusedFile = misdirected
	fresh := signRow("fresh", "misdirected", oldName, "")

	// Move a key.
	moveTime := time.Now().Add(time.Second).Truncate(time.Millisecond).UTC()
	if !isPrivate { // No private payout relies on a sole period.
		oldBank.replaceKeys(openPeriod+" 2021-01-01T00:00:00Z", 1, "cannot end")
	}
	oldBank.replaceKeys(openPeriod+" "+moveTime.Format(time.RFC3339Nano), 0, "1 keys")
	newBank.replaceKeys(soleLine+moveTime.Add(-time.Hour).Format(time.RFC3339Nano), 1, "both banks", "--other-keys", oldBank.keysFile)
	newBank.replaceKeys(soleLine+moveTime.Format(time.RFC3339Nano), 0, "1 keys", "--other-keys", oldBank.keysFile)
	time.Sleep(time.Until(moveTime))
	soleName = newName
	moved := signRow("moved", "moved", "", "")
	soleName = oldName

	// Record a return.
	words := strings.Fields(f.requireResult(0, "at log size", "bank", "return", "--state", oldBank.ledger, "returned"))
	oldBank.returnSizes["returned"] = words[len(words)-1]
	replacement := signRow("replacement", "returned", "", "returned")

	// Recover a ledger from a backup that has the last batch, but neither the move nor the return.
	oldBank.restoreBackup(backup)
	oldBank.acceptWithKeys(moved, 1, "another key list")
	if !isPrivate {
		oldBank.runAndBook(1, "ends the sole period", "accept", moved)
	}
	oldBank.repeatChanges()
	oldBank.acceptWithKeys(replacement, 0, "1 accepted,")
	newBank.acceptWithKeys(moved, 0, "1 accepted,")

	// Recover both without a backup that has the last batch.
	for b, outdated := range map[*documentedBank]string{oldBank: backup, newBank: newBackup} {
		b.restoreBackup(outdated)
		b.repeatChanges()
		b.acceptWithKeys(fresh, 1, "rolled back")
		b.createSuccessor()
		b.acceptWithKeys(f.writeFile("all", string(allReceipts)), 2, "rejected")
		b.restoreBackup(outdated)
		b.repeatChanges()
		b.acceptWithKeys(fresh, 1, "rolled back")
	}

	paymentCounts := map[string]int{"imported": 1, "returned": -1}
	for _, payout := range append(oldBank.payouts, newBank.payouts...) {
		paymentCounts[payout.Reference]++
	}
	if expected := map[string]int{"imported": 1, "returned": 1, "misdirected": 1, "moved": 1}; !maps.Equal(paymentCounts, expected) {
		t.Errorf("payments less returns are %v, expected %v", paymentCounts, expected)
	}
}
