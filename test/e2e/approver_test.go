package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/operator/clusterstatus"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
)

// startApprover starts an approval service and sends it one call without a token. It restarts the
// gateway with that service, for keys that do not exist, and with a scoped token.
func startApprover(t *testing.T, running *cluster.Cluster) *devnet.Process {
	directory, port, manifest := t.TempDir(), cluster.ReservePorts(t)+1, running.Manifest
	writeFile := func(path, content string) { cluster.RequireNoError(t, os.WriteFile(path, []byte(content), 0o600)) }
	cluster.NewCommand(t, "setup", "approver", "--dir", directory).RequireSuccess(t)
	writeFile(filepath.Join(directory, "accounts.csv"), "key_id,account\n")
	writeFile(filepath.Join(directory, "approver.toml"), fmt.Sprintf("version = 1\ngenesis_file = %q\nsecret_file = 'approver.key'\ntoken_file = %q\nallowlist_file = 'accounts.csv'\n"+
		"listen_address = '127.0.0.1:%d'\nadmin_listen_address = '127.0.0.1:%d'\n", manifest.GenesisFile, manifest.Gateway.TokenFile, port, port+1))
	approver := &devnet.Process{
		Name: "approver", LogFile: filepath.Join(directory, "log"), AdminURL: fmt.Sprintf("http://127.0.0.1:%d", port+1),
		Command: cluster.NewCommand(t, "approver", "--config", filepath.Join(directory, "approver.toml")).Arguments,
	}
	cluster.RequireNoError(t, approver.Start())
	t.Cleanup(approver.Kill)

	url := fmt.Sprintf("http://127.0.0.1:%d", port)
	writeFile(manifest.Gateway.ConfigFile, fmt.Sprintf("%s\n[[approvers]]\nkeys = ['unused-*']\nask_above = { EUR = '0' }\nservices = [{ url = %q, token_file = %q }]\n",
		assert.RequireValue(os.ReadFile(manifest.Gateway.ConfigFile)), url, manifest.Gateway.TokenFile))
	cluster.NewCommand(t, "setup", "token", "--dir", filepath.Dir(manifest.Gateway.ConfigFile), "--name", "support", "--routes", "receipts", "--key", "*",
		"--expires", "2200-01-01", "--out", filepath.Join(directory, "support.token")).RequireSuccess(t)
	cluster.RequireNoError(t, running.Gateway.Restart())
	for _, process := range []*devnet.Process{approver, running.Gateway} {
		cluster.WaitUntil(t, process.Name+" to be ready", func() error {
			_, err := clusterstatus.FetchBody(t.Context(), process.AdminURL+"/readyz")
			return err
		})
	}
	if status := sendHTTP(t, http.MethodPost, url+"/v1/approve", "", "{}").status; status != http.StatusUnauthorized {
		t.Errorf("status without a token is %d, expected 401", status)
	}
	return approver
}
