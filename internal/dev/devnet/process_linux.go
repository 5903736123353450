package devnet

import (
	"errors"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// getChildAttributes gives a child its own process group, so that Ctrl-C reaches
// only the parent, and kills the child if the parent dies without stopping it.
func getChildAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// waitUntilStopped returns once all threads of the child have stopped or exited. WNOWAIT
// leaves that state for the next wait.
func waitUntilStopped(pid int) error {
	var err error = unix.EINTR
	for errors.Is(err, unix.EINTR) {
		err = unix.Waitid(unix.P_PID, pid, new(unix.Siginfo), unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil)
	}
	return os.NewSyscallError("waitid", err)
}
