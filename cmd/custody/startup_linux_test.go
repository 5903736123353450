//go:build !race

package main

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/purlane/custody/test/assert"
)

// The runtime fails here before it has a heap. The race detector would fail even earlier.
func TestSmallAddressSpaceHasNoDecisionCode(t *testing.T) {
	command := exec.Command("sh", "-c", `ulimit -v 500000 && exec "$0" bank accept --state ledger --last-batch 0 missing`, assert.RequireValue(os.Executable()))
	command.Dir, command.Env = t.TempDir(), append(os.Environ(), childVariable+"=1")
	output, _ := command.CombinedOutput()
	if exitCode := command.ProcessState.ExitCode(); exitCode != 1 || !strings.Contains(string(output), "fatal error: ") {
		t.Errorf("exit code is %d with %q, expected 1 with the runtime's error", exitCode, output)
	}
}
