package monitor

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/logclient/logtest"
	"github.com/purlane/custody/receipt"
)

// keyFixture has three entries of key-1 among others.
type keyFixture struct {
	*logtest.Cluster
	log     *logtest.Log
	indexes []uint64
	key     *KeyConfig
	listed  []string // request IDs, with the suffix "!" if unknown
}

func newKeyFixture(t *testing.T) *keyFixture {
	f := &keyFixture{Cluster: logtest.NewMemoryCluster(t)}
	f.log = f.NewLog()
	f.key = &KeyConfig{IDs: []string{"key-1"}, MaxLag: time.Hour, EmitEntries: func(entries []*KeyEntry) error {
		for _, entry := range entries {
			f.listed = append(f.listed, entry.RequestID+map[bool]string{true: "!"}[entry.IsUnknown])
		}
		return nil
	}}
	for _, requestID := range []string{"first", "second", "third"} {
		f.indexes = append(f.indexes, f.log.AddRequest("key-1", requestID))
		for i := range 100 {
			f.log.AddRequest("key-0", fmt.Sprint(requestID, i))
		}
	}
	return f
}

func (f *keyFixture) checkListed(t *testing.T, expected ...string) {
	t.Helper()
	if !slices.Equal(f.listed, expected) {
		t.Fatalf("listed %q, expected %q", f.listed, expected)
	}
	f.listed = nil
}

func writeFile(t *testing.T, path, content string) {
	t.Helper()
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
}

func TestListsEachEntryOfKeyOnceWithoutTiles(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		f := newKeyFixture(t)
		m := newTestMonitor(t, f.Cluster, Config{Keys: f.key})
		publishAndPoll := func() *Report {
			view := f.log.Publish()
			f.Serve(protocol.AllParties, logtest.RoutePrefix("/tile/", http.NotFoundHandler(), view))
			report := runPass(t, m)
			checkReport(t, report, view)
			return report
		}
		publishAndPoll()
		f.checkListed(t, "third", "second", "first")
		publishAndPoll()
		f.checkListed(t)
		f.log.AddRequest("key-1", "fourth")
		if key := publishAndPoll().Key; key.EntryCount != 4 || key.CompleteSize != f.log.GetSize() {
			t.Fatalf("got %+v, expected 4 entries below size %d", key, f.log.GetSize())
		}
		f.checkListed(t, "fourth")

		f.key.IDs = []string{"key-2"}
		checkReport(t, runOnce(t, f.Cluster, Config{Keys: f.key}), nil)
		f.checkListed(t)
		f.key.IDs = []string{"no-such-key"}
		checkReport(t, runOnce(t, f.Cluster, Config{Keys: f.key}), nil, AlertUnverified)
	})
}

func TestByzantinePartiesCannotHideOrForgeEntry(t *testing.T) {
	t.Parallel()
	logtest.Simulate(t, func(t *testing.T) {
		f := newKeyFixture(t)
		stale := f.log.Publish()
		f.log.AddRequest("key-1", "fourth")
		view, omitting, otherKey := f.log.Publish(), f.log.Publish(), f.log.Publish()
		omitting.Keys["key-1"] = stale.Keys["key-1"]
		otherKey.Keys["key-1"] = view.Keys["key-0"]
		for name, test := range map[string]struct {
			handler  http.Handler
			expected []AlertKind
		}{
			"old head under the new checkpoint": {omitting, []AlertKind{AlertOmittedEntry}},
			"lagging":                           {stale, nil},
			"head of another key":               {otherKey, []AlertKind{AlertOmittedEntry}},
			"altered entries":                   {logtest.RewriteBodies(view, "/chain/", logtest.FlipLastBit), nil},
			"key denied":                        {logtest.RoutePrefix("/heads/", http.NotFoundHandler(), view), nil},
		} {
			t.Log(name)
			f.Serve(logtest.Quorum, view)
			f.Serve(faultyPair, test.handler)
			report := runOnce(t, f.Cluster, Config{Keys: f.key})
			checkReport(t, report, view, test.expected...)
			f.checkListed(t, "fourth", "third", "second", "first")
			if test.expected != nil && !strings.Contains(report.Alerts[0].Detail, "[party-6 party-7]") {
				t.Fatalf("got %q, expected it to name parties 6 and 7", report.Alerts[0].Detail)
			}
		}

		// Two answers alone may both be false, so only a scan can find the head.
		withoutHeads := logtest.RoutePrefix("/heads/", http.NotFoundHandler(), view)
		f.Serve(logtest.Quorum, withoutHeads)
		f.Serve(faultyPair, omitting)
		checkReport(t, runOnce(t, f.Cluster, Config{Keys: f.key}), view)
		f.checkListed(t, "fourth", "third", "second", "first")
		f.Serve(logtest.Quorum, logtest.RoutePrefix("/tile/", http.NotFoundHandler(), withoutHeads))
		f.Serve(faultyPair, logtest.RoutePrefix("/tile/", http.NotFoundHandler(), omitting))
		checkReport(t, runOnce(t, f.Cluster, Config{Keys: f.key}), view, AlertUnverified)
	})
}

func TestReportsUnknownPayoutsUntilFilesListThem(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		f := newKeyFixture(t)
		view := f.log.Publish()
		f.Serve(protocol.AllParties, view)
		f.key.ReceiptsFile, f.key.ExpectedIDsFile = filepath.Join(t.TempDir(), "receipts"), filepath.Join(t.TempDir(), "ids")
		receipts := string(view.CreateReceipt(f.indexes[0]).AppendJSON(nil)) + "\n"
		writeFile(t, f.key.ReceiptsFile, receipts)
		writeFile(t, f.key.ExpectedIDsFile, "\ufeffthird\r\n\r\nfirst\n")
		m := newTestMonitor(t, f.Cluster, Config{Keys: f.key})
		checkReport(t, runPass(t, m), view, AlertUnknownPayout)
		f.checkListed(t, "third", "second!", "first")
		checkReport(t, runPass(t, m), view, AlertUnknownPayout)

		// A receipt that is still being written does not stop a running monitor.
		second := string(view.CreateReceipt(f.indexes[1]).AppendJSON(nil))
		writeFile(t, f.key.ReceiptsFile, receipts+second[:100])
		checkReport(t, runPass(t, m), view, AlertUnknownPayout)
		// Fetching the receipt of a payout that was not intended does not clear the alert.
		writeFile(t, f.key.ReceiptsFile, receipts+second)
		checkReport(t, runPass(t, m), view, AlertUnknownPayout)
		writeFile(t, f.key.ExpectedIDsFile, "first\nsecond\nthird\n")
		checkReport(t, runPass(t, m), view)

		writeFile(t, f.key.ReceiptsFile, receipts+strings.Replace(second, "second", "forged", 1))
		report := runOnce(t, f.Cluster, Config{Keys: f.key})
		checkReport(t, report, view, AlertUnverified)
		if !strings.Contains(report.Alerts[0].Detail, "line 2") {
			t.Fatalf("got %q, expected it to name line 2", report.Alerts[0].Detail)
		}
	})
}

func TestReceiptMustHaveTheExpectedMessage(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		f := newKeyFixture(t)
		view := f.log.Publish()
		f.Serve(protocol.AllParties, view)
		f.key.ReceiptsFile, f.key.ExpectedFiles = filepath.Join(t.TempDir(), "receipts"), []string{filepath.Join(t.TempDir(), "payouts")}
		f.key.ReadExpected = func(_ context.Context, input io.Reader, visit RowVisitor) error {
			text, err := io.ReadAll(input)
			for message := range strings.SplitSeq(string(text), ",") {
				visit(strings.Fields(message)[1], sha256.Sum256([]byte(message)), RowDetails{})
			}
			return err
		}
		var receipts []byte
		for _, index := range f.indexes {
			receipts = append(view.CreateReceipt(index).AppendJSON(receipts), '\n')
		}
		writeFile(t, f.key.ReceiptsFile, string(receipts))
		writeFile(t, f.key.ExpectedFiles[0], "pay first,refund second")
		m := newTestMonitor(t, f.Cluster, Config{Keys: f.key})
		checkReport(t, runPass(t, m), view, AlertUnknownPayout)
		f.checkListed(t, "third!", "second!", "first")
		writeFile(t, f.key.ExpectedFiles[0], "pay first,pay second,pay third")
		checkReport(t, runPass(t, m), view)
	})
}

func TestDetectsEntryThatChainSkips(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		f := newKeyFixture(t)
		f.Serve(protocol.AllParties, f.log.Publish())
		running := newTestMonitor(t, f.Cluster, Config{Keys: new(*f.key)})
		runPass(t, running)
		f.log.AddRequest("key-1", "fourth", func(entry *receipt.RequestEntry) { entry.PreviousIndex = f.indexes[1] })
		view := f.log.Publish()
		f.Serve(protocol.AllParties, view)
		checkReport(t, runPass(t, running), view, AlertOmittedEntry)

		f.key.ReceiptsFile = filepath.Join(t.TempDir(), "receipts")
		writeFile(t, f.key.ReceiptsFile, string(view.CreateReceipt(f.indexes[2]).AppendJSON(nil)))
		checkReport(t, runOnce(t, f.Cluster, Config{Keys: f.key}), view, AlertOmittedEntry, AlertUnknownPayout)
	})
}
