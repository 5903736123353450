package transport

import (
	"crypto/ed25519"
	"slices"
	"sync"
)

// acceptedKey names the connections that share laneProperties.maxConnectionsPerKey.
type acceptedKey struct {
	lane    Lane
	peerKey [ed25519.PublicKeySize]byte
}

// acceptedTable bounds the connections of the lanes that admit only known keys. It counts each from
// the end of its handshake, so no handler can leave one uncounted while it waits for a frame or for the state.
type acceptedTable struct {
	mutex sync.Mutex
	conns map[acceptedKey][]*Conn // oldest first
}

func getAcceptedKey(conn *Conn) acceptedKey {
	return acceptedKey{conn.lane, [ed25519.PublicKeySize]byte(conn.peerKey)}
}

// addConnection closes the oldest connection of the same key and lane if conn exceeds their limit.
func (t *acceptedTable) addConnection(conn *Conn) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	key := getAcceptedKey(conn)
	conns := append(t.conns[key], conn)
	if len(conns) > lanes[conn.lane].maxConnectionsPerKey {
		conns[0].Close()
		conns = slices.Delete(conns, 0, 1)
	}
	t.conns[key] = conns
}

func (t *acceptedTable) removeConnection(conn *Conn) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	key := getAcceptedKey(conn)
	t.conns[key] = slices.DeleteFunc(t.conns[key], func(other *Conn) bool { return other == conn })
	if len(t.conns[key]) == 0 {
		delete(t.conns, key)
	}
}

// MarkAdmitted states that the handler counts an accepted connection in a limit of its own. On a lane
// that admits any key, the connection counts as a handshake until then, so further ones can displace it.
func (c *Conn) MarkAdmitted() { c.leaveHandshakes() }
