package upgrade

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/operator/submit"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/suite"
)

var (
	unreadyPartyPattern = regexp.MustCompile(`(?m)^  (party-\d): `)
	lateDowngradeLine   = regexp.MustCompile(`block has version 6|snapshot is malformed|the rules of block version 6, but this program knows only`)
	divergenceLine      = regexp.MustCompile(`(?m)^.*(diverge|forged).*$`)
)

// requireUnready requires that `propose activate-rules` refuses, and names exactly the expected parties.
func (r *run) requireUnready(expected protocol.PartySet) {
	r.t.Helper()
	r.requireRefusalNames(r.newProposeCommand(current, "refused-proposal", "activate-rules"), expected)
}

func (r *run) requireRefusalNames(command cluster.Command, expected protocol.PartySet) {
	r.t.Helper()
	result := command.Run(r.t)
	var actualNames, expectedNames []string
	for _, match := range unreadyPartyPattern.FindAllStringSubmatch(result.Stderr, -1) {
		actualNames = append(actualNames, match[1])
	}
	for _, id := range expected.ListMembers() {
		expectedNames = append(expectedNames, id.String())
	}
	if result.ExitCode == 0 || !slices.Equal(actualNames, expectedNames) {
		r.t.Fatalf("%q gives %+v, expected a refusal that names exactly %s", command.Arguments[1:], result, expected)
	}
}

// approveActivation returns the files of an activation that excludes the given parties.
func (r *run) approveActivation(excluded protocol.PartySet) (files []string) {
	operation := []string{"activate-rules"}
	for _, id := range excluded.ListMembers() {
		operation = append(operation, "--without", id.String())
	}
	return r.approveProposal(current, operation...)
}

// submitActivation returns once the upgraded parties have the new rules.
func (r *run) submitActivation(files []string, upgraded protocol.PartySet) {
	r.logStep("submitting the activation")
	r.newSubmitCommand(current, files).RequireSuccess(r.t)
	r.waitForRules(upgraded)
	r.logStep("the rules are active")
}

func (r *run) waitForRules(parties protocol.PartySet) {
	for _, id := range parties.ListMembers() {
		cluster.WaitUntil(r.t, "the new rules at "+id.String(), func() error {
			if actual := r.fetchReport(id).RulesVersion; actual != protocol.MaxBlockVersion {
				return fmt.Errorf("rules_version is %d, expected %d", actual, protocol.MaxBlockVersion)
			}
			return nil
		})
	}
}

// exemptLogs lets the replicas of the parties log any error so far, except a divergence.
// An outdated replica takes a block of the new rules for invalid data.
func (r *run) exemptLogs(parties protocol.PartySet) {
	cluster.RequireNoError(r.t, r.logs.CheckNoMatch(divergenceLine))
	maps.Copy(r.logs, r.FollowLogs(r.t, parties))
}

// rejoinExcludedParties upgrades the excluded parties except for one signer, and requires that they then count.
func (r *run) rejoinExcludedParties(excluded protocol.PartySet) {
	r.KillParties(excluded)
	r.exemptLogs(excluded)
	for _, id := range excluded.ListMembers() {
		r.GetParty(id).Replica.Command[0] = r.getBinary(current)
	}
	r.GetParty(excluded.ListMembers()[0]).Signers[0].Command[0] = r.getBinary(current)
	r.logStep("upgrading %s", excluded)
	r.StartParties(r.t, excluded)
	r.waitUntilComplete(excluded)
	r.waitForRules(excluded)
	absent := protocol.NewPartySet(r.shuffleParties(protocol.AllParties &^ excluded)[:2]...)
	r.KillParties(absent)
	r.requireService(absent)
	r.restartIntactParties(absent)
}

// checkLateDowngrade requires that the release refuses the directory of party id after
// the activation, and that this version then finds it intact.
func (r *run) checkLateDowngrade(id protocol.PartyID) {
	replica, parties := r.GetParty(id).Replica, protocol.NewPartySet(id)
	replica.Kill()
	if result := r.newCommand(release, replica.Command[1:]...).Run(r.t); result.ExitCode == 0 || !lateDowngradeLine.MatchString(result.Stderr) {
		r.t.Errorf("the release's replica gives %+v, expected a failure that matches %q", result, lateDowngradeLine)
	}
	r.restartIntactParties(parties)
}

// electLeader pauses each leader in turn until one of candidates leads.
func (r *run) electLeader(candidates protocol.PartySet) {
	observer := candidates.ListMembers()[0]
	for leader := r.fetchReport(observer).Leader; !candidates.Contains(leader); leader = r.fetchReport(observer).Leader {
		cluster.RequireNoError(r.t, r.GetParty(leader).Pause())
		r.requireService(protocol.NewPartySet(leader))
		cluster.RequireNoError(r.t, r.GetParty(leader).Resume())
		r.waitUntilComplete(protocol.AllParties)
	}
}

// TestExcludedPartiesRejoin activates while two successive leaders have the release. One of them
// then restarts. The other loses its disk. Neither gets any stored data until it is upgraded.
func TestExcludedPartiesRejoin(t *testing.T) {
	suite.RequireFull(t)
	cluster.RunInParallelUnderLoad(t)
	profile := newTestProfile(version4Release)
	profile.hasLongHistory = true
	r := startRun(t, profile)
	stopLoads := r.startLoads(r.Client, r.NewClient(t, nil), testRate, 1)
	readers := r.newReaders()
	readers.checkCommands(release)
	report := r.fetchReport(1)
	restarted, wiped := report.Leader, report.Successor
	excluded := protocol.NewPartySet(restarted, wiped)
	upgraded := r.shuffleParties(protocol.AllParties &^ excluded)
	for _, id := range upgraded {
		r.installVersion(current, id, r.GetParty(id).ListProcesses()...)
	}
	r.requireUnready(excluded)
	activation := r.approveActivation(excluded)

	// A party may go back until the proposal is submitted.
	r.downgradeParty(upgraded[0])
	r.requireRefusalNames(r.newSubmitCommand(current, activation), protocol.NewPartySet(upgraded[0]))
	r.installVersion(current, upgraded[0], r.GetParty(upgraded[0]).ListProcesses()...)

	r.electLeader(excluded)
	r.submitActivation(activation, protocol.AllParties&^excluded)
	r.submitActivation(activation, protocol.AllParties&^excluded) // An operator repeats an interrupted command.
	r.requireService(excluded)
	r.requireOutput(current, fmt.Sprintf(`(?m)^%s +outdated`, restarted), "status", "--genesis", "genesis.json")
	readers.checkOutdatedCommands()
	readers.checkCommands(current)

	r.waitForSnapshot(upgraded[0])
	r.KillParties(excluded)
	cluster.RequireNoError(t, os.RemoveAll(r.GetParty(wiped).DataDirectory))
	logs := r.FollowLogs(t, excluded)
	r.StartParties(t, excluded)
	cluster.WaitUntil(t, "the wiped replica is catching up", func() error {
		if phase := r.fetchReport(wiped).Recovery; phase != "catching-up" {
			return fmt.Errorf("its recovery phase is %q", phase)
		}
		return nil
	})
	time.Sleep(3 * time.Second) // A replica asks for snapshots every second.
	r.requireService(excluded)
	cluster.RequireNoError(t, errors.Join(logs.CheckNoMatch(snapshotLine), logs.CheckNoMatch(damageLine)))

	r.rejoinExcludedParties(excluded)
	r.requireNoMiss(stopLoads())
	r.finishRun()
}

// A replica of the last release exits under rules that it lacks. It rejoins with its own disk once it is upgraded.
func TestExcludedPartiesOfTheLastReleaseRejoin(t *testing.T) {
	suite.RequireFull(t)
	cluster.RunInParallelUnderLoad(t)
	r := startRun(t, newTestProfile(lastRelease))
	report := r.fetchReport(1)
	excluded := protocol.NewPartySet(report.Leader, report.Successor)
	r.upgradeAtOnce(protocol.AllParties &^ excluded)
	stopLoads := r.startLoads(r.Client, r.NewClient(t, nil), testRate, 1)
	r.requireUnready(excluded)
	r.submitActivation(r.approveActivation(excluded), protocol.AllParties&^excluded)
	for _, id := range excluded.ListMembers() {
		cluster.WaitUntil(t, "the exit of "+id.String(), func() error {
			if replica := r.GetParty(id).Replica; replica.IsRunning() || !strings.Contains(replica.ReadLogTail(), "this replica is too old") {
				return errors.New(replica.ReadLogTail())
			}
			return nil
		})
	}
	r.requireService(excluded)
	r.rejoinExcludedParties(excluded)
	r.requireNoMiss(stopLoads())
	r.finishRun()
}

// TestActivationSurvivesKills kills all parties at several times between the submission of an
// activation and its checkpoint, and again once it has ended. Two parties have the release.
func TestActivationSurvivesKills(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	for from, roundTripCounts := range map[releaseInfo][]time.Duration{version4Release: {3, 4, 5, 6, 7, 8}, lastRelease: {3, 5, 7}} {
		for _, roundTripCount := range roundTripCounts {
			t.Run(fmt.Sprintf("from-version-%d-after-%d-round-trips", from.rulesVersion, roundTripCount), func(t *testing.T) {
				cluster.RunInParallelUnderLoad(t)
				profile := newTestProfile(from)
				profile.roundTrip = 60 * time.Millisecond // It then outweighs the scheduling delays.
				startRun(t, profile).killDuringActivation(roundTripCount * profile.roundTrip)
			})
		}
	}
}

func (r *run) killDuringActivation(delay time.Duration) {
	excluded := protocol.NewPartySet(r.shuffleParties(protocol.AllParties.Without(r.fetchReport(1).Leader))[:2]...)
	upgraded := protocol.AllParties &^ excluded
	r.upgradeAtOnce(upgraded)
	stopLoads := r.startLoads(r.Client, r.NewClient(r.t, nil), testRate, 1)
	r.requireService(0)
	proposal := assert.RequireValue(governance.NewProposal(r.Genesis, time.Now().Add(time.Hour), governance.ActivateRules(protocol.MaxBlockVersion, excluded)))
	approvals := assert.RequireValue(r.ApproveProposal(proposal, upgraded))
	submitActivation := func(timeout time.Duration) error {
		ctx, cancel := context.WithTimeout(r.t.Context(), timeout)
		defer cancel()
		return submit.Submit(ctx, r.Genesis, proposal, approvals)
	}

	killTime := time.Now().Add(delay)
	firstErr := submitActivation(delay)
	time.Sleep(time.Until(killTime))
	r.restartAllParties()
	r.requireService(0)
	rulesVersion := r.fetchReport(upgraded.ListMembers()[0]).RulesVersion
	r.logStep("the submission was confirmed: %t; the rules after the restart have version %d", firstErr == nil, rulesVersion)
	if firstErr == nil {
		r.waitForRules(upgraded)
	}
	cluster.RequireNoError(r.t, submitActivation(cluster.Timeout))
	r.restartAllParties()
	r.requireService(excluded)
	r.waitForRules(upgraded)
	r.rejoinExcludedParties(excluded)
	stopLoads()
	r.requireOutput(current, "is sound", "audit", "--policy", "policy.txt")
	r.finishRun()
}

// restartAllParties kills the processes of all parties at the same time, and starts them again.
func (r *run) restartAllParties() {
	var kills sync.WaitGroup
	for _, id := range protocol.AllParties.ListMembers() {
		kills.Go(r.GetParty(id).Kill)
	}
	kills.Wait()
	r.StartParties(r.t, protocol.AllParties)
}
