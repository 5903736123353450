package monitor

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/purlane/custody/internal/verify/logclient/logtest"
	"github.com/purlane/custody/test/assert"
)

func TestLateRowIsComparedWithAReceiptThatHasLeftItsFile(t *testing.T) {
	for _, name := range []string{"running", "restarted", "restarted in the grace period"} {
		t.Run(name, func(t *testing.T) {
			logtest.Simulate(t, func(t *testing.T) {
				f := newKeyFixture(t)
				f.key.ExpectedFiles, f.key.ExpectedIDsFile = []string{f.setUpFiles(t)}, filepath.Join(t.TempDir(), "ids")
				f.key.ReadExpected = readMessageLines
				writeFile(t, f.key.ExpectedIDsFile, "first\nsecond\nthird\n")
				writeFile(t, f.key.ExpectedFiles[0], "")
				config := Config{Keys: f.key, StateDirectory: t.TempDir()}
				poll := func() *Report { return runOnce(t, f.Cluster, config) }
				switch name {
				case "running":
					m := newTestMonitor(t, f.Cluster, Config{Keys: f.key})
					poll = func() *Report { return runPass(t, m) }
					checkReport(t, poll(), nil)
				case "restarted":
					checkReport(t, poll(), nil)
				default:
					f.key.GracePeriod = time.Since(time.UnixMilli(logtest.TimestampMS)) + time.Hour
					f.runUntil(t, config, func(report *Report) bool { return report.Key.PendingCount == 3 })
					f.key.GracePeriod = 0
				}
				writeFile(t, f.key.ReceiptsFile, "")
				checkReport(t, poll(), nil)
				writeFile(t, f.key.ExpectedFiles[0], "pay first\nrefund second\n")
				if report := poll(); report.Key.UnknownCount != 1 || !strings.Contains(report.Alerts[0].Detail, `["second"]`) {
					t.Fatalf("got alerts %+v, expected one for only the payout whose row has another message", report.Alerts)
				}
				writeFile(t, f.key.ExpectedFiles[0], "pay second\npay third\n")
				checkReport(t, poll(), nil)
			})
		})
	}
}

func TestDamagedOutcomesStopTheMonitor(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		f := newKeyFixture(t)
		f.key.ExpectedFiles = []string{f.setUpFiles(t)}
		config := Config{Keys: f.key, StateDirectory: t.TempDir(), Client: f.NewClient(testOptions)}
		checkReport(t, runOnce(t, f.Cluster, config), nil, AlertUnknownPayout)
		path := filepath.Join(config.StateDirectory, outcomesFileName)
		writeFile(t, path, strings.Replace(string(assert.RequireValue(os.ReadFile(path))), "second", "secone", 1))
		_, err := New(config)
		assert.CheckErrorText(t, err, "outcomes.json is damaged")
	})
}
