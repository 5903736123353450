//go:build !linux

package process

import "time"

// GetSuspendedTime returns 0, because it needs Linux's CLOCK_BOOTTIME.
func GetSuspendedTime() time.Duration { return 0 }
