package gateway

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/gateway/admission"
	"github.com/purlane/custody/internal/gateway/gatewayclient"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

var discardLogger = slog.New(slog.DiscardHandler)

func TestRunRefusesAllInterfacesWithoutTLS(t *testing.T) {
	for _, address := range []string{":0", "0.0.0.0:0", "[::]:0"} {
		err := Run(t.Context(), &config.Gateway{Token: testToken, ListenAddress: address}, discardLogger)
		if err == nil || !strings.Contains(err.Error(), "tls_certificate_file") {
			t.Errorf("%q: got error %v, expected one that names tls_certificate_file", address, err)
		}
	}
}

// writeCertificate stores httptest's certificate for 127.0.0.1 in files.
func writeCertificate(t *testing.T) (*config.Gateway, *x509.CertPool) {
	source := httptest.NewTLSServer(nil)
	source.Close()
	key, err := x509.MarshalPKCS8PrivateKey(source.TLS.Certificates[0].PrivateKey)
	assert.RequireNoError(t, err)
	configuration := &config.Gateway{TLSCertificateFile: filepath.Join(t.TempDir(), "certificate.pem"), TLSKeyFile: filepath.Join(t.TempDir(), "key.pem")}
	assert.RequireNoError(t, os.WriteFile(configuration.TLSCertificateFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: source.Certificate().Raw}), 0o600))
	assert.RequireNoError(t, os.WriteFile(configuration.TLSKeyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600))
	roots := x509.NewCertPool()
	roots.AddCert(source.Certificate())
	return configuration, roots
}

func TestShutdownFinishesACallOverTLS(t *testing.T) {
	configuration, roots := writeCertificate(t)
	certificates := newCertificateStore(configuration)
	assert.RequireNoError(t, certificates.LoadCertificate())
	listener, err := openListener(t.Context(), "127.0.0.1:0", true)
	assert.RequireNoError(t, err)
	observed := &observedListener{listener, make(chan struct{}, 2)}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	handler := NewHandler(echoSigner{onCall: func() {
		cancel()
		<-observed.closed
		time.Sleep(50 * time.Millisecond) // Lets an abrupt shutdown close the connection.
	}}, testToken, nil)
	stopped := make(chan error)
	go func() { stopped <- serveAPI(ctx, observed, certificates.BuildTLSConfig(), handler, discardLogger) }()

	url := "https://" + listener.Addr().String()
	if _, err := gatewayclient.New(url, testToken).GetReceipt(t.Context(), "a"); err == nil {
		t.Fatal("a client without the root certificate was served")
	}
	caller := gatewayclient.NewWithTLS(url, testToken, &tls.Config{RootCAs: roots})
	defer caller.Close()
	_, err = caller.GetReceipt(t.Context(), "a")
	assert.RequireNoError(t, err)
	assert.RequireNoError(t, <-stopped)
}

type observedListener struct {
	net.Listener
	closed chan struct{}
}

func (l *observedListener) Close() error {
	l.closed <- struct{}{}
	return l.Listener.Close()
}

// startTLSServer returns a server of handler that counts its connections.
func startTLSServer(t *testing.T, handler *Handler) (url string, httpClient *http.Client, connectionCount *atomic.Int64) {
	configuration, roots := writeCertificate(t)
	certificates := newCertificateStore(configuration)
	assert.RequireNoError(t, certificates.LoadCertificate())
	listener := &countingListener{Listener: assert.RequireValue(openListener(t.Context(), "127.0.0.1:0", true))}
	go func() { _ = serveAPI(t.Context(), listener, certificates.BuildTLSConfig(), handler, discardLogger) }()
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, ForceAttemptHTTP2: true}
	t.Cleanup(transport.CloseIdleConnections)
	return "https://" + listener.Addr().String(), &http.Client{Transport: transport}, &listener.acceptCount
}

type countingListener struct {
	net.Listener
	acceptCount atomic.Int64
}

func (l *countingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	l.acceptCount.Add(1)
	return conn, err
}

func fetchStatus(t *testing.T, httpClient *http.Client, url, token string) int {
	request := assert.RequireValue(http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil))
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := httpClient.Do(request)
	if err != nil {
		t.Error(err)
		return 0
	}
	defer response.Body.Close()
	_, _ = io.Copy(io.Discard, response.Body)
	return response.StatusCode
}

func TestCallWithoutPermitGetsTheDocumentedRefusal(t *testing.T) {
	t.Parallel()
	configuration, roots := writeCertificate(t)
	certificates := newCertificateStore(configuration)
	assert.RequireNoError(t, certificates.LoadCertificate())
	handler := NewHandler(echoSigner{onCall: func() { t.Error("a call without a permit was signed") }}, testToken, nil)
	server := &http.Server{Handler: handler, TLSConfig: certificates.BuildTLSConfig(), ReadHeaderTimeout: readHeaderTimeout}
	defer server.Close()
	listener := assert.RequireValue(openListener(t.Context(), "127.0.0.1:0", true))
	go func() {
		_ = serveTLS(server, listener, handler.shedCalls, admission.NewLimiter(), newConnectionTable(1))
	}()
	caller := gatewayclient.NewWithTLS("https://"+listener.Addr().String(), testToken, &tls.Config{RootCAs: roots})
	defer caller.Close()
	_, err := caller.GetReceipt(t.Context(), "a")
	if err == nil || err.Error() != errBacklog.Error() || gatewayclient.GetRetryAfter(err) != time.Second {
		t.Errorf("error is %v with a Retry-After of %s, expected errBacklog and 1s", err, gatewayclient.GetRetryAfter(err))
	}
}

func TestLongWaitShortensTheTimeout(t *testing.T) {
	request, cancel := deductWait(httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil), 3*time.Second)
	defer cancel()
	if deadline, isSet := request.Context().Deadline(); !isSet || time.Until(deadline) > 7*time.Second {
		t.Errorf("deadline is %v, expected at most 7 s from now", deadline)
	}
}

func TestCallerWithoutTokenLosesItsConnection(t *testing.T) {
	url, httpClient, connectionCount := startTLSServer(t, NewHandler(echoSigner{}, testToken, nil))
	for deadline := time.Now().Add(time.Minute); connectionCount.Load() < 2; {
		if status := fetchStatus(t, httpClient, url+"/v1/receipts/a", "wrong"); status != http.StatusUnauthorized || time.Now().After(deadline) {
			t.Fatalf("got status %d on connection %d, expected 401 and a new connection", status, connectionCount.Load())
		}
	}
}

// connectFramer starts a server. Go's client obeys the server's limit on headers, so this caller writes frames.
func connectFramer(t *testing.T, settings ...http2.Setting) *http2.Framer {
	url, httpClient, _ := startTLSServer(t, NewHandler(echoSigner{}, testToken, nil))
	return dialFramer(t, strings.TrimPrefix(url, "https://"), httpClient.Transport.(*http.Transport).TLSClientConfig.RootCAs, settings...)
}

func dialFramer(t *testing.T, address string, roots *x509.CertPool, settings ...http2.Setting) *http2.Framer {
	conn := assert.RequireValue(tls.Dial("tcp", address, &tls.Config{RootCAs: roots, NextProtos: []string{http2.NextProtoTLS}}))
	t.Cleanup(func() { conn.Close() })
	assert.RequireNoError(t, conn.SetDeadline(time.Now().Add(time.Minute)))
	assert.RequireValue(io.WriteString(conn, http2.ClientPreface))
	framer := http2.NewFramer(conn, conn)
	framer.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
	assert.RequireNoError(t, framer.WriteSettings(settings...))
	return framer
}

// sendRequestHeaders opens the stream streamID, and ends it if method is GET.
func sendRequestHeaders(t *testing.T, framer *http2.Framer, streamID uint32, method, path string) {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for _, field := range []hpack.HeaderField{
		{Name: ":method", Value: method}, {Name: ":scheme", Value: "https"}, {Name: ":path", Value: path}, {Name: "authorization", Value: "Bearer " + testToken},
	} {
		assert.RequireNoError(t, encoder.WriteField(field))
	}
	assert.RequireNoError(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: block.Bytes(), EndHeaders: true, EndStream: method == http.MethodGet}))
}

// consumeConnectionWindow reads responses until the connection has no credit, and returns the next stream ID.
func consumeConnectionWindow(t *testing.T, framer *http2.Framer) uint32 {
	const initialWindowSize = 65535
	streamID := uint32(1)
	for credit := initialWindowSize; credit > 0; streamID += 2 {
		sendRequestHeaders(t, framer, streamID, http.MethodGet, "/openapi.yaml")
		for isEnded := false; !isEnded && credit > 0; {
			if frame, isData := assert.RequireValue(framer.ReadFrame()).(*http2.DataFrame); isData {
				credit, isEnded = credit-len(frame.Data()), frame.StreamEnded()
			}
		}
	}
	assert.RequireNoError(t, framer.WriteRSTStream(streamID-2, http2.ErrCodeCancel))
	return streamID
}

func TestHeaderRefusalKeepsItsBodyWithoutCredit(t *testing.T) {
	t.Run("StreamWindow", func(t *testing.T) {
		checkHeaderRefusal(t, connectFramer(t, http2.Setting{ID: http2.SettingInitialWindowSize, Val: 0}), 1, 1)
	})
	t.Run("ConnectionWindow", func(t *testing.T) {
		framer := connectFramer(t)
		checkHeaderRefusal(t, framer, consumeConnectionWindow(t, framer), 0)
	})
}

// checkHeaderRefusal sends oversized headers on streamID. It gives credit for the body on windowStreamID
// only after the status, and ends its upload only after a round trip.
func checkHeaderRefusal(t *testing.T, framer *http2.Framer, streamID, windowStreamID uint32) {
	sendRequestHeaders(t, framer, streamID, http.MethodPost, "/"+strings.Repeat("a", maxHeaderSize))
	assert.RequireNoError(t, framer.WriteData(streamID, false, make([]byte, admission.MaxFrameSize)))
	var status, body string
	for hasUploaded, isEnded := false, false; !isEnded; {
		switch frame := assert.RequireValue(framer.ReadFrame()).(type) {
		case *http2.WindowUpdateFrame:
			if frame.StreamID == streamID && !hasUploaded {
				hasUploaded = true
				assert.RequireNoError(t, framer.WriteData(streamID, true, nil))
			}
		case *http2.MetaHeadersFrame:
			status, isEnded = frame.PseudoValue("status"), frame.StreamEnded()
			if !hasUploaded {
				t.Error("the response interrupts the upload")
			}
			assert.RequireNoError(t, framer.WriteWindowUpdate(windowStreamID, 1000))
		case *http2.DataFrame:
			body, isEnded = body+string(frame.Data()), frame.StreamEnded()
		case *http2.RSTStreamFrame, *http2.GoAwayFrame:
			t.Fatalf("got %v before the end of the response", frame)
		}
	}
	if status != "431" || !strings.Contains(body, "limit") {
		t.Errorf("got status %s and body %q, expected 431 and the limit", status, body)
	}
}

func TestOversizedHTTP2HeaderFailsOnlyItsCall(t *testing.T) {
	framer := connectFramer(t)
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for index, size := range []int{17 << 10, maxHeaderSize + 1, 100 << 10, maxHeaderSize} {
		streamID, padding := uint32(2*index+1), hpack.HeaderField{Name: "x-padding"}
		paddingSize := size - int(padding.Size())
		for _, field := range []hpack.HeaderField{
			{Name: ":method", Value: "GET"}, {Name: ":scheme", Value: "https"}, {Name: ":path", Value: "/v1/policy"}, {Name: "authorization", Value: "Bearer " + testToken},
		} {
			paddingSize -= int(field.Size())
			assert.RequireNoError(t, encoder.WriteField(field))
		}
		padding.Value = strings.Repeat("a", paddingSize)
		assert.RequireNoError(t, encoder.WriteField(padding))
		assert.RequireNoError(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: block.Next(1), EndStream: true}))
		for block.Len() > 0 {
			fragment := block.Next(admission.MaxFrameSize)
			assert.RequireNoError(t, framer.WriteContinuation(streamID, block.Len() == 0, fragment))
		}
		expected := "200"
		if size > maxHeaderSize {
			expected = "431"
		}
		if status := readStatus(t, framer); status != expected {
			t.Errorf("%d bytes of headers got status %s, expected %s", size, status, expected)
		}
	}
}

func readStatus(t *testing.T, framer *http2.Framer) string {
	for {
		switch frame := assert.RequireValue(framer.ReadFrame()).(type) {
		case *http2.MetaHeadersFrame:
			return frame.PseudoValue("status")
		case *http2.GoAwayFrame:
			t.Fatalf("the server ends the connection with %s", frame.ErrCode)
		}
	}
}

// limiterSigner reports the limiter of each lookup.
type limiterSigner struct {
	echoSigner
	limiters chan *admission.Limiter
}

func (s limiterSigner) GetReceipt(ctx context.Context, requestID string) (*receipt.Receipt, error) {
	limiter, _ := ctx.Value(limiterKey{}).(*admission.Limiter)
	s.limiters <- limiter
	return s.echoSigner.GetReceipt(ctx, requestID)
}

func TestServerLimitsHTTP1Calls(t *testing.T) { checkCallHasLimiter(t, false) }

func TestServerLimitsHTTP2Calls(t *testing.T) { checkCallHasLimiter(t, true) }

func checkCallHasLimiter(t *testing.T, isHTTP2 bool) {
	signer := limiterSigner{limiters: make(chan *admission.Limiter, 1)}
	url, httpClient, _ := startTLSServer(t, NewHandler(signer, testToken, nil))
	httpClient.Transport.(*http.Transport).ForceAttemptHTTP2 = isHTTP2
	if status := fetchStatus(t, httpClient, url+"/v1/receipts/a", testToken); status != http.StatusOK || <-signer.limiters == nil {
		t.Errorf("got status %d, expected 200 from a call with a limiter", status)
	}
}

// A connection whose caller has left is closed unread only by the limiter's listener, while the run queue is long.
func TestServerLimitsNewConnections(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux reports the state of a connection")
	}
	for range 32 * runtime.GOMAXPROCS(0) {
		go func() {
			for t.Context().Err() == nil {
				runtime.Gosched()
			}
		}()
	}
	// The kernel may deliver the FIN after the server has taken the connection.
	const attemptCount = 10
	for range attemptCount {
		listener := assert.RequireValue(openListener(t.Context(), "127.0.0.1:0", false))
		conn := assert.RequireValue(net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr)))
		t.Cleanup(func() { conn.Close() })
		assert.RequireValue(io.WriteString(conn, "GET /v1/policy HTTP/1.1\r\nHost: a\r\n\r\n"))
		assert.RequireNoError(t, conn.CloseWrite())
		go func() {
			_ = serveAPI(t.Context(), listener, nil, NewHandler(echoSigner{}, testToken, nil), discardLogger)
		}()
		if response, _ := io.ReadAll(conn); len(response) == 0 {
			return
		}
	}
	t.Errorf("the server answered all %d connections, expected it to close them unread", attemptCount)
}

// startHTTP2Server returns a server with a limit of connectionLimit, and a function that connects to it and makes one call.
func startHTTP2Server(t *testing.T, connectionLimit int) (*http.Server, func() *http2.Framer) {
	configuration, roots := writeCertificate(t)
	certificates := newCertificateStore(configuration)
	assert.RequireNoError(t, certificates.LoadCertificate())
	handler, limiter := NewHandler(echoSigner{}, testToken, nil), admission.NewLimiter()
	go limiter.IssuePermits(t.Context())
	server := &http.Server{Handler: handler, TLSConfig: certificates.BuildTLSConfig(), ReadHeaderTimeout: readHeaderTimeout}
	t.Cleanup(func() { server.Close() })
	listener := assert.RequireValue(openListener(t.Context(), "127.0.0.1:0", true))
	go func() {
		_ = serveTLS(server, listener, handler.shedCalls, limiter, newConnectionTable(connectionLimit))
	}()
	return server, func() *http2.Framer {
		framer := dialFramer(t, listener.Addr().String(), roots)
		sendRequestHeaders(t, framer, 1, http.MethodGet, "/v1/unknown")
		readStatus(t, framer)
		return framer
	}
}

// readGoAway returns nil and the error if the connection ends without that frame.
func readGoAway(framer *http2.Framer) (*http2.GoAwayFrame, error) {
	for {
		frame, err := framer.ReadFrame()
		if goAway, isGoAway := frame.(*http2.GoAwayFrame); isGoAway || err != nil {
			return goAway, err
		}
	}
}

func TestShutdownEndsAnIdleHTTP2ConnectionGracefully(t *testing.T) {
	server, connect := startHTTP2Server(t, 10)
	framer := connect()
	go func() { _ = server.Shutdown(t.Context()) }()
	if frame := assert.RequireValue(readGoAway(framer)); frame.ErrCode != http2.ErrCodeNo || frame.LastStreamID != 1 {
		t.Errorf("got GOAWAY with %s after stream %d, expected NO_ERROR after stream 1", frame.ErrCode, frame.LastStreamID)
	}
}

func TestHTTP2ConnectionBeyondTheLimitClosesTheOldest(t *testing.T) {
	_, connect := startHTTP2Server(t, 2)
	oldest, second := connect(), connect()
	connect()
	if _, err := readGoAway(oldest); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the oldest connection has the error %v, expected it to be closed", err)
	}
	sendRequestHeaders(t, second, 3, http.MethodGet, "/v1/receipts/a")
	if status := readStatus(t, second); status != "200" {
		t.Errorf("the second connection got status %s, expected 200", status)
	}
}
