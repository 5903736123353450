package loadgen

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/purlane/custody/internal/gateway/gatewayclient"
)

func TestRetryWaitsForRetryAfter(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Retry-After", "9")
		w.WriteHeader(http.StatusTooManyRequests)
		_, _ = io.WriteString(w, `{"code":"overloaded","detail":"full"}`)
	}))
	defer server.Close()
	_, err := gatewayclient.New(server.URL, "token").GetReceipt(t.Context(), "a")
	options := Options{RetryDelay: time.Second}
	if delay := options.selectRetryDelay(err, 0); delay != 9*time.Second || err.Error() != "overloaded: full" {
		t.Errorf("the delay after error %q is %s, expected 9s", err, delay)
	}
}

func TestBackoffGrowsWithTheAgeOfTheCall(t *testing.T) {
	options := Options{BacksOff: true}
	for callAge, limit := range map[time.Duration]time.Duration{0: maxBackoff, time.Minute: time.Minute} {
		shortest, longest := limit, minBackoff
		for range 1000 {
			delay := options.selectRetryDelay(io.EOF, callAge)
			shortest, longest = min(shortest, delay), max(longest, delay)
		}
		if shortest < minBackoff || longest > limit || longest-shortest < (limit-minBackoff)/2 {
			t.Errorf("at age %s the delays are %s to %s, expected %s to %s", callAge, shortest, longest, minBackoff, limit)
		}
	}
}
