package consensus

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/purlane/custody/test/suite"
)

// The limit is that of TestSlowStreamsToTwoPairsDelayAnotherSubmitterBriefly, in which no party lies.
func TestSlowStreamsBesideFalseCosignaturesDelayAnotherSubmitterBriefly(t *testing.T) {
	t.Parallel()
	const roundTrip = 30 * time.Millisecond
	s := startCluster(t, roundTrip)
	for _, id := range selectParties(s, 3, 4).ListMembers() {
		s.hosts[id-1].withholdsSignatures, s.hosts[id-1].claimsLargerTree = true, true
	}
	limit := getP99(measureLatencies(t, s, 2*time.Second)) + 3*roundTrip
	scheduleSlowStreams(s, roundTrip)
	p99 := getP99(measureLatencies(t, s, 3*time.Second))
	if p99 > promisedLatency {
		t.Errorf("p99 is %s, expected at most %s", p99, promisedLatency)
	}
	suite.ExpectFailure(t, suite.KnownBug{Name: "false-cosignatures-prolong-lag"}, func() error {
		if p99 > limit {
			return fmt.Errorf("p99 is %s, expected at most %s", p99, limit)
		}
		return nil
	})
}

// measureThirdTermChange returns the highest latency if every margin is at its maximum, the
// honest leader is replaced for late proposals, and its two successors propose nothing.
func measureThirdTermChange(t *testing.T, roundTrip time.Duration) time.Duration {
	t.Helper()
	s := startCluster(t, roundTrip)
	measureLatencies(t, s, time.Second)
	raiseMargins(s)
	leader, firstTerm := getLeaders(s)[0], s.checker.counts.terms
	for _, h := range []*simHost{getLaterHost(leader, 1), getLaterHost(leader, 2)} {
		h.withholdsSignatures, h.withholdsProposals = true, true
	}
	delayProposals(s, []*simHost{leader}, 600*time.Millisecond)
	latency := slices.Max(measureLatencies(t, s, time.Second))
	if step := s.checker.counts.terms - firstTerm; step != 3 {
		t.Fatalf("the term rose by %d, expected 3", step)
	}
	t.Logf("the highest latency is %s at a round trip of %s", latency, roundTrip)
	return latency
}

func TestThreeTermChangesAtHighestMarginKeepPromisedLatency(t *testing.T) {
	t.Parallel()
	if latency := measureThirdTermChange(t, 30*time.Millisecond); latency >= promisedLatency {
		t.Errorf("the highest latency is %s on the reference network, expected under %s", latency, promisedLatency)
	}
	latency := measureThirdTermChange(t, 90*time.Millisecond)
	suite.ExpectFailure(t, suite.KnownBug{Name: "three-term-changes"}, func() error {
		if latency >= promisedLatency {
			return fmt.Errorf("the highest latency is %s, expected under %s", latency, promisedLatency)
		}
		return nil
	})
}

// All seven parties are honest, but each host stops for half of the time, for up to a second at once.
func TestStarvedHostsKeepPromisedLatency(t *testing.T) {
	t.Parallel()
	var worstP99 time.Duration
	for seed := range uint64(3) {
		s := startSeededCluster(t, 30*time.Millisecond, seed+1)
		for _, h := range s.hosts {
			descheduleRepeatedly(h, time.Second)
		}
		worstP99 = max(worstP99, getP99(measureLatencies(t, s, 5*time.Second)), getP99(measureLatencies(t, s, 10*time.Second)))
	}
	suite.ExpectFailure(t, suite.KnownBug{Name: "starved-cluster"}, func() error {
		if worstP99 >= promisedLatency {
			return fmt.Errorf("p99 is %s, expected under %s", worstP99, promisedLatency)
		}
		return nil
	})
}
