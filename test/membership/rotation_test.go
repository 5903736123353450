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

// prepareRotation starts a new signer for every party. Each party of rotated also gets a new secret
// of rotatedRole, which is in its signerDirectory.
func (f *fixture) prepareRotation(rotated protocol.PartySet, rotatedRole string) (next seats, operation []string) {
	next, operation = f.seats, []string{"change-members"}
	for i := range next {
		s, roles := &next[i], "signer"
		if rotated.Contains(s.id) {
			roles = rotatedRole + ",signer"
		}
		s.signerDirectory = f.allocatePath(s.id.String())
		f.runCommand("setup", "secrets", "--dir", s.signerDirectory, "--roles", roles)
		operation = append(operation, f.writeDescriptor(s, s.signerDirectory))
		f.configureServers("join", s.signerDirectory, "signer")
		s.signer = f.startServer("signer", s.signerDirectory)
	}
	return next, operation
}

// After the switch, two parties still run with their retired replica keys, and a third is down.
func TestRotationFinishesWithOneMorePartyDown(t *testing.T) {
	suite.RequireFull(t)
	cluster.RunInParallel(t)
	f := startFixture(t, 1)
	outdatedGenesis, outdatedPolicy := f.copyFile(f.genesisFile), f.copyFile(f.policyFile)
	previous, rotated := f.seats, protocol.NewPartySet(3, 4)
	next, operation := f.prepareRotation(rotated, "replica")
	f.runCommand(f.approveOperation(operation...)...)
	f.waitForNextEpoch(next)
	f.seats[4].replica.Kill()

	checkRotatedSecrets := func(flags ...string) {
		for _, id := range rotated.ListMembers() {
			f.waitForSecretState("retired", filepath.Join(previous[id-1].directory, "replica.key"), flags...)
			f.waitForSecretState("current", filepath.Join(next[id-1].signerDirectory, "replica.key"), flags...)
		}
	}
	checkRotatedSecrets("--policy", f.policyFile)

	// A replica that restarts without a quorum serves no proposal list and no entry.
	f.restartReplicas(1, 2)
	checkRotatedSecrets("--policy", f.policyFile)
	text, err := os.ReadFile(outdatedPolicy)
	cluster.RequireNoError(t, err)
	ownURLPolicy := f.allocatePath("policy.txt")
	cluster.RequireNoError(t, os.WriteFile(ownURLPolicy, []byte(strings.ReplaceAll(string(text), "127.0.0.1", "localhost")), 0o600))
	checkRotatedSecrets("--policy", ownURLPolicy)
	f.restartReplicas(6, 7)
	checkRotatedSecrets("--policy", ownURLPolicy, "--genesis", outdatedGenesis)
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

func TestCheckAnswersDuringOutageInEpochZero(t *testing.T) {
	suite.RequireFull(t)
	cluster.RunInParallel(t)
	f := startFixture(t, 1)
	for _, s := range f.seats[:3] {
		s.signer.Kill()
	}
	f.restartReplicas(1, 2, 3, 4, 5)
	secretFile := filepath.Join(f.seats[0].directory, "signer.key")
	f.waitForSecretState("current", secretFile, "--policy", f.policyFile, "--genesis", f.genesisFile)

	for _, s := range f.seats[:3] {
		s.replica.Kill()
	}
	cluster.NewCommand(t, "setup", "check", "--policy", f.policyFile, "--genesis", f.genesisFile, secretFile).RequireFailure(t, "parties confirm epoch 0")
	cluster.NewCommand(t, "setup", "check", "--policy", f.policyFile, secretFile).RequireFailure(t, "have confirmed that epoch 0 is the latest")
}

func TestUpdateRejectsPolicyOfAnotherCluster(t *testing.T) {
	suite.RequireFull(t)
	cluster.RunInParallel(t)
	f, other := startFixture(t, 1), startFixture(t, 1)
	cluster.NewCommand(t, "setup", "update", "--genesis", f.genesisFile, "--policy", other.policyFile).RequireFailure(t, "the policy has")
	otherSecretFile := filepath.Join(other.seats[0].directory, "signer.key")
	cluster.NewCommand(t, "setup", "check", "--genesis", f.genesisFile, "--policy", other.policyFile, otherSecretFile).RequireFailure(t, "the policy has")
}

func (f *fixture) restartReplicas(ids ...protocol.PartyID) {
	for _, id := range ids {
		f.seats[id-1].replica.Kill()
		cluster.RequireNoError(f.t, f.seats[id-1].replica.Start())
	}
}

func (f *fixture) waitForSecretState(expected, secretFile string, flags ...string) {
	cluster.WaitUntil(f.t, "the answer "+expected, func() error {
		result := cluster.NewCommand(f.t, append([]string{"setup", "check", secretFile}, flags...)...).Run(f.t)
		if strings.TrimSpace(result.Stdout) != expected {
			return fmt.Errorf("setup check gives %+v", result)
		}
		return nil
	})
}
