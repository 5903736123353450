package epoch

import (
	"context"
	"sync"
	"time"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/checkpoint"
	"github.com/purlane/custody/internal/replica/ordering"
	"github.com/purlane/custody/internal/replica/transfer"
	"github.com/purlane/custody/internal/tlog/epochs"
)

// dispatchConnection passes an authorized connection to the component of its lane.
func (e *Epoch) dispatchConnection(conn *transport.Conn) {
	peer, isMember := e.membership.FindReplica(conn.GetPeerKey())
	switch conn.GetLane() {
	case transport.LaneConsensus:
		e.consensusMesh.Serve(conn, peer, ordering.ConsensusHandler{Host: e.ordering})
	case transport.LaneControl:
		e.controlMesh.Serve(conn, peer, controlHandler{e.ordering, e.collector, e.publisher})
	case transport.LaneEnvelopes:
		e.envelopeMesh.Serve(conn, peer, ordering.EnvelopeHandler{Host: e.ordering})
	case transport.LaneStatus:
		e.config.Heartbeats.ServeConnection(conn, peer)
	case transport.LaneStore:
		switch {
		case !isMember:
			e.servePendingReplica(conn)
		case peer == e.self:
			transfer.ServeOperator(conn, e.config.Store)
		default:
			e.serveTransfer(conn, peer)
		}
	case transport.LaneSigning:
		if e.waitUntilCaughtUp(conn) {
			e.relay.ServePeer(conn, peer)
		}
	case transport.LaneSigner:
		if e.membership.GetParty(e.self).SignerKey.Equal(conn.GetPeerKey()) {
			e.relay.ServeSigner(conn)
		} else if e.waitUntilCaughtUp(conn) {
			e.servePendingSigner(conn)
		}
	case transport.LaneEpochs:
		epochs.ServeProofs(conn, e.membership)
	case transport.LaneClient:
		e.clients.ServeConnection(conn)
	}
}

// serveTransfer serves peer until it is too old for the active rules. It could not parse the
// next blocks, and would fetch them again and again over links that the remaining parties need.
func (e *Epoch) serveTransfer(conn *transport.Conn, peer protocol.PartyID) {
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer conn.Close()
	watcher.Go(func() {
		e.config.Heartbeats.WaitUntilOutdated(conn.Context(), peer)
		conn.Close()
	})
	e.config.Transfer.ServeMember(conn, peer, e.config.Store, e.ordering.GetMatchSource())
}

// waitUntilCaughtUp spares the peer a redial if the replica is about to catch up.
func (e *Epoch) waitUntilCaughtUp(conn *transport.Conn) bool {
	const timeout, pollInterval = time.Second, 5 * time.Millisecond
	ctx, cancel := context.WithTimeout(conn.Context(), timeout)
	defer cancel()
	for !e.IsCaughtUp() {
		if wait.SleepFor(ctx, pollInterval) != nil {
			return false
		}
	}
	return true
}

// controlHandler implements transport.MeshHandler for the control lane.
type controlHandler struct {
	ordering  *ordering.Host
	collector *checkpoint.Collector
	publisher *checkpoint.Publisher
}

func (h controlHandler) HandleConnection(peer protocol.PartyID, connected bool) {
	h.ordering.SetLaneConnected(peer, connected)
	if connected {
		h.collector.Resend(peer)
	}
}

func (h controlHandler) HandleFrame(peer protocol.PartyID, frame []byte) error {
	var message wire.Control
	if err := transport.Unmarshal(frame, &message); err != nil {
		return err
	}
	for _, sized := range message.Cosignatures {
		h.collector.Receive(peer, sized)
	}
	if message.LogSignature != nil {
		h.publisher.Receive(peer, message.LogSignature)
	}
	return h.ordering.HandleControl(peer, &message)
}
