package faults

import (
	"testing"
	"time"

	"github.com/purlane/custody/test/schedule"
	"github.com/purlane/custody/test/suite"
)

func TestRestartedPairKeepsReturnBound(t *testing.T) {
	suite.RequireIdleHost(t)
	result := measureScenario(t, newScheduleScenario("restart-1s", 12*time.Second), knownBugRate)
	if worst := schedule.FindWorstReturn(result.returns); worst.Stall > worst.Bound {
		t.Errorf("signing resumed in %s, expected at most %s", worst.Stall, worst.Bound)
	}
}

// The limited links, and not the host, determine how long the returning pair fetches. It may take
// a second, and the time in which the bandwidth that the live messages leave carries the missed ones.
func TestPairThatReturnsOnLimitedLinksCatchesUpAtTheirSpeed(t *testing.T) {
	suite.RequireIdleHost(t)
	limited := newScheduleScenario("return-8s", time.Second)
	limited.limitsBandwidth = true
	worst := schedule.FindWorstReturn(measureScenario(t, limited, testProfile.rate).returns)
	if worst.Absence == 0 {
		t.Fatal("no step of the schedule needed a returning party")
	}
	messageByteRate, linkByteRate := testProfile.rate*float64(testProfile.limitedMessageSize), float64(testProfile.bandwidth)*1e6/8
	limit := time.Second + time.Duration(float64(worst.Absence)*messageByteRate/(linkByteRate-messageByteRate))
	if time.Duration(worst.Stall) > limit {
		t.Errorf("signing resumed in %s, expected at most %s", worst.Stall, limit)
	}
}
