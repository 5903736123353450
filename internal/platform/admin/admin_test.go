package admin

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func getResponse(handler http.Handler, path string) *httptest.ResponseRecorder {
	response := httptest.NewRecorder()
	handler.ServeHTTP(response, httptest.NewRequest(http.MethodGet, path, nil))
	return response
}

func TestReadinessFollowsCallback(t *testing.T) {
	var isReady bool
	mux := newMux(NewRegistry("scalar"), func() error {
		if !isReady {
			return errors.New("party-3 has no signer")
		}
		return nil
	})
	if body := getResponse(mux, "/readyz").Body.String(); !strings.Contains(body, "party-3 has no signer") {
		t.Errorf("/readyz has body %q, expected the cause", body)
	}
	for _, expected := range []struct {
		isReady bool
		status  int
		sample  string
	}{{false, http.StatusServiceUnavailable, "\ncustody_ready 0\n"}, {true, http.StatusOK, "\ncustody_ready 1\n"}} {
		isReady = expected.isReady
		if status := getResponse(mux, "/readyz").Code; status != expected.status {
			t.Errorf("/readyz with isReady %t: status %d, expected %d", isReady, status, expected.status)
		}
		if status := getResponse(mux, "/healthz").Code; status != http.StatusOK {
			t.Errorf("/healthz with isReady %t: status %d, expected 200", isReady, status)
		}
		if !strings.Contains(getResponse(mux, "/metrics").Body.String(), expected.sample) {
			t.Errorf("/metrics lacks %q", expected.sample)
		}
	}
}

func TestServeNamesBusyAddress(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	err = Serve(t.Context(), listener.Addr().String(), NewRegistry("scalar"), func() error { return nil })
	if err == nil || !strings.Contains(err.Error(), "admin_listen_address") {
		t.Fatalf("error is %v, expected one that names admin_listen_address", err)
	}
}

func TestServeReturnsNilWhenContextEnds(t *testing.T) {
	for _, address := range []string{"", "127.0.0.1:0"} {
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		if err := Serve(ctx, address, NewRegistry("scalar"), func() error { return nil }); err != nil {
			t.Errorf("address %q: %v", address, err)
		}
	}
}
