package gateway

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/gateway/gatewayclient"
	"github.com/purlane/custody/test/assert"
)

func TestCallBeyondTheCallLimitIsRefused(t *testing.T) {
	entered, released := make(chan struct{}, 2), make(chan struct{})
	handler := NewHandler(echoSigner{onCall: func() { entered <- struct{}{}; <-released }}, testToken, nil)
	handler.callLimit = 1
	server := httptest.NewServer(handler)
	defer server.Close()
	caller := gatewayclient.New(server.URL, testToken)
	sendCall := func() error {
		_, err := caller.Sign(t.Context(), client.Request{RequestID: "a", KeyID: "key-0", Message: []byte("pay")})
		return err
	}
	first := make(chan error)
	go func() { first <- sendCall() }()
	<-entered
	if problem := client.AsError(sendCall()); problem == nil || problem.Code != client.CodeOverloaded {
		t.Errorf("second call got error %v, expected code %s", problem, client.CodeOverloaded)
	}
	close(released)
	assert.RequireNoError(t, <-first)
	assert.RequireNoError(t, sendCall())
}

func TestKeepAliveEndsNearTheConnectionLimit(t *testing.T) {
	guard := &connectionGuard{next: http.NotFoundHandler(), limit: 100}
	isClosing := func() bool {
		response := httptest.NewRecorder()
		guard.ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil))
		return response.Header().Get("Connection") == "close"
	}
	for openCount := 1; openCount <= keepAlivePercent+1; openCount++ {
		if guard.observeState(nil, http.StateNew); isClosing() != (openCount > keepAlivePercent) {
			t.Fatalf("%d of 100 connections are open, and closing is %t", openCount, isClosing())
		}
	}
	if guard.observeState(nil, http.StateClosed); isClosing() {
		t.Fatal("keep-alive did not resume after a connection closed")
	}
}

func TestOversizedStringFailsOnlyItsRequest(t *testing.T) {
	long := strings.Repeat("A", maxStringSize)
	requests, results, err := decodeBatch(strings.NewReader(`{"` + long + `":1,"requests":[` +
		strings.Replace(validRequest, "cGF5", long, 1) + "," + strings.Replace(validRequest, "key-0", long, 1) + "," + validRequest + `]}`))
	assert.RequireNoError(t, err)
	if len(requests) != 1 || results[0].Err.Code != client.CodeTooLarge || results[1].Err.Code != client.CodeInvalidRequest {
		t.Fatalf("got %d requests and results %v, expected too_large, invalid_request and one request", len(requests), results)
	}
}
