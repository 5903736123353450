package main

import (
	"bytes"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/purlane/custody/test/assert"
)

// The server is still reading its configuration when it gets the signal. It then finds that file invalid.
func TestHangupDoesNotKillAServerThatIsStarting(t *testing.T) {
	for _, server := range []string{"gateway", "approver"} {
		command := exec.Command(assert.RequireValue(os.Executable()), server, "--config", "/dev/stdin")
		command.Env = append(os.Environ(), childVariable+"=1")
		pipe := assert.RequireValue(command.StdinPipe())
		assert.RequireNoError(t, command.Start())
		assert.RequireValue(pipe.Write(bytes.Repeat([]byte("\n"), 128<<10))) // That exceeds the pipe's capacity.
		assert.RequireNoError(t, command.Process.Signal(syscall.SIGHUP))
		assert.RequireNoError(t, pipe.Close())
		if err := command.Wait(); command.ProcessState.ExitCode() != 1 {
			t.Errorf("%s ended with %v, expected exit code 1", server, err)
		}
	}
}
