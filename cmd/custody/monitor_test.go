package main

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/logclient/logtest"
	"github.com/purlane/custody/test/assert"
)

func TestLogCommandExitCodes(t *testing.T) {
	cluster, directory := logtest.NewCluster(t), t.TempDir()
	writeInput := func(name string, content []byte) string {
		path := filepath.Join(directory, name)
		if err := os.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	policy, state := "--policy="+writeInput("policy.txt", cluster.PolicyText), filepath.Join(directory, "state")
	checkExitCode := func(expected int, arguments ...string) {
		t.Helper()
		if actual := runCommand(append(arguments, policy)); actual != expected {
			t.Fatalf("custody %v: got exit code %d, expected %d", arguments, actual, expected)
		}
	}
	checkExitCode(1, "monitor", "--state", state, "--once")
	checkExitCode(1, "audit")

	view, faultyParties := cluster.NewLog().ExtendTo(100, "a").Publish(), protocol.NewPartySet(7)
	cluster.Serve(protocol.AllParties, view)
	cluster.Serve(protocol.NewPartySet(6, 7), logtest.NewStatusHandler(http.StatusBadGateway))
	receipts := writeInput("receipts.jsonl", view.CreateReceipt(99).AppendJSON(nil))
	checkExitCode(0, "verify", receipts)
	checkExitCode(1, "verify", writeInput("empty.jsonl", nil))
	checkExitCode(0, "audit")
	checkExitCode(0, "monitor", "--state", state, "--once", "--key", "key-0")
	checkExitCode(1, "monitor", "--state", state, "--once", "--key", "key-0", "--receipts", receipts, "--receipts-only")

	cluster.Serve(faultyParties, cluster.NewLog().ExtendTo(90, "b").PublishAs(faultyParties, time.Now()))
	checkExitCode(3, "monitor", "--state", state, "--once")
	paths, err := filepath.Glob(filepath.Join(state, "evidence-*.json"))
	if err != nil || len(paths) != 1 {
		t.Fatalf("got evidence files %v and error %v, expected one file", paths, err)
	}
	checkExitCode(0, "evidence", paths[0])
	checkExitCode(1, "evidence", filepath.Join(state, "monitor.json"))
}

func TestOwnPayoutWithDecomposedAccentIsKnown(t *testing.T) {
	f, directory := newMonitorFixture(t), t.TempDir()
	f.log = f.NewLog()
	message := `{"amount":"10.00","beneficiary":"Cafe` + "\u0301" + `","currency":"EUR","key_id":"key-1","reference":"","request_id":"pay-1","type":"custody/payout/v1"}`
	index := f.log.AddMessage("key-1", "pay-1", []byte(message))
	view := f.log.Publish()
	f.Serve(protocol.AllParties, view)
	receiptsFile, payoutsFile := filepath.Join(directory, "receipts.jsonl"), filepath.Join(directory, "payouts.csv")
	assert.RequireNoError(t, os.WriteFile(receiptsFile, view.CreateReceipt(index).AppendJSON(nil), 0o600))
	for beneficiary, expectedExitCode := range map[string]int{"Cafe\u0301": 0, "Cafe": 1} {
		assert.RequireNoError(t, os.WriteFile(payoutsFile, []byte("request_id,key_id,amount,currency,beneficiary,reference\npay-1,key-1,10.00,EUR,"+beneficiary+",\n"), 0o600))
		f.stateDirectory = t.TempDir()
		f.requireExitCode(expectedExitCode, "--key", "key-1", "--receipts", receiptsFile, "--expected", payoutsFile)
	}
}

func TestLateReceiptIsNormalizedWithoutAPayoutFile(t *testing.T) {
	f, directory := newMonitorFixture(t), t.TempDir()
	f.log = f.NewLog()
	message := []byte(`{"amount":"10.00","beneficiary":"Cafe` + "\u0301" + `","currency":"EUR","key_id":"key-1","reference":"","request_id":"pay-1","type":"custody/payout/v1"}`)
	index := f.log.AddMessage("key-1", "pay-1", message)
	view := f.log.Publish()
	f.Serve(protocol.AllParties, view)
	receiptsFile, payoutsFile := filepath.Join(directory, "receipts.jsonl"), filepath.Join(directory, "payouts.jsonl")
	assert.RequireNoError(t, os.WriteFile(payoutsFile, message, 0o600))
	assert.RequireNoError(t, os.WriteFile(receiptsFile, nil, 0o600))
	f.requireExitCode(1, "--key", "key-1", "--receipts", receiptsFile, "--expected", payoutsFile)
	assert.RequireNoError(t, os.WriteFile(receiptsFile, view.CreateReceipt(index).AppendJSON(nil), 0o600))
	f.requireExitCode(0, "--key", "key-1", "--receipts", receiptsFile, "--receipts-only")
}

func TestListsFailUnderAnOldCheckpoint(t *testing.T) {
	f := newMonitorFixture(t)
	for age, expected := range map[time.Duration]int{0: 0, time.Hour: 1} {
		f.Serve(protocol.AllParties, f.log.PublishAs(logtest.Quorum, time.Now().Add(-age)))
		for _, command := range []string{"keys", "governance"} {
			for _, options := range [][]string{nil, {"--json"}} {
				if actual := runCommand(append([]string{command, "list", "--policy", f.policyFile}, options...)); actual != expected {
					t.Errorf("%s list %v with a checkpoint of age %v: got exit code %d, expected %d", command, options, age, actual, expected)
				}
			}
		}
	}
}

func TestAuditFailsIfItsSummaryCannotBeWritten(t *testing.T) {
	f, stdout := newMonitorFixture(t), os.Stdout
	readOnly := assert.RequireValue(os.Open(os.DevNull))
	defer readOnly.Close()
	os.Stdout = readOnly
	exitCode := runCommand([]string{"audit", "--policy", f.policyFile})
	os.Stdout = stdout
	if exitCode != 1 {
		t.Errorf("got exit code %d, expected 1", exitCode)
	}
}
