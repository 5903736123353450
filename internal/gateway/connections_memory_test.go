package gateway

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/test/assert"
)

// sendOnNewConnection posts body on a new HTTP/2 connection. It returns only the socket, so the caller's side holds little memory.
func sendOnNewConnection(t *testing.T, url string, tlsConfig *tls.Config, body string) net.Conn {
	tlsConfig = tlsConfig.Clone()
	tlsConfig.NextProtos = []string{http2.NextProtoTLS}
	conn := assert.RequireValue(tls.Dial("tcp", strings.TrimPrefix(url, "https://"), tlsConfig))
	socket := conn.NetConn()
	t.Cleanup(func() { _ = socket.Close() })
	assert.RequireValue(io.WriteString(conn, http2.ClientPreface))
	framer := http2.NewFramer(conn, conn)
	assert.RequireNoError(t, framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 30}, http2.Setting{ID: http2.SettingMaxFrameSize, Val: 1 << 20}))
	assert.RequireNoError(t, framer.WriteWindowUpdate(0, 1<<30))
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for _, field := range [][2]string{{":method", http.MethodPost}, {":scheme", "https"}, {":path", "/v1/sign-batch"}, {"authorization", "Bearer " + testToken}} {
		assert.RequireNoError(t, encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
	}
	assert.RequireNoError(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: block.Bytes(), EndHeaders: true}))
	for remaining := []byte(body); len(remaining) > 0; {
		size := min(len(remaining), 16<<10)
		assert.RequireNoError(t, framer.WriteData(1, size == len(remaining), remaining[:size]))
		remaining = remaining[size:]
	}
	var response []byte
	for {
		if data, isData := assert.RequireValue(framer.ReadFrame()).(*http2.DataFrame); isData {
			if response = append(response, data.Data()...); data.StreamEnded() {
				break
			}
		}
	}
	if !bytes.HasPrefix(response, []byte(`{"results":[{"receipt"`)) {
		t.Fatalf("response is %.200s, expected receipts", response)
	}
	return socket
}

func measureLiveBytes() int64 {
	runtime.GC()
	runtime.GC() // A pool keeps its items for one more collection.
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc + statistics.StackInuse)
}

func formatLargeBatch(requestCount int) string {
	requests := make([]string, requestCount)
	for i := range requests {
		requests[i] = formatRequest(fmt.Sprint(i), "key-0", make([]byte, 1000))
	}
	return wrapBatch(requests...)
}

func TestIdleHTTP2ConnectionsStayWithinTheirCharge(t *testing.T) {
	const connectionCount = 300
	for requestCount, maxCharge := range map[int]int64{1: 64 << 10, 100: 256 << 10} {
		handler := NewHandler(echoSigner{}, testToken, nil)
		url, httpClient, _ := startTLSServer(t, handler)
		tlsConfig, body := httpClient.Transport.(*http.Transport).TLSClientConfig, formatLargeBatch(requestCount)
		sendOnNewConnection(t, url, tlsConfig, body)
		initialBytes := measureLiveBytes()
		for range connectionCount {
			sendOnNewConnection(t, url, tlsConfig, body)
		}
		liveSize := (measureLiveBytes() - initialBytes) / connectionCount
		charge := (totalMemoryLimit - handler.memory.connections.Load().freeBytes.Load()) / (connectionCount + 1)
		// The margin is for the callers' sockets, and for the larger stacks of the race detector.
		if liveSize > charge+32<<10 || charge > maxCharge {
			t.Errorf("after %d requests a connection holds %d bytes and is charged %d, expected a charge that covers it and is at most %d", requestCount, liveSize, charge, maxCharge)
		}
	}
}

func TestConnectionBeyondTheMemoryLimitClosesTheOldest(t *testing.T) {
	handler := NewHandler(echoSigner{}, testToken, nil)
	handler.memory.totalLimit = 4 << 20
	url, httpClient, _ := startTLSServer(t, handler)
	var sockets []net.Conn
	for range 40 {
		sockets = append(sockets, sendOnNewConnection(t, url, httpClient.Transport.(*http.Transport).TLSClientConfig, formatLargeBatch(100)))
	}
	if freeBytes := handler.memory.connections.Load().freeBytes.Load(); freeBytes < 0 {
		t.Fatalf("the connections exceed the limit by %d bytes", -freeBytes)
	}
	_, _ = io.Copy(io.Discard, sockets[0]) // It returns only if the server has closed the socket.
}

func TestCallsTakeMemoryOnlyFromUnusedConnections(t *testing.T) {
	const connectionCount, totalLimit = 10, 10 * (plainConnectionSize + callStackSize + streamSlotSize)
	budget, table := &memoryBudget{limit: memoryLimit, totalLimit: totalLimit}, newConnectionTable(100)
	table.shareBudget(budget)
	var busy []*connection
	for i := range connectionCount {
		conn, _ := net.Pipe()
		if added := table.addConnection(t.Context(), conn).Value(connectionKey{}).(*connection); i < connectionCount/2 {
			assert.RequireNoError(t, added.startCall())
			busy = append(busy, added)
		}
	}
	r, availableBytes := &reservation{budget: budget}, int64(totalLimit*(busyPercent-50)/100/callWeight)
	assert.RequireNoError(t, r.reserveBytes(availableBytes))
	if err := client.AsError(r.reserveBytes(1)); err != errMemoryFull || len(table.connections) != len(busy)+1 {
		t.Errorf("a further byte has the error %v, and %d connections are open; expected overloaded, the busy ones and one other", err, len(table.connections))
	}
	table.observeState(busy[0].conn, http.StateClosed)
	for _, current := range busy {
		current.endCall()
	}
	assert.RequireNoError(t, r.reserveBytes(1))
	for conn := range table.connections {
		table.observeState(conn, http.StateClosed)
	}
	if table.heldBytes != 0 || table.busyBytes != 0 {
		t.Errorf("without a connection, heldBytes is %d and busyBytes %d", table.heldBytes, table.busyBytes)
	}
}

func TestEachLookupIsChargedToItsCall(t *testing.T) {
	const payoutCount, stackSize = 100, 8 << 10
	s, _ := startLogServer(t)
	s.handler.memory.limit = payoutCount * stackSize
	for field, expectedStatus := range map[string]int{`"reference": ""`: http.StatusOK, `"pay_by": "2020-01-01"`: http.StatusTooManyRequests, `"replaces": "0"`: http.StatusTooManyRequests} {
		payouts := make([]string, payoutCount)
		for i := range payouts {
			payouts[i] = formatPayout(fmt.Sprint("a", i), `"reference": ""`, field)
		}
		if status := s.postBody("/v1/payouts", wrapPayouts(payouts...)).status; status != expectedStatus {
			t.Errorf("payouts with %s have status %d, expected %d", field, status, expectedStatus)
		}
	}
}
