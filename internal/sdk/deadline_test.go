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

func TestOverloadFromAColdStartKeepsPromisedLatency(t *testing.T) {
	for _, rate := range []int{2 * coldStartCapacity, coldStartCapacity * 3 / 2} {
		m := runColdStart(rate, 400*time.Millisecond, 12*time.Millisecond)
		requireGoodput(t, m, 7*coldStartCapacity, 2*time.Second-1, rate)
	}
}

// The grants still grow when the oldest calls become late.
func TestOverloadFromAColdStartBesideSlowCommitsKeepsPromisedLatency(t *testing.T) {
	const promisedP99 = 2 * time.Second
	m := runColdStart(2*coldStartCapacity, 800*time.Millisecond, 8*time.Millisecond)
	suite.ExpectFailure(t, suite.KnownBug{Name: "overload-from-a-cold-start"}, func() error {
		if p99 := m.takeResults().p99; p99 >= promisedP99 {
			return fmt.Errorf("the accepted calls have a p99 of %v, expected under %v", p99, promisedP99)
		}
		return nil
	})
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
