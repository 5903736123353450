package faults

import (
	"fmt"
	"testing"
	"time"

	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/schedule"
	"github.com/purlane/custody/test/suite"
)

// knownBugRate is what two cores sustain, so its bugs show only on a slow host. BenchmarkFaults measures them at 12,000/s.
const knownBugRate = 1000

// measureScenario runs a scenario at rate requests a second. The history must be correct in any case.
func measureScenario(t testing.TB, measured scenario, rate float64) *result {
	suite.RequireFull(t)
	if test, isTest := t.(*testing.T); isTest {
		cluster.RunInParallelUnderLoad(test)
	}
	measuredProfile, result := testProfile, newResult()
	measuredProfile.rate, measuredProfile.roundTrip, measuredProfile.sendsPayouts = rate, 30*time.Millisecond, !measured.limitsBandwidth
	r := startRun(t, measured, measuredProfile)
	r.runScenario(t, measured, result)
	r.finishRun(t)
	t.Logf("the worst return is %+v", schedule.FindWorstReturn(result.returns))
	return result
}

func checkPromisedLatency(result *result) error {
	if load := result.load; load.WorstWindowP99 >= promisedP99 || load.MissCount > 0 {
		return fmt.Errorf("the worst-window p99 is %s with %d misses, the promise is under %s with none", load.WorstWindowP99, load.MissCount, promisedP99)
	}
	return nil
}

func newScheduleScenario(name string, length time.Duration) scenario {
	return scenario{name: name, inject: func(r *run) { r.runSchedule(name, length) }}
}

// Five honest parties run at all times, and the quorum often needs one that has just returned.
// At this rate the latency depends only on the host, so the next test shows the bug.
func TestChangingPairsKeepTheHistoryCorrect(t *testing.T) {
	measureScenario(t, newScheduleScenario("random-pairs", 12*time.Second), knownBugRate)
}

// The pair misses 6.4 MB, which its links carry in over 4 s on any host.
func TestLongAbsenceOnLimitedLinksKeepsPromisedLatency(t *testing.T) {
	limited := newScheduleScenario("return-16s", time.Second)
	limited.limitsBandwidth = true
	result := measureScenario(t, limited, testProfile.rate)
	suite.ExpectFailure(t, suite.KnownBug{Name: "changing-pairs"}, func() error { return checkPromisedLatency(result) })
}
