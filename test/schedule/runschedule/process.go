package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"

	"github.com/purlane/custody/test/schedule"
)

// process is a replica or signer that another program has started.
type process struct {
	id        int
	arguments []string
}

// readArguments runs at each kill, because the command line is empty while a new replica executes itself again.
func (p *process) readArguments() error {
	commandLine, err := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", p.id))
	if err != nil {
		return err
	}
	if len(commandLine) == 0 {
		return errors.New("the command line is empty, expected a running process")
	}
	p.arguments = strings.Split(strings.TrimSuffix(string(commandLine), "\x00"), "\x00")
	return nil
}

// applyAction starts a killed process with the working directory, environment and
// standard error of this program.
func (p *process) applyAction(action schedule.Action) error {
	switch action {
	case schedule.Pause:
		return syscall.Kill(p.id, syscall.SIGSTOP)
	case schedule.Resume:
		return syscall.Kill(p.id, syscall.SIGCONT)
	case schedule.Kill:
		if err := p.readArguments(); err != nil {
			return err
		}
		return syscall.Kill(p.id, syscall.SIGKILL)
	}
	command := exec.Command(p.arguments[0], p.arguments[1:]...)
	command.Stdout, command.Stderr = os.Stderr, os.Stderr
	if err := command.Start(); err != nil {
		return err
	}
	p.id = command.Process.Pid
	go func() { _ = command.Wait() }()
	return nil
}
