package e2e

import (
	"context"
	"strings"
	"testing"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/operator/submit"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
)

func (p *platform) inspectProposal(expectedCode int, proposal approvedProposal) cluster.Result {
	p.Helper()
	return p.runCommand([]int{expectedCode}, "governance", "inspect", "--genesis", p.running.Manifest.GenesisFile, "--policy", p.running.Manifest.PolicyFile,
		p.writeFile("inspected.proposal", proposal.MarshalPEM()))
}

func (p *platform) requirePrediction(proposal approvedProposal, expected string) {
	p.Helper()
	if output := p.inspectProposal(0, proposal).Stdout; !strings.HasSuffix(output, expected+"\n") {
		p.Fatalf("inspect printed %q, expected the suffix %q", output, expected)
	}
}

func checkInspectReportsAnEarlierRejection(t *testing.T, p *platform) {
	ctx, cancel := context.WithTimeout(t.Context(), cluster.Timeout)
	defer cancel()
	freeze := createProposal(t, p.running, governance.FreezeKeys([]string{"later"}))
	submitFreeze := func() error { return submit.Submit(ctx, p.running.Genesis, freeze.Proposal, freeze.approvals) }
	assert.CheckErrorText(t, submitFreeze(), "cluster rejected the proposal")
	index := applyProposal(t, p.running, createProposal(t, p.running, governance.CreateKeys([]string{"later"})), 5)
	cluster.RequireNoError(t, submit.WaitForPublication(ctx, p.running.Genesis, index))
	assert.CheckErrorText(t, submitFreeze(), "cluster rejected the proposal")
	p.requireErrorText(p.inspectProposal(1, freeze), "rejected earlier")

	// An inspection decides nothing.
	undecided := createProposal(t, p.running, governance.FreezeKeys([]string{"later"}))
	p.requirePrediction(undecided, "would take effect with 3 approvals.")
	applyProposal(t, p.running, undecided, 3)
	p.requireErrorText(p.inspectProposal(1, undecided), "was applied before")
}

// A proposal that was rejected for widening with three approvals needs five, also once it narrows.
func checkInspectReportsTheQuorumAfterARejection(t *testing.T, p *platform) {
	ctx, cancel := context.WithTimeout(t.Context(), cluster.Timeout)
	defer cancel()
	setLimit := func(maxAmount uint64) governance.Operation {
		return governance.SetLimits("", []string{"key-0"}, governance.Limit{Currency: receipt.Currency{'E', 'U', 'R'}, MaxAmount: maxAmount, MaxDailyTotal: 1000})
	}
	index := applyProposal(t, p.running, createProposal(t, p.running, setLimit(100)), 3)
	inspected := createProposalAfter(t, p.running, index, setLimit(200))
	submitWithThree := func() error {
		return submit.Submit(ctx, p.running.Genesis, inspected.Proposal, inspected.approvals[:3])
	}
	assert.CheckErrorText(t, submitWithThree(), "needs 5 approvals")
	index = applyProposal(t, p.running, createProposalAfter(t, p.running, index, setLimit(500)), 5)
	cluster.RequireNoError(t, submit.WaitForPublication(ctx, p.running.Genesis, index))
	assert.CheckErrorText(t, submitWithThree(), "needs 5 approvals")

	p.requirePrediction(inspected, "would take effect with 5 approvals.")
	applyProposal(t, p.running, inspected, 5)
}
