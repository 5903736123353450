package relaytest

import (
	"context"
	"crypto/ed25519"
	"net"
	"testing"

	"github.com/purlane/custody/internal/network/transport"
)

// ServeInMemory is ServeConnections for the clock of testing/synctest, which a wait for a socket would stop.
// It returns a value for transport.Identity.Connect too.
func ServeInMemory(t testing.TB, key ed25519.PrivateKey, handle func(*transport.Conn)) (transport.Endpoint, transport.Connector) {
	listener := &memoryListener{conns: make(chan net.Conn), closed: make(chan struct{})}
	return serveListener(t, listener, key, handle), listener.connect
}

type memoryListener struct {
	conns  chan net.Conn
	closed chan struct{}
}

func (l *memoryListener) connect(ctx context.Context, _ string) (net.Conn, error) {
	clientEnd, serverEnd := net.Pipe()
	select {
	case l.conns <- serverEnd:
		return clientEnd, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (l *memoryListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

// Close is called once by Identity.Serve.
func (l *memoryListener) Close() error {
	close(l.closed)
	return nil
}

func (l *memoryListener) Addr() net.Addr { return new(net.TCPAddr) }
