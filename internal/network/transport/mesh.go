package transport

import (
	"sync"
	"sync/atomic"

	"github.com/purlane/custody/internal/protocol"
)

// MeshHandler receives the events of a Mesh. Calls for different peers are
// concurrent; calls for one peer are not.
type MeshHandler interface {
	// HandleConnection reports that the connection to peer began or ended.
	// Frames sent before it began may be lost.
	HandleConnection(peer protocol.PartyID, connected bool)
	// HandleFrame owns frame. An error ends the connection.
	HandleFrame(peer protocol.PartyID, frame []byte) error
}

// Mesh is one lane's connections to the six other replicas: one connection for
// each pair. The zero value has no connections.
type Mesh struct {
	links [protocol.PartyCount + 1]meshLink
}

type meshLink struct {
	// newest is the last connection passed to Serve, which replaces all others.
	newest atomic.Pointer[Conn]
	// serving is held while the handler is being called for a connection.
	serving sync.Mutex
	active  atomic.Pointer[Conn]
}

// Serve makes conn the connection to peer and receives until it ends.
func (m *Mesh) Serve(conn *Conn, peer protocol.PartyID, handler MeshHandler) {
	link := &m.links[peer]
	if previous := link.newest.Swap(conn); previous != nil {
		previous.Close()
	}
	link.serving.Lock()
	defer link.serving.Unlock()
	link.active.Store(conn)
	handler.HandleConnection(peer, true)
	for {
		frame, err := conn.ReceiveFrame()
		if err != nil {
			break
		}
		if err := handler.HandleFrame(peer, frame); err != nil {
			conn.cancel(err)
			break
		}
	}
	link.active.Store(nil)
	handler.HandleConnection(peer, false)
}

// Send queues frame for each connected member of peers, and drops it for the others.
func (m *Mesh) Send(peers protocol.PartySet, frame []byte) {
	for peer := protocol.PartyID(1); peer.IsValid(); peer++ {
		if conn := m.links[peer].active.Load(); conn != nil && peers.Contains(peer) {
			conn.SendFrame(frame)
		}
	}
}

// SendWait is Send for one peer, with the backpressure of Conn.SendFrameWait.
// It reports whether frame was queued.
func (m *Mesh) SendWait(peer protocol.PartyID, frame []byte) bool {
	conn := m.links[peer].active.Load()
	return conn != nil && conn.SendFrameWait(frame) == nil
}

// GetConnected returns the peers that have a connection.
func (m *Mesh) GetConnected() protocol.PartySet {
	var connected protocol.PartySet
	for peer := protocol.PartyID(1); peer.IsValid(); peer++ {
		if m.links[peer].active.Load() != nil {
			connected = connected.With(peer)
		}
	}
	return connected
}
