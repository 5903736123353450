package e2e

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
)

// This test uses a namespace as the platform, its bank and its merchants do.
func TestNewKeyIsPaidMonitoredAndReconciledByItsNamespace(t *testing.T) {
	const namespace = devnet.NamespacePrefix + "*"
	p := startPlatformWithOptions(t, devnet.Options{KeyCount: 1, DerivedKeyCount: new(2)})
	policy := "--policy=" + p.running.Manifest.PolicyFile
	requireOutput := func(result cluster.Result, expected string) {
		t.Helper()
		if !strings.Contains(result.Stdout+result.Stderr, expected) {
			t.Errorf("the output is %s%s, expected %q", result.Stdout, result.Stderr, expected)
		}
	}
	p.runCommand([]int{0}, "bank", "set-keys", "--state", "ledger", "--keys", p.writeFile("keys.txt", []byte(namespace)))
	debt := p.addDebt("first", "Shop")
	debt.KeyID = "merchant-new"
	payouts := p.writePayouts("payouts.jsonl", debt)
	requireOutput(p.runCommand([]int{1}, "sign", "--dry-run", policy, payouts), `line 1: key "merchant-new" does not exist`)
	requireOutput(p.callGateway([]int{1}, "sign", "--out", "receipts", payouts), "unknown_key")
	requireOutput(p.runCommand([]int{2}, "lookup", policy, debt.RequestID), "absent\n")

	create := []string{"keys", "create", "--json", "--keys-file", p.writeFile("new.txt", []byte("merchant-new\r\nmerchant-{1..2}\r\n"))}
	var first, repeated receipt.Key
	line, _, _ := strings.Cut(p.callGateway([]int{0}, create...).Stdout, "\n")
	assert.RequireNoError(t, json.Unmarshal([]byte(line), &first))
	assert.RequireNoError(t, p.running.Verifier.VerifyKey(&first))
	result := p.callGateway([]int{1}, append(create, "key-0")...)
	requireOutput(result, "1 of 4 keys were refused")
	line, _, _ = strings.Cut(result.Stdout, "\n")
	assert.RequireNoError(t, json.Unmarshal([]byte(line), &repeated))
	if first.KeyID != debt.KeyID || repeated.Proof.Index != first.Proof.Index {
		t.Errorf("key %q has the entries %d and %d", first.KeyID, first.Proof.Index, repeated.Proof.Index)
	}

	p.callGateway([]int{0}, "sign", "--out", "receipts", payouts)
	// This run also lists the empty batch that set-keys has written.
	p.runCommand([]int{0}, "bank", "accept", "--state", "ledger", "--last-batch", "0", "receipts")
	p.requireEachDebtPaidOnce()
	requireOutput(p.runCommand([]int{0}, "lookup", policy, debt.RequestID), "key        merchant-new")
	p.runCommand([]int{0}, "sign", "--dry-run", policy, payouts)
	requireOutput(p.runCommand([]int{0}, "monitor", policy, "--state", "monitor", "--once", "--key", namespace, "--expected", payouts, "--receipts", "receipts"), "key merchant-* has 1 entries")
	requireOutput(p.runCommand([]int{0}, "reconcile", "--receipts-only", policy, "--key", namespace, "--submitter", devnet.SubmitterID, "receipts"), "merchant-new")
	requireOutput(p.runCommand([]int{0}, "keys", "list", policy), "'merchant-*'")
	if listed := p.runCommand([]int{0}, "keys", "list", policy, "--json", namespace).Stdout; strings.Count(listed, "\n") != 4 {
		t.Errorf("the namespace has the keys %s, expected 4", listed)
	}
	requireOutput(p.runCommand([]int{0}, "governance", "list", policy), "Namespace merchant-*")
}
