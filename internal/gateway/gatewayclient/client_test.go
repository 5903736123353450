package gatewayclient

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/purlane/custody/client"
)

func TestOnlyAProblemDocumentIsDefinitive(t *testing.T) {
	for _, current := range []struct {
		status   int
		body     string
		expected client.Code
	}{
		{http.StatusTooManyRequests, `{"code":"overloaded","detail":"d"}`, client.CodeOverloaded},
		{http.StatusTooManyRequests, `<html>Too Many Requests</html>`, client.CodeUnavailable},
		{http.StatusRequestEntityTooLarge, `<html>`, client.CodeTooLarge},
		{http.StatusGatewayTimeout, `{"code":"gateway_timeout","detail":"d"}`, client.CodeUnavailable},
		{http.StatusBadGateway, `{"code":"overloaded","detail":"d"}`, client.CodeUnavailable},
		{http.StatusInternalServerError, `{"code":"forbidden","detail":"d"}`, client.CodeUnavailable},
		{http.StatusForbidden, `{"code":"blocked","detail":"d"}`, client.CodeUnavailable},
		{http.StatusForbidden, `{"code":"limit_exceeded","detail":"d"}`, client.CodeLimitExceeded},
		{http.StatusRequestEntityTooLarge, `{"code":"body_limit"}`, client.CodeTooLarge},
		{http.StatusNotFound, `{}`, client.CodeUnavailable},
		{http.StatusTemporaryRedirect, ``, client.CodeUnavailable},
		{http.StatusOK, `{"results":[`, client.CodeUnavailable},
		{http.StatusOK, `{"results":[]}`, client.CodeUnavailable},
		{http.StatusOK, `{"results":[{}]}`, client.CodeUnavailable},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/redirected" {
				t.Error("the client followed a redirect")
			}
			w.Header().Set("Location", "/redirected")
			w.WriteHeader(current.status)
			_, _ = io.WriteString(w, current.body)
		}))
		caller := New(server.URL, "token")
		_, signErr := caller.Sign(t.Context(), client.Request{})
		_, batchErr := caller.SignBatch(t.Context(), []client.Request{{}})
		for _, err := range []error{signErr, batchErr} {
			if err == nil || client.AsError(err).Code != current.expected {
				t.Errorf("%d %s: got error %v, expected code %s", current.status, current.body, err, current.expected)
			}
		}
		server.Close()
	}
}

func TestCallWithoutAFreeConnectionIsRefusedAtOnce(t *testing.T) {
	entered, released := make(chan struct{}, 2), make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		entered <- struct{}{}
		<-released
	}))
	defer server.Close()
	defer close(released)
	caller := New(server.URL, "token")
	caller.callLimit = 1
	go func() { _, _ = caller.Sign(t.Context(), client.Request{}) }()
	<-entered
	if _, err := caller.Sign(t.Context(), client.Request{}); err == nil || client.AsError(err).Code != client.CodeOverloaded {
		t.Fatalf("got error %v, expected code %s", err, client.CodeOverloaded)
	}
}

func TestPlainHTTPRequiresLoopback(t *testing.T) {
	for baseURL, isAccepted := range map[string]bool{
		"http://127.0.0.1:7400/": true, "http://[::1]": true, "http://localhost:1": true, "https://gateway.invalid": true,
		"http://gateway.invalid": false, "HTTP://192.0.2.1": false, "http://localhost.invalid": false, "localhost:7400": false,
	} {
		if err := CheckURL(baseURL); (err == nil) != isAccepted {
			t.Errorf("%s: error is %v, expected acceptance to be %t", baseURL, err, isAccepted)
		}
	}
}
