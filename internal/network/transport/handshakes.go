package transport

import (
	"net"
	"net/netip"
	"slices"
	"sync"

	"github.com/purlane/custody/internal/platform/descriptors"
)

// handshakeTimeout is long, because a host that hundreds of handshakes saturate would otherwise repeat
// them all, and never finish. The table bounds their number.
const handshakeTimeout = 2 * idleTimeout

// handshakeTable holds the connections whose handshake is in progress, and those of unknown keys that
// no handler has admitted. When it is full, the source with the most of them loses its oldest, so that
// stalled handshakes never make a new one wait, and displace none from another source.
type handshakeTable struct {
	mutex   sync.Mutex
	pending []pendingHandshake // oldest first
	counts  map[netip.Prefix]int
}

type pendingHandshake struct {
	conn   net.Conn
	source netip.Prefix
}

// getSource returns the IPv4 address of conn's peer, or its IPv6 /64 network.
func getSource(conn net.Conn) netip.Prefix {
	tcpAddress, _ := conn.RemoteAddr().(*net.TCPAddr)
	address := tcpAddress.AddrPort().Addr().Unmap()
	return netip.PrefixFrom(address, min(address.BitLen(), 64)).Masked()
}

func (t *handshakeTable) addConnection(conn net.Conn) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	source := getSource(conn)
	t.pending = append(t.pending, pendingHandshake{conn, source})
	t.counts[source]++
	if len(t.pending) <= descriptors.HandshakeLimit {
		return
	}
	evictedIndex, highestCount := 0, 0
	for index, handshake := range t.pending {
		if count := t.counts[handshake.source]; count > highestCount {
			evictedIndex, highestCount = index, count
		}
	}
	_ = t.pending[evictedIndex].conn.Close()
	t.removeIndex(evictedIndex)
}

func (t *handshakeTable) removeConnection(conn net.Conn) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if index := slices.IndexFunc(t.pending, func(h pendingHandshake) bool { return h.conn == conn }); index >= 0 {
		t.removeIndex(index)
	}
}

func (t *handshakeTable) removeIndex(index int) {
	source := t.pending[index].source
	t.counts[source]--
	if t.counts[source] == 0 {
		delete(t.counts, source)
	}
	t.pending = slices.Delete(t.pending, index, index+1)
}
