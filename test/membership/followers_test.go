package membership

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/cluster"
)

func (f *fixture) startMonitor() (monitor *devnet.Process, stateDirectory string) {
	stateDirectory = f.allocatePath("monitor")
	monitor = &devnet.Process{
		Name: "monitor", LogFile: stateDirectory + ".log",
		Command: []string{cluster.GetBinary(f.t), "monitor", "--policy", f.Manifest.PolicyFile, "--state", stateDirectory},
	}
	cluster.RequireNoError(f.t, monitor.Start())
	f.t.Cleanup(monitor.Kill)
	return monitor, stateDirectory
}

func (f *fixture) checkMonitorFollows(monitor *devnet.Process, stateDirectory string) {
	cluster.WaitUntil(f.t, "the monitor's epoch", func() error {
		policy, err := receipt.LoadPolicy(filepath.Join(stateDirectory, "latest-policy.txt"))
		if err == nil && (policy.Epoch != f.membership.Epoch || !monitor.IsRunning()) {
			return fmt.Errorf("epoch is %d, expected %d:\n%s", policy.Epoch, f.membership.Epoch, monitor.ReadLogTail())
		}
		return err
	})
	output, err := os.ReadFile(monitor.LogFile)
	cluster.RequireNoError(f.t, err)
	for _, expected := range []string{`epoch 1 began .*new URL of party-2\n`, `epoch 2 began .*new cosigning key of party-6, party-7`} {
		if !regexp.MustCompile(expected).Match(output) {
			f.t.Errorf("the monitor's output does not match %q:\n%s", expected, output)
		}
	}
}

func (f *fixture) writeReceipts(receipts []*receipt.Receipt) string {
	var lines bytes.Buffer
	for _, signed := range receipts {
		cluster.RequireNoError(f.t, json.NewEncoder(&lines).Encode(signed))
	}
	receiptsFile := f.allocatePath("receipts.jsonl")
	cluster.RequireNoError(f.t, os.WriteFile(receiptsFile, lines.Bytes(), 0o600))
	return receiptsFile
}

// checkOfflineVerifiers updates the first policy by itself, and uses it for receipts of all epochs.
func (f *fixture) checkOfflineVerifiers(t *testing.T, receipts []*receipt.Receipt) {
	policyFile, receiptsFile := f.copyFile(f.Manifest.PolicyFile), f.writeReceipts(receipts)
	if cluster.NewCommand(f.t, "verify", "--policy", policyFile, receiptsFile).Run(f.t).ExitCode == 0 {
		f.t.Error("the policy of epoch 0 accepts checkpoints after four of its cosigners were replaced")
	}
	f.runCommand("setup", "update", "--policy", policyFile)
	f.runCommand("verify", "--policy", policyFile, receiptsFile)
	policy, err := receipt.LoadPolicy(policyFile)
	cluster.RequireNoError(f.t, err)
	logKeyFile := f.allocatePath("log.pub")
	cluster.RequireNoError(f.t, os.WriteFile(logKeyFile, []byte(policy.Log.String()), 0o600))
	for _, arguments := range [][]string{
		{"node", filepath.Join(cluster.GetRepositoryRoot(f.t), "examples", "verify-receipts.mjs"), policyFile, receiptsFile},
		{"tessera-fsck", "--storage_url", policy.LogURL, "--public_key", logKeyFile, "--ui=false"},
	} {
		t.Run(arguments[0], func(t *testing.T) {
			if _, err := exec.LookPath(arguments[0]); err != nil {
				t.Skip(err)
			}
			cluster.Command{Arguments: arguments}.RequireSuccess(t)
		})
	}
}
