package sdk

import (
	"fmt"
	"testing"
	"time"

	"github.com/purlane/custody/test/suite"
)

const coldStartCapacity = 160_000

// runColdStart runs 400 clients that start together at rate.
func runColdStart(rate int, baseLatency, intakeDuration time.Duration) *queueModel {
	m := newQueueModel(400)
	m.baseLatency, m.intakeDuration = baseLatency, intakeDuration
	m.runWrites(8*time.Second, rate, coldStartCapacity)
	return m
}

// expectLateColdStart expects a p99 beyond the promised latency.
func expectLateColdStart(t *testing.T, results modelResults) {
	t.Helper()
	const promisedP99 = 2 * time.Second
	suite.ExpectFailure(t, suite.KnownBug{Name: "overload-from-a-cold-start"}, func() error {
		if results.p99 >= promisedP99 {
			return fmt.Errorf("the accepted calls have a p99 of %v, expected under %v", results.p99, promisedP99)
		}
		return nil
	})
}

// The calls that collect during slow start are sent in order, as the backlog of a stall is.
func TestOverloadFromAColdStartKeepsPromisedLatency(t *testing.T) {
	for _, rate := range []int{2 * coldStartCapacity, coldStartCapacity * 3 / 2} {
		t.Run(fmt.Sprint(rate), func(t *testing.T) {
			results := runColdStart(rate, 400*time.Millisecond, 12*time.Millisecond).takeResults()
			if expectedCount := 7 * coldStartCapacity; results.totalAnswerCount < expectedCount*9/10 {
				t.Errorf("got %d answers, expected 90%% of %d", results.totalAnswerCount, expectedCount)
			}
			expectLateColdStart(t, results)
		})
	}
}

// The grants still grow when the oldest calls become late.
func TestOverloadFromAColdStartBesideSlowCommitsKeepsPromisedLatency(t *testing.T) {
	expectLateColdStart(t, runColdStart(2*coldStartCapacity, 800*time.Millisecond, 8*time.Millisecond).takeResults())
}

// runTwoStalls runs 400 clients at 80% of the capacity.
func runTwoStalls(stallDuration, interval time.Duration) *queueModel {
	const rate, capacity = 100_000, 125_000
	m := newQueueModel(400)
	m.baseLatency, m.intakeDuration = 300*time.Millisecond, 3*time.Millisecond
	m.runWrites(4*time.Second, rate, capacity)
	for range 2 {
		m.runLoad(stallDuration, 0)
		m.runLoad(interval, capacity)
	}
	return m
}

// A client among many has no answer for most of each round, so such a stall shows only in the round's duration.
func TestShortStallsOfManyClientsNearCapacityCauseNoRefusal(t *testing.T) {
	requireNoRefusal(t, runTwoStalls(800*time.Millisecond, 3*time.Second), 1800*time.Millisecond)
}

func TestStallOfManyClientsNearCapacityAddsAtMostASecond(t *testing.T) {
	const stallDuration = 1200 * time.Millisecond
	results := runTwoStalls(stallDuration, 4*time.Second).takeResults()
	if results.refusalCount != 0 || results.totalAnswerCount == 0 {
		t.Errorf("got %d answers and %d refusals, expected no refusal", results.totalAnswerCount, results.refusalCount)
	}
	suite.ExpectFailure(t, suite.KnownBug{Name: "stalls-near-capacity"}, func() error {
		if maxP99 := stallDuration + time.Second; results.p99 > maxP99 {
			return fmt.Errorf("the p99 is %v, expected at most %v", results.p99, maxP99)
		}
		return nil
	})
}
