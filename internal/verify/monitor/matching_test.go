package monitor

import (
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/purlane/custody/internal/verify/logclient/logtest"
	"github.com/purlane/custody/test/assert"
)

func TestOtherRuleClearsNoPayoutThatItsRowHasContradicted(t *testing.T) {
	for name, changeRule := range map[string]func(*KeyConfig){
		"no files": func(c *KeyConfig) { c.ExpectedFiles, c.ExpectedIDsFile, c.ReceiptsFile = nil, "", "" },
		"receipts": func(c *KeyConfig) { c.ExpectedFiles, c.ExpectedIDsFile = nil, "" },
		"IDs":      func(c *KeyConfig) { c.ExpectedFiles = nil },
		"rows":     func(c *KeyConfig) { c.ExpectedIDsFile = "" },
	} {
		for _, gracePeriod := range []time.Duration{0, time.Since(time.UnixMilli(logtest.TimestampMS)) + time.Hour} {
			t.Run(name, func(t *testing.T) {
				logtest.Simulate(t, func(t *testing.T) {
					f := newKeyFixture(t)
					f.key.ExpectedFiles, f.key.ExpectedIDsFile, f.key.GracePeriod = []string{f.setUpFiles(t)}, filepath.Join(t.TempDir(), "ids"), gracePeriod
					f.key.ReadExpected = readMessageLines
					writeFile(t, f.key.ExpectedIDsFile, "first\nsecond\nthird\n")
					writeFile(t, f.key.ExpectedFiles[0], "pay first\nrefund second\npay third\n")
					config := Config{Keys: f.key, StateDirectory: t.TempDir()}
					f.runUntil(t, config, func(report *Report) bool { return report.Key.PendingCount+report.Key.UnknownCount == 1 })

					writeFile(t, f.key.ExpectedFiles[0], "pay first\npay third\n")
					f.key.GracePeriod = 0
					other := *f.key
					changeRule(&other)
					for _, config.Keys = range []*KeyConfig{&other, f.key} {
						checkReport(t, runOnce(t, f.Cluster, config), nil, AlertUnknownPayout)
					}
					writeFile(t, f.key.ExpectedFiles[0], "pay second\n")
					checkReport(t, runOnce(t, f.Cluster, config), nil)
				})
			})
		}
	}
}

func TestContradictionIsSavedBeforeItsAlert(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		f := newKeyFixture(t)
		f.key.ExpectedFiles, f.key.ExpectedIDsFile = []string{f.setUpFiles(t)}, filepath.Join(t.TempDir(), "ids")
		f.key.ReadExpected = readMessageLines
		writeFile(t, f.key.ExpectedIDsFile, "first\nsecond\nthird\n")
		writeFile(t, f.key.ExpectedFiles[0], "")
		config, crashDirectory := Config{Keys: f.key, StateDirectory: t.TempDir()}, t.TempDir()
		addRow := sync.OnceFunc(func() { writeFile(t, f.key.ExpectedFiles[0], "refund second\n") })
		f.runUntil(t, config, func(report *Report) bool {
			addRow()
			if report.HasAlert(AlertUnknownPayout) {
				assert.RequireNoError(t, os.CopyFS(crashDirectory, os.DirFS(config.StateDirectory)))
			}
			return report.HasAlert(AlertUnknownPayout)
		})
		writeFile(t, f.key.ExpectedFiles[0], "")
		checkReport(t, runOnce(t, f.Cluster, Config{Keys: f.key, StateDirectory: crashDirectory}), nil, AlertUnknownPayout)
	})
}

func TestLaterRowOfAnUnknownPayoutIsSavedAtOnce(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		f := newKeyFixture(t)
		f.key.ExpectedFiles = []string{f.setUpFiles(t)}
		follower := newTestMonitor(t, f.Cluster, Config{Keys: f.key}).follower
		follower.addUnknown(follower.keys[0], "second", f.indexes[1], nil)
		follower.reloadFiles(t.Context())
		if !follower.hasUnsavedContradiction.Load() {
			t.Error("hasUnsavedContradiction is false after a row has contradicted the payout")
		}
	})
}

func TestLateReceiptOfARemovedRowEndsTheContradiction(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		f := newKeyFixture(t)
		f.key.ExpectedFiles = []string{f.setUpFiles(t)}
		receipts := string(assert.RequireValue(os.ReadFile(f.key.ReceiptsFile)))
		writeFile(t, f.key.ReceiptsFile, "")
		config := Config{Keys: f.key, StateDirectory: t.TempDir()}
		runOnce(t, f.Cluster, config)
		f.checkListed(t, "third!", "second!", "first!")

		writeFile(t, f.key.ReceiptsFile, receipts)
		f.key.ExpectedFiles, f.key.ExpectedIDsFile = nil, filepath.Join(t.TempDir(), "ids")
		writeFile(t, f.key.ExpectedIDsFile, "first\nsecond\nthird\n")
		if report := runOnce(t, f.Cluster, config); report.Key.UnknownCount != 1 || !strings.Contains(report.Alerts[0].Detail, `["second"]`) {
			t.Errorf("got alerts %+v, expected one for only the payout whose row had another message", report.Alerts)
		}
	})
}
