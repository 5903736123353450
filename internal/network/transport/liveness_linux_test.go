package transport

import (
	"context"
	"errors"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/purlane/custody/test/assert"
)

// A stripe without a Conn sends no keepalive, like a paused process.
func TestStoreConnectionOutlastsAPauseButNoPartition(t *testing.T) {
	t.Parallel()
	identity, _ := newTestIdentity(t, "client")
	dialSilently := func() (*stripe, <-chan error) {
		causes := make(chan error, 1)
		endpoint := startServer(t, func(conn *Conn) {
			echoFrames(conn)
			causes <- context.Cause(conn.Context())
		})
		silent := assert.RequireValue(identity.dialStripe(t.Context(), endpoint, LaneStore))
		t.Cleanup(silent.closeSocket)
		return silent, causes
	}
	_, pausedCauses := dialSilently()
	partitioned, partitionedCauses := dialSilently()
	partitioned.socket.accessDescriptor(func(descriptor int) {
		dropAll := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}
		assert.RequireNoError(t, unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &dropAll}))
	})
	if cause := <-partitionedCauses; !errors.Is(cause, errIdle) {
		t.Errorf("the partitioned connection ended with %v, expected %v", cause, errIdle)
	}
	select {
	case cause := <-pausedCauses:
		t.Errorf("the paused connection ended with %v, expected it to stay open", cause)
	case <-time.After(keepaliveInterval * 3 / 2):
	}
}
