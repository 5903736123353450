package gateway

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/gateway/admission"
	"github.com/purlane/custody/receipt"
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

// waitForTransfer waits until the only transfer holds byteCount bytes, and is old enough for eviction.
func (s *testServer) waitForTransfer(byteCount int64) {
	for budget, isFound := s.handler.memory, false; !isFound; time.Sleep(time.Millisecond) {
		budget.mutex.Lock()
		isFound = budget.reservedBytes >= byteCount && budget.transfers.Len() == 1 && time.Since(budget.transfers.Front().Value.(*reservation).transferStart) >= minEvictionAge
		if isFound {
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
	t.Parallel()
	runWithEachProtocol(t, func(*testServer) {}, func(s *testServer) {
		const uploadSize = 1 << 20
		stalled := make(chan testResponse)
		go func() { stalled <- s.sendStalledBody(strings.Repeat(" ", uploadSize)) }()
		s.waitForTransfer(callSize + uploadSize)
		s.requireSigning()
		(<-stalled).requireProblem(s.t, http.StatusRequestTimeout, client.CodeRequestTimeout, "sent nothing")
	})
}

func TestStalledUploadOfARefusedCallYieldsItsMemory(t *testing.T) {
	t.Parallel()
	for expected, path := range map[int]string{http.StatusNotFound: "/v1/sign_batch", http.StatusRequestHeaderFieldsTooLarge: "/v1/sign?" + strings.Repeat("a", maxHeaderSize)} {
		runWithEachProtocol(t, func(*testServer) {}, func(s *testServer) {
			ctx, cancel := context.WithTimeout(s.t.Context(), 30*time.Second)
			defer cancel()
			statuses := make(chan int, 1)
			sendStalledCall := func() {
				reader, writer := io.Pipe()
				context.AfterFunc(ctx, func() { writer.Close() })
				request := assert.RequireValue(http.NewRequestWithContext(ctx, http.MethodPost, s.URL+path, io.MultiReader(strings.NewReader(" "), reader)))
				request.Header.Set("Authorization", "Bearer "+testToken)
				status := 0
				if response, err := s.Client().Do(request); err == nil {
					status = response.StatusCode
					defer response.Body.Close()
				}
				statuses <- status
			}
			s.handler.memory.limit = callSize
			go sendStalledCall()
			// A later call can end an upload only after minEvictionAge.
			for {
				select {
				case status := <-statuses:
					if status != expected {
						s.t.Errorf("the stalled call got status %d, expected %d", status, expected)
					}
					return
				case <-time.After(100 * time.Millisecond):
					s.postBody("/v1/unknown", validRequest)
				}
			}
		})
	}
}

func TestUnreadResponseYieldsItsMemory(t *testing.T) {
	t.Parallel()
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

func TestUnreadResponseOfEachRouteYieldsItsMemory(t *testing.T) {
	for _, route := range []string{
		"POST /v1/sign", "POST /v1/cancel", "POST /v1/sign-batch", "GET /v1/receipts/a", "GET /v1/receipts/forbidden",
		"GET /v1/allowances/a", "GET /v1/policy", "GET /openapi.yaml", "GET /unknown",
	} {
		t.Run(route, func(t *testing.T) {
			s := &testServer{t: t, handler: NewHandler(echoSigner{}, testToken, nil)}
			s.Server = httptest.NewUnstartedServer(s.handler)
			s.EnableHTTP2 = true
			s.StartTLS()
			defer s.Close()
			transport := s.Client().Transport.(*http.Transport)
			stalled := &http.Transport{TLSClientConfig: transport.TLSClientConfig, ForceAttemptHTTP2: true, HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 1}}
			defer stalled.CloseIdleConnections()
			method, path, _ := strings.Cut(route, " ")
			var body io.Reader
			if method == http.MethodPost {
				body = strings.NewReader(validRequest)
			}
			request := assert.RequireValue(http.NewRequestWithContext(t.Context(), method, s.URL+path, body))
			request.Header.Set("Authorization", "Bearer "+testToken)
			response := assert.RequireValue(stalled.RoundTrip(request)) //nolint:bodyclose // The linter does not follow RequireValue.
			defer response.Body.Close()

			budget := s.handler.memory
			budget.mutex.Lock()
			if budget.transfers.Len() != 1 || budget.reservedBytes < callSize {
				t.Fatalf("the budget has %d transfers of %d bytes, expected the unread response", budget.transfers.Len(), budget.reservedBytes)
			}
			budget.transfers.Front().Value.(*reservation).transferStart = time.Now().Add(-minEvictionAge)
			budget.limit = callSize + resultSize + int64(len(validRequest))
			budget.mutex.Unlock()
			s.requireSigning()
			if _, err := io.Copy(io.Discard, response.Body); err == nil {
				t.Error("the evicted response was completed")
			}
		})
	}
}

// largeMessageSigner has logged a message of the largest size under every ID.
type largeMessageSigner struct{ echoSigner }

func (s largeMessageSigner) GetReceipt(ctx context.Context, requestID string) (*receipt.Receipt, error) {
	return s.Sign(ctx, client.Request{RequestID: requestID, KeyID: "key-0", Message: make([]byte, 16<<10)})
}

func TestUnreadResponseIsChargedItsSize(t *testing.T) {
	handler := NewHandler(largeMessageSigner{}, testToken, nil)
	server := httptest.NewUnstartedServer(handler)
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	transport := server.Client().Transport.(*http.Transport)
	stalled := &http.Transport{TLSClientConfig: transport.TLSClientConfig, ForceAttemptHTTP2: true, HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 1}}
	defer stalled.CloseIdleConnections()
	request := assert.RequireValue(http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL+"/v1/receipts/a", nil))
	request.Header.Set("Authorization", "Bearer "+testToken)
	response := assert.RequireValue(stalled.RoundTrip(request)) //nolint:bodyclose // The linter does not follow RequireValue.
	defer response.Body.Close()

	handler.memory.mutex.Lock()
	defer handler.memory.mutex.Unlock()
	if reserved := handler.memory.reservedBytes; response.ContentLength < 16<<10 || reserved < response.ContentLength {
		t.Errorf("%d bytes are reserved for a response of %d bytes", reserved, response.ContentLength)
	}
}

func TestCallerThatWritesItsWholeBodyFirstGetsEachRefusal(t *testing.T) {
	s := startServer(t, echoSigner{})
	body := strings.Repeat(" ", 32<<20) // It exceeds the buffers of both sockets.
	for expected, c := range map[int]struct{ route, token string }{
		http.StatusUnauthorized:     {"POST /v1/sign-batch", "wrong"},
		http.StatusNotFound:         {"POST /v1/sign_batch", testToken},
		http.StatusMethodNotAllowed: {"PUT /v1/sign-batch", testToken},

		http.StatusRequestHeaderFieldsTooLarge: {"POST /v1/sign-batch?" + strings.Repeat("a", maxHeaderSize), testToken},
	} {
		header := fmt.Sprintf("%s HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n", c.route, c.token, len(body))
		if status := s.sendRawRequest(header + body); status != expected {
			t.Errorf("%+v got status %d, expected %d", c, status, expected)
		}
	}
}

// sendRawRequest reads the status only after it has written all of request.
func (s *testServer) sendRawRequest(request string) int {
	conn := assert.RequireValue(net.Dial("tcp", s.Listener.Addr().String()))
	defer conn.Close()
	_, err := io.WriteString(conn, request)
	assert.RequireNoError(s.t, err)
	response := assert.RequireValue(http.ReadResponse(bufio.NewReader(conn), nil)) //nolint:bodyclose // The linter does not follow RequireValue.
	defer response.Body.Close()
	return response.StatusCode
}

func TestHeaderLimitIsExact(t *testing.T) {
	s := startServer(t, echoSigner{})
	const start, end = "GET /v1/policy HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer " + testToken + "\r\nX-Padding: ", "\r\n\r\n"
	for size, expected := range map[int]int{maxHeaderSize: http.StatusOK, maxHeaderSize + 1: http.StatusRequestHeaderFieldsTooLarge} {
		if status := s.sendRawRequest(start + strings.Repeat("a", size-len(start+end)) + end); status != expected {
			t.Errorf("%d bytes of headers got status %d, expected %d", size, status, expected)
		}
	}
}

// deadlineSigner records the time that remains for a call.
type deadlineSigner struct {
	echoSigner
	remaining *time.Duration
}

func (s deadlineSigner) Sign(ctx context.Context, request client.Request) (*receipt.Receipt, error) {
	deadline, _ := ctx.Deadline()
	*s.remaining = time.Until(deadline)
	return s.echoSigner.Sign(ctx, request)
}

func TestUploadDoesNotCountAgainstTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const permitWait, uploadDuration = 900 * time.Millisecond, 12 * time.Second
		limiter := admission.NewLimiter()
		time.AfterFunc(permitWait, func() { limiter.RecordSuccess(1, 0) })
		body, upload := io.Pipe()
		time.AfterFunc(uploadDuration, func() {
			_, _ = io.WriteString(upload, validRequest)
			_ = upload.Close()
		})
		request := httptest.NewRequestWithContext(context.WithValue(t.Context(), limiterKey{}, limiter), http.MethodPost, "/v1/sign", body)
		request.Header.Set("Authorization", "Bearer "+testToken)
		var remaining time.Duration
		NewHandler(deadlineSigner{remaining: &remaining}, testToken, nil).ServeHTTP(httptest.NewRecorder(), request)
		if expected := client.CallTimeout + admission.OverloadWait - permitWait; remaining != expected {
			t.Errorf("the signer has %s, expected %s", remaining, expected)
		}
	})
}

func TestHTTP1CallWithoutPermitIsRefusedAndKeepsItsConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx := context.WithValue(t.Context(), limiterKey{}, admission.NewLimiter())
		request := httptest.NewRequestWithContext(ctx, http.MethodPost, "/v1/sign", strings.NewReader(validRequest))
		request.Header.Set("Authorization", "Bearer "+testToken)
		recorder, startedAt := httptest.NewRecorder(), time.Now()
		NewHandler(echoSigner{}, testToken, nil).ServeHTTP(recorder, request)
		testResponse{recorder.Code, recorder.Header(), recorder.Body.Bytes()}.requireProblem(t, http.StatusTooManyRequests, client.CodeOverloaded, errBacklog.Detail)
		if waited := time.Since(startedAt); waited != admission.RefusalAge || recorder.Header().Get("Connection") != "" {
			t.Errorf("got header %v after %s, expected no Connection field after %s", recorder.Header(), waited, admission.RefusalAge)
		}
	})
}

// A gateway that lacks CPU time answers slowly, as one does after a stall of the cluster.
func TestSlowAnswerLetsNoLaterCallWaitLonger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := admission.NewLimiter()
		handler := NewHandler(echoSigner{onCall: func() { time.Sleep(3 * time.Second) }}, testToken, nil)
		sendCall := func() int {
			request := httptest.NewRequestWithContext(context.WithValue(t.Context(), limiterKey{}, limiter), http.MethodPost, "/v1/sign", strings.NewReader(validRequest))
			request.Header.Set("Authorization", "Bearer "+testToken)
			recorder := httptest.NewRecorder()
			handler.ServeHTTP(recorder, request)
			return recorder.Code
		}
		limiter.RecordSuccess(1, 0)
		// Most successes return their permit, so a few calls run before one finds none.
		for successCount := 0; ; successCount++ {
			startedAt := time.Now()
			if status := sendCall(); status != http.StatusOK {
				if waited := time.Since(startedAt); status != http.StatusTooManyRequests || waited != admission.RefusalAge || successCount == 0 {
					t.Errorf("got status %d after %s and %d slow answers, expected 429 after %s", status, waited, successCount, admission.RefusalAge)
				}
				return
			}
		}
	})
}

func TestBatchIsRefusedWhileTheLastOneLacksItsPermits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestCount = 100
		limiter, handler := admission.NewLimiter(), NewHandler(echoSigner{}, testToken, nil)
		limiter.RecordSuccess(10, 0)
		for index, expected := range []int{http.StatusOK, http.StatusTooManyRequests} {
			body := `{"requests":[` + strings.Repeat(validRequest+",", requestCount-1) + validRequest + `]}`
			request := httptest.NewRequestWithContext(context.WithValue(t.Context(), limiterKey{}, limiter), http.MethodPost, "/v1/sign-batch", strings.NewReader(body))
			request.Header.Set("Authorization", "Bearer "+testToken)
			recorder := httptest.NewRecorder()
			handler.ServeHTTP(recorder, request)
			if recorder.Code != expected {
				t.Errorf("batch %d got status %d, expected %d", index, recorder.Code, expected)
			}
		}
	})
}

func TestHTTP1RetryAfterGrowsWithTheOverloadAndIsSpread(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx := context.WithValue(t.Context(), limiterKey{}, admission.NewLimiter())
		handler := NewHandler(echoSigner{onCall: func() { t.Error("a call without a permit was signed") }}, testToken, nil)
		// Each call takes one second.
		collectDelays := func(callCount int) (delays []int) {
			for range callCount {
				request := httptest.NewRequestWithContext(ctx, http.MethodPost, "/v1/sign", strings.NewReader(validRequest))
				request.Header.Set("Authorization", "Bearer "+testToken)
				recorder := httptest.NewRecorder()
				handler.ServeHTTP(recorder, request)
				delays = append(delays, assert.RequireValue(strconv.Atoi(recorder.Header().Get("Retry-After"))))
			}
			return delays
		}
		for range 2 {
			delays := collectDelays(1000)
			if slices.Max(delays[:6]) != 1 || slices.Max(delays[:36]) > 60 {
				t.Errorf("the first delays are %v, expected 1 for 5 s and at most 60 for 35 s", delays[:36])
			}
			if shortest, longest := slices.Min(delays[200:]), slices.Max(delays); shortest < 1 || shortest > 40 || longest < 200 || longest > 240 {
				t.Errorf("the later delays are %d to %d, expected 1 to 240", shortest, longest)
			}
			time.Sleep(5 * time.Minute)
		}
	})
}

func TestLargeHeadersCountTowardsTheMemoryLimit(t *testing.T) {
	t.Parallel()
	const paddingSize = 14_000
	for _, path := range []string{"/v1/sign", "/v1/unknown"} {
		runWithEachProtocol(t, func(*testServer) {}, func(s *testServer) {
			ctx, cancel := context.WithCancel(s.t.Context())
			var calls sync.WaitGroup
			defer calls.Wait()
			defer cancel()
			reader, writer := io.Pipe()
			defer writer.Close()
			request := assert.RequireValue(http.NewRequestWithContext(ctx, http.MethodPost, s.URL+path, io.MultiReader(strings.NewReader(" "), reader)))
			request.Header.Set("Authorization", "Bearer "+testToken)
			request.Header.Set("X-Padding", strings.Repeat("a", paddingSize))
			calls.Go(func() {
				if response, err := s.Client().Do(request); err == nil {
					response.Body.Close()
				}
			})
			s.waitForTransfer(paddingSize)
		})
	}
}
