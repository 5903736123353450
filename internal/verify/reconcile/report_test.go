package reconcile

import (
	"fmt"
	"strings"
	"testing"

	"github.com/purlane/custody/test/assert"
)

// The manual takes a void payout or an entry without a receipt for the user's own if it is listed alone.
func TestTableListsNoPayoutAloneWhoseOtherDifferenceItOmits(t *testing.T) {
	for _, omittedKind := range []string{kindUnexpected, kindDifferent} {
		for _, kind := range []string{kindVoid, kindMissing} {
			var output strings.Builder
			report := NewReport("table", &output)
			assert.RequireNoError(t, report.writeDifference(&Difference{Kind: kind, RequestID: "own"}))
			for i := range maxTableDifferences {
				assert.RequireNoError(t, report.writeDifference(&Difference{Kind: omittedKind, RequestID: fmt.Sprint(i)}))
			}
			for _, stolenKind := range []string{omittedKind, kind, omittedKind, kind} {
				assert.RequireNoError(t, report.writeDifference(&Difference{Kind: stolenKind, RequestID: "stolen"}))
			}
			assert.RequireNoError(t, report.writeSummary(new(Summary)))
			if text := output.String(); strings.Contains(text, "stolen") || !strings.Contains(text, `"own"`) || strings.Count(text, "and more") != 2 {
				t.Errorf("the table of %s and %s is %q, expected only the own payout, and a line for the rest of each kind", omittedKind, kind, text)
			}
		}
	}
}
