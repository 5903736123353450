package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/dev/delayproxy"
	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/operator/clusterstatus"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/suite"
)

// history is a cluster and every receipt that it returned.
type history struct {
	*cluster.Cluster
	receipts []*receipt.Receipt
}

// startHistory starts a cluster with two keys and one receipt for each.
func startHistory(t *testing.T, options devnet.Options) *history {
	options.KeyCount = 2
	h := &history{Cluster: cluster.Start(t, options)}
	h.signAndRecord(t)
	return h
}

func (h *history) signAndRecord(t *testing.T) {
	t.Helper()
	h.receipts = append(h.receipts, h.SignWithEveryKey(t)...)
}

// checkComplete starts every party, and requires that each proves all receipts.
func (h *history) checkComplete(t *testing.T) {
	t.Helper()
	h.StartParties(t, protocol.AllParties)
	h.WaitForParties(t, protocol.AllParties)
	h.CheckLogged(t, protocol.AllParties, h.receipts)
	auditLog(t, h.Endpoint)
}

// requireUnavailable sends a fresh request that must get no receipt, and returns it.
func (h *history) requireUnavailable(t *testing.T) client.Request {
	t.Helper()
	request := cluster.NewRequest(0)
	if _, err := h.Client.Sign(t.Context(), request); err == nil || !client.AsError(err).IsRetryable() {
		t.Fatalf("signing without a quorum: error is %v, expected unavailable or overloaded", err)
	}
	return request
}

// requireNecessary signs while only id and four others run, so that the vote,
// the cosignature and the log key share of id are all needed. WaitForParties
// checks its payout shares.
func (h *history) requireNecessary(t *testing.T, id protocol.PartyID) {
	t.Helper()
	h.WaitForParties(t, protocol.AllParties)
	others := protocol.NewPartySet(protocol.AllParties.Without(id).ListMembers()[:2]...)
	h.KillParties(others)
	h.signAndRecord(t)
	h.StartParties(t, others)
	h.WaitForParties(t, others)
}

func TestSigningSurvivesEveryPairOfKilledParties(t *testing.T) {
	suite.RequireFull(t)
	cluster.RunInParallel(t)
	h := startHistory(t, devnet.Options{})
	for first := range protocol.PartyID(protocol.PartyCount) {
		for second := range first {
			pair := protocol.NewPartySet(first+1, second+1)
			t.Logf("killing %s", pair)
			h.KillParties(pair)
			h.signAndRecord(t)
			h.StartParties(t, pair)
			h.WaitForParties(t, pair)
		}
	}
	h.checkComplete(t)
}

func TestNothingIsSignedWithThreePartiesKilled(t *testing.T) {
	suite.RequireFull(t)
	cluster.RunInParallel(t)
	h := startHistory(t, devnet.Options{})
	h.KillParties(protocol.NewPartySet(2, 5, 7))
	request := h.requireUnavailable(t)
	for _, id := range []protocol.PartyID{1, 3, 4, 6} {
		report, err := clusterstatus.FetchReport(t.Context(), h.GetParty(id).PublicURL, id)
		cluster.RequireNoError(t, err)
		if lastIndex := h.receipts[len(h.receipts)-1].Proof.Index; report.TreeSize > lastIndex+1 {
			t.Errorf("%s has %d entries, expected none after index %d", id, report.TreeSize, lastIndex)
		}
	}
	status := cluster.NewCommand(t, "status", "--genesis", h.Manifest.GenesisFile).Run(t)
	if expected := `(?s)party-5 +unreachable.*party-7: disconnected, reported by party-1, party-3, party-4, party-6`; status.ExitCode != 1 || !regexp.MustCompile(expected).MatchString(status.Stdout) {
		t.Errorf("status gave exit code %d, expected 1 and %q:\n%s", status.ExitCode, expected, status.Stdout)
	}

	h.StartParties(t, protocol.NewPartySet(5))
	h.receipts = append(h.receipts, h.Sign(t, request))
	h.checkComplete(t)
}

func TestReceiptsSurviveKillingAllParties(t *testing.T) {
	suite.RequireFull(t)
	cluster.RunInParallel(t)
	h := startHistory(t, devnet.Options{})
	for range 2 {
		h.KillParties(protocol.AllParties)
		cluster.RequireNoError(t, h.Gateway.Restart())
		h.StartParties(t, protocol.AllParties)
		for _, original := range h.receipts {
			again, refusal := fetchReceipt(t, h.Client, original.RequestID)
			requireSameEntry(t, h.Endpoint, original, again, refusal)
		}
		conflicting := getRequest(h.receipts[0])
		conflicting.Message = []byte("another payout")
		requireSignRefusal(t, h.Client, conflicting, client.CodeRequestIDConflict)
		h.signAndRecord(t)
	}
	h.checkComplete(t)
}

func TestPartyRecoversFromLostData(t *testing.T) {
	suite.RequireFull(t)
	cluster.RunInParallel(t)
	h := startHistory(t, devnet.Options{})
	t.Run("DeletedDataDirectory", func(t *testing.T) {
		party := h.GetParty(3)
		party.Kill()
		cluster.RequireNoError(t, os.RemoveAll(party.DataDirectory))
		h.signAndRecord(t)
		cluster.RequireNoError(t, party.Start())
		h.requireNecessary(t, party.ID)
	})
	t.Run("OldDataDirectory", func(t *testing.T) {
		party, backup := h.GetParty(6), filepath.Join(t.TempDir(), "backup")
		party.Kill()
		cluster.RequireNoError(t, errors.Join(os.CopyFS(backup, os.DirFS(party.DataDirectory)), party.Start()))
		h.requireNecessary(t, party.ID)
		party.Kill()
		cluster.RequireNoError(t, errors.Join(os.RemoveAll(party.DataDirectory), os.Rename(backup, party.DataDirectory), party.Start()))
		h.requireNecessary(t, party.ID)
	})
	t.Run("RestartedSigners", func(t *testing.T) {
		// No share is left anywhere in memory, so each comes from the log.
		for _, id := range protocol.AllParties.ListMembers() {
			h.GetParty(id).Signers[0].Kill()
		}
		h.StartParties(t, protocol.AllParties)
		h.signAndRecord(t)
	})
	h.checkComplete(t)
}

func TestStalePartyVotesOnlyAfterForcedRecovery(t *testing.T) {
	cluster.RunInParallel(t)
	h := startHistory(t, devnet.Options{})
	wiped := h.GetParty(4)
	h.KillParties(protocol.NewPartySet(1, 2, wiped.ID))
	cluster.RequireNoError(t, errors.Join(os.RemoveAll(wiped.DataDirectory), wiped.Start()))
	request := h.requireUnavailable(t)

	configPath := filepath.Join(wiped.Directory, "replica.toml")
	cluster.NewCommand(t, "recover", "--config", configPath).RequireFailure(t, "--force")
	force := cluster.NewCommand(t, "recover", "--config", configPath, "--force")
	force.RequireFailure(t, "lock")
	cluster.RequireNoError(t, wiped.Replica.Stop())
	force.RequireSuccess(t)
	cluster.RequireNoError(t, wiped.Start())
	h.receipts = append(h.receipts, h.Sign(t, request))
	h.checkComplete(t)
}

func TestNetworkFaults(t *testing.T) {
	cluster.RunInParallel(t)
	h := startHistory(t, devnet.Options{LinkProxies: true})
	t.Run("LookupWithPartyThatTheSubmitterDidNotReach", func(t *testing.T) {
		const unreachedParty = 7
		h.SetBlackholed(devnet.Clients, unreachedParty, true)
		sdk := h.NewClient(t, nil)
		original, refusal := signRequest(t, sdk, cluster.NewRequest(0))
		if refusal != nil {
			t.Fatal(refusal)
		}
		h.receipts = append(h.receipts, original)
		sdk.Close()
		h.SetBlackholed(devnet.Clients, unreachedParty, false)
		if message := readMessageFromParty(t, h.Cluster, unreachedParty, original.RequestID); !bytes.Equal(message, original.Message) {
			t.Errorf("party %d serves the message %q, expected %q", unreachedParty, message, original.Message)
		}

		// With two others unreachable, the receipt needs this party's share of the log key.
		for _, party := range []protocol.PartyID{1, 2} {
			h.SetBlackholed(devnet.Clients, party, true)
			defer h.SetBlackholed(devnet.Clients, party, false)
		}
		again, err := h.NewClient(t, nil).GetReceipt(t.Context(), original.RequestID)
		cluster.RequireNoError(t, err)
		requireSameEntry(t, h.Endpoint, original, again, nil)
	})
	t.Run("OnePausedAndOneIsolated", func(t *testing.T) {
		h.SetIsolated(3, true)
		cluster.RequireNoError(t, h.GetParty(7).Pause())
		h.signAndRecord(t)
		report, err := clusterstatus.FetchReport(t.Context(), h.GetParty(3).PublicURL, 3)
		cluster.RequireNoError(t, err)
		if lastIndex := h.receipts[len(h.receipts)-1].Proof.Index; report.TreeSize > lastIndex {
			t.Errorf("the isolated party has %d entries, so it received index %d", report.TreeSize, lastIndex)
		}
		h.SetIsolated(3, false)
		cluster.RequireNoError(t, h.GetParty(7).Resume())
	})
	h.checkComplete(t)
}

func TestEditedPartyRunsBehindProxy(t *testing.T) {
	suite.RequireFull(t)
	cluster.RunInParallel(t)
	var proxy *delayproxy.Proxy
	movedAddress := fmt.Sprintf("127.0.0.1:%d", cluster.ReservePorts(t))
	h := startHistory(t, devnet.Options{EditParty: func(plan *devnet.PartyPlan) (err error) {
		if plan.ID != 2 {
			return nil
		}
		if proxy, err = delayproxy.Listen(plan.Replica.ListenAddress, movedAddress, delayproxy.Bottlenecks{}); err != nil {
			return err
		}
		t.Cleanup(proxy.Close)
		plan.Replica.ListenAddress = movedAddress
		plan.ReplicaCommand = append(plan.ReplicaCommand, "--log-level", "debug")
		return nil
	}})
	// The signer still dials the former address, so it depends on the proxy.
	proxy.Close()
	cluster.WaitUntil(t, "party-2 to lose its signer and log at debug level", func() error {
		log, err := os.ReadFile(h.GetParty(2).Replica.LogFile)
		if err != nil || h.CheckParty(t.Context(), 2) == nil || !bytes.Contains(log, []byte(`"level":"DEBUG"`)) {
			return errors.Join(err, errors.New("the edit has no effect"))
		}
		return nil
	})
	h.signAndRecord(t)
}
