package upgrade

import (
	"testing"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/suite"
)

// TestRollingUpgrade upgrades the parties in random order under load, and takes one back.
// Two parties fail whenever no other is restarting.
func TestRollingUpgrade(t *testing.T) {
	suite.RequireFull(t)
	cluster.RunInParallelUnderLoad(t)
	profile := testProfile
	profile.hasLongHistory = true
	r := startRun(t, profile)
	readers := r.newReaders()
	stopLoads := r.startLoads()
	readers.checkCommands(release)
	readers.checkCommands(current)

	order := r.shuffleParties(protocol.AllParties)
	for position, id := range order {
		r.upgradeParty(id, position%2 == 0)
		switch position {
		case 0:
			r.syncFromSnapshot(id)
		case 3:
			readers.checkCommands(current)
		}
	}

	downgraded := r.shuffleParties(protocol.AllParties)[0]
	r.downgradeParty(downgraded)
	r.failPair(downgraded)
	r.compareSnapshots(downgraded)
	r.compareStores(downgraded, r.shuffleParties(protocol.AllParties.Without(downgraded))[0])
	r.syncFromSnapshot(downgraded)
	r.requireOutput(release, "is sound", "audit", "--policy", "policy.txt")
	r.upgradeParty(downgraded, true)
	readers.checkCommands(current)

	for v, report := range stopLoads() {
		if report.MissCount > 0 {
			t.Errorf("the %s client missed %d requests, expected 0: %v", v, report.MissCount, report.ErrorDetails)
		}
	}
	r.finishRun()
}
