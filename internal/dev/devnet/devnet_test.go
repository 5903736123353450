package devnet

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/assert"
)

func TestReservedRangesAreDistinct(t *testing.T) {
	// Without the reservations, 24 draws from 63 ranges would repeat one in 99% of runs.
	reserved := make(map[int]bool)
	for range 24 {
		basePort, reservation, err := ReservePorts()
		if err != nil {
			t.Fatal(err)
		}
		defer reservation.Close()
		if reserved[basePort] {
			t.Fatalf("base port %d was reserved twice", basePort)
		}
		reserved[basePort] = true
	}
}

func TestPortLayoutHasNoOverlap(t *testing.T) {
	ports := portRange(DefaultBasePort)
	addresses := []string{ports.getAddress(gatewayOffset), ports.getAddress(gatewayAdminOffset), ports.getAddress(reservationOffset)}
	for _, id := range protocol.AllParties.ListMembers() {
		addresses = append(addresses, ports.getAddress(proxiedOffset+int(id)))
		for offset := range firstSignerAdminOffset + MaxSignerCount {
			addresses = append(addresses, ports.getPartyAddress(id, offset))
		}
	}
	isUsed := make(map[string]bool)
	for _, address := range addresses {
		if _, port, _ := net.SplitHostPort(address); isUsed[address] || port < "7400" || port > "7499" {
			t.Errorf("%s is used twice or is outside 7400 to 7499", address)
		}
		isUsed[address] = true
	}
}

func TestStartReportsLogOfFailedChild(t *testing.T) {
	basePort, reservation, err := ReservePorts()
	if err != nil {
		t.Fatal(err)
	}
	defer reservation.Close()
	options := Options{Directory: t.TempDir(), BasePort: basePort, EditParty: func(plan *PartyPlan) error {
		plan.ReplicaCommand, plan.Signers[0].Command = []string{"sleep", "600"}, []string{"sleep", "600"}
		if plan.ID == 4 {
			plan.Signers[0].Command = []string{"sh", "-c", "echo cannot lock memory; exit 1"}
		}
		return nil
	}}
	// The second start also shows that the first released the directory.
	for range 2 {
		if _, err := Start(t.Context(), options); err == nil || !strings.Contains(err.Error(), "party-4-signer exited") || !strings.Contains(err.Error(), "cannot lock memory") {
			t.Fatalf("error is %v, expected the name and the log of the failed signer", err)
		}
	}
}

func TestStopEndsPausedProcess(t *testing.T) {
	process := &Process{Name: "sleeper", Command: []string{"sleep", "600"}, LogFile: filepath.Join(t.TempDir(), "log")}
	if err := process.Start(); err != nil {
		t.Fatal(err)
	}
	defer process.Kill()
	if process.Start() == nil {
		t.Error("a running process was started again")
	}
	// A second Pause must not wait for another stop.
	if err := errors.Join(process.Pause(), process.Pause()); err != nil {
		t.Fatal(err)
	}
	if status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", process.GetPID())); err == nil && !strings.Contains(string(status), "T (stopped)") {
		t.Errorf("Pause returned before the process had stopped:\n%s", status)
	}
	if err := process.Stop(); process.IsRunning() || err == nil || !strings.Contains(err.Error(), "signal: terminated") {
		t.Errorf("Stop returned %v, expected the exit by SIGTERM", err)
	}
}

func TestRestartKeepsSettingsThatItDoesNotOwn(t *testing.T) {
	basePort, reservation, err := ReservePorts()
	assert.RequireNoError(t, err)
	defer reservation.Close()
	// Each start writes all files, and then ends because its children do.
	options := Options{Directory: t.TempDir(), BasePort: basePort, KeepsSettings: true, Executable: assert.RequireValue(exec.LookPath("false"))}
	runStart := func() error {
		_, err := Start(t.Context(), options)
		return err
	}
	assert.CheckErrorText(t, runStart(), "exit")
	replicaPath, gatewayPath := filepath.Join(options.Directory, "party-1", "replica.toml"), filepath.Join(options.Directory, "gateway", "gateway.toml")
	replica := assert.RequireValue(config.LoadFile(replicaPath, config.ParseTOML[config.ReplicaFile]))
	replica.Archive, replica.FilterMemoryMiB = &config.ArchiveFile{URL: t.TempDir(), LocalRetention: "48h"}, 64
	gateway := assert.RequireValue(config.LoadFile(gatewayPath, config.ParseTOML[config.GatewayFile]))
	gateway.ScopedTokensFile = "tokens.toml"
	edited := map[string][]byte{replicaPath: config.MarshalTOML(replica), gatewayPath: config.MarshalTOML(gateway)}
	for path, content := range edited {
		assert.RequireNoError(t, os.WriteFile(path, content, 0o600))
	}
	assert.CheckErrorText(t, runStart(), "exit")
	for path, expected := range edited {
		if actual := assert.RequireValue(os.ReadFile(path)); string(actual) != string(expected) {
			t.Errorf("%s is:\n%s\nexpected:\n%s", path, actual, expected)
		}
	}
	assert.RequireNoError(t, os.WriteFile(replicaPath, []byte("[archive"), 0o600))
	assert.CheckErrorText(t, runStart(), "correct the file")
}
