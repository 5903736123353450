package e2e

import (
	"context"
	"fmt"
	"testing"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/operator/submit"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/suite"
)

func TestInspectReportsAnEarlierRejection(t *testing.T) {
	p := startPlatform(t)
	ctx, cancel := context.WithTimeout(t.Context(), cluster.Timeout)
	defer cancel()
	freeze := createProposal(t, p.running, governance.FreezeKeys([]string{"later"}))
	submitFreeze := func() error { return submit.Submit(ctx, p.running.Genesis, freeze.Proposal, freeze.approvals) }
	assert.CheckErrorText(t, submitFreeze(), "cluster rejected the proposal")
	index := applyProposal(t, p.running, createProposal(t, p.running, governance.CreateKeys([]string{"later"})), 5)
	cluster.RequireNoError(t, submit.WaitForPublication(ctx, p.running.Genesis, index))
	assert.CheckErrorText(t, submitFreeze(), "cluster rejected the proposal")

	result := p.runCommand([]int{0, 1}, "governance", "inspect", "--genesis", p.running.Manifest.GenesisFile, "--policy", p.running.Manifest.PolicyFile,
		p.writeFile("freeze.proposal", freeze.MarshalPEM()))
	suite.ExpectFailure(t, suite.KnownBug{Name: "inspect-misses-earlier-rejection", DependsOnTiming: true}, func() error {
		if result.ExitCode == 0 {
			return fmt.Errorf("inspect exited with 0 for a rejected proposal, expected 1:\n%s", result.Stdout)
		}
		return nil
	})
}
