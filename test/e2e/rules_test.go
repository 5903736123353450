package e2e

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/operator/clusterstatus"
	"github.com/purlane/custody/internal/operator/submit"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
)

func waitForRules(t *testing.T, running *cluster.Cluster, parties protocol.PartySet, expected uint8) {
	t.Helper()
	for _, id := range parties.ListMembers() {
		cluster.WaitUntil(t, "the rules of "+id.String(), func() error {
			report, err := clusterstatus.FetchReport(t.Context(), running.GetParty(id).PublicURL, id)
			if err == nil && (report.RulesVersion != expected || report.SupportedRulesVersion != protocol.MaxBlockVersion) {
				err = fmt.Errorf("it has version %d and supports %d, expected %d and %d", report.RulesVersion, report.SupportedRulesVersion, expected, protocol.MaxBlockVersion)
			}
			return err
		})
	}
}

func TestOperatorsActivateRules(t *testing.T) {
	cluster.RunInParallel(t)
	running, directory := cluster.Start(t, devnet.Options{KeyCount: 1, KeepsRules: true}), t.TempDir()
	proposalPath := filepath.Join(directory, "proposal")
	newCommand := func(name string, arguments ...string) cluster.Command {
		return cluster.NewCommand(t, append([]string{"governance", name, "--genesis", running.Manifest.GenesisFile}, arguments...)...)
	}
	newPropose := func(arguments ...string) cluster.Command {
		return newCommand("propose", append([]string{"--policy", running.Manifest.PolicyFile, "--out", proposalPath, "activate-rules"}, arguments...)...)
	}
	requireOutput := func(command cluster.Command, expected string) {
		t.Helper()
		if output := command.RequireSuccess(t); !strings.Contains(output, expected) {
			t.Fatalf("the output lacks %q:\n%s", expected, output)
		}
	}
	waitForRules(t, running, protocol.AllParties, protocol.BlockVersion4)
	requireOutput(cluster.NewCommand(t, "status", "--genesis", running.Manifest.GenesisFile), "The rules of version 4 are active. All parties are ready")

	absent := protocol.NewPartySet(1, 7)
	running.KillParties(absent)
	newPropose("--without", "7").RequireFailure(t, "party-1: it gives no report")
	newPropose("--without", "1", "--without", "2", "--without", "7").RequireFailure(t, "names 3 parties, expected at most 2")
	newPropose("--without", "party-8").RequireFailure(t, "expected one of party-1 to party-7")
	requireOutput(newPropose("--without", "party-1", "--without", "7"), "without     party-1, party-7")
	requireOutput(newCommand("inspect", proposalPath), "and excluded:\n  party-1: it gives no report")

	proposal := assert.RequireValue(governance.ParseProposalPEM(assert.RequireValue(os.ReadFile(proposalPath))))
	approvals := assert.RequireValue(running.ApproveProposal(proposal, protocol.NewPartySet(1, 2, 3, 4, 5)))
	arguments := []string{proposalPath}
	for _, approval := range approvals {
		arguments = append(arguments, filepath.Join(directory, approval.Party.String()))
		cluster.RequireNoError(t, os.WriteFile(arguments[len(arguments)-1], approval.MarshalPEM(), 0o600))
	}
	newCommand("submit", arguments[:len(arguments)-1]...).RequireFailure(t, "needs 5")
	for range 2 {
		requireOutput(newCommand("submit", arguments...), "took effect at log entry")
	}
	waitForRules(t, running, protocol.AllParties&^absent, protocol.MaxBlockVersion)
	newPropose().RequireFailure(t, "active already")

	// One party returns with its old disk and one with none. Every checkpoint then needs both.
	cluster.RequireNoError(t, os.RemoveAll(running.GetParty(7).DataDirectory))
	running.StartParties(t, absent)
	running.WaitForParties(t, absent)
	running.KillParties(protocol.NewPartySet(2, 3))
	running.SignWithEveryKey(t)
	requireOutput(cluster.NewCommand(t, "audit", "--policy", running.Manifest.PolicyFile), "2 approved proposals")
}

// All replicas are killed as soon as one has started the new rules, which may not be durable anywhere.
func TestActivationSurvivesTheCrashOfAllParties(t *testing.T) {
	cluster.RunInParallel(t)
	running := cluster.Start(t, devnet.Options{KeyCount: 1, KeepsRules: true})
	proposal := createProposal(t, running, governance.ActivateRules(protocol.MaxBlockVersion, 0))
	ctx, cancel := context.WithTimeout(t.Context(), cluster.Timeout)
	defer cancel()
	submitted := make(chan error, 1)
	go func() { submitted <- submit.Submit(ctx, running.Genesis, proposal.Proposal, proposal.approvals) }()
	for rulesVersion := uint8(0); rulesVersion != protocol.MaxBlockVersion; {
		rulesVersion = assert.RequireValue(clusterstatus.FetchReport(ctx, running.GetParty(1).PublicURL, 1)).RulesVersion
	}
	running.KillParties(protocol.AllParties)
	running.StartParties(t, protocol.AllParties)
	cluster.RequireNoError(t, <-submitted)
	waitForRules(t, running, protocol.AllParties, protocol.MaxBlockVersion)
	running.CheckLogged(t, protocol.AllParties, running.SignWithEveryKey(t))
	cluster.NewCommand(t, "audit", "--policy", running.Manifest.PolicyFile).RequireSuccess(t)
}

func TestDevActivatesTheRulesOfAnExistingDirectory(t *testing.T) {
	cluster.RunInParallel(t)
	options := devnet.Options{Directory: t.TempDir(), BasePort: cluster.ReservePorts(t), KeyCount: 1, KeepsRules: true}
	cluster.RequireNoError(t, cluster.Start(t, options).Stop())
	options.KeepsRules = false
	for range 2 {
		running := cluster.Start(t, options)
		if version := clusterstatus.FetchCluster(t.Context(), running.Genesis).GetRulesVersion(); version != protocol.MaxBlockVersion {
			t.Errorf("the rules have version %d after the start, expected %d", version, protocol.MaxBlockVersion)
		}
		cluster.RequireNoError(t, running.Stop())
	}
}

// The parties' verdicts of version 5 are frozen, so until the activation only the commands refuse these cases.
func TestCommandsAnticipateVersion6(t *testing.T) {
	cluster.RunInParallel(t)
	running, directory := cluster.Start(t, devnet.Options{KeyCount: 1, RulesVersion: protocol.BlockVersion5}), t.TempDir()
	newPropose := func(arguments ...string) cluster.Command {
		return cluster.NewCommand(t, append([]string{
			"governance", "propose", "--genesis", running.Manifest.GenesisFile, "--policy", running.Manifest.PolicyFile, "--out", filepath.Join(directory, "proposal"),
		}, arguments...)...)
	}
	cluster.NewCommand(t, "setup", "approver", "--dir", directory).RequireSuccess(t)
	publicKeyPath := filepath.Join(directory, "approver.pub")
	newPropose("remove-approver", publicKeyPath).RequireFailure(t, "submit set-limits")
	newPropose("set-prefix", devnet.SubmitterID, "{").RequireFailure(t, "which takes the UUID")

	keyIDs, limit := []string{devnet.GetKeyID(0)}, governance.Limit{Currency: receipt.Currency{'E', 'U', 'R'}, MaxAmount: 1, MaxDailyTotal: 1}
	approvers := governance.NewApproverList(1, assert.RequireValue(config.LoadPublicKey(publicKeyPath)))
	index := applyProposal(t, running, createProposal(t, running, governance.SetApprovers("", keyIDs, approvers, limit), governance.RemoveLimits("", keyIDs)), protocol.Quorum)
	cluster.RequireNoError(t, submit.WaitUntilBinding(t.Context(), running.Genesis, index))
	check := cluster.NewCommand(t, "setup", "check", "--policy", running.Manifest.PolicyFile, publicKeyPath)
	check.RequireFailure(t, "can install again")

	cluster.RequireNoError(t, running.ActivateRules(t.Context(), 0))
	cluster.WaitUntil(t, "a retired approver", func() error {
		if result := check.Run(t); result.Stdout != "retired\n" {
			return fmt.Errorf("the command gives %+v", result)
		}
		return nil
	})
	newPropose("set-prefix", devnet.SubmitterID, "{").RequireSuccess(t)
}
