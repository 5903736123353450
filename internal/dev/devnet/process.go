package devnet

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	stopTimeout = 15 * time.Second
	logTailSize = 2048
)

// Process is a child process that can be started many times. Only Start must
// not be called concurrently with itself.
type Process struct {
	// Name is unique in a network, such as "party-3-replica".
	Name    string
	Role    string
	Command []string
	// LogFile receives stdout and stderr of every run.
	LogFile  string
	AdminURL string
	// Logger, if set, is told about every exit that no method here caused.
	Logger *slog.Logger

	latest atomic.Pointer[processRun]
}

// processRun is one execution of a Process.
type processRun struct {
	process        *os.Process
	isExitExpected atomic.Bool
	exited         chan struct{}
	exitErr        error // written before exited is closed
}

// Start runs the command. The process must not be running.
func (p *Process) Start() error {
	if p.IsRunning() {
		return fmt.Errorf("%s is already running with PID %d", p.Name, p.GetPID())
	}
	logFile, err := os.OpenFile(p.LogFile, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.Command(p.Command[0], p.Command[1:]...)
	command.Stdout, command.Stderr, command.SysProcAttr = logFile, logFile, getChildAttributes()
	started := make(chan error)
	go func() {
		// The parent-death signal fires when the thread that forked ends, so
		// this goroutine keeps that thread for as long as the child lives.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		if err := command.Start(); err != nil {
			started <- fmt.Errorf("start %s: %w", p.Name, err)
			return
		}
		run := &processRun{process: command.Process, exited: make(chan struct{})}
		p.latest.Store(run)
		started <- nil
		run.exitErr = command.Wait()
		if p.Logger != nil && !run.isExitExpected.Load() {
			p.Logger.Warn("process exited and is not restarted", "name", p.Name, "state", command.ProcessState.String(), "log_file", p.LogFile)
		}
		close(run.exited)
	}()
	return <-started
}

// GetPID returns the PID of the latest run, or 0 before the first.
func (p *Process) GetPID() int {
	if run := p.latest.Load(); run != nil {
		return run.process.Pid
	}
	return 0
}

// IsRunning reports whether the process is alive, paused or not.
func (p *Process) IsRunning() bool {
	run := p.latest.Load()
	if run == nil {
		return false
	}
	select {
	case <-run.exited:
		return false
	default:
		return true
	}
}

// GetExitCode returns the exit code of the latest run, or -1 if a signal ended it. The
// process must have been started, and must not be running.
func (p *Process) GetExitCode() int {
	if exit, ok := errors.AsType[*exec.ExitError](p.latest.Load().exitErr); ok {
		return exit.ExitCode()
	}
	return 0
}

// Kill sends SIGKILL, if the process is running, and waits for its exit.
func (p *Process) Kill() {
	if run := p.latest.Load(); run != nil {
		run.isExitExpected.Store(true)
		_ = run.process.Kill()
		<-run.exited
	}
}

// Stop sends SIGTERM, if the process is running, and waits for its exit. It
// returns an error if the exit code is not 0 or the process had to be killed.
func (p *Process) Stop() error {
	if !p.IsRunning() {
		return nil
	}
	run := p.latest.Load()
	run.isExitExpected.Store(true)
	_ = run.process.Signal(syscall.SIGTERM)
	_ = p.Resume()
	select {
	case <-run.exited:
		if run.exitErr != nil {
			return fmt.Errorf("%s after SIGTERM: %w; see %s", p.Name, run.exitErr, p.LogFile)
		}
		return nil
	case <-time.After(stopTimeout):
		p.Kill()
		return fmt.Errorf("%s was killed, since it was still running %s after SIGTERM; see %s", p.Name, stopTimeout, p.LogFile)
	}
}

// Restart kills the process and starts it again.
func (p *Process) Restart() error {
	p.Kill()
	return p.Start()
}

// Pause sends SIGSTOP, and returns once the process has stopped. Until the thread that
// receives the signal is scheduled, the other threads still serve and write.
func (p *Process) Pause() error {
	if err := p.sendSignal(syscall.SIGSTOP); err != nil {
		return err
	}
	return waitUntilStopped(p.GetPID())
}

// Resume sends SIGCONT.
func (p *Process) Resume() error { return p.sendSignal(syscall.SIGCONT) }

func (p *Process) sendSignal(signal syscall.Signal) error {
	if !p.IsRunning() {
		return errors.New(p.Name + " is not running")
	}
	return p.latest.Load().process.Signal(signal)
}

// ReadLogTail returns the last lines of the log file, or why it is unreadable.
func (p *Process) ReadLogTail() string {
	file, err := os.Open(p.LogFile)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	// Seeking fails, and leaves the offset at 0, if the file is shorter.
	offset, _ := file.Seek(-logTailSize, io.SeekEnd)
	tail, err := io.ReadAll(io.LimitReader(file, logTailSize))
	if err != nil {
		return err.Error()
	}
	if _, lines, _ := bytes.Cut(tail, []byte("\n")); offset > 0 && len(lines) > 0 {
		tail = lines
	}
	return string(bytes.TrimSpace(tail))
}
