package gateway

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/gateway/gatewayclient"
	"github.com/purlane/custody/test/assert"
)

func (s *testServer) requestEachLookupsStatus() {
	const path = "/v1/lookups"
	const expectedCodes = "ok invalid_request not_found cancelled unavailable"
	if codes := s.postBody(path, `{"request_ids":["a",7,"not_found","cancelled","unavailable"]}`).listCodes(); codes != expectedCodes {
		s.t.Errorf("the results are %q, expected %q", codes, expectedCodes)
	}
	s.sendRequest(http.MethodPost, path, "", nil).requireProblem(s.t, 401, client.CodeUnauthenticated, "token")
	s.postBody(path, `{"request_ids":[]}`).requireProblem(s.t, 400, client.CodeInvalidRequest, "empty")
	s.postBody(path, `{"request_ids":[`+strings.Repeat(`"a",`, client.MaxBatchSize)+`"a"]}`).requireProblem(s.t, 413, client.CodeTooLarge, "15000")
	s.postWithTimeout(path).requireProblem(s.t, 408, client.CodeRequestTimeout, "in time")
}

func TestBatchOfLookupsKeepsItsMessagesWithinTheMemoryLimit(t *testing.T) {
	const limit = 1 << 20
	s := startServer(t, largeMessageSigner{})
	s.handler.memory.mutex.Lock()
	s.handler.memory.limit = limit
	s.handler.memory.mutex.Unlock()
	caller := gatewayclient.New(s.URL, testToken)
	defer caller.Close()
	receiptCount := 0
	for _, result := range assert.RequireValue(caller.GetReceipts(t.Context(), slices.Repeat([]string{"a"}, 100))) {
		if result.Err == nil {
			receiptCount++
		} else if result.Err.Code != client.CodeOverloaded {
			t.Errorf("a lookup has the error %v, expected overloaded", result.Err)
		}
	}
	if receiptCount == 0 || receiptCount > limit/client.MaxMessageSize {
		t.Errorf("the call has %d receipts, expected 1 to %d", receiptCount, limit/client.MaxMessageSize)
	}
}
