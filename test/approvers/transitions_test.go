package approvers

import (
	"testing"

	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/suite"
)

func TestApprovalsAcrossActivationAndRotation(t *testing.T) {
	suite.RequireFull(t)
	cluster.RunInParallel(t)
	p := startPlatform(t, devnet.Options{KeyCount: 1, KeepsRules: true})
	ana := p.createApprover(t, "ana")
	sign := "sign --gateway " + p.Manifest.Gateway.URL + " --token-file gateway/token "
	approveFile := func(name string, isPrivate bool) {
		p.writeFile(t, name+".csv", formatFile(name, 2, isPrivate))
		p.newCommand(t, sign+"--request-approval request "+name+".csv").RequireSuccess(t)
		p.newCommand(t, "approve-payouts --yes --approver-key ana/approver.key --out "+name+".json request").RequireSuccess(t)
	}
	newSignCommand := func(name, output string) cluster.Command {
		return p.newCommand(t, sign+"--approval "+name+".json --out "+output+" "+name+".csv")
	}

	// Before the activation the parties would drop an envelope with approvals.
	approveFile("early", false)
	newSignCommand("early", "early-receipts").RequireSuccess(t)
	approveFile("clear", false)
	assert.RequireNoError(t, p.ActivateRules(t.Context(), 0))
	p.setRule(t, "key-0", governance.Limit{MaxAmount: 10_000_00, MaxDailyTotal: governance.Unlimited}, 1, ana)
	newSignCommand("clear", "clear-receipts").RequireSuccess(t)

	approveFile("logged", true)
	approveFile("held", true)
	newSignCommand("logged", "logged-receipts").RequireSuccess(t)
	p.newCommand(t, "setup blinding-secret --rotate --dir gateway").RequireSuccess(t)
	reloadProcess(t, p.Gateway, "reloaded")
	newSignCommand("logged", "retried-receipts").RequireSuccess(t)
	newSignCommand("held", "held-receipts").RequireFailure(t, "blinding secret have changed")
	approveFile("held", true)
	newSignCommand("held", "held-receipts").RequireSuccess(t)
	p.newCommand(t, "verify --payouts --policy policy.txt retried-receipts").RequireSuccess(t)
}
