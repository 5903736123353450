package e2e

import (
	"encoding/pem"
	"fmt"
	"log/slog"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/purlane/custody/examples"
	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/test/cluster"
)

// The commands of docs/reference/governance.md and docs/reference/payout-files.md, through a TLS
// proxy with a private certificate.
func TestPayoutFileResumesAfterUnfreeze(t *testing.T) {
	cluster.RunInParallel(t)
	manifest, directory := cluster.Start(t, devnet.Options{}).Manifest, t.TempDir()
	newCommand := func(arguments ...string) cluster.Command {
		command := cluster.NewCommand(t, arguments...)
		command.Directory = directory
		return command
	}
	requireText := func(output, expected string) {
		t.Helper()
		if !strings.Contains(strings.Join(strings.Fields(output), " "), expected) {
			t.Fatalf("output lacks %q:\n%s", expected, output)
		}
	}
	// approveOperation returns the submit command, with one approval in each last argument.
	approveOperation := func(operation string, approvalCount int) []string {
		newCommand("governance", "propose", operation, "--genesis", manifest.GenesisFile, "--out", operation, "key-{1..3}").RequireSuccess(t)
		arguments := []string{"governance", "submit", "--genesis", manifest.GenesisFile, operation}
		for i, party := range manifest.Parties[:approvalCount] {
			approval := fmt.Sprint(operation, i)
			output := newCommand("governance", "approve", "--genesis", manifest.GenesisFile, "--operator-key", party.OperatorKeyFile, "--out", approval, operation).RequireSuccess(t)
			requireText(output, operation+" key count 3 keys key-{1..3}")
			arguments = append(arguments, approval)
		}
		return arguments
	}

	gatewayURL, err := url.Parse(manifest.Gateway.URL)
	cluster.RequireNoError(t, err)
	proxy := httptest.NewUnstartedServer(httputil.NewSingleHostReverseProxy(gatewayURL))
	proxy.Config.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
	proxy.StartTLS()
	defer proxy.Close()
	certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: proxy.Certificate().Raw})
	cluster.RequireNoError(t, os.WriteFile(filepath.Join(directory, "ca.pem"), certificate, 0o600))
	cluster.RequireNoError(t, os.WriteFile(filepath.Join(directory, "payouts.csv"), examples.PayoutsCSV, 0o600))
	sign := []string{"sign", "--gateway", proxy.URL, "--token-file", manifest.Gateway.TokenFile, "--policy", manifest.PolicyFile, "--out", "receipts.jsonl", "payouts.csv"}
	newCommand(sign...).RequireFailure(t, "certificate")
	sign = append(sign, "--ca-file", "ca.pem")

	freeze := approveOperation("freeze-keys", 3)
	newCommand(freeze[:len(freeze)-1]...).RequireFailure(t, "has 2 approvals")
	frozen := newCommand(freeze...).RequireSuccess(t)
	newCommand(sign...).RequireFailure(t, "8 signed, 0 already signed, 4 refused")
	requireText(newCommand("keys", "list", "--policy", manifest.PolicyFile).RequireSuccess(t), "key-3 frozen")
	requireText(newCommand("keys", "export", "--policy", manifest.PolicyFile, "--format", "jwk", "key-3").RequireSuccess(t), `"kid": "key-3"`)

	unfreeze := approveOperation("unfreeze-keys", 5)
	newCommand(unfreeze[:len(unfreeze)-1]...).RequireFailure(t, "needs 5")
	newCommand(unfreeze...).RequireSuccess(t)
	requireText(newCommand(freeze...).RequireSuccess(t), strings.TrimSpace(frozen))
	requireText(newCommand(sign...).RequireSuccess(t), "EUR 4 44562.50")
	requireText(newCommand("verify", "--policy", manifest.PolicyFile, "receipts.jsonl").RequireSuccess(t), "12 of 12")
}
