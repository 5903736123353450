// Package approvers tests scoped tokens, the approval of files and the approval service, on real processes.
package approvers

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
)

const (
	serviceToken  = "token-of-the-approval-service"
	endpointToken = "token-of-the-platform-endpoint"
)

var euro = receipt.Currency{'E', 'U', 'R'}

func TestMain(m *testing.M) { cluster.Main(m) }

// platform is a cluster with a directory in which the commands run.
type platform struct {
	*cluster.Cluster
	directory string
}

func startPlatform(t testing.TB, options devnet.Options) *platform {
	options.Directory = t.TempDir()
	return &platform{cluster.Start(t, options), options.Directory}
}

func (p *platform) writeFile(t testing.TB, name, content string) {
	assert.RequireNoError(t, os.WriteFile(filepath.Join(p.directory, name), []byte(content), 0o600))
}

func (p *platform) readFile(name string) string {
	return string(assert.RequireValue(os.ReadFile(filepath.Join(p.directory, name))))
}

func (p *platform) newCommand(t testing.TB, arguments string) cluster.Command {
	command := cluster.NewCommand(t, strings.Fields(arguments)...)
	command.Directory = p.directory
	return command
}

func (p *platform) createApprover(t testing.TB, name string) ed25519.PublicKey {
	p.newCommand(t, "setup approver --dir "+name).RequireSuccess(t)
	return assert.RequireValue(config.LoadPublicKey(filepath.Join(p.directory, name, "approver.pub")))
}

// setRule gives keys the limit own, beyond which quorum of approvers can approve up to 1,000,000 euros.
func (p *platform) setRule(t testing.TB, keys string, own governance.Limit, quorum uint8, approvers ...ed25519.PublicKey) {
	own.Currency = euro
	assert.RequireNoError(t, p.Manifest.SubmitOperations(t.Context(), governance.SetLimits("", []string{keys}, own), governance.SetApprovers("", []string{keys},
		governance.NewApproverList(quorum, approvers...), governance.Limit{Currency: euro, MaxAmount: 1_000_000_00, MaxDailyTotal: governance.Unlimited})))
}

func waitUntilReady(t testing.TB, process *devnet.Process) {
	cluster.WaitUntil(t, process.Name+" to be ready", func() error {
		if text, err := fetchText(process.AdminURL + "/readyz"); err != nil || text != "ready\n" {
			return fmt.Errorf("%q, %v; its log ends with %s", text, err, process.ReadLogTail()) //nolint:errorlint // err may be nil.
		}
		return nil
	})
}

func fetchText(url string) (string, error) {
	response, err := http.Get(url) //nolint:noctx // The process is local.
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return string(body), err
}

// reloadProcess returns once the process has logged one more line with expected.
func reloadProcess(t testing.TB, process *devnet.Process, expected string) {
	countLines := func() int { return strings.Count(string(assert.RequireValue(os.ReadFile(process.LogFile))), expected) }
	previousCount := countLines()
	assert.RequireNoError(t, syscall.Kill(process.GetPID(), syscall.SIGHUP))
	cluster.WaitUntil(t, "a reload", func() error {
		if countLines() == previousCount {
			return fmt.Errorf("the log lacks %q: %s", expected, process.ReadLogTail())
		}
		return nil
	})
}

// testEndpoint confirms each payout whose reference is not "unknown".
type testEndpoint struct {
	*httptest.Server
	isBroken atomic.Bool
}

// startEndpoint writes its certificate and key, which the services use too.
func (p *platform) startEndpoint(t testing.TB) *testEndpoint {
	endpoint := new(testEndpoint)
	endpoint.Server = httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		type result struct {
			RequestID string `json:"request_id"`
			Reference string `json:"reference,omitempty"`
			Approved  bool   `json:"approved"`
			Reason    string `json:"reason,omitempty"`
		}
		var request struct{ Payouts []result }
		if json.NewDecoder(r.Body).Decode(&request) != nil || r.Header.Get("Authorization") != "Bearer "+endpointToken || endpoint.isBroken.Load() {
			w.WriteHeader(http.StatusInternalServerError)
			return
		}
		for i, payout := range request.Payouts {
			request.Payouts[i] = result{RequestID: payout.RequestID, Approved: payout.Reference != "unknown", Reason: "no such invoice"}
		}
		_ = json.NewEncoder(w).Encode(map[string][]result{"results": request.Payouts})
	}))
	t.Cleanup(endpoint.Close)
	key := assert.RequireValue(x509.MarshalPKCS8PrivateKey(endpoint.TLS.Certificates[0].PrivateKey))
	p.writeFile(t, "certificate.pem", string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: endpoint.Certificate().Raw})))
	p.writeFile(t, "key.pem", string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})))
	p.writeFile(t, "endpoint.token", endpointToken)
	p.writeFile(t, "service.token", serviceToken)
	return endpoint
}

// startService runs the approver whose key and accounts.csv are in the directory name. It returns its table for a gateway.
func (p *platform) startService(t testing.TB, name string, endpoint *testEndpoint) (process *devnet.Process, table string) {
	port := cluster.ReservePorts(t) + 1
	address, adminAddress := net.JoinHostPort("127.0.0.1", fmt.Sprint(port)), net.JoinHostPort("127.0.0.1", fmt.Sprint(port+1))
	p.writeFile(t, name+"/approver.toml", fmt.Sprintf(`version = 1
genesis_file = "../genesis.json"
secret_file = "approver.key"
token_file = "../service.token"
allowlist_file = "accounts.csv"
listen_address = %q
admin_listen_address = %q
tls_certificate_file = "../certificate.pem"
tls_key_file = "../key.pem"

[endpoint]
url = %q
token_file = "../endpoint.token"
ca_file = "../certificate.pem"
`, address, adminAddress, endpoint.URL))
	process = &devnet.Process{
		Name: name, Command: []string{cluster.GetBinary(t), "approver", "--config", filepath.Join(p.directory, name, "approver.toml")},
		LogFile: filepath.Join(p.directory, name, "log"), AdminURL: "http://" + adminAddress,
	}
	assert.RequireNoError(t, process.Start())
	t.Cleanup(process.Kill)
	waitUntilReady(t, process)
	return process, fmt.Sprintf("\n[[approvers.services]]\nurl = \"https://%s\"\ntoken_file = \"../service.token\"\nca_file = \"../certificate.pem\"\n", address)
}

func (p *platform) extendGatewayConfig(t testing.TB, tables string) {
	p.writeFile(t, "gateway/gateway.toml", p.readFile("gateway/gateway.toml")+"\n"+tables)
	assert.RequireNoError(t, p.Gateway.Restart())
	waitUntilReady(t, p.Gateway)
}

func checkSubstrings(t *testing.T, text string, expected ...string) {
	t.Helper()
	for _, substring := range expected {
		if !strings.Contains(text, substring) {
			t.Errorf("expected %q in:\n%s", substring, text)
		}
	}
}
