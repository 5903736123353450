package node

import (
	"context"
	"errors"
	"sync"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/network/health"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/status"
	"github.com/purlane/custody/internal/replica/transfer"
	"github.com/purlane/custody/internal/tlog/epochs"
)

// standBy waits for the next epoch, for a replica whose key no epoch lists yet. Meanwhile it
// installs a snapshot, and only then connects its signers to current replicas. A refresh needs
// every new signer's acknowledgement, so the switch waits until this replica can soon count.
func (n *node) standBy(ctx context.Context) (transition, error) {
	configuration := n.configuration
	membership := configuration.Membership
	n.logger.Info("the replica key has no seat yet; standing by", "epoch", membership.Epoch)
	listener, err := n.socket.openListener()
	if err != nil {
		return transition{}, err
	}
	follower, ctx := epochs.NewFollower(ctx, n.identity, membership)
	// The current holder of the replica's seat is a source too.
	peers := transfer.Peers{Identity: follower.Identity, Membership: membership, Endpoints: configuration.Endpoints}
	peers.Endpoints[configuration.Party-1] = config.GetEndpoint(membership, configuration.Party, "")
	signers := &forwarder{configuration: configuration}

	var background sync.WaitGroup
	background.Go(func() { n.transfer.Connect(ctx, peers) })
	background.Go(func() { signers.serveConnections(ctx, listener) })
	background.Go(func() { pollEpochs(ctx, follower, configuration) })
	for err == nil && ctx.Err() == nil {
		err = n.fetchLog(ctx, signers)
	}
	latest := follower.Stop()
	background.Wait()
	return transition{latest: latest}, errors.Join(err, n.closeData())
}

// pollEpochs ends the follower's context once a later epoch is proven.
func pollEpochs(ctx context.Context, follower *epochs.Follower, configuration *config.Replica) {
	for err := ctx.Err(); err == nil; err = wait.SleepFor(ctx, health.RetryInterval) {
		if latest, err := epochs.FetchLatest(ctx, configuration.Membership); err == nil && latest != configuration.Membership {
			follower.EndEpoch(latest)
		}
	}
}

// fetchLog starts the store, which fetches the entries of its snapshot, and returns once it has installed a
// later one or ctx has ended. It enables signers when no later one is far ahead.
func (n *node) fetchLog(ctx context.Context, signers *forwarder) error {
	if isOpen, err := n.openData(ctx); !isOpen {
		return err
	}
	n.enterPhase(n.newPhase(status.PhaseStandby))
	store := n.data.store
	if isComplete, err := n.runStoreStep(ctx, store.Start); !isComplete {
		return err
	}
	watchCtx, cancel := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() {
		if n.transfer.WaitUntilNear(watchCtx, store) && !signers.isEnabled.Swap(true) {
			n.logger.Info("the replica has a recent snapshot; its signers may join the refresh", "height", store.GetHeight(), "tree_size", store.GetSize())
		}
	})
	watcher.Go(func() {
		select {
		case <-store.GetFailed():
			cancel()
		case <-watchCtx.Done():
		}
	})
	snapshot := n.waitForSnapshot(watchCtx, store, protocol.Quorum, func() bool { return true })
	cancel()
	watcher.Wait()
	if snapshot == nil {
		return store.Err()
	}
	return n.installSnapshot(ctx, snapshot)
}
