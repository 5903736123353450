package frameclient

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/gateway/gatewayclient"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

func dialHandler(t *testing.T, handler http.HandlerFunc) *Client {
	server := httptest.NewUnstartedServer(handler)
	server.EnableHTTP2 = true
	server.Config.HTTP2 = &http.HTTP2Config{MaxReadFrameSize: maxFrameSize}
	server.StartTLS()
	t.Cleanup(server.Close)
	caller := assert.RequireValue(Dial(t.Context(), server.URL, "token", server.Client().Transport.(*http.Transport).TLSClientConfig))
	t.Cleanup(caller.Close)
	return caller
}

func startSigning(caller *Client, timeout time.Duration) <-chan error {
	failed := make(chan error, 1)
	caller.StartSigning(client.Request{RequestID: "a"}, timeout, func(_ *receipt.Receipt, err error) { failed <- err })
	return failed
}

func TestCallsBeyondTheSendWindowGetTheirOwnResponses(t *testing.T) {
	caller := dialHandler(t, func(w http.ResponseWriter, r *http.Request) {
		var request client.Request
		_ = json.UnmarshalRead(r.Body, &request)
		w.Header().Set("Retry-After", "1")
		w.WriteHeader(http.StatusTooManyRequests)
		_, _ = io.WriteString(w, `{"code":"overloaded","detail":"`+request.RequestID+`"}`)
	})
	var calls sync.WaitGroup
	for callIndex := range 90 {
		request := client.Request{RequestID: strconv.Itoa(callIndex), Message: make([]byte, client.MaxMessageSize)}
		calls.Add(1)
		caller.StartSigning(request, 0, func(_ *receipt.Receipt, err error) {
			defer calls.Done()
			if err == nil || err.Error() != "overloaded: "+request.RequestID || gatewayclient.GetRetryAfter(err) != time.Second {
				t.Errorf("call %d has error %v, expected its own problem with a Retry-After of 1 s", callIndex, err)
			}
		})
	}
	calls.Wait()
}

func TestTimeoutResetsTheStreamAndCloseFailsTheRest(t *testing.T) {
	abandoned := make(chan struct{}, 2)
	caller := dialHandler(t, func(_ http.ResponseWriter, r *http.Request) {
		<-r.Context().Done()
		abandoned <- struct{}{}
	})
	unlimited := startSigning(caller, 0)
	if err := <-startSigning(caller, time.Second); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("error is %v, expected context.DeadlineExceeded", err)
	}
	<-abandoned
	caller.Close()
	if err := client.AsError(<-unlimited); err == nil || err.Code != client.CodeUnavailable {
		t.Errorf("error is %v, expected unavailable", err)
	}
}
