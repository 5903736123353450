package membership

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
)

// addSubmitter registers a new key under submitterID, and starts a gateway with it and the platform's blinding secret.
func (f *fixture) addSubmitter(submitterID string) *cluster.Endpoint {
	directory, address := f.allocatePath(submitterID), fmt.Sprint("127.0.0.1:", f.nextPort)
	f.nextPort++
	f.runCommand("setup", "submitter", "--dir", directory)
	f.runCommand(f.approveOperation("add-submitter", submitterID, filepath.Join(directory, "submitter.pub"))...)
	// This proposal's preview fails unless the public log already shows the submitter.
	f.runCommand(f.approveOperation("grant-keys", submitterID, devnet.GetKeyID(0))...)
	f.runCommand("setup", "gateway", "--dir", directory, "--genesis", f.genesisFile, "--fingerprint", config.ComputeFingerprint(f.Genesis),
		"--policy", f.policyFile, "--submitter-id", submitterID, "--listen", address)
	blindingSecrets := assert.RequireValue(os.ReadFile(filepath.Join(filepath.Dir(f.Manifest.Gateway.ConfigFile), config.BlindingFileName)))
	cluster.RequireNoError(f.t, os.WriteFile(filepath.Join(directory, config.BlindingFileName), blindingSecrets, 0o600))
	f.startServer("gateway", directory)
	manifest := *f.Manifest
	manifest.Gateway.URL, manifest.Gateway.TokenFile = "http://"+address, filepath.Join(directory, "token")
	endpoint := cluster.NewEndpoint(f.t, &manifest)
	// A command such as `custody cancel` does not wait for a gateway that is still starting.
	if signed, refusal := cluster.CallUntilDefinitive(f.t, func(ctx context.Context) (*receipt.Receipt, error) {
		return endpoint.Client.GetReceipt(ctx, "never-logged")
	}); refusal == nil {
		f.t.Fatalf("the lookup of an unused request ID returned the receipt %+v, expected a refusal", signed)
	}
	return endpoint
}

func (f *fixture) requireForbidden(endpoint *cluster.Endpoint, request client.Request) {
	_, refusal := cluster.CallUntilDefinitive(f.t, func(ctx context.Context) (*receipt.Receipt, error) { return endpoint.Client.Sign(ctx, request) })
	if refusal == nil || refusal.Code != client.CodeForbidden {
		f.t.Fatalf("refusal of request %q is %v, expected forbidden", request.RequestID, refusal)
	}
}

func TestStolenSubmitterKey(t *testing.T) {
	cluster.RunInParallel(t)
	f := startFixture(t, 1)
	unauthorized, refused := cluster.NewRequest(0), cluster.NewRequest(0)
	receipts := []*receipt.Receipt{f.Sign(t, cluster.NewRequest(0))}
	f.Sign(t, unauthorized)

	stolenKeyFile := filepath.Join(filepath.Dir(f.Manifest.Gateway.ConfigFile), "submitter.key")
	f.runCommand("governance", "revoke-self", "--genesis", f.genesisFile, "--submitter-key", stolenKeyFile, devnet.SubmitterID)
	f.requireForbidden(f.Endpoint, refused)
	f.requireForbidden(f.Endpoint, unauthorized)

	replacement := f.addSubmitter("replacement")
	receipts = append(receipts, replacement.Sign(t, refused))
	f.CheckLogged(t, protocol.AllParties, receipts)

	result := cluster.NewCommand(t, "reconcile", "--receipts-only", "--policy", f.policyFile, "--format", "csv", f.writeReceipts(receipts)).Run(t)
	if result.ExitCode != 2 || strings.Count(result.Stdout, "entry_without_receipt,") != 1 || !strings.Contains(result.Stdout, unauthorized.RequestID) {
		t.Errorf("result of reconcile is %+v, expected exit code 2 and only request %q", result, unauthorized.RequestID)
	}

	submit := f.approveOperation("revoke-submitter", "replacement")
	f.runCommand(submit[:len(submit)-(protocol.Quorum-protocol.WeakQuorum)]...)
	f.requireForbidden(replacement, cluster.NewRequest(0))

	// Once submit has ended, a cached checkpoint from before a void must be too old for a bank.
	submit = f.approveOperation("void-payouts", "replacement", "--since", "2020-01-01T00:00:00Z")
	cached := f.GetCheckpoint(t, 1, 0)
	f.runCommand(submit[:len(submit)-(protocol.Quorum-protocol.WeakQuorum)]...)
	for _, cosignature := range cached.Cosignatures {
		if age := time.Since(time.Unix(int64(cosignature.Timestamp), 0)); age <= logclient.ClockTolerance {
			t.Errorf("a cosignature from before the void is %s old, expected more than %s", age, logclient.ClockTolerance)
		}
	}
}
