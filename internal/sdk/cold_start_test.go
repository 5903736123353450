package sdk

import (
	"fmt"
	"testing"
	"time"

	"github.com/purlane/custody/test/suite"
)

// measureColdStart returns the p99 of the first second of one client's load, at 80% of the capacity.
// The client states linkDelay for the first 300 ms.
func measureColdStart(t *testing.T, linkDelay time.Duration) time.Duration {
	t.Helper()
	const rate, capacity = 30_000, 37_500
	m := newQueueModel(1)
	m.linkDelay = linkDelay
	m.runWrites(300*time.Millisecond, rate, capacity)
	m.linkDelay = 0
	m.runLoad(700*time.Millisecond, capacity)
	m.runWrites(3*time.Second, 0, capacity)
	results := m.takeResults()
	if results.totalAnswerCount != rate {
		t.Fatalf("a link delay of %v gave %d answers and %d refusals, expected %d answers", linkDelay, results.totalAnswerCount, results.refusalCount, rate)
	}
	return results.p99
}

func TestColdStartWithDelayedPingsKeepsLatency(t *testing.T) {
	// The release 9c60989 measured 259 to 320 ms on real links of 100 Mbit/s.
	const maxP99, linkDelay = 350 * time.Millisecond, 50 * time.Millisecond
	if p99 := measureColdStart(t, 0); p99 > maxP99-linkDelay {
		t.Fatalf("the first second has a p99 of %v without a link delay, expected at most %v", p99, maxP99-linkDelay)
	}
	p99 := measureColdStart(t, linkDelay)
	suite.ExpectFailure(t, suite.KnownBug{Name: "cold-start-on-slow-links"}, func() error {
		if p99 > maxP99 {
			return fmt.Errorf("the first second has a p99 of %v with a link delay of %v, expected at most %v", p99, linkDelay, maxP99)
		}
		return nil
	})
}
