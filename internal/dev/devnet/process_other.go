//go:build !linux

package devnet

import "syscall"

// getChildAttributes leaves a child in the parent's process group, since there
// is no parent-death signal to end it otherwise.
func getChildAttributes() *syscall.SysProcAttr { return nil }

// waitUntilStopped waits only on Linux.
func waitUntilStopped(int) error { return nil }
