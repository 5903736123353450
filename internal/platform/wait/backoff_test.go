package wait

import (
	"testing"
	"time"
)

func TestBackoffDoublesUpToMaxUntilReset(t *testing.T) {
	backoff := Backoff{Min: 10, Max: 50}
	for range 2 {
		for attempt, expected := range []time.Duration{10, 20, 40, 50, 50} {
			if delay := backoff.NextDelay(); delay != expected {
				t.Errorf("delay %d is %s, expected %s", attempt, delay, expected)
			}
		}
		backoff.Reset()
	}
}
