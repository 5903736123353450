package logserver

import (
	"net"
	"net/http"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"
)

// maxEvictableConnections is the part of the connection limit that makes room for new connections.
const maxEvictableConnections = 1024

// newConnectionLimiter returns a ConnState hook that keeps at most limit connections open.
//
// Up to evictableCount of them are evictable: a further connection closes the one of those that has gone longest without
// starting or finishing a request. Refusing new connections instead would let idle or stalled ones block every reader.
//
// The others stay until they end or time out. If all were evictable and more than limit monitors
// polled in turn, each would have lost its connection by its next poll.
func newConnectionLimiter(limit, evictableCount int) (func(net.Conn, http.ConnState), error) {
	evictableCount = min(evictableCount, limit)
	evictable, err := lru.NewWithEvict(evictableCount, func(conn net.Conn, _ struct{}) { _ = conn.Close() })
	var mutex sync.Mutex // guards kept
	kept := map[net.Conn]struct{}{}
	return func(conn net.Conn, state http.ConnState) {
		if state != http.StateNew && state != http.StateClosed {
			evictable.Get(conn)
			return
		}
		mutex.Lock()
		defer mutex.Unlock()
		switch {
		case state == http.StateClosed:
			delete(kept, conn)
			evictable.Remove(conn)
		case len(kept) < limit-evictableCount:
			kept[conn] = struct{}{}
		default:
			evictable.Add(conn, struct{}{})
		}
	}, err
}
