package monitor

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/logclient/logtest"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

// setUpFiles serves the log, and writes the receipts of the three entries and a payout file
// in which "second" has another message. The payout file is invalid if it lacks that ID.
func (f *keyFixture) setUpFiles(t *testing.T) (payoutsFile string) {
	view, directory := f.log.Publish(), t.TempDir()
	f.Serve(protocol.AllParties, view)
	var receipts []byte
	for _, index := range f.indexes {
		receipts = append(view.CreateReceipt(index).AppendJSON(receipts), '\n')
	}
	f.key.ReceiptsFile, payoutsFile = filepath.Join(directory, "receipts"), filepath.Join(directory, "payouts")
	writeFile(t, f.key.ReceiptsFile, string(receipts))
	writeFile(t, payoutsFile, "pay first,refund second,pay third")
	f.key.ReadExpected = func(_ context.Context, input io.Reader, visit RowVisitor) error {
		text, err := io.ReadAll(input)
		if err != nil || !strings.Contains(string(text), "second") {
			return errors.Join(err, errors.New("invalid row"))
		}
		for message := range strings.SplitSeq(string(text), ",") {
			visit(strings.Fields(message)[1], sha256.Sum256([]byte(message)), RowDetails{})
		}
		return nil
	}
	return payoutsFile
}

// readMessageLines reads a payout file with one message a line, which may be empty.
func readMessageLines(_ context.Context, input io.Reader, visit RowVisitor) error {
	for message := range strings.Lines(string(assert.RequireValue(io.ReadAll(input)))) {
		visit(strings.Fields(message)[1], sha256.Sum256([]byte(strings.TrimSpace(message))), RowDetails{})
	}
	return nil
}

func TestPendingEntryIsNotMatchedBeforeFilesAreRead(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		f := newKeyFixture(t)
		f.key.ExpectedFiles = []string{f.setUpFiles(t)}
		f.key.GracePeriod = time.Since(time.UnixMilli(logtest.TimestampMS)) + time.Hour
		config := Config{Keys: f.key, StateDirectory: t.TempDir()}
		f.runUntil(t, config, func(report *Report) bool { return report.Key.PendingCount == 1 })
		f.checkListed(t, "third", "first")

		writeFile(t, f.key.ExpectedFiles[0], "pay first")
		report := runOnce(t, f.Cluster, config)
		checkReport(t, report, nil, AlertUnverified)
		f.checkListed(t)
		if report.Key.PendingCount != 1 {
			t.Errorf("got %+v, expected that the entry is still pending", report.Key)
		}
	})
}

func TestStricterRuleComparesEarlierEntries(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		f := newKeyFixture(t)
		payoutsFile, idsFile := f.setUpFiles(t), filepath.Join(t.TempDir(), "ids")
		writeFile(t, idsFile, "second\nthird\n")
		config := Config{Keys: f.key, StateDirectory: t.TempDir()}
		for _, step := range []struct {
			idsFile, payoutsFile string
			expectedEntries      []string
			expectedAlerts       []AlertKind
		}{
			{"", "", []string{"third", "second", "first"}, nil},
			{idsFile, "", []string{"third", "second", "first!"}, []AlertKind{AlertUnknownPayout}},
			{"", payoutsFile, []string{"third", "second!", "first"}, []AlertKind{AlertUnknownPayout}},
			{"", payoutsFile, nil, []AlertKind{AlertUnknownPayout}},
			// A weaker rule keeps the alert, but may accept new entries, so the stricter one must compare again.
			{"", "", nil, []AlertKind{AlertUnknownPayout}},
			{"", payoutsFile, []string{"third", "second!", "first"}, []AlertKind{AlertUnknownPayout}},
		} {
			f.key.ExpectedIDsFile, f.key.ExpectedFiles = step.idsFile, strings.Fields(step.payoutsFile)
			checkReport(t, runOnce(t, f.Cluster, config), nil, step.expectedAlerts...)
			f.checkListed(t, step.expectedEntries...)
		}
	})
}

func TestUnchangedFileIsReadAgainAfterError(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		f := newKeyFixture(t)
		f.key.ExpectedFiles = []string{f.setUpFiles(t)}
		var hasFailed atomic.Bool
		readExpected := f.key.ReadExpected
		f.key.ReadExpected = func(ctx context.Context, input io.Reader, visit RowVisitor) error {
			if !hasFailed.Swap(true) {
				return syscall.ENOSPC
			}
			return readExpected(ctx, input, visit)
		}
		f.runUntil(t, Config{Keys: f.key}, func(report *Report) bool {
			return report.HasAlert(AlertUnknownPayout) && !report.HasAlert(AlertUnverified)
		})
	})
}

func TestInvalidLineNeitherHidesATheftNorMakesOwnPayoutUnknown(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		f := newKeyFixture(t)
		f.Serve(protocol.AllParties, f.log.Publish())
		f.key.ExpectedIDsFile = filepath.Join(t.TempDir(), "ids")
		writeFile(t, f.key.ExpectedIDsFile, "first\nsecond\nearlier\n")
		m := newTestMonitor(t, f.Cluster, Config{Keys: f.key})
		checkReport(t, runPass(t, m), nil, AlertUnknownPayout)
		f.checkListed(t, "third!", "second", "first")

		writeFile(t, f.key.ExpectedIDsFile, "earl\x01er\nthird\nlater\n")
		checkReport(t, runPass(t, m), nil, AlertUnverified)
		for _, requestID := range []string{"earlier", "later", "stolen"} {
			f.log.AddRequest("key-1", requestID)
		}
		f.Serve(protocol.AllParties, f.log.Publish())
		checkReport(t, runPass(t, m), nil, AlertUnverified, AlertUnknownPayout)
		f.checkListed(t, "stolen!", "later", "earlier")
	})
}

func TestInvalidLineAtTheStartHidesNoTheft(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		f := newKeyFixture(t)
		f.Serve(protocol.AllParties, f.log.Publish())
		f.key.ExpectedIDsFile = filepath.Join(t.TempDir(), "ids")
		writeFile(t, f.key.ExpectedIDsFile, "first\nearl\x01er\nthird\n")
		checkReport(t, runOnce(t, f.Cluster, Config{Keys: f.key}), nil, AlertUnverified, AlertUnknownPayout)
		f.checkListed(t, "third", "second!", "first")
	})
}

// With both files a row takes precedence over an ID, also if it is read after that ID.
func TestListedIDWaitsForItsRow(t *testing.T) {
	for name, test := range map[string]struct {
		rows        string
		gracePeriod time.Duration
	}{
		"invalid payout file": {"pay first", 0},
		"row after its ID":    {"pay first,refund second,pay third", time.Since(time.UnixMilli(logtest.TimestampMS)) + time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			logtest.Simulate(t, func(t *testing.T) {
				f := newKeyFixture(t)
				f.key.ExpectedFiles, f.key.ExpectedIDsFile, f.key.GracePeriod = []string{f.setUpFiles(t)}, filepath.Join(t.TempDir(), "ids"), test.gracePeriod
				writeFile(t, f.key.ExpectedIDsFile, "taken\nwithout-row\n")
				follower := newTestMonitor(t, f.Cluster, Config{Keys: f.key}).follower
				follower.reloadFiles(t.Context())
				writeFile(t, f.key.ExpectedFiles[0], test.rows)
				follower.reloadFiles(t.Context())
				loggedAt := time.UnixMilli(logtest.TimestampMS)
				follower.matchNewEntries([]*KeyEntry{{KeyID: "key-1", RequestID: "taken", Time: loggedAt}, {KeyID: "key-1", RequestID: "without-row", Time: loggedAt}})
				f.checkListed(t)
				if isWaiting := follower.hasPendingEntries(); isWaiting != (test.gracePeriod > 0) {
					t.Errorf("hasPendingEntries is %t, expected that a single pass waits only for the grace period", isWaiting)
				}

				writeFile(t, f.key.ExpectedFiles[0], "refund second,pay taken")
				for i := range follower.state.Pending {
					follower.state.Pending[i].Deadline = loggedAt
				}
				follower.reloadFiles(t.Context())
				f.checkListed(t, "taken!", "without-row")
			})
		})
	}
}

func TestListedIDClearsNoPayoutThatItsRowHasContradicted(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		for _, gracePeriod := range []time.Duration{0, time.Since(time.UnixMilli(logtest.TimestampMS)) + time.Hour} {
			f := newKeyFixture(t)
			f.key.ExpectedFiles, f.key.ExpectedIDsFile, f.key.GracePeriod = []string{f.setUpFiles(t)}, filepath.Join(t.TempDir(), "ids"), gracePeriod
			f.key.ReadExpected = readMessageLines
			writeFile(t, f.key.ExpectedIDsFile, "second\n")
			writeFile(t, f.key.ExpectedFiles[0], "pay first\nrefund second\npay third\n")
			config := Config{Keys: f.key, StateDirectory: t.TempDir()}
			f.runUntil(t, config, func(report *Report) bool { return report.Key.PendingCount+report.Key.UnknownCount == 1 })

			writeFile(t, f.key.ExpectedFiles[0], "")
			m := newTestMonitor(t, f.Cluster, config)
			for i := range m.follower.state.Pending {
				m.follower.state.Pending[i].Deadline = time.Time{}
			}
			checkReport(t, runPass(t, m), nil, AlertUnknownPayout)
			writeFile(t, f.key.ExpectedFiles[0], "pay second\n")
			checkReport(t, runPass(t, m), nil)
			m.Close()
		}
	})
}

func TestPayoutKnownByItsIDIsComparedWithALaterRow(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		// The ID makes the new entry known, or clears its alert.
		for firstIDs, firstAlerts := range map[string][]AlertKind{"first\nsecond\nthird\n": nil, "first\nthird\n": {AlertUnknownPayout}} {
			f := newKeyFixture(t)
			f.key.ExpectedFiles, f.key.ExpectedIDsFile = []string{f.setUpFiles(t)}, filepath.Join(t.TempDir(), "ids")
			f.key.ReadExpected = readMessageLines
			config := Config{Keys: f.key, StateDirectory: t.TempDir()}
			for _, step := range []struct {
				ids, rows      string
				expectedAlerts []AlertKind
			}{
				{firstIDs, "", firstAlerts},
				{"second\n", "", nil},
				{"second\n", "pay first\n", nil},
				{"second\n", "refund second\n", []AlertKind{AlertUnknownPayout}},
				{"second\n", "", []AlertKind{AlertUnknownPayout}},
				{"second\n", "pay second\n", nil},
			} {
				writeFile(t, f.key.ExpectedIDsFile, step.ids)
				writeFile(t, f.key.ExpectedFiles[0], step.rows)
				checkReport(t, runOnce(t, f.Cluster, config), nil, step.expectedAlerts...)
			}
			if count := strings.Count(strings.Join(f.listed, " "), "second!"); count != 1 {
				t.Errorf("listed %q, expected the contradicted entry once as unknown", f.listed)
			}
		}
	})
}

func TestSinglePassReportsForkWithoutWaitingForTheGracePeriod(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		f := newKeyFixture(t)
		f.key.ExpectedFiles, f.key.GracePeriod = []string{f.setUpFiles(t)}, time.Since(time.UnixMilli(logtest.TimestampMS))+time.Hour
		f.Serve(lastParty, f.NewLog().ExtendTo(100, "fork").PublishAs(lastParty, time.Now()))
		m := newTestMonitor(t, f.Cluster, Config{Keys: f.key, LateAnswerTimeout: time.Minute})
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		report, err := m.RunPass(ctx)
		assert.RequireNoError(t, err)
		if !report.HasAlert(AlertFork) || report.Key.PendingCount != 1 {
			t.Errorf("got alerts %+v and key %+v, expected a fork and 1 pending entry", report.Alerts, report.Key)
		}
	})
}

func TestReceiptsAreAppendedInUTF16(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		for _, byteOrder := range []unicode.Endianness{unicode.LittleEndian, unicode.BigEndian} {
			f := newKeyFixture(t)
			f.setUpFiles(t)
			lines := strings.SplitAfter(string(assert.RequireValue(os.ReadFile(f.key.ReceiptsFile))), "\n")
			m := newTestMonitor(t, f.Cluster, Config{Keys: f.key})
			for _, step := range []struct {
				text           string
				expectedAlerts []AlertKind
			}{
				{lines[0], []AlertKind{AlertUnknownPayout}},
				{lines[0] + lines[1] + lines[2][:100], []AlertKind{AlertUnknownPayout}},
				{lines[0] + lines[1] + lines[2], nil},
				{lines[0] + lines[1] + lines[2] + "invalid\n", []AlertKind{AlertUnverified}},
			} {
				writeFile(t, f.key.ReceiptsFile, assert.RequireValue(unicode.UTF16(byteOrder, unicode.UseBOM).NewEncoder().String(step.text)))
				checkReport(t, runPass(t, m), nil, step.expectedAlerts...)
			}
		}
	})
}

func TestNamedPipeIsReadOnce(t *testing.T) {
	f := newKeyFixture(t)
	f.Serve(protocol.AllParties, f.log.Publish())
	f.key.ExpectedIDsFile = filepath.Join(t.TempDir(), "ids")
	assert.RequireNoError(t, syscall.Mkfifo(f.key.ExpectedIDsFile, 0o600))
	go func() { _ = os.WriteFile(f.key.ExpectedIDsFile, []byte("first\nsecond\nthird\nfourth\n"), 0o600) }()
	hasAdded := false
	f.runUntil(t, Config{Client: f.NewClient(realClockOptions), Keys: f.key}, func(report *Report) bool {
		if report.Key.EntryCount == 3 && !hasAdded {
			hasAdded = true
			f.log.AddRequest("key-1", "fourth")
			// The entry's grace period ends only at a later reload.
			f.log.AddRequest("key-1", "stolen", func(entry *receipt.RequestEntry) { entry.TimestampMS = uint64(time.Now().Add(time.Hour).UnixMilli()) })
			f.Serve(protocol.AllParties, f.log.Publish())
		}
		return report.HasAlert(AlertUnknownPayout)
	})
	f.checkListed(t, "third", "second", "first", "fourth", "stolen!")
}

func TestBlockedReloadRaisesAlertAndDoesNotBlockExit(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		f := newKeyFixture(t)
		f.key.ExpectedFiles, f.key.MaxLag = []string{f.setUpFiles(t)}, time.Millisecond
		f.key.ReadExpected = func(context.Context, io.Reader, RowVisitor) error {
			<-t.Context().Done()
			return t.Context().Err()
		}
		f.runUntil(t, Config{Keys: f.key}, func(report *Report) bool {
			return slices.ContainsFunc(report.Alerts, func(alert Alert) bool {
				return alert.Kind == AlertUnverified && strings.Contains(alert.Detail, "has not ended")
			})
		})
	})
}

func TestSinglePassWaitsForSlowPipe(t *testing.T) {
	f := newKeyFixture(t)
	f.Serve(protocol.AllParties, f.log.Publish())
	f.key.ExpectedIDsFile, f.key.MaxLag = filepath.Join(t.TempDir(), "ids"), time.Millisecond
	assert.RequireNoError(t, syscall.Mkfifo(f.key.ExpectedIDsFile, 0o600))
	go func() {
		writer := assert.RequireValue(os.OpenFile(f.key.ExpectedIDsFile, os.O_WRONLY, 0))
		defer writer.Close()
		time.Sleep(3 * pendingPollInterval)
		_, _ = writer.WriteString("first\nthird\n")
	}()
	runOnce(t, f.Cluster, Config{Client: f.NewClient(realClockOptions), Keys: f.key})
	f.checkListed(t, "third", "second!", "first")
}

func TestSinglePassReportsForkBesideBlockedPipe(t *testing.T) {
	f := newKeyFixture(t)
	view := f.log.Publish()
	f.Serve(protocol.AllParties, view)
	f.Serve(lastParty, f.NewLog().ExtendTo(view.Size, "fork").PublishAs(lastParty, time.Now()))
	f.key.ExpectedIDsFile, f.key.MaxLag = filepath.Join(t.TempDir(), "ids"), time.Millisecond
	assert.RequireNoError(t, syscall.Mkfifo(f.key.ExpectedIDsFile, 0o600))
	stalledWriter := assert.RequireValue(os.OpenFile(f.key.ExpectedIDsFile, os.O_RDWR, 0))
	defer stalledWriter.Close()
	m := newTestMonitor(t, f.Cluster, Config{Client: f.NewClient(realClockOptions), Keys: f.key, LateAnswerTimeout: time.Minute})
	defer m.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	report, err := m.RunPass(ctx)
	assert.RequireNoError(t, err)
	if !report.HasAlert(AlertFork) || !slices.ContainsFunc(report.Alerts, func(alert Alert) bool { return strings.Contains(alert.Detail, "has not ended") }) {
		t.Errorf("got alerts %+v, expected a fork and one about the blocked read", report.Alerts)
	}
}

// Each parser buffers more than the pipe yields within the timeout.
func TestSinglePassEndsOnlyReadWithoutProgress(t *testing.T) {
	t.Parallel()
	for _, option := range []string{"expected", "expected-ids", "receipts"} {
		t.Run(option, func(t *testing.T) {
			t.Parallel()
			f, pipe := newKeyFixture(t), filepath.Join(t.TempDir(), "pipe")
			f.setUpFiles(t)
			f.key.MaxLag = time.Millisecond
			if option == "expected" {
				f.key.ExpectedFiles = []string{pipe}
			} else {
				*map[string]*string{"expected-ids": &f.key.ExpectedIDsFile, "receipts": &f.key.ReceiptsFile}[option] = pipe
			}
			assert.RequireNoError(t, syscall.Mkfifo(pipe, 0o600))
			writer := assert.RequireValue(os.OpenFile(pipe, os.O_RDWR, 0))
			defer writer.Close()
			const stallTimeout = time.Second
			m := newTestMonitor(t, f.Cluster, Config{Client: f.NewClient(realClockOptions), Keys: f.key})
			m.follower.stallTimeout = stallTimeout
			var hasStalled atomic.Bool
			go func() {
				for start := time.Now(); time.Since(start) < 3*stallTimeout; time.Sleep(20 * time.Millisecond) {
					_, _ = writer.WriteString("first\n")
				}
				hasStalled.Store(true)
			}()
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			report, err := m.RunPass(ctx)
			assert.RequireNoError(t, err)
			checkReport(t, report, nil, AlertUnverified, AlertKeyLagging)
			if !hasStalled.Load() {
				t.Error("the pass ended while the read made progress")
			}
		})
	}
}

// A party finds the heads only for a recent size.
func TestHeadsAreFetchedWhileFilesAreRead(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		f := newKeyFixture(t)
		f.key.ExpectedFiles = []string{f.setUpFiles(t)}
		view, readExpected := f.log.Publish(), f.key.ReadExpected
		headsCtx, markHeadsRequested := context.WithTimeout(t.Context(), 30*time.Second)
		defer markHeadsRequested()
		f.Serve(protocol.AllParties, logtest.RewriteBodies(view, "/heads/", func(body []byte) []byte {
			markHeadsRequested()
			return body
		}))
		f.key.ReadExpected = func(ctx context.Context, input io.Reader, visit RowVisitor) error {
			if <-headsCtx.Done(); errors.Is(headsCtx.Err(), context.DeadlineExceeded) {
				t.Error("the monitor requested no heads before it had read the files")
			}
			return readExpected(ctx, input, visit)
		}
		checkReport(t, runOnce(t, f.Cluster, Config{Keys: f.key}), view, AlertUnknownPayout)
		f.checkListed(t, "third", "second!", "first")
	})
}
