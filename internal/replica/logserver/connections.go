package logserver

import (
	"errors"
	"net"
	"net/http"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// maxEvictableConnections is the part of the connection limit that makes room for new connections.
const maxEvictableConnections = 1024

// newConnectionLimiter returns a ConnState hook that keeps at most limit connections open.
// Refusing new connections instead would let idle or stalled ones block every reader.
//
// Up to evictableCount of them are evictable, and the others are kept. A further connection closes the evictable one that has gone
// longest without starting or finishing a request. If all were evictable and more than limit monitors polled in turn, each
// would have lost its connection by its next poll.
//
// Only an idle connection is closed so early, which costs its reader a reconnection. Any other replaces the least recently used kept one.
func newConnectionLimiter(limit, evictableCount int) (func(net.Conn, http.ConnState), error) {
	evictableCount = min(evictableCount, limit)
	// Both have room for the connection that is being added.
	evictable, evictableErr := simplelru.NewLRU[net.Conn, http.ConnState](limit+1, nil)
	kept, keptErr := simplelru.NewLRU[net.Conn, http.ConnState](limit+1, nil)
	var mutex sync.Mutex // guards both
	return func(conn net.Conn, state http.ConnState) {
		mutex.Lock()
		defer mutex.Unlock()
		switch {
		case state == http.StateClosed:
			kept.Remove(conn)
			evictable.Remove(conn)
		case kept.Contains(conn) || state == http.StateNew && kept.Len() < limit-evictableCount:
			kept.Add(conn, state)
		case evictable.Contains(conn) || state == http.StateNew:
			evictable.Add(conn, state)
		}
		if evictable.Len() <= evictableCount {
			return
		}
		evicted, evictedState, _ := evictable.RemoveOldest()
		if evictedState != http.StateIdle {
			kept.Add(evicted, evictedState)
			evicted, _, _ = kept.RemoveOldest()
		}
		_ = evicted.Close()
	}, errors.Join(evictableErr, keptErr)
}
