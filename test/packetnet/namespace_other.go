//go:build !linux

package packetnet

import (
	"errors"
	"os"
	"os/exec"
)

// IsInNamespace returns false.
func IsInNamespace() bool { return false }

// NewNamespaceCommand returns a command that fails to start.
func NewNamespaceCommand(string, ...string) *exec.Cmd { return &exec.Cmd{Err: CheckSupport()} }

// CheckSupport returns an error.
func CheckSupport() error { return errors.New("the emulated network needs Linux") }

func openDevice() (*os.File, error) { return nil, CheckSupport() }
