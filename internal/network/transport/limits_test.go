package transport

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"strings"
	"testing"

	"github.com/purlane/custody/internal/platform/descriptors"
	"github.com/purlane/custody/test/assert"
)

func TestConnectionLimitsEndTheConnection(t *testing.T) {
	for expected, limits := range map[string]Limits{
		"incoming frame has 101 bytes": {MaxFrameSize: 100},
		ErrQueueFull.Error():           {MaxQueuedBytes: 100},
	} {
		causes := make(chan error)
		endpoint := startServer(t, func(conn *Conn) {
			conn.SetLimits(limits)
			echoFrames(conn)
			causes <- context.Cause(conn.Context())
		})
		assert.RequireValue(dialAs(t, "client", endpoint, LaneClient)).SendFrame(make([]byte, 101))
		if cause := <-causes; !strings.Contains(cause.Error(), expected) {
			t.Errorf("with %+v the cause is %q, expected %q", limits, cause, expected)
		}
	}
}

func TestSilentPeerIsDisconnected(t *testing.T) {
	t.Parallel()
	causes := make(chan error, 2)
	endpoint := startServer(t, func(conn *Conn) {
		echoFrames(conn)
		causes <- context.Cause(conn.Context())
	})
	idleConn := assert.RequireValue(dialAs(t, "client", endpoint, LaneClient))
	identity, _ := newTestIdentity(t, "client")
	defer assert.RequireValue(identity.dialStripe(t.Context(), endpoint, LaneClient)).closeSocket()
	if cause := <-causes; !errors.Is(cause, errIdle) {
		t.Errorf("the cause is %v, expected %v", cause, errIdle)
	}
	idleConn.SendFrame(nil)
	if _, err := idleConn.ReceiveFrame(); err != nil {
		t.Errorf("a connection with keepalives ended: %v", err)
	}
}

// remoteConn is a connection that only has an address and can be closed.
type remoteConn struct {
	net.Conn
	address  netip.Addr
	isClosed bool
}

func (c *remoteConn) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(c.address, 1))
}

func (c *remoteConn) Close() error { c.isClosed = true; return nil }

func TestStalledHandshakesDisplaceOnlyTheirOwnSource(t *testing.T) {
	table := handshakeTable{counts: make(map[netip.Prefix]int)}
	honest := &remoteConn{address: netip.MustParseAddr("192.0.2.1")}
	table.addConnection(honest)
	limit := descriptors.HandshakeLimit
	stalled := make([]*remoteConn, 3*limit)
	address := netip.MustParseAddr("2001:db8::")
	for index := range stalled {
		address = address.Next()
		stalled[index] = &remoteConn{address: address}
		table.addConnection(stalled[index])
	}
	for index, conn := range stalled {
		if expected := index <= 2*limit; conn.isClosed != expected {
			t.Fatalf("stalled handshake %d: isClosed is %t, expected %t", index, conn.isClosed, expected)
		}
		table.removeConnection(conn)
	}
	if honest.isClosed || len(table.pending) != 1 || len(table.counts) != 1 {
		t.Errorf("isClosed is %t with %d handshakes of %d sources left, expected the honest one", honest.isClosed, len(table.pending), len(table.counts))
	}
}

func TestPeerConnectsWhileHandshakeTableIsFull(t *testing.T) {
	endpoint := startServer(t, echoFrames)
	for range 3 * descriptors.HandshakeLimit {
		defer assert.RequireValue(net.Dial("tcp", endpoint.Address)).Close()
	}
	if _, err := dialAs(t, "client", endpoint, LaneClient); err != nil {
		t.Error(err)
	}
}
