// Package publiclog runs a browser, nginx and third-party log tools against a
// real cluster. Each test skips if its program is not on PATH.
package publiclog

import (
	"bytes"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"os/exec"
	"testing"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/polling"
)

func TestMain(m *testing.M) { cluster.Main(m) }

// testLog is a cluster whose log has several full tiles.
type testLog struct {
	*cluster.Cluster
	policy *receipt.Policy
	// partyURL is the public URL of party 1.
	partyURL string
}

func TestPublicLog(t *testing.T) {
	cluster.RunInParallel(t)
	log := &testLog{Cluster: cluster.Start(t, devnet.Options{})}
	var err error
	log.policy, err = receipt.ParsePolicy(log.Policy)
	cluster.RequireNoError(t, err)
	log.partyURL = log.policy.Witnesses[0].URL
	log.extendLog(t, 600)

	t.Run("Fsck", log.testFsck)
	t.Run("Mirror", log.testMirror)
	t.Run("Witness", log.testWitness)
	t.Run("Nginx", log.testNginx)
	t.Run("MonitorLoad", log.testMonitorLoad)
	// This test is last, since it stops parties.
	t.Run("StatusPage", log.testStatusPage)
}

// extendLog signs count requests and returns a checkpoint of party 1 that includes them.
func (l *testLog) extendLog(t *testing.T, count int) *receipt.SignedCheckpoint {
	requests := make([]client.Request, count)
	for i := range requests {
		requests[i] = cluster.NewRequest(i % cluster.KeyCount)
	}
	var lastIndex uint64
	cluster.WaitUntil(t, "all receipts", func() error {
		results, err := l.Client.SignBatch(t.Context(), requests)
		for _, result := range results {
			if result.Err != nil {
				return result.Err
			}
			lastIndex = max(lastIndex, result.Receipt.Proof.Index)
		}
		return err
	})
	return l.GetCheckpoint(t, 1, lastIndex+1)
}

func requirePrograms(t *testing.T, names ...string) {
	for _, name := range names {
		if _, err := exec.LookPath(name); err != nil {
			t.Skip(err)
		}
	}
}

// startDaemon runs a program until the test ends, and waits until it accepts
// connections at address.
func startDaemon(t *testing.T, network, address string, arguments ...string) {
	var output bytes.Buffer
	command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	command.Stdout, command.Stderr = &output, &output
	cluster.RequireNoError(t, command.Start())
	t.Cleanup(func() {
		_ = command.Wait()
		if t.Failed() {
			t.Logf("output of %s:\n%s", arguments[0], &output)
		}
	})
	cluster.WaitUntil(t, arguments[0], func() error {
		connection, err := net.Dial(network, address)
		if err != nil {
			return err
		}
		return connection.Close()
	})
}

type httpResult struct {
	code   int
	header http.Header
	body   []byte
}

// rawClient neither sets Accept-Encoding nor decompresses.
var rawClient = &http.Client{Transport: &http.Transport{DisableCompression: true}, Timeout: cluster.Timeout}

// sendRequest is safe for concurrent use.
func sendRequest(t *testing.T, method, url string, header http.Header, body []byte) (result httpResult) {
	request, err := http.NewRequestWithContext(t.Context(), method, url, bytes.NewReader(body))
	if err != nil {
		t.Error(err)
		return result
	}
	request.Header = header
	response, err := rawClient.Do(request)
	if err != nil {
		t.Error(err)
		return result
	}
	defer response.Body.Close()
	if result.body, err = io.ReadAll(response.Body); err != nil {
		t.Error(err)
	}
	result.code, result.header = response.StatusCode, response.Header
	return result
}

func fetchURL(t *testing.T, url string) httpResult {
	return sendRequest(t, http.MethodGet, url, http.Header{}, nil)
}

func (l *testLog) testMonitorLoad(t *testing.T) {
	arguments := []string{cluster.GetProgram(t, "./test/monitorload"), "--policy", l.Manifest.PolicyFile, "--monitors", "10", "--duration", "1s", "--json"}
	var summary polling.Summary
	cluster.RequireNoError(t, json.Unmarshal([]byte(cluster.Command{Arguments: arguments}.RequireSuccess(t)), &summary))
	if summary.PollCount+summary.MissedCount != 10 {
		t.Fatalf("got summary %+v, expected 10 polls", summary)
	}

	stopped := protocol.NewPartySet(7)
	l.KillParties(stopped)
	result := cluster.Command{Arguments: arguments}.Run(t)
	cluster.RequireNoError(t, json.Unmarshal([]byte(result.Stdout), &summary))
	if result.ExitCode != 1 || summary.Failures["party-7 unreachable"] != summary.PollCount {
		t.Fatalf("got exit code %d and summary %+v, expected 1 and party-7 unreachable in every poll", result.ExitCode, summary)
	}
	l.StartParties(t, stopped)
	l.WaitForParties(t, stopped)
}
