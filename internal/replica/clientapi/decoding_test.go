package clientapi

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// measureDecoding returns the time in which clientCount clients each decode a frame that takes frameDuration.
func measureDecoding(t *testing.T, limiter *decodingLimiter, clientCount int, frameDuration time.Duration) time.Duration {
	var clients sync.WaitGroup
	startedAt := time.Now()
	for range clientCount {
		clients.Go(func() {
			if err := limiter.runDecoding(t.Context(), func() { time.Sleep(frameDuration) }); err != nil {
				t.Error(err)
			}
		})
	}
	clients.Wait()
	return time.Since(startedAt)
}

func TestOverdrawnClientsDecodeOnAnEighthOfTheProcessors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for processorCount, expected := range map[int]time.Duration{2: 3800 * time.Millisecond, 4: 1900 * time.Millisecond, 32: time.Second} {
			if duration := measureDecoding(t, newDecodingLimiter(processorCount), 1000, time.Millisecond); (duration - expected).Abs() > 10*time.Millisecond {
				t.Errorf("1 s of decoding took %s with %d processors, expected %s", duration, processorCount, expected)
			}
		}
	})
}

func TestNeitherABurstNorAPauseDelaysDecoding(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newDecodingLimiter(2)
		if duration := measureDecoding(t, limiter, 30, time.Millisecond); duration != 30*time.Millisecond {
			t.Errorf("a burst of 30 ms took %s, expected no delay", duration)
		}
		if duration := measureDecoding(t, limiter, 2, 3*time.Second); duration != 6*time.Second {
			t.Errorf("two frames that each met a pause of 3 s took %s, expected 6s", duration)
		}
	})
}
