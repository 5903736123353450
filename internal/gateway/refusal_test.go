package gateway

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/purlane/custody/test/assert"
)

// A stream window of one byte stands for a link that other responses saturate.
func TestDelayedRetryableErrorsAreEvictedOnlyBeyondTheirAllowance(t *testing.T) {
	const callCount, exemptCount = 5, 3
	handler := NewHandler(echoSigner{}, testToken, nil)
	budget := handler.memory
	budget.limit = exemptDivisor * exemptCount * callSize
	server := httptest.NewUnstartedServer(handler)
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	transport := server.Client().Transport.(*http.Transport)
	delayed := &http.Transport{TLSClientConfig: transport.TLSClientConfig, ForceAttemptHTTP2: true, HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 1}}
	defer delayed.CloseIdleConnections()

	// The second round needs the allowance that the first has returned.
	for range 2 {
		var responses []*http.Response
		for range callCount {
			request := assert.RequireValue(http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL+"/v1/receipts/overloaded", nil))
			request.Header.Set("Authorization", "Bearer "+testToken)
			response := assert.RequireValue(delayed.RoundTrip(request)) //nolint:bodyclose // The linter does not follow RequireValue.
			defer response.Body.Close()
			responses = append(responses, response) //nolint:bodyclose // It is closed above.
		}
		budget.mutex.Lock()
		for element := budget.transfers.Front(); element != nil; element = element.Next() {
			element.Value.(*reservation).transferStart = time.Now().Add(-minEvictionAge)
		}
		budget.mutex.Unlock()
		_ = (&reservation{budget: budget}).reserveBytes(budget.limit + 1)
		for index, response := range responses {
			if _, err := io.Copy(io.Discard, response.Body); response.StatusCode != http.StatusTooManyRequests || (err == nil) != (index < exemptCount) {
				t.Fatalf("response %d has status %d and the error %v, expected 429 and a whole body for the first %d", index, response.StatusCode, err, exemptCount)
			}
		}
		waitUntilBudgetIsEmpty(t, budget)
	}
}

func waitUntilBudgetIsEmpty(t *testing.T, budget *memoryBudget) {
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
		budget.mutex.Lock()
		reservedBytes := budget.reservedBytes
		budget.mutex.Unlock()
		if reservedBytes == 0 {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("%d bytes are reserved after all calls ended, expected 0", reservedBytes)
		}
	}
}
