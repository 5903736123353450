package e2e

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/approval"
	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
)

func TestOperatorsSetNarrowAndRemoveApprovers(t *testing.T) {
	cluster.RunInParallel(t)
	directory, keyDirectory := t.TempDir(), filepath.Join(t.TempDir(), "alice, treasury")
	running := cluster.Start(t, devnet.Options{KeyCount: 2, Directory: directory})
	genesisFlag, policyFlag := "--genesis="+filepath.Join(directory, "genesis.json"), "--policy="+running.Manifest.PolicyFile
	// writeProposal returns the command that submits the proposal with approvalCount approvals.
	writeProposal := func(approvalCount int, arguments string, paths ...string) cluster.Command {
		path := filepath.Join(t.TempDir(), "proposal")
		cluster.NewCommand(t, append(append(strings.Fields("governance propose "+arguments), paths...), genesisFlag, policyFlag, "--out", path)...).RequireSuccess(t)
		command := cluster.NewCommand(t, "governance", "submit", genesisFlag, path)
		for _, signed := range assert.RequireValue(running.ApproveProposal(assert.RequireValue(config.LoadFile(path, governance.ParseProposalPEM)), protocol.AllParties))[:approvalCount] {
			cluster.RequireNoError(t, os.WriteFile(path+signed.Party.String(), signed.MarshalPEM(), 0o600))
			command.Arguments = append(command.Arguments, path+signed.Party.String())
		}
		return command
	}
	cluster.NewCommand(t, "setup", "approver", "--dir", keyDirectory).RequireSuccess(t)
	publicKeyPath, secretPath := filepath.Join(keyDirectory, "approver.pub"), filepath.Join(keyDirectory, "approver.key")
	newApprovedPayout := func(minorUnits uint64) client.Request {
		request := newEuroPayout("key-0", minorUnits)
		key := assert.RequireValue(config.LoadSecrets(secretPath, "", config.RoleApprover)).GetPrivateKey()
		tree := assert.RequireValue(approval.NewTree([][32]byte{approval.HashMessage(request.Message)}))
		request.Approvals = []*client.Approval{approval.Sign(key, running.Genesis.ClusterID(), time.Now().Add(time.Hour), tree)}
		return request
	}

	const setApprovers = "set-approvers --quorum 1 --currency EUR --max-amount 50 --max-daily-total 80 key-0 --approver"
	writeProposal(3, "set-limits --currency EUR --max-amount 0 key-0").RequireSuccess(t)
	writeProposal(4, setApprovers, publicKeyPath).RequireFailure(t, "needs 5")
	writeProposal(5, setApprovers, publicKeyPath).RequireSuccess(t)
	unapproved := sendHTTP(t, http.MethodPost, running.Manifest.Gateway.URL+"/v1/sign", running.Token, string(assert.RequireValue(json.Marshal(newEuroPayout("key-0", 1)))))
	checkSubstrings(t, string(unapproved.body), `"status":403`, `"code":"approval_required"`)
	logged := newApprovedPayout(5000)
	running.CheckLogged(t, protocol.AllParties, []*receipt.Receipt{running.Sign(t, logged)})
	checkSubstrings(t, string(sendHTTP(t, http.MethodGet, running.Manifest.Gateway.URL+"/v1/allowances/key-0", running.Token, "").body), `"key_approvers":{"quorum":1,`, `"remaining":"30.00"`)
	checkSubstrings(t, cluster.NewCommand(t, "governance", "list", policyFlag).RequireSuccess(t), "approvers   1 of 1\n", "if approved EUR: at most 50.00 in one payout")
	checkSubstrings(t, cluster.NewCommand(t, "setup", "check", policyFlag, secretPath).RequireSuccess(t), "current")
	payoutsPath := filepath.Join(t.TempDir(), "payouts.csv")
	cluster.RequireNoError(t, os.WriteFile(payoutsPath, []byte("request_id,key_id,amount,currency,beneficiary,reference\nown-1,key-0,50.01,EUR,Payee,r\n"), 0o600))
	cluster.NewCommand(t, "sign", "--dry-run", policyFlag, payoutsPath).RequireFailure(t, "limit of its approvers")

	earlier := writeProposal(5, "set-approvers --quorum 1 --currency EUR --submitter gateway --approver", publicKeyPath)
	writeProposal(3, "set-approver-limits --currency EUR --max-amount 10 --max-daily-total 80 key-0").RequireSuccess(t)
	requireSignRefusal(t, running.Client, newApprovedPayout(1001), client.CodeLimitExceeded)
	running.Sign(t, newApprovedPayout(1000))
	writeProposal(3, "remove-approver", publicKeyPath).RequireSuccess(t)
	requireSignRefusal(t, running.Client, newApprovedPayout(1), client.CodeLimitExceeded)
	running.Sign(t, logged)
	earlier.RequireFailure(t, "changed after the proposal was created")
	checkSubstrings(t, cluster.NewCommand(t, "setup", "check", policyFlag, secretPath).RequireSuccess(t), "retired")
	auditLog(t, running.Endpoint)
}
