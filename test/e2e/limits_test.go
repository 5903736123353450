package e2e

import (
	"crypto/rand"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
)

func newEuroPayout(keyID string, minorUnits uint64) client.Request {
	payout := receipt.Payout{RequestID: "own-" + rand.Text(), KeyID: keyID, Beneficiary: "Payee", Amount: receipt.Amount{Currency: receipt.Currency([]byte("EUR")), MinorUnits: minorUnits}}
	return client.Request{RequestID: payout.RequestID, KeyID: keyID, Message: assert.RequireValue(payout.BuildMessage())}
}

func checkSubstrings(t *testing.T, text string, expected ...string) {
	t.Helper()
	for _, substring := range expected {
		if !strings.Contains(text, substring) {
			t.Errorf("expected %q in:\n%s", substring, text)
		}
	}
}

func TestLimitsAndEmergencyCommands(t *testing.T) {
	cluster.RunInParallel(t)
	directory := t.TempDir()
	running := cluster.Start(t, devnet.Options{KeyCount: 4, Directory: directory})
	genesisFlag, policyFlag := "--genesis="+filepath.Join(directory, "genesis.json"), "--policy="+running.Manifest.PolicyFile
	newProposeCommand := func(t *testing.T, arguments string) (command cluster.Command, path string) {
		path = filepath.Join(t.TempDir(), "proposal")
		return cluster.NewCommand(t, append(strings.Fields("governance propose "+arguments), genesisFlag, policyFlag, "--out", path)...), path
	}
	newSubmitCommand := func(t *testing.T, path string, approvalCount int) cluster.Command {
		command := cluster.NewCommand(t, "governance", "submit", genesisFlag, path)
		proposal := assert.RequireValue(config.LoadFile(path, governance.ParseProposalPEM))
		for _, approval := range assert.RequireValue(running.ApproveProposal(proposal, protocol.AllParties))[:approvalCount] {
			cluster.RequireNoError(t, os.WriteFile(path+approval.Party.String(), approval.MarshalPEM(), 0o600))
			command.Arguments = append(command.Arguments, path+approval.Party.String())
		}
		return command
	}
	// A receipt's checkpoint covers every earlier proposal.
	waitForPublication := func(t *testing.T) {
		running.CheckLogged(t, protocol.AllParties, []*receipt.Receipt{running.Sign(t, newEuroPayout("key-3", 1))})
	}
	applyCommand := func(t *testing.T, approvalCount int, arguments string) string {
		command, path := newProposeCommand(t, arguments)
		output := command.RequireSuccess(t)
		newSubmitCommand(t, path, approvalCount).RequireSuccess(t)
		waitForPublication(t)
		return output
	}

	t.Run("ThreeOperatorsSetLimits", func(t *testing.T) {
		checkSubstrings(t, applyCommand(t, 3, "set-limits --currency EUR --max-amount 6 --max-daily-total 10.00 key-{0..2}"),
			"EUR: at most 6.00 in one payout, at most 10.00 in any 24 hours", "with 3 approvals")
		logged := newEuroPayout("key-0", 600)
		running.Sign(t, logged)
		running.Sign(t, logged)
		for _, request := range []client.Request{newEuroPayout("key-0", 401), newEuroPayout("key-1", 601), cluster.NewRequest(1)} {
			requireSignRefusal(t, running.Client, request, client.CodeLimitExceeded)
		}
		allowances := sendHTTP(t, http.MethodGet, running.Manifest.Gateway.URL+"/v1/allowances/key-0", running.Token, "")
		checkSubstrings(t, string(allowances.body), `"remaining":"4.00"}],"submitter":[]`)
	})

	t.Run("WideningNeedsFive", func(t *testing.T) {
		command, path := newProposeCommand(t, "set-limits --currency EUR --max-amount 6 key-0")
		checkSubstrings(t, command.RequireSuccess(t), "any amount in any 24 hours", "with 5 approvals")
		newSubmitCommand(t, path, 4).RequireFailure(t, "needs 5 approvals")
		newSubmitCommand(t, path, 5).RequireSuccess(t)
		running.Sign(t, newEuroPayout("key-0", 600))
	})

	t.Run("ProposeChecksNamesAndDescribesLimits", func(t *testing.T) {
		command, _ := newProposeCommand(t, "freeze-keys key-0 kye-1")
		command.RequireFailure(t, `key "kye-1" does not exist`)
		command, _ = newProposeCommand(t, "create-keys new")
		checkSubstrings(t, command.RequireSuccess(t), "no spending limits")
		command, _ = newProposeCommand(t, "create-keys new --currency JPY --max-amount 500")
		if output := command.RequireSuccess(t); strings.Contains(output, "no spending limits") || !strings.Contains(output, "JPY: at most 500 ") {
			t.Errorf("expected a limit in:\n%s", output)
		}
	})

	t.Run("ListingShowsRestrictions", func(t *testing.T) {
		for _, arguments := range []string{"set-prefix gateway own-", "withdraw-keys gateway key-0", "freeze-keys key-2", "set-limits --submitter gateway --currency EUR --max-daily-total 99"} {
			applyCommand(t, 3, arguments)
		}
		requireSignRefusal(t, running.Client, newEuroPayout("key-0", 1), client.CodeForbidden)
		requireSignRefusal(t, running.Client, cluster.NewRequest(3), client.CodeForbidden)
		checkSubstrings(t, cluster.NewCommand(t, "governance", "list", policyFlag, "--json").RequireSuccess(t),
			`"request_id_prefix":"own-","granted_keys":["key-{1..3}"],"limits":[{"currency":"EUR","max_daily_total":"99.00"}]`,
			`"frozen_keys":["key-2"]`, `{"keys":["key-0"],"limits":[{"currency":"EUR","max_amount":"6.00"}]}`, `{"keys":["key-3"],"limits":[]}`)
		checkSubstrings(t, cluster.NewCommand(t, "governance", "list", policyFlag).RequireSuccess(t), "Submitter gateway",
			"Keys with no spending limits, which only their submitters' limits restrict\n   keys        key-3\n", "Frozen keys, which sign no new request\n")
	})

	t.Run("DryRunChecksRowsAgainstTheLog", func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "payouts.csv")
		command := cluster.NewCommand(t, "sign", "--dry-run", policyFlag, "--submitter", devnet.SubmitterID, path)
		const valid = "request_id,key_id,amount,currency,beneficiary,reference\nown-1,key-1,6.00,EUR,Payee,r\n"
		cluster.RequireNoError(t, os.WriteFile(path, []byte(valid), 0o600))
		command.RequireSuccess(t)
		for row, expected := range map[string]string{
			"own-2,kye-1": "not an active key", "own-2,key-0": "not granted", "own-2,key-2": "frozen", "other,key-3": "prefix", "own-2,key-1": "max-daily-total",
		} {
			cluster.RequireNoError(t, os.WriteFile(path, []byte(valid+row+",5.00,EUR,Payee,r\n"), 0o600))
			command.RequireFailure(t, expected)
		}
	})

	t.Run("SubmitterRevokesItself", func(t *testing.T) {
		keyFlag := "--submitter-key=" + filepath.Join(directory, "gateway", "submitter.key")
		cluster.NewCommand(t, "governance", "revoke-self", genesisFlag, keyFlag, "other").RequireFailure(t, "not signed by the current key")
		cluster.NewCommand(t, "governance", "revoke-self", genesisFlag, keyFlag, devnet.SubmitterID).RequireSuccess(t)
		requireSignRefusal(t, running.Client, newEuroPayout("key-3", 1), client.CodeForbidden)
	})
	auditLog(t, running.Endpoint)
}
