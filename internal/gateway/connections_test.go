package gateway

import (
	"io"
	"net"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/gateway/gatewayclient"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/assert"
)

func startLimitedServer(t *testing.T, signer Signer, connectionLimit int) (server *httptest.Server, sendCall func() error) {
	server = httptest.NewUnstartedServer(NewHandler(signer, testToken, nil))
	connections := newConnectionTable(connectionLimit)
	server.Config.ConnContext, server.Config.ConnState = connections.addConnection, connections.observeState
	server.Start()
	t.Cleanup(server.Close)
	return server, func() error {
		_, err := gatewayclient.New(server.URL, testToken).Sign(t.Context(), client.Request{RequestID: "a", KeyID: "key-0", Message: []byte("pay")})
		return err
	}
}

func TestConnectionLimitClosesOnlyUnusedConnections(t *testing.T) {
	const connectionLimit, busyLimit = 10, 9
	entered, released, errs := make(chan struct{}, connectionLimit), make(chan struct{}), make(chan error)
	server, sendCall := startLimitedServer(t, echoSigner{onCall: func() { entered <- struct{}{}; <-released }}, connectionLimit)
	var unused []net.Conn
	for range busyLimit {
		const header = "POST /v1/sign HTTP/1.1\r\nHost: a\r\nContent-Length: 99\r\n"
		for _, start := range []string{"", header, header + "\r\n", header + "Authorization: Bearer " + testToken + "\r\n\r\n{"} {
			conn := assert.RequireValue(net.Dial("tcp", server.Listener.Addr().String()))
			defer conn.Close()
			assert.RequireValue(io.WriteString(conn, start))
			unused = append(unused, conn)
		}
		go func() { errs <- sendCall() }()
		<-entered
	}
	assert.CheckErrorText(t, sendCall(), errConnectionsBusy.Error())
	for _, conn := range unused {
		_, _ = io.Copy(io.Discard, conn) // It returns only if the server has closed conn.
	}
	close(released)
	for range busyLimit {
		assert.RequireNoError(t, <-errs)
	}
	assert.RequireNoError(t, sendCall())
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

func TestConnectionLimitLeavesDescriptorsForAllStripes(t *testing.T) {
	for _, descriptorCount := range []int{896, 4096, 50000} {
		if limit := computeConnectionLimit(descriptorCount); limit+protocol.PartyCount*transport.MaxSocketCount != descriptorCount {
			t.Errorf("%d descriptors allow %d connections, expected all but those of the parties", descriptorCount, limit)
		}
	}
}

func TestCallKeepsItsConnectionInBothTables(t *testing.T) {
	all, http2Only := newConnectionTable(10), newConnectionTable(10)
	conn, _ := net.Pipe()
	current := http2Only.addConnection(all.addConnection(t.Context(), conn), conn).Value(connectionKey{}).(*connection)
	assert.RequireNoError(t, current.startCall())
	countDuringCall := all.unused.Len() + http2Only.unused.Len()
	current.endCall()
	if count := all.unused.Len() + http2Only.unused.Len(); countDuringCall != 0 || count != 2 {
		t.Errorf("the connection is unused in %d tables during a call and in %d afterwards, expected 0 and 2", countDuringCall, count)
	}
}
