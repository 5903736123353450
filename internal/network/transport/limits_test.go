package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/netip"
	"strings"
	"testing"

	"github.com/purlane/custody/internal/network/wire"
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

func TestDialerNamesBothVersions(t *testing.T) {
	identity, key := newTestIdentity(t, "server")
	config := identity.newTLSConfig([]Lane{"custody-client/2"}, func(Lane, ed25519.PublicKey) bool { return true })
	listener := assert.RequireValue(tls.Listen("tcp", "127.0.0.1:0", config))
	defer listener.Close()
	go func() { _, _ = io.Copy(io.Discard, assert.RequireValue(listener.Accept())) }()
	_, err := dialAs(t, "client", Endpoint{Address: listener.Addr().String(), Key: key}, LaneClient)
	if expected := "protocol custody-client/4 and the replica uses custody-client/2"; err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("got error %v, expected %q", err, expected)
	}
}

func TestClientOfAnEarlierVersionGetsBothVersions(t *testing.T) {
	endpoint := startServer(t, echoFrames)
	identity, _ := newTestIdentity(t, "client")
	for _, lane := range []Lane{"custody-client/2", "custody-client/3"} {
		conn := identity.newConn(t.Context(), assert.RequireValue(identity.dialStripe(t.Context(), endpoint, lane)))
		conn.Send(&wire.ClientRequest{Body: &wire.ClientRequest_Ping{Ping: true}})
		conn.Send(&wire.ClientRequest{Body: &wire.ClientRequest_Submit{Submit: &wire.Submit{SubmissionId: 7, Envelope: []byte("envelope")}}})
		var pong, answer wire.ClientResponse
		assert.RequireNoError(t, errors.Join(conn.Receive(&pong), conn.Receive(&answer)))
		expected := "protocol " + string(lane) + " and the replica uses custody-client/4"
		if failure := answer.GetFailure(); pong.GetPong() == nil || failure.GetSubmissionId() != 7 || !strings.Contains(failure.GetDetail(), expected) {
			t.Errorf("got %v and %v, expected a pong and a failure of submission 7 with %q", &pong, &answer, expected)
		}
	}
}
