package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/operator/clusterstatus"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/suite"
)

// startDev starts `custody dev` and returns without waiting for it.
func startDev(t *testing.T, directory string, basePort int, flags ...string) *devnet.Process {
	dev := &devnet.Process{
		Name: "dev", LogFile: filepath.Join(t.TempDir(), "dev.log"),
		Command: cluster.NewCommand(t, append([]string{"dev", "--dir", directory, "--base-port", strconv.Itoa(basePort)}, flags...)...).Arguments,
	}
	cluster.KeepLogsOnFailure(t, directory)
	cluster.RequireNoError(t, dev.Start())
	t.Cleanup(func() {
		if err := dev.Stop(); err != nil || t.Failed() {
			t.Errorf("stop: %v; output of dev:\n%s", err, dev.ReadLogTail())
		}
	})
	return dev
}

// waitForManifest waits for a dev.json whose gateway is not previousGatewayPID.
func waitForManifest(t *testing.T, dev *devnet.Process, directory string, previousGatewayPID int) *cluster.Endpoint {
	var manifest *devnet.Manifest
	cluster.WaitUntil(t, "dev.json", func() (err error) {
		if !dev.IsRunning() {
			t.Fatal("dev exited")
		}
		if manifest, err = devnet.LoadManifest(directory); err == nil && manifest.Gateway.PID == previousGatewayPID {
			return errors.New("dev.json is from the previous start")
		}
		return err
	})
	return cluster.NewEndpoint(t, manifest)
}

func listPIDs(manifest *devnet.Manifest) []int {
	pids := []int{manifest.Gateway.PID}
	for _, party := range manifest.Parties {
		for _, process := range party.Processes {
			pids = append(pids, process.PID)
		}
	}
	return pids
}

// openProcesses returns a handle for each PID of manifest. On Linux a handle, unlike a PID,
// never refers to a later process or thread.
func openProcesses(manifest *devnet.Manifest) map[int]*os.Process {
	processByPID := map[int]*os.Process{}
	for _, pid := range listPIDs(manifest) {
		processByPID[pid] = assert.RequireValue(os.FindProcess(pid))
	}
	return processByPID
}

func isAlive(process *os.Process) bool { return process.Signal(syscall.Signal(0)) == nil }

// requireFirstAttemptSigns checks the promise of dev.json, and so does not retry.
func requireFirstAttemptSigns(t *testing.T, endpoint *cluster.Endpoint) {
	t.Helper()
	request := cluster.NewRequest(endpoint.Manifest.KeyCount - 1)
	signed, err := endpoint.Client.Sign(t.Context(), request)
	cluster.RequireNoError(t, err)
	endpoint.CheckReceipt(t, request, signed)
}

func TestDevLifecycle(t *testing.T) {
	cluster.RunInParallel(t)
	directory, basePort := filepath.Join(t.TempDir(), "new directory"), cluster.ReservePorts(t)
	dev := startDev(t, directory, basePort, "--keys", "3")
	endpoint := waitForManifest(t, dev, directory, 0)
	processByPID := openProcesses(endpoint.Manifest)
	if summary := cluster.NewCommand(t, "audit", "--policy", endpoint.Manifest.PolicyFile).RequireSuccess(t); !strings.Contains(summary, " 0 requests, 3 keys") {
		t.Errorf("audit of a new cluster says %q, expected 0 requests and 3 keys", summary)
	}
	requireFirstAttemptSigns(t, endpoint)
	checkManifestFormat(t, directory, basePort, processByPID)
	receipts := endpoint.SignWithEveryKey(t)

	otherPort := strconv.Itoa(cluster.ReservePorts(t))
	cluster.NewCommand(t, "dev", "--dir", directory, "--base-port", otherPort).RequireFailure(t, "another `custody dev` is running")
	if _, err := devnet.LoadManifest(directory); err != nil {
		t.Fatalf("the refused dev disturbed dev.json: %v", err)
	}

	checkChildrenRestartFromCommand(t, dev, endpoint, processByPID)

	cluster.RequireNoError(t, dev.Stop())
	if survivors := slices.DeleteFunc(listPIDs(endpoint.Manifest), func(pid int) bool { return !isAlive(processByPID[pid]) }); len(survivors) > 0 {
		t.Fatalf("processes %v outlived dev", survivors)
	}
	checkServerLogs(t, endpoint.Manifest)

	// The directory resumes with other ports, a delay and more signers.
	dev = startDev(t, directory, cluster.ReservePorts(t), "--rtt", "40ms", "--signers", "2")
	resumed := waitForManifest(t, dev, directory, endpoint.Manifest.Gateway.PID)
	if manifest := resumed.Manifest; manifest.Origin != endpoint.Manifest.Origin || len(listPIDs(manifest)) != 1+3*protocol.PartyCount {
		t.Fatalf("resumed as %s with %d processes, expected %s with 22", manifest.Origin, len(listPIDs(manifest)), endpoint.Manifest.Origin)
	}
	startTime := time.Now()
	requireFirstAttemptSigns(t, resumed)
	if elapsed := time.Since(startTime); elapsed < 3*40*time.Millisecond {
		t.Errorf("signing took %s, less than three round trips, so --rtt has no effect", elapsed)
	}
	resumed.CheckLogged(t, protocol.AllParties, receipts)
}

// checkManifestFormat decodes dev.json without the type that wrote it.
func checkManifestFormat(t *testing.T, directory string, basePort int, processByPID map[int]*os.Process) {
	var manifest struct {
		Origin     string `json:"origin"`
		PolicyFile string `json:"policy_file"`
		Gateway    struct {
			URL       string `json:"url"`
			TokenFile string `json:"token_file"`
			PID       int    `json:"pid"`
		} `json:"gateway"`
		Parties []struct {
			Party         int    `json:"party"`
			PublicURL     string `json:"public_url"`
			DataDirectory string `json:"data_dir"`
			Processes     []struct {
				Role    string   `json:"role"`
				PID     int      `json:"pid"`
				Command []string `json:"command"`
			} `json:"processes"`
		} `json:"parties"`
	}
	data, err := os.ReadFile(filepath.Join(directory, "dev.json"))
	cluster.RequireNoError(t, errors.Join(err, json.Unmarshal(data, &manifest)))
	policy, err := os.ReadFile(manifest.PolicyFile)
	cluster.RequireNoError(t, err)
	checkEqual := func(field, actual, expected string) {
		if actual != expected {
			t.Errorf("%s is %q, expected %q", field, actual, expected)
		}
	}
	checkEqual("policy_file", manifest.PolicyFile, filepath.Join(directory, "policy.txt"))
	checkEqual("gateway.token_file", manifest.Gateway.TokenFile, filepath.Join(directory, "gateway", "token"))
	checkEqual("gateway.url", manifest.Gateway.URL, fmt.Sprintf("http://127.0.0.1:%d", basePort))
	policyLines := strings.Split(strings.TrimSpace(string(policy)), "\n")
	if len(manifest.Parties) != 7 || len(policyLines) != 10 || !strings.HasPrefix(policyLines[0], "log "+manifest.Origin+"+") {
		t.Fatalf("expected 7 parties and a policy of 10 lines for the origin:\n%s%s", data, policy)
	}
	checkEqual("the policy's group", policyLines[8], "group custody 5 party-1 party-2 party-3 party-4 party-5 party-6 party-7")
	checkEqual("the policy's quorum", policyLines[9], "quorum custody")
	pids := map[int]bool{manifest.Gateway.PID: true}
	for i, party := range manifest.Parties {
		name := fmt.Sprintf("party-%d", party.Party)
		checkEqual("party", name, fmt.Sprintf("party-%d", i+1))
		checkEqual("public_url", party.PublicURL, fmt.Sprintf("http://127.0.0.1:%d", basePort+10*party.Party+1))
		checkEqual("data_dir", party.DataDirectory, filepath.Join(directory, name, "data"))
		witness := strings.Fields(policyLines[i+1])
		checkEqual("a witness line", strings.Join(slices.Delete(witness, 2, 3), " "), "witness "+name+" "+party.PublicURL)
		var roles []string
		for _, process := range party.Processes {
			roles, pids[process.PID] = append(roles, process.Role), true
			if !isAlive(processByPID[process.PID]) || !filepath.IsAbs(process.Command[0]) || process.Command[1] != process.Role {
				t.Errorf("%s has the process %+v, expected a live one with an absolute command", name, process)
			}
		}
		checkEqual("roles", strings.Join(roles, " "), "replica signer")
	}
	if len(pids) != 15 {
		t.Errorf("dev.json has %d distinct PIDs, expected 15", len(pids))
	}
}

// checkChildrenRestartFromCommand kills three parties, so that signing depends on
// the one that it restarts, without environment and in another directory.
func checkChildrenRestartFromCommand(t *testing.T, dev *devnet.Process, endpoint *cluster.Endpoint, processByPID map[int]*os.Process) {
	killed := endpoint.Manifest.Parties[:3]
	for _, party := range killed {
		for _, process := range party.Processes {
			cluster.RequireNoError(t, processByPID[process.PID].Kill())
			cluster.WaitUntil(t, "the exit of a killed process", func() error {
				if isAlive(processByPID[process.PID]) {
					return fmt.Errorf("PID %d is alive", process.PID)
				}
				return nil
			})
		}
	}
	for _, process := range killed[0].Processes {
		restarted := exec.Command(process.Command[0], process.Command[1:]...)
		restarted.Dir, restarted.Env = "/", []string{}
		cluster.RequireNoError(t, restarted.Start())
		defer func() { _, _ = restarted.Process.Kill(), restarted.Wait() }()
	}
	endpoint.SignWithEveryKey(t)
	if _, err := clusterstatus.FetchBody(t.Context(), killed[1].PublicURL+"/status"); err == nil || !dev.IsRunning() {
		t.Errorf("status of a killed party gave error %v and dev running is %t; expected an error and true", err, dev.IsRunning())
	}
}

// checkServerLogs requires JSON lines, outside data_dir, without any message.
func checkServerLogs(t *testing.T, manifest *devnet.Manifest) {
	paths := []string{manifest.Gateway.LogFile}
	for _, party := range manifest.Parties {
		for _, process := range party.Processes {
			paths = append(paths, process.LogFile)
			if strings.HasPrefix(process.LogFile, party.DataDirectory) {
				t.Errorf("%s is inside data_dir", process.LogFile)
			}
		}
	}
	for _, path := range paths {
		data, err := os.ReadFile(path)
		cluster.RequireNoError(t, err)
		for line := range strings.SplitSeq(strings.TrimSpace(string(data)), "\n") {
			if !json.Valid([]byte(line)) || strings.Contains(line, "confidential") {
				t.Errorf("%s has the line %q, expected JSON without a payout message", path, line)
			}
		}
	}
}

// TestDevResumesInterruptedSetUp kills dev as each stage of one set-up appears.
func TestDevResumesInterruptedSetUp(t *testing.T) {
	suite.RequireFull(t)
	cluster.RunInParallel(t)
	directory, basePort := t.TempDir(), cluster.ReservePorts(t)
	for _, stage := range []struct{ file, content string }{
		{"party-2/replica.key", ""},
		{"party-1/replica.toml", ""},
		{"logs/party-7-signer.log", ""},
		{"dev-state.json", `"proposal"`},
		{"dev-state.json", `"is_proposal_applied": true`},
	} {
		dev := startDev(t, directory, basePort, "--keys", "3")
		for deadline := time.Now().Add(cluster.Timeout); ; time.Sleep(time.Millisecond) {
			if data, err := os.ReadFile(filepath.Join(directory, stage.file)); err == nil && strings.Contains(string(data), stage.content) {
				break
			} else if !dev.IsRunning() || time.Now().After(deadline) {
				t.Fatalf("dev did not reach the stage %+v", stage)
			}
		}
		dev.Kill()
		waitForFreePorts(t, basePort)
	}
	cluster.RequireNoError(t, os.RemoveAll(filepath.Join(directory, "dev.json")))
	endpoint := waitForManifest(t, startDev(t, directory, basePort), directory, 0)
	if endpoint.Manifest.KeyCount != 3 {
		t.Errorf("key_count is %d, expected 3 as at the first start", endpoint.Manifest.KeyCount)
	}
	requireFirstAttemptSigns(t, endpoint)
	auditLog(t, endpoint)
}

// waitForFreePorts waits for the children of a killed dev to die with it.
func waitForFreePorts(t *testing.T, basePort int) {
	cluster.WaitUntil(t, "free ports", func() error {
		// The last port is the reservation of this test.
		for port := basePort; port < basePort+devnet.PortCount-1; port++ {
			if err := devnet.CheckPortFree(port); err != nil {
				return err
			}
		}
		return nil
	})
}

func TestDevRefusesBadStart(t *testing.T) {
	cluster.RunInParallel(t)
	basePort := cluster.ReservePorts(t)
	newDevCommand := func(directory string, flags ...string) cluster.Command {
		return cluster.NewCommand(t, append([]string{"dev", "--dir", directory, "--base-port", strconv.Itoa(basePort)}, flags...)...)
	}
	newDevCommand(t.TempDir(), "--keys", "0").RequireFailure(t, "--keys is 0")
	newDevCommand(t.TempDir(), "--signers", "8").RequireFailure(t, "signer count is 8")

	foreign := t.TempDir()
	cluster.NewCommand(t, "setup", "secrets", "--dir", filepath.Join(foreign, "party-1")).RequireSuccess(t)
	newDevCommand(foreign).RequireFailure(t, "did not create it")
	if _, err := os.Stat(filepath.Join(foreign, "party-1", "signer.key")); err != nil {
		t.Errorf("dev removed a secret that it does not own: %v", err)
	}

	busyAddress := fmt.Sprintf("127.0.0.1:%d", basePort+31)
	listener, err := net.Listen("tcp", busyAddress)
	cluster.RequireNoError(t, err)
	defer listener.Close()
	newDevCommand(t.TempDir()).RequireFailure(t, busyAddress+": bind: address already in use")
}
