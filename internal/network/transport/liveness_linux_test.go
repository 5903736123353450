package transport

import (
	"context"
	"errors"
	"io"
	"net"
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

func waitUntilClosedByPeer(s *socket) {
	for !s.getSendState().isClosedByPeer {
		time.Sleep(time.Millisecond)
	}
}

func TestResumedProcessDiscardsOnlyClosedConnections(t *testing.T) {
	accepted := make(chan *Conn)
	endpoint := startServer(t, func(conn *Conn) {
		accepted <- conn
		<-conn.Context().Done()
	})
	dialed := assert.RequireValue(dialAs(t, "client", endpoint, LaneClient))
	conn := <-accepted
	conn.closeIfStale(2 * idleTimeout)
	dialed.Close()
	waitUntilClosedByPeer(conn.getStripes()[0].socket)
	conn.closeIfStale(keepaliveInterval)
	if cause := context.Cause(conn.Context()); errors.Is(cause, errStale) {
		t.Fatal("the connection counts as stale while it is open, or without a pause")
	}
	// A keepalive that meets the peer's reset can end the connection first.
	if conn.closeIfStale(2 * idleTimeout); conn.Context().Err() == nil {
		t.Errorf("the connection is open after a pause, expected %v", errStale)
	}
}

func TestDialerThatHasLeftGetsNoHandshake(t *testing.T) {
	listener := assert.RequireValue(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	dialed := assert.RequireValue(net.Dial("tcp", listener.Addr().String()))
	assert.RequireValue(dialed.Write([]byte("hello")))
	assert.RequireNoError(t, dialed.Close())
	accepted := assert.RequireValue(listener.Accept())
	defer accepted.Close()
	waitUntilClosedByPeer(newSocket(accepted))

	if new(server).serveSocket(t.Context(), accepted) == nil {
		t.Fatal("serveSocket returned nil, expected an error")
	}
	if unread, err := io.ReadAll(accepted); string(unread) != "hello" {
		t.Errorf("the socket has the unread bytes %q and the error %v, expected all of them", unread, err)
	}
}
