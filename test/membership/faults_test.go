package membership

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/operator/clusterstatus"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/suite"
)

// The steps share one cluster, and each starts from the membership that the last one left.
func TestChangesUnderFaults(t *testing.T) {
	suite.RequireFull(t)
	cluster.RunInParallel(t)
	f := startFixture(t, 3)
	receipts := f.SignWithEveryKey(t)
	monitor, monitorState := f.startMonitor()
	for _, runStep := range []func(){f.moveParty, f.cancelVetoedRefresh, f.replaceLostParties, f.rollBackAcrossSwitch, f.killAllDuringRefresh} {
		runStep()
		receipts = append(receipts, f.SignWithEveryKey(t)...)
	}
	for i, s := range f.seats {
		f.Manifest.Parties[i].PublicURL = s.publicURL
	}
	f.CheckLogged(t, protocol.AllParties, receipts)
	f.checkMonitorFollows(monitor, monitorState)
	f.checkOfflineVerifiers(t, receipts)
	f.runCommand("audit", "--policy", f.Manifest.PolicyFile)
	f.runCommand("governance", "list", "--policy", f.Manifest.PolicyFile)
}

func (f *fixture) moveParty() {
	next := f.seats
	moved := &next[1]
	f.allocateAddresses(moved)
	f.runCommand(f.approveOperation("change-members", f.writeDescriptor(moved, f.t.TempDir()))...)
	f.waitForNextEpoch(next)
	cluster.RequireNoError(f.t, errors.Join(moved.replica.Stop(), moved.signer.Stop()))
	directory := f.t.TempDir()
	for _, name := range []string{"data", "replica.key", "replica.pub", "signer.key", "operator.key"} {
		cluster.RequireNoError(f.t, os.Rename(filepath.Join(moved.directory, name), filepath.Join(directory, name)))
	}
	f.configureServers("restore", directory, "replica,signer")
	moved.directory, moved.signerDirectory = directory, directory
	moved.replica, moved.signer = f.startServer("replica", directory), f.startServer("signer", directory)
	f.seats = next
	f.waitForSeats(protocol.AllParties)
}

func (f *fixture) cancelVetoedRefresh() {
	next, operation := f.prepareRefresh()
	next[3].signer.Kill()
	f.runCommand(f.approveOperation(operation...)...)
	cluster.WaitUntil(f.t, "the veto of party-4", func() error {
		lines := clusterstatus.FetchCluster(f.t.Context(), f.membership).DescribeCeremonies()
		if !slices.ContainsFunc(lines, func(line string) bool { return strings.Contains(line, "acknowledging, waiting for party-4;") }) {
			return fmt.Errorf("ceremonies are %q", lines)
		}
		return nil
	})
	f.SignWithEveryKey(f.t)
	f.runCommand(f.approveOperation("create-keys", "--grant-to", devnet.SubmitterID, devnet.GetKeyID(f.Manifest.KeyCount))...)
	f.runCommand(f.approveOperation("cancel-change")...)
	f.Manifest.KeyCount++
	cluster.WaitUntil(f.t, "the queued key", func() error {
		_, err := f.Client.Sign(f.t.Context(), cluster.NewRequest(f.Manifest.KeyCount-1))
		return err
	})
	propose := []string{"governance", "propose", "--genesis", f.genesisFile, "--policy", f.policyFile, "--out", f.allocatePath("proposal")}
	cluster.NewCommand(f.t, append(propose, operation...)...).RequireFailure(f.t, "abandoned refresh")
	f.requireSignersRetired(slices.Concat(next[:3], next[4:]))
	// This signer has missed the cancellation, and exits when the next epoch begins.
	f.abandonedSigner = next[3].signer
	cluster.RequireNoError(f.t, f.abandonedSigner.Start())
}

func (f *fixture) replaceLostParties() {
	lost := slices.Clone(f.seats[5:])
	for _, s := range lost {
		s.replica.Kill()
		s.signer.Kill()
	}
	f.changeMembers(f.prepareRefresh(6, 7))
	cluster.RequireNoError(f.t, errors.Join(lost[0].replica.Start(), lost[0].signer.Start()))
	f.requireRetired(lost[0].signer)
	f.requireExit(f.abandonedSigner, "began without the signer's keys")
	if log := lost[0].replica.ReadLogTail(); !strings.Contains(log, "the replica key is retired") {
		f.t.Errorf("the replaced replica did not retire:\n%s", log)
	}
}

func (f *fixture) rollBackAcrossSwitch() {
	rolledBack, backup := f.seats[2], f.allocatePath("backup")
	dataDirectory := filepath.Join(rolledBack.directory, "data")
	rolledBack.replica.Kill()
	cluster.RequireNoError(f.t, errors.Join(os.CopyFS(backup, os.DirFS(dataDirectory)), rolledBack.replica.Start()))
	f.changeMembers(f.prepareRefresh(1))
	rolledBack.replica.Kill()
	cluster.RequireNoError(f.t, errors.Join(os.RemoveAll(dataDirectory), os.Rename(backup, dataDirectory), rolledBack.replica.Start()))
	f.waitForSeats(protocol.AllParties)
}

// killAllDuringRefresh kills every process, at growing intervals, until the epoch has changed.
func (f *fixture) killAllDuringRefresh() {
	next, operation := f.prepareRefresh(5)
	processes := []*devnet.Process{f.seats[4].replica}
	for i := range next {
		processes = append(processes, next[i].replica, next[i].signer, f.seats[i].signer)
	}
	f.runCommand(f.approveOperation(operation...)...)
	random, killCount := rand.New(rand.NewPCG(1, 0)), 0
	for hasSwitched := false; !hasSwitched && killCount < 40; killCount++ {
		for _, party := range clusterstatus.FetchCluster(f.t.Context(), f.membership) {
			hasSwitched = hasSwitched || party.Report != nil && party.Report.Epoch > f.membership.Epoch
		}
		for _, process := range processes {
			process.Kill()
		}
		for _, process := range processes {
			cluster.RequireNoError(f.t, process.Start())
		}
		time.Sleep(time.Duration(400+50*killCount+random.IntN(200)) * time.Millisecond)
	}
	f.t.Logf("killed all processes %d times", killCount)
	f.waitForNextEpoch(next)
	f.waitForSeats(protocol.AllParties)
}
