package devnet

import "syscall"

// getChildAttributes gives a child its own process group, so that Ctrl-C reaches
// only the parent, and kills the child if the parent dies without stopping it.
func getChildAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
