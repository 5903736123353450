package process

import (
	"time"

	"golang.org/x/sys/unix"
)

// GetSuspendedTime returns how long the machine has been suspended since it booted.
// Go's monotonic clock omits that time. The result is 0 if a clock cannot be read.
func GetSuspendedTime() time.Duration {
	var boot, monotonic unix.Timespec
	if unix.ClockGettime(unix.CLOCK_BOOTTIME, &boot) != nil || unix.ClockGettime(unix.CLOCK_MONOTONIC, &monotonic) != nil {
		return 0
	}
	return max(time.Duration(boot.Nano()-monotonic.Nano()), 0)
}
