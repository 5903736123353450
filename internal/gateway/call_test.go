package gateway

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/test/assert"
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

// waitForTransfer waits until the only transfer holds byteCount bytes, and makes
// it old enough for eviction.
func (s *testServer) waitForTransfer(byteCount int64) {
	for budget, isFound := s.handler.memory, false; !isFound; time.Sleep(time.Millisecond) {
		budget.mutex.Lock()
		if isFound = budget.reservedBytes >= byteCount && budget.transfers.Len() == 1; isFound {
			budget.transfers.Front().Value.(*reservation).transferStart = time.Now().Add(-minEvictionAge)
			budget.limit = budget.reservedBytes
		}
		budget.mutex.Unlock()
	}
}

func (s *testServer) requireSigning() {
	s.t.Helper()
	if response := s.postBody("/v1/sign", validRequest); response.status != http.StatusOK {
		s.t.Fatalf("response is %s, expected a receipt", response.body)
	}
}

func TestStalledUploadYieldsItsMemory(t *testing.T) {
	runWithEachProtocol(t, func(*testServer) {}, func(s *testServer) {
		const uploadSize = 1 << 20
		stalled := make(chan testResponse)
		go func() { stalled <- s.sendStalledBody(strings.Repeat(" ", uploadSize)) }()
		s.waitForTransfer(callSize + uploadSize)
		s.requireSigning()
		(<-stalled).requireProblem(s.t, http.StatusRequestTimeout, client.CodeRequestTimeout, "sent nothing")
	})
}

func TestUnreadResponseYieldsItsMemory(t *testing.T) {
	runWithEachProtocol(t, func(*testServer) {}, func(s *testServer) {
		const requestCount = 1000 // The response exceeds the buffers of both sockets.
		element := strings.Replace(validRequest, "cGF5", strings.Repeat("cGF5", client.MaxMessageSize/3), 1)
		body := wrapBatch(strings.Repeat(element+",", requestCount-1) + element)
		request := assert.RequireValue(http.NewRequestWithContext(s.t.Context(), http.MethodPost, s.URL+"/v1/sign-batch", strings.NewReader(body)))
		request.Header.Set("Authorization", "Bearer "+testToken)
		response, err := s.Client().Do(request)
		assert.RequireNoError(s.t, err)
		defer response.Body.Close()
		s.waitForTransfer(int64(len(body)))
		s.requireSigning()
		if _, err := io.Copy(io.Discard, response.Body); err == nil {
			s.t.Error("the evicted response was completed")
		}
	})
}

func TestBodyBeyondTheMemoryLimitIsRetryable(t *testing.T) {
	s := startServer(t, echoSigner{})
	s.handler.memory.limit = callSize + 1
	s.postBody("/v1/sign", validRequest).requireProblem(t, http.StatusTooManyRequests, client.CodeOverloaded, "memory")
	s.postBody("/v1/sign-batch", wrapBatch(validRequest)).requireProblem(t, http.StatusTooManyRequests, client.CodeOverloaded, "memory")
}
