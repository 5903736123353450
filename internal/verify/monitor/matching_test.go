package monitor

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/logclient/logtest"
)

func TestOtherRuleClearsNoPayoutThatItsRowHasContradicted(t *testing.T) {
	for name, changeRule := range map[string]func(*KeyConfig){
		"no files": func(c *KeyConfig) { c.ExpectedFile, c.ExpectedIDsFile, c.ReceiptsFile = "", "", "" },
		"receipts": func(c *KeyConfig) { c.ExpectedFile, c.ExpectedIDsFile = "", "" },
		"IDs":      func(c *KeyConfig) { c.ExpectedFile = "" },
		"rows":     func(c *KeyConfig) { c.ExpectedIDsFile = "" },
	} {
		for _, gracePeriod := range []time.Duration{0, time.Since(time.UnixMilli(logtest.TimestampMS)) + time.Hour} {
			t.Run(name, func(t *testing.T) {
				f := newKeyFixture(t)
				f.key.ExpectedFile, f.key.ExpectedIDsFile, f.key.GracePeriod = f.setUpFiles(t), filepath.Join(t.TempDir(), "ids"), gracePeriod
				f.key.ReadExpected = readMessageLines
				writeFile(t, f.key.ExpectedIDsFile, "first\nsecond\nthird\n")
				writeFile(t, f.key.ExpectedFile, "pay first\nrefund second\npay third\n")
				config := Config{Keys: f.key, StateDirectory: t.TempDir()}
				f.runUntil(t, config, func(report *Report) bool { return report.Key.PendingCount+report.Key.UnknownCount == 1 })

				writeFile(t, f.key.ExpectedFile, "pay first\npay third\n")
				f.key.GracePeriod = 0
				other := *f.key
				changeRule(&other)
				for _, config.Keys = range []*KeyConfig{&other, f.key} {
					checkReport(t, runOnce(t, f.Cluster, config), nil, AlertUnknownPayout)
				}
				writeFile(t, f.key.ExpectedFile, "pay second\n")
				checkReport(t, runOnce(t, f.Cluster, config), nil)
			})
		}
	}
}

func TestStartOfALongerIDMakesNoPayoutKnown(t *testing.T) {
	unknown := []AlertKind{AlertUnknownPayout}
	for appended, expectedAlerts := range map[string][]AlertKind{"-2\n": unknown, "-": unknown, "\nsecond-2\n": nil, "-2\nsecond\n": nil} {
		// The unterminated line makes the new entry known, or clears its alert.
		for _, hasAlert := range []bool{false, true} {
			f := newKeyFixture(t)
			f.Serve(protocol.AllParties, f.log.Publish())
			f.key.ExpectedIDsFile = filepath.Join(t.TempDir(), "ids")
			config := Config{Keys: f.key, StateDirectory: t.TempDir()}
			checkAlerts := func(ids string, expected ...AlertKind) {
				t.Helper()
				writeFile(t, f.key.ExpectedIDsFile, ids)
				checkReport(t, runOnce(t, f.Cluster, config), nil, expected...)
			}
			if hasAlert {
				checkAlerts("first\nthird\n", unknown...)
			}
			checkAlerts("first\nthird\nsecond")
			checkAlerts("first\nthird\nsecond")
			checkAlerts("first\nthird\nsecond"+appended, expectedAlerts...)
			checkAlerts("first\nthird\nsecond-3\n", expectedAlerts...)
		}
	}
}
