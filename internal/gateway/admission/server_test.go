//nolint:staticcheck // The gateway uses this server, and this client accepts a net.Pipe.
package admission

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"

	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/suite"
)

// TestRealEndpointsAgreeOnEveryOutcome drops several windows of data, so lost credit would stop the uploads.
func TestRealEndpointsAgreeOnEveryOutcome(t *testing.T) {
	suite.IsolatePools(t)
	synctest.Test(t, func(t *testing.T) {
		callerSocket, socket := net.Pipe()
		conn := NewConn(socket, newTestOptions())
		defer conn.CloseAndWait()
		conn.StartCall()
		var servedPaths sync.Map
		handler := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			servedPaths.Store(r.URL.Path, true)
			size, _ := io.Copy(io.Discard, r.Body)
			_, _ = fmt.Fprint(w, r.URL.Path, " ", size)
		})
		server := &http2.Server{MaxConcurrentStreams: 10000, MaxReadFrameSize: MaxFrameSize, MaxUploadBufferPerConnection: WindowSize}
		go server.ServeConn(conn, &http2.ServeConnOpts{Handler: handler})
		caller := assert.RequireValue(new(http2.Transport).NewClientConn(callerSocket))
		synctest.Wait()

		var servedCount, refusedCount, abandonedCount atomic.Int64
		checkCall := func(path string, size int, timeout time.Duration) {
			status, body, err := postBody(t.Context(), caller, path, size, timeout)
			_, isServed := servedPaths.Load(path)
			switch {
			case errors.Is(err, context.DeadlineExceeded) && timeout < 2*RefusalAge:
				abandonedCount.Add(1)
			case status == http.StatusOK && body == fmt.Sprint(path, " ", size):
				servedCount.Add(1)
			case status == http.StatusTooManyRequests && body == refusalBody && !isServed:
				refusedCount.Add(1)
			default:
				t.Errorf("call %s has status %d, body %q and error %v; served: %t", path, status, body, err, isServed)
			}
		}
		var calls sync.WaitGroup
		random := rand.New(rand.NewPCG(1, 1))
		for callIndex := range 2000 {
			size := random.IntN(1 << random.IntN(22))
			timeout := []time.Duration{OverloadWait / 2, 3 * OverloadWait / 2, time.Minute, time.Minute}[random.IntN(4)]
			calls.Go(func() { checkCall(fmt.Sprint("/", callIndex), size, timeout) })
			conn.options.Limiter.addPermits(random.IntN(3) / 2)
			time.Sleep(10 * time.Millisecond)
		}
		calls.Wait()
		if min(servedCount.Load(), refusedCount.Load(), abandonedCount.Load()) < 300 {
			t.Errorf("%d calls were served, %d refused and %d abandoned, expected at least 300 each", servedCount.Load(), refusedCount.Load(), abandonedCount.Load())
		}
		conn.options.Limiter.addPermits(1)
		checkCall("/large", 2*WindowSize, time.Minute)
	})
}

func postBody(ctx context.Context, caller http.RoundTripper, path string, size int, timeout time.Duration) (int, string, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request := assert.RequireValue(http.NewRequestWithContext(ctx, http.MethodPost, "https://gateway.test"+path, strings.NewReader(strings.Repeat("x", size))))
	response, err := caller.RoundTrip(request)
	if err != nil {
		return 0, "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return response.StatusCode, string(body), err
}
