package epoch

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/protocol"
)

// Connections accepts and dials the connections of one epoch. It starts before the Epoch
// exists, so that the handshakes overlap the replay of blocks. Nothing reads a
// connection until Epoch.Run.
type Connections struct {
	replica *config.Replica
	cancel  context.CancelFunc
	running sync.WaitGroup
	// attached is closed once epoch is set.
	attached chan struct{}
	epoch    *Epoch

	mutex sync.Mutex // guards the fields below
	// connected has the peers that have connected on the consensus lane. The third did at connectedAt.
	connected   protocol.PartySet
	connectedAt time.Time
}

// StartConnections serves listener, which it closes, until ctx ends. The caller must call Stop.
func StartConnections(ctx context.Context, replica *config.Replica, identity *transport.Identity, listener net.Listener, logger *slog.Logger) *Connections {
	c := &Connections{replica: replica, attached: make(chan struct{})}
	ctx, c.cancel = context.WithCancel(ctx)
	c.running.Go(func() { identity.Serve(ctx, listener, logger, c.authorizePeer, c.serveConnection) })
	for _, lane := range []transport.Lane{transport.LaneConsensus, transport.LaneControl, transport.LaneEnvelopes} {
		// In a mesh, the party with the lower ID dials.
		for _, endpoint := range replica.Endpoints[replica.Party:] {
			c.running.Go(func() { identity.Maintain(ctx, endpoint, lane, logger, c.serveConnection) })
		}
	}
	return c
}

// Stop closes the connections and waits for their handlers. It may be called repeatedly.
func (c *Connections) Stop() {
	c.cancel()
	c.running.Wait()
}

// serveEpoch passes the connections to current until ctx ends, and then calls Stop.
func (c *Connections) serveEpoch(ctx context.Context, current *Epoch) {
	c.epoch = current
	close(c.attached)
	<-ctx.Done()
	c.Stop()
}

// waitForEpoch returns false if ctx ends before c.epoch is set.
func (c *Connections) waitForEpoch(ctx context.Context) bool {
	select {
	case <-c.attached:
		return true
	case <-ctx.Done():
		return false
	}
}

func (c *Connections) recordConnection(peer protocol.PartyID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.connected = c.connected.With(peer)
	if c.connectedAt.IsZero() && c.connected.Count() >= protocol.WeakQuorum {
		c.connectedAt = time.Now()
	}
}

func (c *Connections) getConnectedAt() time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.connectedAt
}

func (c *Connections) serveConnection(conn *transport.Conn) {
	if peer, isMember := c.replica.Membership.FindReplica(conn.GetPeerKey()); isMember && conn.GetLane() == transport.LaneConsensus {
		c.recordConnection(peer)
	}
	if c.waitForEpoch(conn.Context()) {
		c.epoch.dispatchConnection(conn)
	}
}

// authorizePeer implements transport.Authorizer. The client lane accepts any key,
// because an operator needs none; each request is authorized by itself. Only the
// state knows the keys of a pending membership, so they are refused until it is restored.
func (c *Connections) authorizePeer(lane transport.Lane, peerKey ed25519.PublicKey) bool {
	membership, self := c.replica.Membership, c.replica.Party
	peer, isMember := membership.FindReplica(peerKey)
	switch lane {
	case transport.LaneClient, transport.LaneEpochs:
		return true
	case transport.LaneSigner:
		return membership.GetParty(self).SignerKey.Equal(peerKey) || c.isAttached() && c.epoch.findPendingSigner(peerKey).IsValid()
	case transport.LaneStore:
		if isMember {
			return !c.isAttached() || !c.epoch.config.Heartbeats.IsOutdated(peer)
		}
		return c.isAttached() && c.epoch.isPendingReplica(peerKey)
	default:
		return isMember && (peer != self || lane == transport.LaneSigning)
	}
}

func (c *Connections) isAttached() bool {
	select {
	case <-c.attached:
		return true
	default:
		return false
	}
}
