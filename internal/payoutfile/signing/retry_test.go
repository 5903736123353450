package signing

import (
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/gateway/gatewayclient"
	"github.com/purlane/custody/test/assert"
)

func TestRetriesObeyRetryAfterWithinTheTimeout(t *testing.T) {
	for _, body := range []string{`{"code":"overloaded","detail":"full"}`, ""} {
		synctest.Test(t, func(t *testing.T) {
			startedAt := time.Now()
			var offsets []time.Duration
			err := retryCall(t.Context(), 10*time.Second, func() error {
				offsets = append(offsets, time.Since(startedAt))
				return gatewayclient.ReadProblem("gateway", http.StatusTooManyRequests, "4", strings.NewReader(body))
			})
			if expected := []time.Duration{0, 4 * time.Second, 8 * time.Second}; err == nil || !slices.Equal(offsets, expected) {
				t.Errorf("body %q: attempts at %v ended with error %v, expected attempts at %v and an error", body, offsets, err, expected)
			}
		})
	}
}

func TestRetryAfterBeyondTheTimeoutIsReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for retryAfter, expected := range map[string]string{"120": "stopped after 0s, because the Retry-After of 2m0s", "20": "stopped after 20s, because the Retry-After of 20s"} {
			assert.CheckErrorText(t, retryCall(t.Context(), DefaultRetryTimeout, func() error {
				return gatewayclient.ReadProblem("gateway", http.StatusTooManyRequests, retryAfter, strings.NewReader(""))
			}), expected)
		}
	})
}

func TestRowsThatABusyClusterDidNotTakeRestartTheRetryTimeout(t *testing.T) {
	const rowCount = 10
	synctest.Test(t, func(t *testing.T) {
		// Each call takes seven seconds, and sends one row.
		signer := &mockSigner{failRequest: func(request *client.Request, attempt int) client.Code {
			if request.RequestID != strconv.Itoa(attempt-1) {
				return client.CodeOverloaded
			}
			time.Sleep(7 * time.Second)
			return ""
		}}
		f := newFixture(t, rowCount)
		f.RetryTimeout = 30 * time.Second
		assert.RequireNoError(t, f.signFile(signer))
		f.checkReceiptIDs("0 1 2 3 4 5 6 7 8 9")
	})
}
