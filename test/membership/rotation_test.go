package membership

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/suite"
)

// After the switch, two parties still run with their retired replica keys, and a third is down.
func TestRotationFinishesWithOneMorePartyDown(t *testing.T) {
	suite.RequireFull(t)
	cluster.RunInParallel(t)
	f := startFixture(t, 1)
	outdatedGenesis, outdatedPolicy := f.copyFile(f.genesisFile), f.copyFile(f.policyFile)
	previous, next, operation := f.seats, f.seats, []string{"change-members"}
	rotated := protocol.NewPartySet(3, 4)
	for i := range next {
		s, roles := &next[i], "signer"
		if rotated.Contains(s.id) {
			roles = "replica,signer"
		}
		s.signerDirectory = f.allocatePath(s.id.String())
		f.runCommand("setup", "secrets", "--dir", s.signerDirectory, "--roles", roles)
		operation = append(operation, f.writeDescriptor(s, s.signerDirectory))
		f.configureServers("join", s.signerDirectory, "signer")
		s.signer = f.startServer("signer", s.signerDirectory)
	}
	f.runCommand(f.approveOperation(operation...)...)
	f.waitForNextEpoch(next)
	f.seats[4].replica.Kill()

	for _, id := range rotated.ListMembers() {
		for directory, expected := range map[string]string{previous[id-1].directory: "retired", next[id-1].signerDirectory: "current"} {
			cluster.WaitUntil(t, "the answer "+expected, func() error {
				result := cluster.NewCommand(t, "setup", "check", "--policy", f.policyFile, filepath.Join(directory, "replica.key")).Run(t)
				if strings.TrimSpace(result.Stdout) != expected {
					return fmt.Errorf("setup check gives %+v", result)
				}
				return nil
			})
		}
	}
	f.runCommand("setup", "update", "--genesis", f.copyFile(outdatedGenesis), "--policy", f.copyFile(outdatedPolicy))

	// Four parties prove the epoch, but cannot confirm that it is the last.
	f.seats[5].replica.Kill()
	f.seats[6].replica.Kill()
	cluster.RequireNoError(t, os.Remove(filepath.Join(next[2].signerDirectory, "genesis.json")))
	restore := []string{
		"setup", "restore", "--dir", next[2].signerDirectory, "--roles", "replica", "--genesis", f.genesisFile, "--fingerprint", config.ComputeFingerprint(f.Genesis),
	}
	cluster.NewCommand(t, restore...).RequireFailure(t, "4 parties confirm epoch 1")
	f.runCommand(append(restore, "--allow-without-quorum")...)
	cluster.NewCommand(t, "setup", "update", "--genesis", outdatedGenesis).RequireFailure(t, "4 parties confirm epoch 1")
	cluster.NewCommand(t, "setup", "update", "--policy", outdatedPolicy).RequireFailure(t, "party-5")
	if membership, err := config.LoadGenesis(outdatedGenesis); err != nil || membership.Epoch != 1 {
		t.Errorf("the genesis file lacks the proven epoch 1; error is %v", err)
	}
}
