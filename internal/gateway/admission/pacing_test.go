package admission

import (
	"fmt"
	"testing"
	"time"
)

// Each second, 100 streams start and 300 are refused.
func TestRetriesReturnAtTheRateAtWhichStreamsStart(t *testing.T) {
	const startRate, refusalRate, overloadSeconds = 100, 300, 4
	var pacer retryPacer
	startedAt, retryCounts := time.Now(), map[time.Duration]int{}
	for i := range overloadSeconds * refusalRate {
		elapsed := time.Duration(i) * time.Second / refusalRate
		if i%(refusalRate/startRate) == 0 {
			pacer.startCount.Add(1)
		}
		delay := pacer.reserveRetry(startedAt.Add(elapsed))
		if elapsed < pacingWindow && delay != RefusalAge {
			t.Fatalf("the delay is %s in the first window, expected %s", delay, RefusalAge)
		}
		retryCounts[(elapsed+delay).Truncate(time.Second)]++
	}
	for second := 2 * time.Second; second <= maxPacedDelay; second += time.Second {
		if count := retryCounts[second]; count < startRate-2 || count > startRate+2 {
			t.Errorf("%d retries come at %s, expected about %d", count, second, startRate)
		}
	}
	if delay := pacer.reserveRetry(startedAt.Add(overloadSeconds*time.Second + 2*pacingWindow)); delay != RefusalAge {
		t.Errorf("the delay is %s after the overload, expected %s", delay, RefusalAge)
	}
}

func TestPacedDelayIsBounded(t *testing.T) {
	var pacer retryPacer
	startedAt := time.Now()
	for i := range 10_000 {
		if delay := pacer.reserveRetry(startedAt.Add(time.Duration(i) * time.Millisecond)); delay < RefusalAge || delay > maxPacedDelay {
			t.Fatalf("refusal %d has the delay %s, expected %s to %s", i, delay, RefusalAge, maxPacedDelay)
		}
	}
}

func TestRefusalsOfALastingOverloadHaveAGrowingRetryAfter(t *testing.T) {
	runWithConn(t, func(_ *testing.T, conn *Conn, caller, server *endpoint) {
		// One stream starts in each second, and two are refused.
		for round, delays := range [][2]int{{1, 1}, {1, 2}, {2, 3}, {3, 4}} {
			id := uint32(6*round + 1)
			conn.options.Limiter.addPermits(1)
			for offset := uint32(0); offset <= 4; offset += 2 {
				caller.sendLookup(id + offset)
			}
			server.requireFrames(fmt.Sprintf("HEADERS %d GET / END", id))
			time.Sleep(RefusalAge)
			caller.requireFrames(fmt.Sprintf("HEADERS %d 429 %d", id+2, delays[0]), fmt.Sprintf("DATA %d overloaded", id+2),
				fmt.Sprintf("HEADERS %d 429 %d", id+4, delays[1]), fmt.Sprintf("DATA %d overloaded", id+4))
		}
	})
}
