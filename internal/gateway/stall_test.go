package gateway

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/purlane/custody/internal/gateway/admission"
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

// admissionStep is a call with its expected outcome.
type admissionStep struct {
	path, body       string
	expectedStatus   int
	expectedDuration time.Duration
}

func TestHTTP2BatchWaitsForThePermitsOfThePreviousOne(t *testing.T) {
	batch := wrapBatch(validRequest, validRequest)
	checkAdmissionSteps(t, []admissionStep{
		{"/v1/sign-batch", batch, http.StatusOK, 0},
		{"/v1/sign-batch", batch, http.StatusTooManyRequests, admission.RefusalAge},
		{"/v1/sign", validRequest, http.StatusOK, 0},
		{"/v1/sign-batch", batch, http.StatusTooManyRequests, admission.OverloadWait},
	})
}

func TestBatchOfLookupsDelaysOnlyOtherBatchesOfLookups(t *testing.T) {
	const lookups = `{"request_ids":["a","b"]}`
	batch := wrapBatch(validRequest, validRequest)
	checkAdmissionSteps(t, []admissionStep{
		{"/v1/lookups", lookups, http.StatusOK, 0},
		{"/v1/lookups", lookups, http.StatusTooManyRequests, admission.RefusalAge},
		{"/v1/sign-batch", batch, http.StatusOK, 0},
		{"/v1/sign-batch", batch, http.StatusTooManyRequests, admission.RefusalAge},
	})
}

func checkAdmissionSteps(t *testing.T, steps []admissionStep) {
	configuration, roots := writeCertificate(t)
	certificates := newCertificateStore(configuration)
	assert.RequireNoError(t, certificates.LoadCertificate())
	suite.IsolatePools(t)
	synctest.Test(t, func(t *testing.T) {
		// The limiter has permits for streams, but does not run, so the first batch never gets its further ones.
		handler, limiter := NewHandler(echoSigner{}, testToken, nil), admission.NewLimiter()
		limiter.RecordSuccess(100, 0)
		pipes := &pipeListener{conns: make(chan net.Conn), closed: make(chan struct{})}
		server := &http.Server{Handler: handler, TLSConfig: certificates.BuildTLSConfig(), ReadHeaderTimeout: readHeaderTimeout,
			BaseContext: func(net.Listener) context.Context { return context.WithValue(t.Context(), limiterKey{}, limiter) }}
		go func() { _ = serveTLS(server, pipes, handler.shedCalls, limiter, newConnectionTable(1)) }()
		transport := &http.Transport{DialContext: pipes.dialPipe, TLSClientConfig: &tls.Config{RootCAs: roots}, ForceAttemptHTTP2: true}
		t.Cleanup(func() {
			transport.CloseIdleConnections()
			server.Close()
			time.Sleep(idleTimeout)
		})
		for _, c := range steps {
			request := assert.RequireValue(http.NewRequestWithContext(t.Context(), http.MethodPost, "https://127.0.0.1"+c.path, strings.NewReader(c.body)))
			request.Header.Set("Authorization", "Bearer "+testToken)
			startedAt := time.Now()
			response, err := transport.RoundTrip(request)
			assert.RequireNoError(t, err)
			response.Body.Close()
			if duration := time.Since(startedAt).Round(10 * time.Millisecond); response.ProtoMajor != 2 || response.StatusCode != c.expectedStatus || duration != c.expectedDuration {
				t.Errorf("%s got status %d over %s after %s, expected %d over HTTP/2 after %s", c.path, response.StatusCode, response.Proto, duration, c.expectedStatus, c.expectedDuration)
			}
		}
	})
}
