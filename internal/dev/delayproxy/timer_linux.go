package delayproxy

import (
	"context"
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// delayTimer sleeps on a timerfd. The runtime's timers wait in epoll_wait, whose
// resolution would add up to a millisecond to every one-way delay.
type delayTimer struct{ file *os.File }

// newDelayTimer returns a timer that is closed when ctx ends.
func newDelayTimer(ctx context.Context) (*delayTimer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	file := os.NewFile(uintptr(descriptor), "timerfd")
	context.AfterFunc(ctx, func() { _ = file.Close() })
	return &delayTimer{file}, nil
}

func (t *delayTimer) sleepUntil(deadline time.Time) error {
	remaining := time.Until(deadline)
	if remaining <= 0 {
		return nil
	}
	rawConn, err := t.file.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := rawConn.Control(func(descriptor uintptr) {
		err = unix.TimerfdSettime(int(descriptor), 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(remaining.Nanoseconds())}, nil)
	})
	if err = errors.Join(controlErr, err); err != nil {
		return err
	}
	var expirationCount [8]byte
	_, err = t.file.Read(expirationCount[:])
	return err
}
