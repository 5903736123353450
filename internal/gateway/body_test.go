package gateway

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/purlane/custody/client"
)

// runWithEachProtocol runs test against a server of HTTP/1.1, and one of HTTP/2.
func runWithEachProtocol(t *testing.T, configure func(*testServer), test func(*testServer)) {
	for name, isHTTP2 := range map[string]bool{"HTTP1": false, "HTTP2": true} {
		t.Run(name, func(t *testing.T) {
			s := &testServer{t: t, handler: NewHandler(echoSigner{}, testToken, nil)}
			s.Server = httptest.NewUnstartedServer(s.handler)
			s.EnableHTTP2 = isHTTP2
			configure(s)
			s.StartTLS()
			t.Cleanup(s.Close)
			test(s)
		})
	}
}

// sendStalledBody sends start, and waits for the response without ending the body.
func (s *testServer) sendStalledBody(start string) testResponse {
	reader, writer := io.Pipe()
	defer writer.Close()
	go func() { _, _ = io.WriteString(writer, start) }()
	return s.sendRequest(http.MethodPost, "/v1/sign-batch", "Bearer "+testToken, reader)
}

func TestUploadTimeoutIsRetryable(t *testing.T) {
	runWithEachProtocol(t, func(s *testServer) { s.Config.ReadTimeout = time.Second }, func(s *testServer) {
		s.t.Parallel()
		response := s.sendStalledBody(`{"requests":[`)
		response.requireProblem(s.t, http.StatusRequestTimeout, client.CodeRequestTimeout, "sent nothing")
		if response.header.Get("Retry-After") == "" {
			s.t.Error("response has no Retry-After")
		}
	})
}
