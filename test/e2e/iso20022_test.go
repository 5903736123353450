package e2e

import (
	"bytes"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/purlane/custody/internal/iso20022/isotest"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

// checkInitiationGoesThroughClusterAndLedger signs a pain.001 file, exports its batch, and replaces a payout that a pacs.004 file returns.
func checkInitiationGoesThroughClusterAndLedger(t *testing.T, p *platform) {
	p.runCommand([]int{0}, "bank", "set-keys", "--state", "ledger", "--keys", p.writeFile("keys.txt", []byte("key-0\nkey-1 debits "+isotest.DebtorIBAN+"\n")))
	input := p.writeFile("run.xml", []byte(isotest.FormatInitiation("1012.50", isotest.FormatTransfer("run-1", "12.50"), isotest.FormatTransfer("run-2", "1000"))))
	p.callGateway([]int{0}, "sign", "--key", "key-1", "--out", "run.receipts", input)
	p.acceptReceipt("run.receipts", 0)
	p.runCommand([]int{0}, "reconcile", "--policy", p.running.Manifest.PolicyFile, "--key", "key-1", "--expected", input, "--expected-key", "key-1", "run.receipts")

	exported := p.runCommand([]int{0}, "bank", "export", "--state", "ledger", "--batch", "1").Stdout
	isotest.CheckSchema(t, "pain.001.001.09", []byte(exported))
	listRecords := func(name string) string {
		return p.runCommand([]int{0}, "sign", "--dry-run", "--key", "key-1", name).Stdout
	}
	batch := assert.RequireValue(os.ReadFile(filepath.Join(p.directory, "ledger", "batches", "1.jsonl")))
	if before, after := listRecords(input), listRecords(p.writeFile("exported.xml", []byte(exported))); before != after || before != string(batch) {
		t.Fatalf("the input has\n%sthe batch\n%sand the export\n%s", before, batch, after)
	}

	returnFile := func(expectedCode int, amount string) string {
		name := p.writeFile("returns.xml", []byte(isotest.FormatReturns(isotest.FormatReturn("", "run-1", amount))))
		result := p.runCommand([]int{expectedCode}, "bank", "return", "--state", "ledger", "--last-batch", strconv.Itoa(len(p.listBatches())), "--file", name)
		return result.Stdout + result.Stderr
	}
	first, _, _ := bytes.Cut(batch, []byte("\n"))
	replacePayout := func(requestID string, expectedCode int) {
		replacement := assert.RequireValue(receipt.ParseRecord(first))
		replacement.RequestID, replacement.Replaces = requestID, "run-1"
		name := p.writeFile(requestID+".jsonl", append(assert.RequireValue(replacement.BuildRecord()), '\n'))
		p.callGateway([]int{0}, "sign", "--out", requestID+".receipt", name)
		p.acceptReceipt(requestID+".receipt", expectedCode)
	}
	if output := returnFile(1, "12.00"); !strings.Contains(output, "whole payout") {
		t.Errorf("a partial return gives %q", output)
	}
	replacePayout("too-early", 2)
	// The ledger may be an old backup, which lacks the payout that a return without the InstrId means.
	unproven := []string{"bank", "return", "--state", "ledger", "--file", p.writeFile("unproven.xml", []byte(isotest.FormatReturns(isotest.FormatReturn("", "run-1", "12.50"))))}
	p.requireErrorText(p.runCommand([]int{1}, unproven...), "pass the payment system's --last-batch")
	p.requireErrorText(p.runCommand([]int{1}, append(unproven, "--last-batch", "2", "--history-hash", strings.Repeat("0", 64))...), "rolled back")
	// The payment system's stand-in adds no hash to a number with a leading zero.
	p.requireErrorText(p.runCommand([]int{1}, append(unproven, "--last-batch", "01", "--history-hash", strings.Repeat("0", 64))...), "another history hash")
	returnFile(0, "12.50")
	replacePayout("again", 0)
	// The replacement has the same end_to_end_id, so the old file must not return it too.
	if output := returnFile(1, "12.50"); !strings.Contains(output, "ambiguous") {
		t.Errorf("the old return gives %q", output)
	}
	replacePayout("third", 2)
}
