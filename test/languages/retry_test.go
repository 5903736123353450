package languages

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/purlane/custody/internal/verify/logclient/logtest"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
)

// scriptedGateway gives its answers in order, and then repeats the last. An answer is a
// status, an error code and an optional Retry-After, or else the body of a response with status 200.
type scriptedGateway struct {
	url       string
	mutex     sync.Mutex
	callTimes []time.Time
}

func startScriptedGateway(t *testing.T, answers ...string) *scriptedGateway {
	gateway := new(scriptedGateway)
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/elsewhere" {
			t.Error("the client has followed a redirect")
		}
		gateway.mutex.Lock()
		defer gateway.mutex.Unlock()
		answer := answers[min(len(gateway.callTimes), len(answers)-1)]
		gateway.callTimes = append(gateway.callTimes, time.Now())
		var status int
		var code string
		retryAfter := "2"
		if fieldCount, _ := fmt.Sscan(answer, &status, &code, &retryAfter); fieldCount >= 2 {
			response.Header().Set("Content-Type", "application/problem+json")
			response.Header().Set("Retry-After", retryAfter)
			response.Header().Set("Location", "/elsewhere")
			response.WriteHeader(status)
			answer = fmt.Sprintf(`{"code":%q,"detail":"scripted"}`, code)
		}
		fmt.Fprint(response, answer)
	}))
	t.Cleanup(server.Close)
	gateway.url = server.URL
	return gateway
}

func (g *scriptedGateway) listCallTimes() []time.Time {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.callTimes
}

func formatRefusal(code string) string {
	return fmt.Sprintf(`{"results":[{"error":{"code":%q,"detail":"scripted"}}]}`, code)
}

func TestClientsRetry(t *testing.T) {
	signers := logtest.NewCluster(t)
	log := signers.NewLog()
	index := log.GetSize()
	log.AddMessage("key-0", "id", []byte("m"))
	log.AddMessage("key-0", "other", []byte("m"))
	view := log.Publish()
	formatReceipt := func(line []byte) string { return fmt.Sprintf(`{"results":[{"receipt":%s}]}`, line) }
	forged := view.CreateReceipt(index)
	forged.Signature[0] ^= 1
	valid, signCall := formatReceipt(view.CreateReceipt(index).AppendJSON(nil)), call{Method: "sign_message", RequestID: "id", KeyID: "key-0", Message: "m"}
	newInput := func(urls ...string) script {
		return script{URLs: urls, Token: "token\n", Policy: string(signers.PolicyText), RetryTimeout: 30, Calls: []call{signCall}}
	}

	runInEachLanguage(t, func(t *testing.T, client driver) {
		for name, test := range map[string]struct {
			answers  []string
			expected string
		}{
			"retryable errors":                {[]string{"408 request_timeout", formatRefusal("unavailable"), valid}, `"signature"`},
			"refusal after overload":          {[]string{"429 overloaded", formatRefusal("limit_exceeded")}, "limit_exceeded: scripted"},
			"refusal after unknown outcome":   {[]string{"503 unavailable", formatRefusal("limit_exceeded")}, "unavailable: an earlier attempt may be logged"},
			"refusal after wrong count":       {[]string{`{"results":[]}`, "403 forbidden"}, "unavailable: an earlier attempt may be logged"},
			"proof after unknown outcome":     {[]string{"null", formatRefusal("cancelled")}, "cancelled: scripted"},
			"redirect is not followed":        {[]string{"307 moved", "410 cancelled"}, "cancelled: scripted"},
			"proxy's own code":                {[]string{"504 gateway_timeout", "403 forbidden"}, "unavailable: an earlier attempt may be logged"},
			"code with another status":        {[]string{"502 overloaded", "403 forbidden"}, "unavailable: an earlier attempt may be logged"},
			"unknown code of a refusal":       {[]string{"400 bad_request", "403 forbidden"}, "unavailable: an earlier attempt may be logged"},
			"refusal after overloaded result": {[]string{formatRefusal("overloaded"), formatRefusal("limit_exceeded")}, "limit_exceeded: scripted"},
			"forged receipt":                  {[]string{formatReceipt(forged.AppendJSON(nil))}, "unavailable: the gateway's answer is invalid"},
			"receipt of another request":      {[]string{formatReceipt(view.CreateReceipt(index + 1).AppendJSON(nil))}, "that of another request"},
		} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				gateway := startScriptedGateway(t, test.answers...)
				checkOutcomes(t, client.runScript(t, newInput(gateway.url)), test.expected)
				callTimes := gateway.listCallTimes()
				if len(callTimes) != len(test.answers) {
					t.Fatalf("the client made %d calls, expected %d", len(callTimes), len(test.answers))
				}
				if len(callTimes) > 1 && strings.Contains(test.answers[0], " ") && callTimes[1].Sub(callTimes[0]) < 1990*time.Millisecond {
					t.Errorf("the retry came after %s, expected the Retry-After of 2 s", callTimes[1].Sub(callTimes[0]))
				}
			})
		}

		input := newInput(startScriptedGateway(t, "429 overloaded").url)
		input.RetryTimeout = 1.5
		checkOutcomes(t, client.runScript(t, input), "overloaded: scripted")

		input = newInput(startScriptedGateway(t, "503 unavailable").url, startScriptedGateway(t, valid).url)
		input.Calls, input.MaxPendingRequests = []call{signCall, signCall}, 1
		checkOutcomes(t, client.runScript(t, input), `"signature"`, "overloaded: this client has 1 requests")

		// The script has no call, so nothing is sent to this address.
		path := t.TempDir() + "/script.json"
		assert.RequireNoError(t, os.WriteFile(path, []byte(`{"urls":["http://gateway.invalid"],"token":"t","policy":"","retry_timeout":1,"max_pending_requests":1,"calls":[]}`), 0o600))
		command := cluster.Command(client)
		command.Arguments = []string{client.Arguments[0], client.Arguments[1], path}
		command.RequireFailure(t, "must not travel in clear")
	})
}

func TestPythonClientWorksAfterFork(t *testing.T) {
	command := cluster.Command(installPython(t))
	command.Arguments = []string{"python3", "test/languages/testdata/fork.py", startScriptedGateway(t, "429 overloaded", "404 not_found").url}
	if output := command.RequireSuccess(t); output != strings.Repeat("not_found: scripted\n", 2) {
		t.Errorf("output is %q, expected not_found in the child and in the parent", output)
	}
}
