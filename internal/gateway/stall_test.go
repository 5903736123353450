package gateway

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/suite"
)

// pipeListener accepts in-memory connections, on which synctest's clock advances.
type pipeListener struct {
	conns   chan net.Conn
	closed  chan struct{}
	closing sync.Once
}

func (l *pipeListener) dialPipe(context.Context, string, string) (net.Conn, error) {
	caller, server := net.Pipe()
	select {
	case l.conns <- server:
		return caller, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *pipeListener) Close() error {
	l.closing.Do(func() { close(l.closed) })
	return nil
}

func (*pipeListener) Addr() net.Addr { return new(net.TCPAddr) }

// The clock is virtual, because a gateway that lacks CPU time for admission.RefusalAge must refuse calls.
func TestStalledCallsShareOneConnection(t *testing.T) {
	const callCount, url = 3000, "https://127.0.0.1/v1/receipts/a"
	configuration, roots := writeCertificate(t)
	certificates := newCertificateStore(configuration)
	assert.RequireNoError(t, certificates.LoadCertificate())
	suite.IsolatePools(t)
	synctest.Test(t, func(t *testing.T) {
		var isStalled atomic.Bool
		var arrivals, calls sync.WaitGroup
		handler := NewHandler(echoSigner{onCall: func() {
			if isStalled.Load() {
				arrivals.Done()
				arrivals.Wait()
			}
		}}, testToken, nil)
		pipes := &pipeListener{conns: make(chan net.Conn), closed: make(chan struct{})}
		listener := &countingListener{Listener: pipes}
		go func() { _ = serveAPI(t.Context(), listener, certificates.BuildTLSConfig(), handler, discardLogger) }()
		httpClient := &http.Client{Transport: &http.Transport{DialContext: pipes.dialPipe, TLSClientConfig: &tls.Config{RootCAs: roots}, ForceAttemptHTTP2: true}}
		t.Cleanup(func() {
			httpClient.CloseIdleConnections()
			time.Sleep(idleTimeout)
		})
		fetchStatus(t, httpClient, url, testToken)
		arrivals.Add(callCount)
		isStalled.Store(true)
		for range callCount {
			calls.Go(func() { fetchStatus(t, httpClient, url, testToken) })
		}
		calls.Wait()
		if count := listener.acceptCount.Load(); count != 1 {
			t.Errorf("%d waiting calls used %d connections, expected 1", callCount, count)
		}
	})
}
