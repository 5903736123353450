package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/purlane/custody/test/assert"
)

// openBufferedConn returns both ends of a connection that has had a call, and reads ahead.
func openBufferedConn(t *testing.T) (conn *backlogConn, peer net.Conn) {
	socket, peer := net.Pipe()
	conn = newBacklogConn(socket)
	t.Cleanup(func() { _ = conn.Close() })
	assert.RequireNoError(t, conn.startCall())
	go sendByte(peer)
	assert.RequireNoError(t, readCall(conn))
	return conn, peer
}

func sendByte(peer net.Conn) {
	assert.RequireValue(peer.Write([]byte{1}))
}

// readCall treats one byte as a call.
func readCall(conn *backlogConn) error {
	assert.RequireValue(conn.Read(make([]byte, 1)))
	return conn.startCall()
}

func TestBacklogIsServedWithinMaxInputAge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, peer := openBufferedConn(t)
		time.Sleep(time.Minute) // Idle time is not a wait.
		sendByte(peer)
		for range 10 {
			time.Sleep(maxInputAge / 2)
			sendByte(peer)
			synctest.Wait()
			assert.RequireNoError(t, readCall(conn))
		}
	})
}

func TestStaleBacklogIsRefusedUntilItIsEmpty(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, peer := openBufferedConn(t)
		sendByte(peer)
		time.Sleep(maxInputAge + time.Millisecond)
		sendByte(peer)
		synctest.Wait()
		for callIndex := range 2 {
			if err := readCall(conn); !errors.Is(err, errBacklog) {
				t.Errorf("call %d has error %v, expected errBacklog", callIndex, err)
			}
		}
		time.AfterFunc(time.Millisecond, func() {
			if err := conn.startCall(); !errors.Is(err, errBacklog) {
				t.Errorf("a stale call whose handler starts late has error %v, expected errBacklog", err)
			}
			sendByte(peer)
		})
		assert.RequireNoError(t, readCall(conn))
	})
}

func TestReadAheadIsBoundedAndKeepsTheInput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, peer := openBufferedConn(t)
		input := strings.Repeat("0123456789", maxBacklogSize/5)
		assert.RequireNoError(t, peer.SetWriteDeadline(time.Now().Add(time.Second)))
		sentCount, _ := io.WriteString(peer, input)
		if sentCount < maxBacklogSize || sentCount > maxBacklogSize+maxChunkSize {
			t.Errorf("%d bytes were read ahead, expected about %d", sentCount, maxBacklogSize)
		}
		assert.RequireNoError(t, peer.Close())
		if received := assert.RequireValue(io.ReadAll(conn)); string(received) != input[:sentCount] {
			t.Errorf("the %d bytes received differ from the %d bytes sent", len(received), sentCount)
		}
	})
}

// signOverHTTP2 passes handler a call that has arrived on input.
func signOverHTTP2(ctx context.Context, handler *Handler, input *backlogConn, requestID string) *httptest.ResponseRecorder {
	ctx = newConnectionTable(10).addConnection(ctx, tls.Server(input, nil))
	body := strings.Replace(validRequest, `"a"`, strconv.Quote(requestID), 1)
	request := httptest.NewRequestWithContext(ctx, http.MethodPost, "/v1/sign", strings.NewReader(body))
	request.ProtoMajor = 2
	request.Header.Set("Authorization", "Bearer "+testToken)
	response := httptest.NewRecorder()
	handler.ServeHTTP(response, request)
	return response
}

func TestStaleCallIsNotSignedAndItsRetriesAreSpread(t *testing.T) {
	handler := NewHandler(echoSigner{onCall: func() { t.Error("a stale call was signed") }}, testToken, nil)
	input := newBacklogConn(nil)
	input.isOverloaded.Store(true)
	seenDelays := map[int]bool{}
	for range 100 {
		response := signOverHTTP2(t.Context(), handler, input, "a")
		seconds, _ := strconv.Atoi(response.Header().Get("Retry-After"))
		if response.Code != http.StatusTooManyRequests || seconds < 8 || seconds > 12 {
			t.Fatalf("status is %d and Retry-After is %d, expected 429 and 8 to 12", response.Code, seconds)
		}
		seenDelays[seconds] = true
	}
	if len(seenDelays) == 1 {
		t.Error("all refusals have the same Retry-After")
	}
}

func TestCallsAreRefusedOnlyWhileAllCallersTimeOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler, input := NewHandler(echoSigner{}, testToken, nil), newBacklogConn(nil)
		endedCtx, cancel := context.WithCancel(t.Context())
		cancel()
		for _, step := range []struct {
			abandonedCount       int
			idleTime             time.Duration
			expectedRefusalCount int
		}{
			{maxAbandonedCount, 0, 0},
			{maxAbandonedCount, 0, 0}, // The previous step ended with a success.
			{maxAbandonedCount + 1, 0, 1},
			{maxAbandonedCount + 1, abandonmentExpiry, 0},
		} {
			for range step.abandonedCount {
				signOverHTTP2(endedCtx, handler, input, "unavailable")
			}
			time.Sleep(step.idleTime)
			refusalCount := 0
			for refusalCount < 100 && signOverHTTP2(t.Context(), handler, input, "a").Code != http.StatusOK {
				refusalCount++
			}
			if refusalCount != step.expectedRefusalCount {
				t.Errorf("step %+v caused %d refusals", step, refusalCount)
			}
		}
	})
}
