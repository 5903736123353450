package logtest

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// memoryHost is the host of all in-memory servers. It is a loopback address, so no proxy applies.
const memoryHost = "127.0.0.254"

var (
	// memoryListeners maps the address of each running in-memory server to its *memoryListener.
	memoryListeners sync.Map
	lastMemoryPort  atomic.Int32
)

// A logclient.Client clones the default transport, and so reaches the in-memory servers.
func init() {
	transport := http.DefaultTransport.(*http.Transport)
	dialSocket := transport.DialContext
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		if host, _, _ := net.SplitHostPort(address); host != memoryHost {
			return dialSocket(ctx, network, address)
		}
		if listener, isRunning := memoryListeners.Load(address); isRunning {
			return listener.(*memoryListener).dial()
		}
		return nil, syscall.ECONNREFUSED
	}
}

// Simulate runs test on the clock of testing/synctest, which advances only while every goroutine
// waits. So the load of the host cannot make a party late, and a timeout takes no real time. The
// test must use NewMemoryCluster and ServeInMemory, since a wait for a socket stops that clock.
func Simulate(t *testing.T, test func(*testing.T)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		// The requests that the test has left open must time out before the clock stops.
		t.Cleanup(func() { time.Sleep(time.Hour) })
		test(t)
	})
}

// ServeInMemory serves handler to the clients of this process until the test ends, and returns its URL.
func ServeInMemory(t testing.TB, handler http.Handler) string {
	address := fmt.Sprintf("%s:%d", memoryHost, lastMemoryPort.Add(1))
	listener := &memoryListener{conns: make(chan net.Conn), closed: make(chan struct{})}
	memoryListeners.Store(address, listener)
	var openConns sync.WaitGroup
	server := &http.Server{Handler: handler, ConnState: func(_ net.Conn, state http.ConnState) {
		switch state {
		case http.StateNew:
			openConns.Add(1)
		case http.StateClosed:
			openConns.Done()
		}
	}}
	openConns.Go(func() { _ = server.Serve(listener) })
	t.Cleanup(func() {
		memoryListeners.Delete(address)
		_ = server.Close()
		openConns.Wait()
	})
	return "http://" + address
}

type memoryListener struct {
	conns  chan net.Conn
	closed chan struct{}
}

func (l *memoryListener) dial() (net.Conn, error) {
	clientEnd, serverEnd := net.Pipe()
	select {
	case l.conns <- serverEnd:
		return clientEnd, nil
	case <-l.closed:
		return nil, syscall.ECONNREFUSED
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

// Close is called once by http.Server.
func (l *memoryListener) Close() error {
	close(l.closed)
	return nil
}

func (l *memoryListener) Addr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(memoryHost)} }
