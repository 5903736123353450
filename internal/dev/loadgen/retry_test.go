package loadgen

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"
	"time"

	"github.com/purlane/custody/internal/gateway/gatewayclient"
	"github.com/purlane/custody/internal/platform/wait"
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
	if delay := options.selectRetryDelay(err, nil); delay != 9*time.Second || err.Error() != "overloaded: full" {
		t.Errorf("the delay after error %q is %s, expected 9s", err, delay)
	}
}

func TestBackoffDoublesAndHasJitter(t *testing.T) {
	options := Options{BacksOff: true}
	for attemptIndex, limit := range []time.Duration{time.Second, 2 * time.Second, maxBackoff, maxBackoff} {
		shortest, longest := limit, time.Duration(0)
		for range 1000 {
			backoff := wait.Backoff{Min: minBackoff, Max: maxBackoff}
			for range attemptIndex {
				options.selectRetryDelay(io.EOF, &backoff)
			}
			delay := options.selectRetryDelay(io.EOF, &backoff)
			shortest, longest = min(shortest, delay), max(longest, delay)
		}
		if longest > limit || longest-shortest < limit*3/4 {
			t.Errorf("after attempt %d the delays are %s to %s, expected 0 to %s", attemptIndex, shortest, longest, limit)
		}
	}
}

// The gateway's Retry-After is at least 1 s, and grows with the duration of an overload.
func TestBackoffFollowsRetryAfter(t *testing.T) {
	for _, retryAfter := range []time.Duration{time.Second, time.Minute} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Retry-After", strconv.Itoa(int(retryAfter.Seconds())))
			w.WriteHeader(http.StatusTooManyRequests)
			_, _ = io.WriteString(w, `{"code":"overloaded","detail":"full"}`)
		}))
		defer server.Close()
		_, err := gatewayclient.New(server.URL, "token").GetReceipt(t.Context(), "a")
		options, backoff := Options{BacksOff: true}, wait.Backoff{Min: minBackoff, Max: maxBackoff}
		limit := max(retryAfter, 4*time.Second)
		shortest, longest := limit, time.Duration(0)
		for range 1000 {
			delay := options.selectRetryDelay(err, &backoff)
			shortest, longest = min(shortest, delay), max(longest, delay)
		}
		if shortest < retryAfter || longest > limit || longest-shortest < (limit-retryAfter)*3/4 {
			t.Errorf("the delays are %s to %s, expected %s to %s", shortest, longest, retryAfter, limit)
		}
	}
}
