package membership

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/ordering"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/suite"
)

// The upgrade from an earlier version begins after the switch of a rotation, while two parties still run with their
// retired replica keys. The test finishes the rotation only if the procedure has that step.
func TestUpgradeProcedureDuringRotationResumesSigning(t *testing.T) {
	suite.RequireFull(t)
	cluster.RunInParallel(t)
	f := startFixture(t, 1)
	rotated := protocol.NewPartySet(3, 4)
	next, operation := f.prepareRotation(rotated, "replica")
	f.runCommand(f.approveOperation(operation...)...)
	f.waitForNextEpoch(next)
	f.Sign(t, cluster.NewRequest(0))

	const finishStep = "Finish or cancel any refresh or change of members"
	if strings.Contains(string(assert.RequireValue(os.ReadFile("../../docs/reference/earlier-versions.md"))), finishStep) {
		for _, id := range rotated.ListMembers() {
			s := f.seats[id-1]
			cluster.RequireNoError(t, os.Rename(filepath.Join(s.signerDirectory, "replica.key"), filepath.Join(s.directory, "replica.key")))
			f.runCommand("setup", "update", "--genesis", filepath.Join(s.directory, "genesis.json"))
			f.restartReplicas(id)
		}
		f.waitForSeats(protocol.AllParties)
	} else {
		t.Logf("docs/reference/earlier-versions.md lacks the step %q", finishStep)
	}

	for _, s := range f.seats {
		cluster.RequireNoError(t, s.signer.Stop())
		cluster.RequireNoError(t, s.replica.Stop())
	}
	for _, s := range f.seats {
		// A replica takes the vote log of an earlier version for a copy, and then needs five other parties.
		path := ordering.GetVoteLogPath(assert.RequireValue(config.LoadReplica(filepath.Join(s.directory, "replica.toml"))).DataDirectory)
		cluster.RequireNoError(t, os.WriteFile(path+".copy", assert.RequireValue(os.ReadFile(path)), 0o600))
		cluster.RequireNoError(t, os.Rename(path+".copy", path))
		cluster.RequireNoError(t, s.replica.Start())
		cluster.RequireNoError(t, s.signer.Start())
	}
	f.Sign(t, cluster.NewRequest(0))
}
