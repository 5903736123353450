package gateway

import (
	"cmp"
	"syscall"

	"golang.org/x/sys/unix"
)

// limitUnsentBytes makes a write show its caller's progress. By default a blocked write resumes only
// after the caller has read over a megabyte. Accepted sockets inherit the option.
func limitUnsentBytes(_, _ string, listener syscall.RawConn) (err error) {
	controlErr := listener.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, 2*minProgressSize)
	})
	return cmp.Or(controlErr, err)
}
