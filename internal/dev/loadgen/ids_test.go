package loadgen

import (
	"testing"

	"github.com/purlane/custody/internal/payoutfile/lint"
)

func TestNoRequestIDLooksLikeAMissingValue(t *testing.T) {
	// That covers every counter of four digits, even in base 36.
	for w := (&workload{runID: "QJ3VX7KD-"}); w.sequence < 1_700_000; w.sequence++ {
		if err := lint.CheckMissingID(w.formatRequestID()); err != nil {
			t.Fatal(err)
		}
	}
}
