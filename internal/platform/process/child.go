package process

import (
	"os"
	"os/exec"
	"os/signal"
	"syscall"
)

// signalExitBase is added to the number of a fatal signal, as by a shell.
const signalExitBase = 128

// RunChild runs command with this process's standard streams, forwards the signals that end a
// process, and returns the exit code. That is 128 plus the number of a fatal signal.
func RunChild(command *exec.Cmd) (exitCode int, err error) {
	forwarded := []os.Signal{syscall.SIGHUP, syscall.SIGINT, syscall.SIGQUIT, syscall.SIGABRT, syscall.SIGTERM}
	signals := make(chan os.Signal, len(forwarded))
	signal.Notify(signals, forwarded...)
	command.Stdin, command.Stdout, command.Stderr = os.Stdin, os.Stdout, os.Stderr
	if err := command.Start(); err != nil {
		return 1, err
	}
	// The handler stays until this process exits, so that a late signal cannot change the code.
	go func() {
		for received := range signals {
			_ = command.Process.Signal(received) // The child may have ended.
		}
	}()
	if err := command.Wait(); command.ProcessState == nil {
		return 1, err
	}
	if status, _ := command.ProcessState.Sys().(syscall.WaitStatus); status.Signaled() {
		return signalExitBase + int(status.Signal()), nil
	}
	return command.ProcessState.ExitCode(), nil
}
