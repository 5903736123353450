package logserver

import (
	"net"
	"net/http"
	"testing"
)

type fakeConn struct {
	net.Conn
	isClosed bool
}

func (c *fakeConn) Close() error { c.isClosed = true; return nil }

func TestConnectionLimiterClosesLeastRecentlyUsed(t *testing.T) {
	observeState, err := newConnectionLimiter(2, 2)
	if err != nil {
		t.Fatal(err)
	}
	var busy, idle, third, fourth fakeConn
	observeState(&busy, http.StateNew)
	observeState(&idle, http.StateNew)
	observeState(&busy, http.StateActive)
	observeState(&third, http.StateNew)
	observeState(&third, http.StateClosed)
	observeState(&fourth, http.StateNew)
	if !idle.isClosed || busy.isClosed || fourth.isClosed {
		t.Fatalf("isClosed is %t, %t and %t for idle, busy and fourth, expected only idle to be closed", idle.isClosed, busy.isClosed, fourth.isClosed)
	}
}

func TestMostMonitorsKeepTheirConnectionsIfMoreThanTheLimitPollInTurn(t *testing.T) {
	const limit, evictableCount, monitorCount = 16, 2, 20
	observeState, err := newConnectionLimiter(limit, evictableCount)
	if err != nil {
		t.Fatal(err)
	}
	conns := make([]*fakeConn, monitorCount)
	for round := range 3 {
		reusedCount, openCount := 0, 0
		for i, conn := range conns {
			if conn != nil && !conn.isClosed {
				reusedCount++
			} else {
				conns[i] = new(fakeConn)
				observeState(conns[i], http.StateNew)
			}
			observeState(conns[i], http.StateActive)
			observeState(conns[i], http.StateIdle)
		}
		for _, conn := range conns {
			if !conn.isClosed {
				openCount++
			}
		}
		if openCount != limit || round > 0 && reusedCount != limit-evictableCount {
			t.Errorf("round %d reused %d connections and left %d open, expected %d and %d", round, reusedCount, openCount, limit-evictableCount, limit)
		}
	}
	// The slot of a connection that has ended goes to the next one.
	observeState(conns[0], http.StateClosed)
	successor := new(fakeConn)
	observeState(successor, http.StateNew)
	for range limit {
		conn := new(fakeConn)
		observeState(conn, http.StateNew)
		observeState(conn, http.StateIdle)
	}
	if successor.isClosed {
		t.Error("the successor of a kept connection was evicted")
	}
}

func TestConnectionWithOpenRequestOutlastsLimitMinusOneNewConnections(t *testing.T) {
	const limit, evictableCount = 16, 2
	observeState, err := newConnectionLimiter(limit, evictableCount)
	if err != nil {
		t.Fatal(err)
	}
	for range limit {
		observeState(new(fakeConn), http.StateNew)
	}
	var reader fakeConn
	observeState(&reader, http.StateNew)
	observeState(&reader, http.StateActive)
	for newCount := 1; newCount <= limit; newCount++ {
		if observeState(new(fakeConn), http.StateNew); reader.isClosed != (newCount == limit) {
			t.Fatalf("isClosed is %t after %d new connections, expected it to be true from %d on", reader.isClosed, newCount, limit)
		}
	}
}
