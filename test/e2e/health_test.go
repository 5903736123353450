package e2e

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/operator/clusterstatus"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/cluster"
)

// waitForDiagnosis waits until party 7, the status command and the gateway all
// report canSign and the expected text.
func waitForDiagnosis(t *testing.T, running *cluster.Cluster, canSign bool, expected string) {
	t.Helper()
	cluster.WaitUntil(t, expected, func() error {
		reports := clusterstatus.FetchCluster(t.Context(), running.Genesis)
		if report := reports[6].Report; report == nil || report.CanSign != canSign || !strings.Contains(report.Summary, expected) {
			return fmt.Errorf("/status is %+v", report)
		}
		if diagnosis := reports.Diagnose(); diagnosis.CanSign() != canSign || !strings.Contains(diagnosis.String(), expected) {
			return fmt.Errorf("the merged diagnosis is %q", diagnosis)
		}
		ready := sendHTTP(t, http.MethodGet, running.Gateway.AdminURL+"/readyz", "", "")
		if (ready.status == http.StatusOK) != canSign || !canSign && !strings.Contains(string(ready.body), expected) {
			return fmt.Errorf("/readyz is %d %s", ready.status, ready.body)
		}
		return nil
	})
}

// startDuplicateReplica starts a second replica with the key of party id.
func startDuplicateReplica(t *testing.T, running *cluster.Cluster, id protocol.PartyID) {
	command := running.GetParty(id).Replica.Command
	originalPath := command[slices.Index(command, "--config")+1]
	file, err := config.LoadFile(originalPath, config.ParseTOML[config.ReplicaFile])
	cluster.RequireNoError(t, err)
	port := cluster.ReservePorts(t)
	file.ListenAddress, file.PublicListenAddress = fmt.Sprint("127.0.0.1:", port), fmt.Sprint("127.0.0.1:", port+1)
	file.DataDirectory, file.AdminListenAddress = t.TempDir(), ""
	path := filepath.Join(filepath.Dir(originalPath), "duplicate.toml")
	cluster.RequireNoError(t, os.WriteFile(path, config.MarshalTOML(file), 0o600))
	duplicate := &devnet.Process{Name: "duplicate", LogFile: path + ".log", Command: cluster.NewCommand(t, "replica", "--config", path).Arguments}
	cluster.RequireNoError(t, duplicate.Start())
	t.Cleanup(duplicate.Kill)
}

func TestHealthReports(t *testing.T) {
	cluster.RunInParallel(t)
	running := cluster.Start(t, devnet.Options{KeyCount: 1})
	waitForDiagnosis(t, running, true, "7 of 7")

	t.Run("SIGHUP and idle readers stop no server", func(t *testing.T) {
		party := running.GetParty(1)
		party.Replica.Kill()
		party.Replica.Command = append([]string{"/bin/sh", "-c", `ulimit -n 4000 && exec "$@"`, "sh"}, party.Replica.Command...)
		cluster.RequireNoError(t, party.Start())
		running.WaitForParties(t, protocol.AllParties)
		for _, process := range party.ListProcesses() {
			cluster.RequireNoError(t, syscall.Kill(process.GetPID(), syscall.SIGHUP))
		}
		for range 4100 {
			conn, err := net.Dial("tcp", strings.TrimPrefix(party.PublicURL, "http://"))
			cluster.RequireNoError(t, err)
			defer conn.Close()
		}
		others := protocol.NewPartySet(2, 3)
		running.KillParties(others)
		waitForDiagnosis(t, running, true, "party-2 is unreachable; party-3 is unreachable")
		running.CheckLogged(t, protocol.NewPartySet(1), running.SignWithEveryKey(t))
		running.StartParties(t, others)
		waitForDiagnosis(t, running, true, "7 of 7")
	})

	t.Run("three signers are paused or dead", func(t *testing.T) {
		parties := protocol.NewPartySet(1, 2, 3)
		for _, id := range parties.ListMembers() {
			cluster.RequireNoError(t, running.GetParty(id).Signers[0].Pause())
		}
		waitForDiagnosis(t, running, false, "party-1 has no signer; party-2 has no signer; party-3 has no signer")
		for _, id := range parties.ListMembers() {
			running.GetParty(id).Signers[0].Kill()
		}
		if lookup := sendHTTP(t, http.MethodGet, running.GetParty(7).PublicURL+"/lookup/request/absent", "", ""); lookup.status != http.StatusServiceUnavailable {
			t.Errorf("the lookup has status %d, expected 503", lookup.status)
		}
		running.StartParties(t, parties)
		waitForDiagnosis(t, running, true, "7 of 7")
	})

	t.Run("a party runs twice", func(t *testing.T) {
		startDuplicateReplica(t, running, 7)
		waitForDiagnosis(t, running, true, "party-7 runs twice")
	})
}
