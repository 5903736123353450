package faults

import (
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/byzantine"
	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/suite"
)

// eveningScenario has the faults of an evening's rehearsal. The load goes through the
// gateway in single calls, and two parties stay behind their proxies also while they are honest.
var eveningScenario = scenario{name: "evening", faultyParties: firstLeaders, usesGateway: true, inject: (*run).rehearseEvening}

// rehearseEvening runs one block of faults. A faultDuration of 15 s gives it its full length.
func (r *run) rehearseEvening() {
	duration := r.profile.faultDuration
	for _, behaviors := range [][]byzantine.Behavior{stallEverywhere, {byzantine.Equivocate, byzantine.ForkCheckpoint}} {
		r.electLeader()
		newCombination("", behaviors...).inject(r)
	}
	for range 2 {
		r.pauseParties(r.fetchLeaderPair())
		r.waitForCatchUp(protocol.AllParties)
	}
	killed := r.fetchLeaderPair()
	r.KillParties(killed)
	r.holdFaultFor(killed, duration*2/3)
	r.restartParties(killed)
	r.waitForCatchUp(protocol.AllParties)

	r.pauseParties(firstLeaders)
	time.Sleep(duration * 4 / 15)
	r.pauseParties(selectPair(firstLeader+2, 1))
	r.waitForCatchUp(protocol.AllParties)
	r.runSchedule("random-pairs-fast", 2*duration)
}

// TestEvening ends with the comparison of the honest parties' logs. It asserts no latency.
func TestEvening(t *testing.T) {
	suite.RequireFull(t)
	cluster.RunInParallelUnderLoad(t)
	eveningProfile := testProfile
	eveningProfile.sendsPayouts = true
	runGroup(t, []scenario{eveningScenario}, eveningProfile)
}
