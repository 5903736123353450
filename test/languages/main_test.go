// Package languages tests the TypeScript and Python clients with one set of scenarios. It installs
// each package as a user would, which needs the npm registry, so it is part of the full suite.
package languages

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/suite"
)

func TestMain(m *testing.M) { cluster.Main(m) }

// script is the input of a driver in testdata.
type script struct {
	URLs               []string `json:"urls"`
	Token              string   `json:"token"`
	Policy             string   `json:"policy"`
	RetryTimeout       float64  `json:"retry_timeout"`
	MaxPendingRequests int      `json:"max_pending_requests"`
	MaxConcurrentCalls int      `json:"max_concurrent_calls,omitempty"`
	Calls              []call   `json:"calls"`

	Approvals []*client.Approval `json:"approvals,omitempty"`
}

type call struct {
	Method    string          `json:"method"`
	RequestID string          `json:"request_id"`
	KeyID     string          `json:"key_id"`
	Message   string          `json:"message"`
	Payout    json.RawMessage `json:"payout"`
	// FirstPayout belongs to sign_payout.
	FirstPayout json.RawMessage `json:"first_payout,omitempty"`
	// AcceptValues belongs to sign_message.
	AcceptValues []string `json:"accept_values,omitempty"`
	// Delay is the number of seconds that the driver waits before this call.
	Delay float64 `json:"delay"`
	// AwaitsEarlierCalls makes the driver wait for the outcomes of all earlier calls first.
	AwaitsEarlierCalls bool `json:"awaits_earlier_calls"`
}

// outcome has a value or a code.
type outcome struct {
	Value        json.RawMessage
	Code, Detail string
	// Logged has the error's logged request ID, key ID and message.
	Logged [3]string
}

const debtorAccount, payeeAccount = "DE02120300000000202051", "DE89370400440532013000"

// newPayoutCall takes beneficiary as the content of a JSON string.
func newPayoutCall(requestID, beneficiary string) call {
	return call{Method: "sign_payout", Payout: fmt.Appendf(nil, `{"request_id":%q,"key_id":"key-0","amount":"12.50","currency":"EUR","executing_bank":"BANKDEFF",`+
		`"scheme":"sepa","debtor_name":"Purlane","debtor_account":%q,"beneficiary":"%s","account":%q}`, requestID, debtorAccount, beneficiary, payeeAccount)}
}

// driver runs scripts with an installed client.
type driver cluster.Command

func (d driver) runScript(t testing.TB, input script) (outcomes []outcome) {
	t.Helper()
	input.RetryTimeout, input.MaxPendingRequests = cmp.Or(input.RetryTimeout, 120), cmp.Or(input.MaxPendingRequests, len(input.Calls))
	path := filepath.Join(t.TempDir(), "script.json")
	assert.RequireNoError(t, os.WriteFile(path, assert.RequireValue(json.Marshal(input)), 0o600))
	d.Arguments = []string{d.Arguments[0], d.Arguments[1], path}
	for line := range bytes.Lines([]byte(cluster.Command(d).RequireSuccess(t))) {
		outcomes = append(outcomes, outcome{})
		assert.RequireNoError(t, json.Unmarshal(line, &outcomes[len(outcomes)-1]))
	}
	if len(outcomes) != len(input.Calls) {
		t.Fatalf("got %d outcomes for %d calls", len(outcomes), len(input.Calls))
	}
	return outcomes
}

// installInCopy runs commands in a copy of the clients, the examples and the drivers.
func installInCopy(t testing.TB, commands string) (directory string) {
	suite.RequireFull(t)
	directory = t.TempDir()
	cluster.Command{Directory: cluster.GetRepositoryRoot(t), Arguments: []string{"sh", "-ec",
		`tar --exclude node_modules --exclude dist --exclude build -c clients examples test/languages/testdata | tar -x -C "$0"; cd "$0"; ` + commands, directory}}.RequireSuccess(t)
	return directory
}

func installTypeScript(t testing.TB) driver {
	if _, err := exec.LookPath("npm"); err != nil {
		t.Skip(err)
	}
	directory := installInCopy(t, `export npm_config_audit=false npm_config_fund=false; (cd clients/typescript; npm ci; npm pack)
		cd test/languages/testdata; echo {} >package.json; npm install ../../../clients/typescript/purlane-custody-*.tgz; rm -r ../../../clients ../../../examples`)
	return driver{Arguments: []string{"node", "test/languages/testdata/driver.mjs"}, Directory: directory}
}

func installPython(t testing.TB) driver {
	suite.RequirePythonModule(t, "cryptography, setuptools, wheel, pip")
	directory := installInCopy(t, "python3 -m pip install --no-index --no-deps --no-build-isolation --target installed ./clients/python; rm -r clients")
	return driver{Arguments: []string{"python3", "test/languages/testdata/driver.py"}, Directory: directory, Environment: []string{"PYTHONPATH=installed"}}
}

var installers = map[string]func(testing.TB) driver{"TypeScript": installTypeScript, "Python": installPython}

func runInEachLanguage(t *testing.T, check func(*testing.T, driver)) {
	for name, install := range installers {
		t.Run(name, func(t *testing.T) { check(t, install(t)) })
	}
}

func newScript(running *cluster.Cluster, calls ...call) script {
	readFile := func(path string) string { return string(assert.RequireValue(os.ReadFile(path))) }
	return script{URLs: []string{running.Manifest.Gateway.URL}, Token: readFile(running.Manifest.Gateway.TokenFile), Policy: readFile(running.Manifest.PolicyFile), Calls: calls}
}

// checkOutcomes takes a part of each expected value, or of the code and the detail.
func checkOutcomes(t *testing.T, outcomes []outcome, expected ...string) {
	t.Helper()
	for i, actual := range outcomes {
		if text := fmt.Sprintf("%s: %s%s", actual.Code, actual.Detail, actual.Value); !strings.Contains(text, expected[i]) {
			t.Errorf("call %d gives %.300s, expected %q", i, text, expected[i])
		}
	}
}
