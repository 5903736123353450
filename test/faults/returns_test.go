package faults

import (
	"testing"
	"time"

	"github.com/purlane/custody/test/schedule"
)

func measureRestartedPair(t testing.TB) schedule.Return {
	return schedule.FindWorstReturn(measureScenario(t, newScheduleScenario("restart-1s", 12*time.Second), knownBugRate).returns)
}

func TestRestartedPairKeepsHistory(t *testing.T) { measureRestartedPair(t) }

func BenchmarkRestartedPairKeepsReturnBound(b *testing.B) {
	for b.Loop() {
		if worst := measureRestartedPair(b); worst.Stall > worst.Bound {
			b.Errorf("signing resumed in %s, expected at most %s", worst.Stall, worst.Bound)
		}
	}
}

func measureReturnOnLimitedLinks(t testing.TB) schedule.Return {
	limited := newScheduleScenario("return-8s", time.Second)
	limited.limitsBandwidth = true
	worst := schedule.FindWorstReturn(measureScenario(t, limited, testProfile.rate).returns)
	if worst.Absence == 0 {
		t.Fatal("no step of the schedule needed a returning party")
	}
	return worst
}

func TestPairThatReturnsOnLimitedLinksKeepsHistory(t *testing.T) { measureReturnOnLimitedLinks(t) }

// The limited links, and not the host, determine how long the returning pair fetches. It may take
// a second, and the time in which the bandwidth that the live messages leave carries the missed ones.
func BenchmarkPairThatReturnsOnLimitedLinksCatchesUpAtTheirSpeed(b *testing.B) {
	for b.Loop() {
		worst := measureReturnOnLimitedLinks(b)
		messageByteRate, linkByteRate := testProfile.rate*float64(testProfile.limitedMessageSize), float64(testProfile.bandwidth)*1e6/8
		limit := time.Second + time.Duration(float64(worst.Absence)*messageByteRate/(linkByteRate-messageByteRate))
		if time.Duration(worst.Stall) > limit {
			b.Errorf("signing resumed in %s, expected at most %s", worst.Stall, limit)
		}
	}
}
