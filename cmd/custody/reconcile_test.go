package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/logclient/logtest"
	"github.com/purlane/custody/test/assert"
)

// readerFixture runs the commands that compare a log with a user's files.
type readerFixture struct {
	*logtest.Cluster
	t   *testing.T
	log *logtest.Log
}

func newReaderFixture(t *testing.T) *readerFixture {
	cluster := logtest.NewCluster(t)
	return &readerFixture{cluster, t, cluster.NewLog()}
}

func (f *readerFixture) writeInput(name, content string) string {
	path := filepath.Join(f.t.TempDir(), name)
	assert.RequireNoError(f.t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// publishReceipts returns a file with the receipts of the entries at indexes.
func (f *readerFixture) publishReceipts(indexes ...uint64) string {
	view := f.log.Publish()
	f.Serve(protocol.AllParties, view)
	var lines []byte
	for _, index := range indexes {
		lines = append(view.CreateReceipt(index).AppendJSON(lines), '\n')
	}
	return f.writeInput("receipts.jsonl", string(lines))
}

func (f *readerFixture) checkExitCodes(reconcileCode, monitorCode int, receiptsFile string, options ...string) {
	f.t.Helper()
	options = append(options, "--key=key-1", "--policy="+f.writeInput("policy.txt", string(f.PolicyText)))
	if actual := runCommand(slices.Concat([]string{"reconcile", receiptsFile}, options)); actual != reconcileCode {
		f.t.Errorf("reconcile %q: got exit code %d, expected %d", options, actual, reconcileCode)
	}
	if actual := runCommand(slices.Concat([]string{"monitor", "--once", "--state", f.t.TempDir(), "--receipts", receiptsFile}, options)); actual != monitorCode {
		f.t.Errorf("monitor %q: got exit code %d, expected %d", options, actual, monitorCode)
	}
}

func TestReceiptsAloneSufficeOnlyOnRequest(t *testing.T) {
	f := newReaderFixture(t)
	index := f.log.AddRequest("key-1", "stolen")
	receiptsFile := f.publishReceipts(index)
	f.checkExitCodes(1, 1, receiptsFile)
	f.checkExitCodes(0, 0, receiptsFile, "--receipts-only")
	f.checkExitCodes(1, 1, receiptsFile, "--receipts-only", "--expected", receiptsFile)

	f.log.AddEntries(f.ApproveProposal(governance.VoidPayouts(logtest.SubmitterID, time.UnixMilli(logtest.TimestampMS)))...)
	f.checkExitCodes(2, 0, f.publishReceipts(index), "--receipts-only")
}

// addPayout logs a payout of EUR 10 without a reference.
func (f *readerFixture) addPayout(requestID string) uint64 {
	return f.log.AddMessage("key-1", requestID, fmt.Appendf(nil,
		`{"amount":"10.00","beneficiary":"B","currency":"EUR","key_id":"key-1","reference":"","request_id":%q,"type":"custody/payout/v1"}`, requestID))
}

func TestExportIsComparedTogetherWithItsCorrection(t *testing.T) {
	f := newReaderFixture(t)
	receiptsFile := f.publishReceipts(f.addPayout("exported"), f.addPayout("corrected"), f.addPayout("recorded"))
	options := []string{
		"--profile", f.writeInput("profile.toml", "version = 1\n[fields]\nrequest_id = '{No}'\nkey_id = 'key-1'\namount = '{Total}'\ncurrency = 'EUR'\nbeneficiary = '{Payee}'\n"),
		"--expected", f.writeInput("export.csv", "No,Payee,Total\nexported,B,10.00\n"),
		"--expected", f.writeInput("correction.csv", expectedHeader+"corrected,key-1,10.00,EUR,B,\n"),
	}
	f.checkExitCodes(2, 1, receiptsFile, options...)
	options = append(options, "--expected", f.writeInput("records.jsonl", `{"request_id":"recorded","key_id":"key-1","amount":"10.00","currency":"EUR","beneficiary":"B"}`))
	f.checkExitCodes(0, 0, receiptsFile, options...)
	f.checkExitCodes(1, 1, receiptsFile, append(options, "--expected", f.writeInput("conflict.csv", expectedHeader+"exported,key-1,20.00,EUR,B,\n"))...)
}

func TestRefusedRowMattersOnlyIfItsIDIsLogged(t *testing.T) {
	const header, refused = "request_id,key_id,amount,currency,beneficiary,reference,account\n", "refused,key-1,10.00,EUR,B,,DE89370400440532013001\n"
	f := newReaderFixture(t)
	paidIndex, records := f.addPayout("paid"), f.writeInput("records.csv", header+"paid,key-1,10.00,EUR,B,,\n"+refused)
	f.checkExitCodes(0, 0, f.publishReceipts(paidIndex), "--expected", records)
	assert.RequireValue((&cancelCommand{Expected: records, RequestID: "paid"}).buildRequest(t.Context()))
	_, err := (&cancelCommand{Expected: records, RequestID: "refused"}).buildRequest(t.Context())
	assert.CheckErrorText(t, err, "nothing is decided")

	receiptsFile := f.publishReceipts(paidIndex, f.addPayout("refused"))
	f.checkExitCodes(2, 1, receiptsFile, "--expected", records)
	monitorOptions := []string{"monitor", "--once", "--key=key-1", "--state", t.TempDir(), "--policy", f.writeInput("policy.txt", string(f.PolicyText)), "--receipts", receiptsFile}
	if code := runCommand(append(monitorOptions, "--expected", records, "--expected-ids", f.writeInput("ids", "refused\n"))); code != 1 {
		t.Errorf("got exit code %d for a listed ID whose row is invalid, expected 1", code)
	}
	f.checkExitCodes(0, 0, receiptsFile, "--expected", records, "--expected", f.writeInput("corrected.csv", header+"refused,key-1,10.00,EUR,B,,\n"))
}
