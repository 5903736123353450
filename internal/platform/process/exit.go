package process

import "errors"

// NoRestartExitCode is the exit code of a server that must not be restarted automatically.
const NoRestartExitCode = 3

// exitCoder is an error that sets the exit code of the process.
type exitCoder interface {
	error
	ExitCode() int
}

type noRestartError struct{ error }

func (e noRestartError) Unwrap() error { return e.error }

func (noRestartError) ExitCode() int { return NoRestartExitCode }

// PreventRestart gives err, which must not be nil, the exit code NoRestartExitCode.
func PreventRestart(err error) error { return noRestartError{err} }

// GetExitCode returns the result of an ExitCode method in the chain of err, or 1.
func GetExitCode(err error) int {
	if coder, ok := errors.AsType[exitCoder](err); ok {
		return coder.ExitCode()
	}
	return 1
}
