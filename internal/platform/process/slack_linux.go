package process

import (
	"fmt"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack is how late the kernel may wake a sleeping thread. Go's timers have
// this resolution anyway.
const timerSlack = time.Millisecond

// RaiseTimerSlack gives every thread of the process timerSlack, unless it has that
// much already. After each file operation, the Go runtime's monitor thread polls every
// 20 µs, which took a ninth of a replica's CPU time (journal/block-cost.md).
//
// Without a privilege a thread can set only its own slack, and the monitor thread runs
// no Go code. It inherits the slack, so this executes the program again. Call it
// before the process reads any input, on a goroutine that is locked to the main thread:
// only that thread has the parent-death signal, which an exec from another would clear.
func RaiseTimerSlack() error {
	if threadID := unix.Gettid(); threadID != os.Getpid() {
		return fmt.Errorf("called on thread %d, expected the main thread %d", threadID, os.Getpid())
	}
	previous, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	if err != nil {
		return fmt.Errorf("read the timer slack: %w", err)
	}
	// A real-time thread has the slack 0, and cannot change it.
	if previous == 0 || previous >= int(timerSlack) {
		return nil
	}
	path, err := os.Executable()
	if err != nil {
		return fmt.Errorf("find the program: %w", err)
	}
	if err := unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0); err != nil {
		return fmt.Errorf("set the timer slack: %w", err)
	}
	return fmt.Errorf("execute %s: %w", path, syscall.Exec(path, os.Args, os.Environ()))
}
