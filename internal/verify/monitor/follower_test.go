package monitor

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/logclient/logtest"
)

// addPages appends full pages of entries of key-1, and returns all the key's
// request IDs, newest first.
func (f *keyFixture) addPages(pageCount int) []string {
	requestIDs := []string{"first", "second", "third"}
	for i := range pageCount * protocol.ChainPageSize {
		requestIDs = append(requestIDs, fmt.Sprint("bulk-", i))
		f.log.AddRequest("key-1", fmt.Sprint("bulk-", i))
	}
	slices.Reverse(requestIDs)
	return requestIDs
}

// runUntil runs a new monitor until a report satisfies isDone.
func (f *keyFixture) runUntil(t *testing.T, config Config, isDone func(*Report) bool) {
	t.Helper()
	m, errDone := newTestMonitor(t, f.Cluster, config), errors.New("done")
	defer m.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := m.Run(ctx, 10*time.Millisecond, func(report *Report) error {
		if isDone(report) {
			return errDone
		}
		return nil
	}); !errors.Is(err, errDone) {
		t.Fatalf("Run returned %v before the expected report", err)
	}
}

func TestFollowsSeveralKeysAndResumes(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		f := newKeyFixture(t)
		config := Config{Keys: f.key, StateDirectory: t.TempDir()}
		f.Serve(protocol.AllParties, f.log.Publish())
		runOnce(t, f.Cluster, config)
		f.checkListed(t, "third", "second", "first")

		f.key.IDs = []string{"key-1", "key-2", "key-1"}
		f.log.AddRequest("key-1", "a")
		f.log.AddCancellation("key-1", "cancelled")
		f.log.AddRequest("key-2", "b")
		f.Serve(protocol.AllParties, f.log.Publish())
		if keys := runOnce(t, f.Cluster, config).Keys; len(keys) != 2 || keys[0].EntryCount != 4 || keys[1].EntryCount != 1 {
			t.Fatalf("got keys %+v, expected 4 entries and 1 entry", keys)
		}
		slices.Sort(f.listed)
		f.checkListed(t, "a", "b")

		// The entries so far were compared with no file. An unknown one outlasts a restart.
		f.key.IDs, f.key.ExpectedIDsFile = []string{"key-1"}, filepath.Join(t.TempDir(), "ids")
		writeFile(t, f.key.ExpectedIDsFile, "a\nthird\nsecond\n")
		checkReport(t, runOnce(t, f.Cluster, config), nil, AlertUnknownPayout)
		f.checkListed(t, "a", "third", "second", "first!")
		checkReport(t, runOnce(t, f.Cluster, config), nil, AlertUnknownPayout)
		writeFile(t, f.key.ExpectedIDsFile, "first\n")
		checkReport(t, runOnce(t, f.Cluster, config), nil)
		f.checkListed(t)
	})
}

func TestReadsLongChainDespiteFalsePageStarts(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		f := newKeyFixture(t)
		expected, view := f.addPages(protocol.MaxChainStarts+3), f.log.Publish()
		for _, handler := range []http.Handler{view, logtest.RewriteBodies(view, "/chain-starts/", func([]byte) []byte {
			return []byte(`{"indexes":[500,0,18446744073709551615]}`)
		})} {
			f.Serve(protocol.AllParties, handler)
			checkReport(t, runOnce(t, f.Cluster, Config{Keys: f.key}), view)
			f.checkListed(t, expected...)
		}
	})
}

func TestLaggingWalkRaisesAlertDetectsForkAndResumes(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		f := newKeyFixture(t)
		expected, view := f.addPages(1), f.log.Publish()
		config := Config{Keys: f.key, StateDirectory: t.TempDir()}
		f.key.MaxLag = time.Nanosecond
		f.Serve(protocol.AllParties, logtest.RoutePrefix(fmt.Sprintf("/chain/%d/", f.indexes[2]), logtest.NewHangingHandler(), view))
		forked := f.NewLog().ExtendTo(90, "b").PublishAs(faultyPair, time.Now())
		f.runUntil(t, config, func(report *Report) bool {
			if report.Key.EntryCount == protocol.ChainPageSize {
				f.Serve(faultyPair, forked)
			}
			return report.HasAlert(AlertKeyLagging) && report.HasAlert(AlertFork)
		})
		f.checkListed(t, expected[:protocol.ChainPageSize]...)

		f.log.AddRequest("key-1", "fourth")
		f.Serve(protocol.AllParties, f.log.Publish())
		checkReport(t, runOnce(t, f.Cluster, config), nil, AlertFork)
		f.checkListed(t, "third", "second", "first", "fourth")
	})
}

func TestEntryInGracePeriodIsPendingAcrossRestart(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		f := newKeyFixture(t)
		config := Config{Keys: f.key, StateDirectory: t.TempDir()}
		f.Serve(protocol.AllParties, f.log.Publish())
		f.key.GracePeriod = time.Since(time.UnixMilli(logtest.TimestampMS)) + time.Hour
		f.key.ExpectedIDsFile = filepath.Join(t.TempDir(), "ids")
		writeFile(t, f.key.ExpectedIDsFile, "second\n")
		f.runUntil(t, config, func(report *Report) bool {
			checkReport(t, report, nil)
			return report.Key.PendingCount == 2
		})
		f.checkListed(t, "second")
		writeFile(t, f.key.ExpectedIDsFile, "first\nthird\n")
		checkReport(t, runOnce(t, f.Cluster, config), nil)
		f.checkListed(t, "third", "first")
	})
}

func TestPendingEntryTakesTheGracePeriodOfTheCurrentRun(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		f := newKeyFixture(t)
		config := Config{Keys: f.key, StateDirectory: t.TempDir()}
		f.Serve(protocol.AllParties, f.log.Publish())
		f.key.GracePeriod = time.Since(time.UnixMilli(logtest.TimestampMS)) + time.Hour
		f.key.ExpectedIDsFile = filepath.Join(t.TempDir(), "ids")
		writeFile(t, f.key.ExpectedIDsFile, "first\nsecond\n")
		f.runUntil(t, config, func(report *Report) bool { return report.Key.PendingCount == 1 })
		f.key.GracePeriod = 0
		f.runUntil(t, config, func(report *Report) bool { return report.HasAlert(AlertUnknownPayout) })
	})
}

func TestUnwritableOutputFailsAndLosesNoEntry(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		f := newKeyFixture(t)
		f.Serve(protocol.AllParties, f.log.Publish())
		reader, writer := io.Pipe()
		reader.Close()
		printer, stateDirectory := &Printer{Output: writer}, t.TempDir()
		for _, keys := range []*KeyConfig{nil, {IDs: f.key.IDs, EmitEntries: printer.PrintEntries}} {
			m := newTestMonitor(t, f.Cluster, Config{Keys: keys, StateDirectory: stateDirectory})
			if err := m.Run(t.Context(), time.Hour, printer.PrintReport); !errors.Is(err, io.ErrClosedPipe) {
				t.Fatalf("got error %v, expected that of the output", err)
			}
			m.Close()
		}
		runOnce(t, f.Cluster, Config{Keys: f.key, StateDirectory: stateDirectory})
		f.checkListed(t, "third", "second", "first")
	})
}

func TestCancellationOverridesExpectedID(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		f := newKeyFixture(t)
		f.log.AddCancellation("key-1", "cancelled")
		f.Serve(protocol.AllParties, f.log.Publish())
		lookup := httptest.NewRecorder()
		f.log.Publish().ServeHTTP(lookup, httptest.NewRequest(http.MethodGet, "/lookup/request/cancelled", nil))
		f.key.ReceiptsFile, f.key.ExpectedIDsFile = filepath.Join(t.TempDir(), "receipts"), filepath.Join(t.TempDir(), "ids")
		writeFile(t, f.key.ReceiptsFile, fmt.Sprintf(`{"request_id":"cancelled",%s`, lookup.Body.Bytes()[1:]))
		writeFile(t, f.key.ExpectedIDsFile, "first\nsecond\nthird\ncancelled\n")
		checkReport(t, runOnce(t, f.Cluster, Config{Keys: f.key}), nil)
		f.log.AddRequest("key-1", "cancelled")
		f.Serve(protocol.AllParties, f.log.Publish())
		checkReport(t, runOnce(t, f.Cluster, Config{Keys: f.key}), nil, AlertUnknownPayout)
	})
}
