package membership

import (
	"context"
	"fmt"
	"log/slog"
	"net/netip"
	"path/filepath"
	"sync"
	"testing"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/crypto/dkg"
	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/operator/clusterstatus"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/replica/ordering/consensus"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/byzantine"
	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/suite"
)

var faultyParties = protocol.NewPartySet(1, 2)

func startProxy(t *testing.T, configuration byzantine.Config) (proxy *byzantine.Proxy, stopProxy func()) {
	proxy, err := byzantine.NewProxy(configuration, slog.New(slog.DiscardHandler))
	cluster.RequireNoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		if err := proxy.Run(ctx); err != nil {
			t.Error(err)
		}
	})
	stopProxy = func() { cancel(); running.Wait() }
	t.Cleanup(stopProxy)
	return proxy, stopProxy
}

// waitForFreePorts waits until a stopped proxy's ports can be used again. The child
// of a concurrent fork holds a copy of each listener until its exec.
func waitForFreePorts(t *testing.T, configuration byzantine.Config) {
	addresses := []string{configuration.ListenAddress, configuration.PublicListenAddress, configuration.ControlAddress}
	replica := assert.RequireValue(config.LoadReplica(configuration.ReplicaConfig))
	for _, peer := range protocol.AllParties.Without(replica.Party).ListMembers() {
		addresses = append(addresses, replica.Endpoints[peer-1].Address)
	}
	for _, address := range addresses {
		cluster.WaitUntil(t, "the release of "+address, func() error { return devnet.CheckPortFree(int(netip.MustParseAddrPort(address).Port())) })
	}
}

// waitForLeader returns the leader that an honest party reports, once it is not previous.
func (f *fixture) waitForLeader(previous protocol.PartyID) (leader protocol.PartyID) {
	observer := f.seats[6]
	if previous == observer.id {
		observer = f.seats[5]
	}
	cluster.WaitUntil(f.t, "a leader", func() error {
		report, err := clusterstatus.FetchReport(f.t.Context(), observer.publicURL, observer.id)
		if err != nil {
			return err
		}
		leader = report.Leader
		if leader == previous {
			return fmt.Errorf("leader is still %s", leader)
		}
		return nil
	})
	return leader
}

func (f *fixture) electFaultyLeader() {
	for leader := f.waitForLeader(0); !faultyParties.Contains(leader); {
		replica := f.seats[leader-1].replica
		cluster.RequireNoError(f.t, replica.Pause())
		leader = f.waitForLeader(leader)
		cluster.RequireNoError(f.t, replica.Resume())
	}
}

// fetchExcludedDealers returns the dealers that the log names in exclusion entries.
func (f *fixture) fetchExcludedDealers() (dealers protocol.PartySet) {
	policy, err := receipt.LoadPolicy(f.policyFile)
	cluster.RequireNoError(f.t, err)
	log, err := logclient.New(policy, logclient.Options{})
	cluster.RequireNoError(f.t, err)
	defer log.Close()
	size := f.membership.Switch.TreeSize
	tree, err := log.OpenTree(f.t.Context(), f.GetCheckpoint(f.t, 7, size).Checkpoint, logclient.Sources{})
	cluster.RequireNoError(f.t, err)
	for bundleIndex, entryCount := uint64(0), uint64(0); entryCount < size; bundleIndex++ {
		entries, err := tree.FetchBundle(f.t.Context(), bundleIndex)
		cluster.RequireNoError(f.t, err)
		entryCount += uint64(len(entries))
		for _, data := range entries {
			if entry, err := dkg.ParseEntry(f.Genesis, data); err == nil && entry.Type == dkg.TypeExclusion {
				dealers = dealers.With(entry.Exclusion.Dealer)
			}
		}
	}
	return dealers
}

// Neither faulty party sends a valid cosignature, so the epoch proof needs all five honest ones.
func TestRefreshWithByzantinePair(t *testing.T) {
	suite.RequireFull(t)
	cluster.RunInParallelUnderLoad(t)
	var (
		configurations [protocol.MaxFaulty]byzantine.Config
		proxies        [protocol.MaxFaulty]*byzantine.Proxy
		stopFunctions  [protocol.MaxFaulty]func()
	)
	firstPort := cluster.ReservePorts(t)
	f := startFixtureWithOptions(t, devnet.Options{KeyCount: 3, EditParty: func(plan *devnet.PartyPlan) error {
		if faultyParties.Contains(plan.ID) {
			configurations[plan.ID-1] = byzantine.InsertProxy(plan, firstPort+10*int(plan.ID), faultyParties, protocoltest.DeriveKey("unregistered"))
		} else if plan.ID == protocol.PartyCount { // The files of the earlier parties exist.
			for i := range proxies {
				proxies[i], stopFunctions[i] = startProxy(t, configurations[i])
			}
		}
		return nil
	}})
	cosignerBehaviors := []byzantine.Behavior{byzantine.WithholdCosignatures, byzantine.ForkCheckpoint}
	enableBehaviors := func() {
		for i, proxy := range proxies {
			proxy.SetBehaviors([]byzantine.Behavior{cosignerBehaviors[i], byzantine.CheatAsDealer, byzantine.Equivocate, byzantine.WithholdEpochProofs, byzantine.ForgeRecoveryData})
		}
		cluster.WaitUntil(t, "the faulty messages", func() error {
			f.electFaultyLeader()
			f.SignWithEveryKey(t)
			for i, proxy := range proxies {
				if counts := proxy.GetEventCounts(); counts[byzantine.Event(cosignerBehaviors[i])] == 0 || counts[byzantine.Event(byzantine.Equivocate)] == 0 {
					return fmt.Errorf("event counts of party-%d are %v, expected %s and %s", i+1, counts, cosignerBehaviors[i], byzantine.Equivocate)
				}
			}
			return nil
		})
	}

	receipts := f.SignWithEveryKey(t)
	next, operation := f.prepareRefresh()
	submit := f.approveOperation(operation...)
	enableBehaviors()
	finishLoad := f.startLoad()
	f.runCommand(submit...)
	f.waitForNextEpoch(next)
	receipts = append(receipts, f.SignWithEveryKey(t)...) // The proxies of epoch 0 now isolate their parties.
	finishLoad()
	t.Logf("%s proposed the switch block; events: %v, %v", consensus.GetLeader(f.membership.Switch.View), proxies[0].GetEventCounts(), proxies[1].GetEventCounts())
	if dealers := f.fetchExcludedDealers(); dealers != faultyParties {
		t.Errorf("excluded dealers are %s, expected %s", dealers, faultyParties)
	}

	for i, configuration := range configurations {
		// The first proxy may have hidden the switch from its replica. The second refuses epoch 0.
		f.runCommand("setup", "update", "--genesis", filepath.Join(next[i].directory, "genesis.json"))
		stopFunctions[i]()
		waitForFreePorts(t, configuration)
		configuration.SignerConfig = filepath.Join(next[i].signerDirectory, "signer.toml")
		proxies[i], _ = startProxy(t, configuration)
	}
	f.waitForSeats(protocol.AllParties)
	enableBehaviors()
	f.CheckLogged(t, protocol.AllParties&^faultyParties, append(receipts, f.SignWithEveryKey(t)...))
}
