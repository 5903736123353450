package consensus

import (
	"fmt"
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

// All seven parties are honest, but each host stops for half of the time, for up to a second at once.
func TestStarvedHostsKeepPromisedLatency(t *testing.T) {
	t.Parallel()
	var worstP99 time.Duration
	for seed := range uint64(3) {
		s := startSeededCluster(t, 30*time.Millisecond, seed+1)
		starveHosts(s)
		worstP99 = max(worstP99, getP99(measureLatencies(t, s, 5*time.Second)), getP99(measureLatencies(t, s, 10*time.Second)))
	}
	suite.ExpectFailure(t, suite.KnownBug{Name: "starved-cluster"}, func() error {
		if worstP99 >= promisedLatency {
			return fmt.Errorf("p99 is %s, expected under %s", worstP99, promisedLatency)
		}
		return nil
	})
}
