// Package clients runs the examples and `custody bench` against a real cluster.
package clients

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/cluster"
)

func TestMain(m *testing.M) { cluster.Main(m) }

func TestClients(t *testing.T) {
	cluster.RunInParallel(t)
	directory := t.TempDir()
	c := cluster.Start(t, devnet.Options{Directory: directory})
	// runExample passes the example's output to a new ledger, with the commands of docs/banks.md.
	runExample := func(t *testing.T, expectedSummary string, arguments ...string) (stderr string) {
		result := cluster.Command{Arguments: arguments, Directory: cluster.GetRepositoryRoot(t)}.Run(t)
		if result.ExitCode != 0 {
			t.Fatalf("result is %+v, expected exit code 0", result)
		}
		bankDirectory := t.TempDir()
		cluster.RequireNoError(t, os.WriteFile(filepath.Join(bankDirectory, "receipts.jsonl"), []byte(result.Stdout), 0o600))
		cluster.RequireNoError(t, os.WriteFile(filepath.Join(bankDirectory, "keys.txt"), []byte("key-{0..1999} debits "+debtorAccount+"\n"), 0o600))
		runBank := func(arguments ...string) cluster.Result {
			command := cluster.NewCommand(t, append([]string{"bank"}, append(arguments, "--state", "ledger", "--keys", "keys.txt")...)...)
			command.Directory = bankDirectory
			return command.Run(t)
		}
		created := runBank("init", "--policy", c.Manifest.PolicyFile, "--bank", "BANKDEFF", "--no-earlier-payments")
		accepted := runBank("accept", "--last-batch", "0", "receipts.jsonl")
		if created.ExitCode != 0 || accepted.ExitCode != 0 || !strings.Contains(accepted.Stdout+accepted.Stderr, expectedSummary) {
			t.Fatalf("results are %+v and %+v, expected exit code 0 and %q", created, accepted, expectedSummary)
		}
		return result.Stderr
	}

	t.Run("SDKExample", func(t *testing.T) {
		runExample(t, "1 accepted, 0 accepted earlier, 0 rejected", "go", "run", "./examples/sdk", filepath.Join(directory, "gateway"), "payout-0001", "key-0", "12.5", "EUR", "Example Ltd",
			"DE89370400440532013000", "BANKDEFF")
	})
	t.Run("CurlExample", func(t *testing.T) {
		for _, program := range []string{"curl", "jq"} {
			if _, err := exec.LookPath(program); err != nil {
				t.Skip(err)
			}
		}
		stderr := runExample(t, "4 accepted, 1 accepted earlier, 0 rejected", "sh", "examples/curl/sign.sh", c.Manifest.Gateway.URL, c.Manifest.Gateway.TokenFile)
		// curl reports a retried call on the preceding lines.
		lines, cancellation := strings.Split(strings.TrimSpace(stderr), "\n"), new(receipt.Cancellation)
		cluster.RequireNoError(t, cancellation.UnmarshalJSON([]byte(lines[len(lines)-1])))
		cluster.RequireNoError(t, c.Verifier.VerifyCancellation(cancellation))
	})
	t.Run("PayoutCommands", func(t *testing.T) { testPayoutCommands(t, c.Manifest) })
	for name, arguments := range map[string][]string{
		"BenchSDK":     {"--config", c.Manifest.Gateway.ConfigFile, "--verify-all"},
		"BenchClients": {"--dir", directory, "--clients", "6", "--submitters", "5", "--verify-all"},
		"BenchGateway": {"--dir", directory, "--via", "gateway", "--batch", "10"},
	} {
		t.Run(name, func(t *testing.T) {
			arguments = append([]string{"bench", "--rate", "100", "--duration", "2s", "--retries", "0.1", "--conflicts", "0.1", "--json"}, arguments...)
			var report struct {
				RequestCount    int     `json:"request_count"`
				ReceiptCount    int     `json:"receipt_count"`
				VerifiedCount   int     `json:"verified_count"`
				CPUMicroseconds float64 `json:"cpu_per_signature_us"`
			}
			cluster.RequireNoError(t, json.Unmarshal([]byte(cluster.NewCommand(t, arguments...).RequireSuccess(t)), &report))
			_, procErr := os.Stat("/proc/self/stat")
			expectsCPU := procErr == nil && name != "BenchSDK"
			if report.RequestCount != 200 || report.VerifiedCount != report.ReceiptCount || (report.CPUMicroseconds > 0) != expectsCPU {
				t.Fatalf("got report %+v", report)
			}
		})
	}
	// This replaces the token, so it runs last.
	t.Run("TokenReload", func(t *testing.T) { testTokenReload(t, c.Manifest) })
}
