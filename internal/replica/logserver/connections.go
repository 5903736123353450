package logserver

import (
	"net"
	"net/http"

	lru "github.com/hashicorp/golang-lru/v2"
)

// newConnectionLimiter returns a ConnState hook that keeps at most limit
// connections open, by closing the one that has gone longest without starting or
// finishing a request. Refusing new connections instead would let idle or
// stalled ones block every reader.
func newConnectionLimiter(limit int) (func(net.Conn, http.ConnState), error) {
	open, err := lru.NewWithEvict(limit, func(conn net.Conn, _ struct{}) { _ = conn.Close() })
	return func(conn net.Conn, state http.ConnState) {
		switch state {
		case http.StateNew:
			open.Add(conn, struct{}{})
		case http.StateClosed:
			open.Remove(conn)
		default:
			open.Get(conn)
		}
	}, err
}
