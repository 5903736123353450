// Package membership changes the membership of a cluster of real processes, under
// load and under faults.
package membership

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/operator/clusterstatus"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/tlog/epochs"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/cluster"
)

func TestMain(m *testing.M) { cluster.Main(m) }

// seat is the files and processes of one party in one epoch.
type seat struct {
	id protocol.PartyID
	// directory has the replica's and the operator's secrets, and signerDirectory the signer's.
	directory, signerDirectory string
	address, publicURL         string
	replica, signer            *devnet.Process
}

type seats [protocol.PartyCount]seat

type fixture struct {
	*cluster.Cluster
	t         testing.TB
	directory string
	// genesisFile and policyFile are updated after each change. Those of the manifest never are.
	genesisFile, policyFile string
	membership              *protocol.Membership
	seats                   seats
	nextPort, pathCount     int
	abandonedSigner         *devnet.Process
}

func startFixture(t testing.TB, keyCount int) *fixture {
	return startFixtureWithOptions(t, devnet.Options{KeyCount: keyCount, RoundTrip: *roundTrip, Bandwidth: *bandwidth})
}

func startFixtureWithOptions(t testing.TB, options devnet.Options) *fixture {
	f := &fixture{t: t, directory: t.TempDir(), nextPort: cluster.ReservePorts(t)}
	f.Cluster = cluster.Start(t, options)
	f.membership, f.genesisFile, f.policyFile = f.Genesis, f.copyFile(f.Manifest.GenesisFile), f.copyFile(f.Manifest.PolicyFile)
	for _, id := range protocol.AllParties.ListMembers() {
		party := f.GetParty(id)
		f.seats[id-1] = seat{id, party.Directory, party.Directory, f.Genesis.GetParty(id).Address, party.PublicURL, party.Replica, party.Signers[0]}
	}
	return f
}

func (f *fixture) allocatePath(name string) string {
	f.pathCount++
	return filepath.Join(f.directory, fmt.Sprint(f.pathCount, "-", name))
}

func (f *fixture) allocateAddresses(s *seat) {
	s.address, s.publicURL = fmt.Sprint("127.0.0.1:", f.nextPort), fmt.Sprint("http://127.0.0.1:", f.nextPort+1)
	f.nextPort += 4
}

func (f *fixture) copyFile(path string) string {
	data, err := os.ReadFile(path)
	cluster.RequireNoError(f.t, err)
	copied := f.allocatePath(filepath.Base(path))
	cluster.RequireNoError(f.t, os.WriteFile(copied, data, 0o600))
	return copied
}

func (f *fixture) runCommand(arguments ...string) string {
	f.t.Helper()
	return cluster.NewCommand(f.t, arguments...).RequireSuccess(f.t)
}

func (f *fixture) configureServers(verb, directory, roles string, flags ...string) {
	f.runCommand(append([]string{"setup", verb, "--dir", directory, "--roles", roles, "--genesis", f.genesisFile, "--fingerprint", config.ComputeFingerprint(f.Genesis)}, flags...)...)
}

func (f *fixture) startServer(role, directory string) *devnet.Process {
	process := &devnet.Process{
		Name: filepath.Base(directory) + "-" + role, LogFile: filepath.Join(directory, role+".log"),
		Command: []string{cluster.GetBinary(f.t), role, "--config", filepath.Join(directory, role+".toml")},
		Logger:  slog.New(slog.NewTextHandler(f.t.Output(), nil)),
	}
	if role == "signer" {
		process.Command = append(process.Command, "--cores", "4")
	}
	cluster.KeepLogsOnFailure(f.t, directory)
	cluster.RequireNoError(f.t, process.Start())
	f.t.Cleanup(func() {
		if f.t.Failed() && (process.IsRunning() || role == "replica") {
			f.t.Logf("end of the log of %s:\n%s", process.Name, process.ReadLogTail())
		}
		if err := process.Stop(); err != nil {
			f.t.Error(err)
		}
	})
	return process
}

func (f *fixture) writeDescriptor(s *seat, directory string) string {
	f.runCommand("setup", "descriptor", "--dir", directory, "--keep-from", s.directory, "--origin", f.Genesis.Origin,
		"--party", fmt.Sprint(uint8(s.id)), "--address", s.address, "--public-url", s.publicURL)
	return filepath.Join(directory, "descriptor.json")
}

// prepareRefresh starts a new signer for every party, and a new replica for each of replaced.
func (f *fixture) prepareRefresh(replaced ...protocol.PartyID) (next seats, operation []string) {
	next, operation = f.seats, []string{"change-members"}
	for i := range next {
		s := &next[i]
		s.signerDirectory = f.allocatePath(s.id.String())
		secretRoles, serverRoles := "signer", "signer"
		if protocol.NewPartySet(replaced...).Contains(s.id) {
			s.directory, secretRoles, serverRoles = s.signerDirectory, "replica,signer,operator", "replica,signer"
			f.allocateAddresses(s)
		}
		f.runCommand("setup", "secrets", "--dir", s.signerDirectory, "--roles", secretRoles)
		operation = append(operation, f.writeDescriptor(s, s.signerDirectory))
		replicaAddress := s.address
		if running, err := config.LoadReplica(filepath.Join(s.directory, "replica.toml")); err == nil {
			replicaAddress = running.ListenAddress // It differs behind a delay proxy.
		}
		f.configureServers("join", s.signerDirectory, serverRoles, "--replica-address", replicaAddress)
		if s.directory == s.signerDirectory {
			s.replica = f.startServer("replica", s.directory)
		}
		s.signer = f.startServer("signer", s.signerDirectory)
	}
	return next, operation
}

// approveOperation returns the command that submits the operation, approved by parties 1 to 5.
func (f *fixture) approveOperation(operation ...string) []string {
	proposal := f.allocatePath("proposal")
	f.runCommand(append([]string{"governance", "propose", "--genesis", f.genesisFile, "--policy", f.policyFile, "--out", proposal}, operation...)...)
	submit := []string{"governance", "submit", "--genesis", f.genesisFile, proposal}
	for _, s := range f.seats[:protocol.Quorum] {
		submit = append(submit, f.allocatePath("approval"))
		f.runCommand("governance", "approve", "--genesis", f.genesisFile, "--operator-key", filepath.Join(s.directory, "operator.key"), "--out", submit[len(submit)-1], proposal)
	}
	return submit
}

// changeMembers submits the operation, and waits until all parties of next are ready.
func (f *fixture) changeMembers(next seats, operation []string) {
	submit := f.approveOperation(operation...)
	start := time.Now()
	f.runCommand(submit...)
	f.waitForNextEpoch(next)
	elapsed := time.Since(start)
	f.waitForSeats(protocol.AllParties)
	f.t.Logf("epoch %d began %s after the submission, and all parties were ready after %s", f.membership.Epoch, elapsed, time.Since(start))
}

func (f *fixture) waitForNextEpoch(next seats) {
	previous := f.membership
	cluster.WaitUntil(f.t, "the next epoch", func() (err error) {
		f.membership, err = epochs.FetchLatest(f.t.Context(), previous)
		if f.membership == previous {
			return fmt.Errorf("epoch is %d; ceremonies: %q", previous.Epoch, clusterstatus.FetchCluster(f.t.Context(), previous).DescribeCeremonies())
		}
		return err
	})
	f.seats = next
	f.runCommand("setup", "update", "--genesis", f.genesisFile, "--policy", f.policyFile)
	policy, err := receipt.LoadPolicy(f.policyFile)
	cluster.RequireNoError(f.t, err)
	f.Verifier = receipt.NewVerifier(policy)
}

func (f *fixture) waitForSeats(parties protocol.PartySet) {
	cluster.WaitUntil(f.t, "ready parties", func() error {
		for _, party := range clusterstatus.FetchCluster(f.t.Context(), f.membership) {
			if r := party.Report; parties.Contains(party.Party) && (r == nil || r.Epoch != f.membership.Epoch || !r.Ready || r.Stale || r.SignerCount == 0) {
				return fmt.Errorf("%s reports %+v", party.Party, r)
			}
		}
		return nil
	})
}
