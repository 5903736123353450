package monitor

import (
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/logclient/logtest"
	"github.com/purlane/custody/test/assert"
)

// newIDFileRunner returns a function that writes the ID file, and makes one pass with the same state directory.
func newIDFileRunner(t *testing.T) func(text string) *Report {
	f := newKeyFixture(t)
	f.Serve(protocol.AllParties, f.log.Publish())
	f.key.ExpectedIDsFile = filepath.Join(t.TempDir(), "ids")
	config := Config{Keys: f.key, StateDirectory: t.TempDir()}
	return func(text string) *Report {
		writeFile(t, f.key.ExpectedIDsFile, text)
		return runOnce(t, f.Cluster, config)
	}
}

func TestStartOfALongerIDMakesNoPayoutKnown(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		const unterminated = "first\nthird\nsecond"
		for _, nextText := range []string{unterminated, unterminated + " ", unterminated + "-", unterminated + "-2\n", "third\nsecond-2\n", "first\nsecond-2\n", "second-2\n", "fourth\nsecond-2\n", "fourth\n"} {
			runWithIDs := newIDFileRunner(t)
			checkReport(t, runWithIDs(unterminated), nil, AlertUnknownPayout)
			checkReport(t, runWithIDs(nextText), nil, AlertUnknownPayout)
		}
	})
}

func TestAlertNamesTheMissingLineEndAndClearsWithIt(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		const unterminated = "first\nthird\nsecond"
		texts := []string{unterminated + "\n", unterminated + "\r", unterminated + "\r\n \t", unterminated + "\n\u00a0", unterminated + "\nunlogged", unterminated + "\nsecond"}
		for _, byteOrder := range []unicode.Endianness{unicode.LittleEndian, unicode.BigEndian} {
			texts = append(texts, assert.RequireValue(unicode.UTF16(byteOrder, unicode.UseBOM).NewEncoder().String(unterminated+"\n")))
		}
		for _, text := range texts {
			runWithIDs := newIDFileRunner(t)
			if alerts := runWithIDs(unterminated).Alerts; len(alerts) != 1 || !strings.Contains(alerts[0].Detail, `"second" has no line end`) {
				t.Errorf("got alerts %+v, expected one that names the missing line end", alerts)
			}
			checkReport(t, runWithIDs(text), nil)
			checkReport(t, runWithIDs("first\nsecond-2\n"), nil)
		}
	})
}

func TestAlertNamesTheLineEndAfterTheNextExport(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		runWithIDs := newIDFileRunner(t)
		runWithIDs("first\nthird\nsecond")
		if alerts := runWithIDs("fourth\n").Alerts; len(alerts) != 1 || !strings.Contains(alerts[0].Detail, "no line end") {
			t.Errorf("got alerts %+v, expected one that names a missing line end as a possible cause", alerts)
		}
	})
}
