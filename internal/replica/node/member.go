package node

import (
	"context"
	"crypto/ed25519"
	"errors"
	"sync"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/platform/paged"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/status"
	"github.com/purlane/custody/internal/replica/epoch"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/internal/replica/transfer"
	"github.com/purlane/custody/internal/tlog/epochs"
)

// runEpoch serves as a member until a later epoch is proven, the peers offer a
// snapshot that is far ahead, or ctx ends.
func (n *node) runEpoch(ctx context.Context) (transition, error) {
	configuration := n.configuration
	metrics := newMetricsScope(n.registry)
	defer metrics.unregisterAll()
	metrics.MustRegister(n.heartbeats)
	follower, epochCtx := epochs.NewFollower(ctx, n.identity, configuration.Membership)
	var background sync.WaitGroup
	defer background.Wait()
	defer follower.Stop()
	background.Go(func() { n.heartbeats.Run(epochCtx, follower.Identity, configuration.Endpoints, n.logger) })
	background.Go(func() {
		n.transfer.Connect(epochCtx, transfer.Peers{Self: configuration.Party, Identity: follower.Identity, Membership: configuration.Membership, Endpoints: configuration.Endpoints})
	})

	if isOpen, err := n.openStartedData(epochCtx, follower.Identity); !isOpen {
		return transition{latest: follower.Stop()}, err
	}
	listener, err := n.socket.openListener()
	if err != nil {
		return transition{}, err
	}
	connections := epoch.StartConnections(epochCtx, configuration, follower.Identity, listener, n.logger)
	defer connections.Stop()
	if isRestored, err := n.runStoreStep(epochCtx, n.restoreMachine); !isRestored {
		return transition{latest: follower.Stop()}, err
	}
	data := n.data
	current, err := epoch.New(epoch.Config{
		Replica: configuration, Follower: follower, Connections: connections, LastBlock: data.lastBlock,
		Store: data.store, Machine: data.machine, Outcomes: data.outcomes, Files: data.files, Published: &data.published,
		Transfer: n.transfer, Heartbeats: n.heartbeats, Stages: n.stages, Logger: n.logger, Metrics: metrics,
	})
	if err != nil {
		return transition{}, err
	}
	member := n.newPhase(status.PhaseMember)
	member.epoch = current
	n.enterPhase(member)

	snapshots := make(chan *paged.Snapshot, 1)
	go func() {
		snapshots <- n.waitForSnapshot(epochCtx, data.store, current.GetMinPeerCount(), func() bool { return !current.IsCaughtUp() })
		follower.Stop()
	}()
	err = current.Run(epochCtx)
	data.appliedHeight = current.GetAppliedHeight()
	latest := follower.Stop()
	snapshot := <-snapshots
	if errors.Is(err, storage.ErrRepairInterrupted) {
		// The block is partly applied, so the next epoch starts from the disk.
		err = n.closeData()
	}
	return transition{latest, snapshot}, err
}

// serveWithoutEpoch answers requests for epoch proofs and receives heartbeats, until
// ctx ends. It refuses all other lanes.
func (n *node) serveWithoutEpoch(ctx context.Context, identity *transport.Identity, membership *protocol.Membership) error {
	listener, err := n.socket.openListener()
	if err != nil {
		return err
	}
	_, isMember := membership.FindReplica(n.configuration.ReplicaKey.Public().(ed25519.PublicKey))
	authorizePeer := func(lane transport.Lane, peerKey ed25519.PublicKey) bool {
		_, isPeer := membership.FindReplica(peerKey)
		return lane == transport.LaneEpochs || lane == transport.LaneStatus && isMember && isPeer
	}
	identity.Serve(ctx, listener, n.logger, authorizePeer, func(conn *transport.Conn) {
		if conn.GetLane() == transport.LaneEpochs {
			epochs.ServeProofs(conn, membership)
			return
		}
		peer, _ := membership.FindReplica(conn.GetPeerKey())
		n.heartbeats.ServeConnection(conn, peer)
	})
	return nil
}

// serveRetired is all that a retired replica does. It may hold the only proof of its successor.
func (n *node) serveRetired(ctx context.Context, lastMemberEpoch *protocol.Membership) error {
	n.logger.Warn("the replica key is retired; serving only the proofs of epochs", "last_epoch", lastMemberEpoch.Epoch)
	if err := n.closeData(); err != nil {
		return err
	}
	n.enterPhase(n.newPhase(status.PhaseRetired))
	membership := n.configuration.Membership
	return n.serveWithoutEpoch(ctx, n.identity.BindToEpoch(membership.Epoch, nil), membership)
}
