package monitor

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/logclient/logtest"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/suite"
)

// setUpUncomparedPayouts lists the IDs "first" to "fourth", and no row. It returns the receipts of the first three.
func (f *keyFixture) setUpUncomparedPayouts(t *testing.T) (config Config, receipts string) {
	f.key.ExpectedFiles, f.key.ExpectedIDsFile = []string{f.setUpFiles(t)}, filepath.Join(t.TempDir(), "ids")
	f.key.ReadExpected = readMessageLines
	writeFile(t, f.key.ExpectedIDsFile, "first\nsecond\nthird\nfourth\n")
	writeFile(t, f.key.ExpectedFiles[0], "")
	return Config{Keys: f.key, StateDirectory: t.TempDir()}, string(assert.RequireValue(os.ReadFile(f.key.ReceiptsFile)))
}

// expectForgottenReceipt empties the receipts file and adds row. It requires that restoring receipts clears any alert.
func (f *keyFixture) expectForgottenReceipt(t *testing.T, config Config, row, receipts string) {
	writeFile(t, f.key.ReceiptsFile, "")
	writeFile(t, f.key.ExpectedFiles[0], row)
	suite.ExpectFailure(t, suite.KnownBug{Name: "second-monitor-forgets-read-receipt"}, func() error {
		report := runOnce(t, f.Cluster, config)
		if len(report.Alerts) == 0 {
			return nil
		}
		checkReport(t, report, nil, AlertUnknownPayout)
		return fmt.Errorf("the correct row %q raises %+v", row, report.Alerts)
	})
	writeFile(t, f.key.ReceiptsFile, receipts)
	checkReport(t, runOnce(t, f.Cluster, config), nil)
}

func TestReceiptAheadOfTheCheckpointIsRetained(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		f := newKeyFixture(t)
		config, _ := f.setUpUncomparedPayouts(t)
		index := f.log.AddRequest("key-1", "fourth")
		view := f.log.Publish()
		receipts := string(view.CreateReceipt(index).AppendJSON(nil)) + "\n"
		writeFile(t, f.key.ReceiptsFile, receipts)
		checkReport(t, runOnce(t, f.Cluster, config), nil)
		f.checkListed(t, "third", "second", "first")
		f.Serve(protocol.AllParties, view)
		f.expectForgottenReceipt(t, config, "pay fourth\n", receipts)
	})
}

func TestReceiptReadBeforeACrashIsRetained(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		f := newKeyFixture(t)
		config, receipts := f.setUpUncomparedPayouts(t)
		writeFile(t, f.key.ReceiptsFile, "")
		crashedConfig := Config{Keys: f.key, StateDirectory: t.TempDir()}
		var writtenAt time.Time
		f.runUntil(t, config, func(report *Report) bool {
			if writtenAt.IsZero() && report.Key.EntryCount == 3 {
				writeFile(t, f.key.ReceiptsFile, receipts)
				writtenAt = time.Now()
			}
			if writtenAt.IsZero() || time.Since(writtenAt) < 3*time.Second {
				return false
			}
			// The copy lacks the final save of Run, as after SIGKILL.
			assert.RequireNoError(t, os.CopyFS(crashedConfig.StateDirectory, os.DirFS(config.StateDirectory)))
			return true
		})
		f.expectForgottenReceipt(t, crashedConfig, "pay first\n", receipts)
		// The state after the final save shows that the monitor had read the receipt.
		writeFile(t, f.key.ReceiptsFile, "")
		checkReport(t, runOnce(t, f.Cluster, config), nil)
	})
}
