package cluster

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// RequireNoRestart requires that the shipped systemd unit leaves a process stopped after exitCode.
func RequireNoRestart(t testing.TB, unitName string, exitCode int) {
	t.Helper()
	unit, err := os.ReadFile(filepath.Join(GetRepositoryRoot(t), "deploy", "systemd", unitName+".service"))
	RequireNoError(t, err)
	if !strings.Contains(string(unit), fmt.Sprintf("\nRestartPreventExitStatus=%d\n", exitCode)) {
		t.Fatalf("the process exited with %d, after which the unit %s restarts it", exitCode, unitName)
	}
}
