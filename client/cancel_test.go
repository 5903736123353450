package client

import (
	"strings"
	"testing"

	"github.com/purlane/custody/internal/sdk"
)

func TestLaterRoundOfACancellationNeverSaysThatNothingWasSent(t *testing.T) {
	unsent := convertUnsentError(sdk.ErrOverloaded)
	for _, answers := range [][]*Error{{unsent}, {{Code: CodeRequestIDConflict}, unsent}} {
		err := cancelCanonicalForm(Request{RequestID: "0F8FAD5B-D9CB-469F-A165-70867728950E", KeyID: testKeyID}, func(Request) (answer *Error) {
			answer, answers = answers[0], answers[1:]
			return answer
		})
		requireCode(t, err, CodeUnavailable)
		if strings.Contains(err.Detail, "sent nothing") {
			t.Errorf("the detail is %q, although the first round has logged a cancellation", err.Detail)
		}
	}
}
