package main

import (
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
