package descriptors

import (
	"golang.org/x/sys/unix"
)

// GrowTable makes room for count descriptors in the kernel's table. Linux otherwise
// doubles the table on demand, and each time blocks every accept and dial of the
// process for an RCU grace period. A failure costs only that time.
func GrowTable(count int) {
	if descriptor, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, count); err == nil {
		_ = unix.Close(descriptor)
	}
}
