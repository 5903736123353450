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
	runExample := func(t *testing.T, expectedCount int, arguments ...string) {
		output := cluster.Command{Arguments: arguments, Directory: cluster.GetRepositoryRoot(t)}.RequireSuccess(t)
		receiptCount := 0
		for line := range strings.Lines(output) {
			if cancellation := new(receipt.Cancellation); cancellation.UnmarshalJSON([]byte(line)) == nil {
				cluster.RequireNoError(t, c.Verifier.VerifyCancellation(cancellation))
				continue
			}
			var signed receipt.Receipt
			cluster.RequireNoError(t, signed.UnmarshalJSON([]byte(line)))
			_, err := c.Verifier.VerifyPayout(&signed)
			cluster.RequireNoError(t, err)
			receiptCount++
		}
		if receiptCount != expectedCount {
			t.Fatalf("got %d receipts, expected %d", receiptCount, expectedCount)
		}
	}

	t.Run("SDKExample", func(t *testing.T) {
		runExample(t, 1, "go", "run", "./examples/sdk", filepath.Join(directory, "gateway"), "payout-0001", "key-0", "12.5", "EUR", "Example Ltd")
	})
	t.Run("CurlExample", func(t *testing.T) {
		for _, program := range []string{"curl", "jq"} {
			if _, err := exec.LookPath(program); err != nil {
				t.Skip(err)
			}
		}
		runExample(t, 4, "sh", "examples/curl/sign.sh", c.Manifest.Gateway.URL, c.Manifest.Gateway.TokenFile)
	})
	t.Run("PayoutCommands", func(t *testing.T) { testPayoutCommands(t, c.Manifest) })
	for name, arguments := range map[string][]string{
		"BenchSDK":     {"--config", c.Manifest.Gateway.ConfigFile, "--verify-all"},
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
			expectsCPU := procErr == nil && name == "BenchGateway"
			if report.RequestCount != 200 || report.VerifiedCount != report.ReceiptCount || (report.CPUMicroseconds > 0) != expectsCPU {
				t.Fatalf("got report %+v", report)
			}
		})
	}
	// This replaces the token, so it runs last.
	t.Run("TokenReload", func(t *testing.T) { testTokenReload(t, c.Manifest) })
}
