package gateway

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/gateway/gatewayclient"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/suite"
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

// blockedLookupSigner answers no lookup before its context ends.
type blockedLookupSigner struct{ echoSigner }

func (blockedLookupSigner) GetReceipt(ctx context.Context, _ string) (*receipt.Receipt, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

// interruptibleRecorder ends the upload of body at its read deadline.
type interruptibleRecorder struct {
	*httptest.ResponseRecorder
	body *io.PipeReader
}

func (r interruptibleRecorder) SetReadDeadline(time.Time) error { return r.body.Close() }

func recordPost(t *testing.T, handler *Handler, writer http.ResponseWriter, path string, body io.Reader) {
	request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, path, body)
	request.Header.Set("Authorization", "Bearer "+testToken)
	handler.ServeHTTP(writer, request)
}

var largestLookupBatch = `{"request_ids":[` + strings.Repeat(`"a",`, client.MaxBatchSize-1) + `"a"]}`

func TestBatchesOfLookupsLeaveMemoryForPayouts(t *testing.T) {
	suite.IsolatePools(t)
	synctest.Test(t, func(t *testing.T) {
		handler := NewHandler(blockedLookupSigner{}, testToken, nil)
		var lookups sync.WaitGroup
		for range 10 {
			lookups.Go(func() {
				recordPost(t, handler, httptest.NewRecorder(), "/v1/lookups", strings.NewReader(largestLookupBatch))
			})
			synctest.Wait()
		}
		response := httptest.NewRecorder()
		recordPost(t, handler, response, "/v1/sign-batch", strings.NewReader(wrapBatch(slices.Repeat([]string{validRequest}, client.MaxBatchSize)...)))
		if response.Code != http.StatusOK {
			t.Errorf("the largest batch of payouts got status %d, expected 200", response.Code)
		}
		lookups.Wait()
		if byteCount := handler.memory.lookupBytes; byteCount != 0 {
			t.Errorf("lookupBytes is %d after all calls have ended, expected 0", byteCount)
		}
	})
}

func TestBatchOfLookupsEvictsOnlyStalledBatchesOfLookups(t *testing.T) {
	suite.IsolatePools(t)
	synctest.Test(t, func(t *testing.T) {
		handler := NewHandler(echoSigner{}, testToken, nil)
		startUpload := func(path, prefix string) *httptest.ResponseRecorder {
			body, upload := io.Pipe()
			t.Cleanup(func() { upload.Close() })
			response := httptest.NewRecorder()
			go recordPost(t, handler, interruptibleRecorder{response, body}, path, body)
			assert.RequireValue(io.WriteString(upload, prefix))
			synctest.Wait()
			return response
		}
		stalledPayout := startUpload("/v1/sign", "{")
		for range 12 {
			startUpload("/v1/lookups", strings.TrimSuffix(largestLookupBatch, `"a"]}`))
		}
		for _, expectedStatus := range []int{http.StatusTooManyRequests, http.StatusOK} {
			response := httptest.NewRecorder()
			recordPost(t, handler, response, "/v1/lookups", strings.NewReader(largestLookupBatch))
			if response.Code != expectedStatus {
				t.Errorf("a batch of lookups got status %d, expected %d", response.Code, expectedStatus)
			}
			time.Sleep(minEvictionAge)
		}
		if stalledPayout.Body.Len() != 0 {
			t.Errorf("the stalled payout got %s, expected no response", stalledPayout.Body)
		}
	})
}
