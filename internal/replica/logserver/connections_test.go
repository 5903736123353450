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
	observeState, err := newConnectionLimiter(2)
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
