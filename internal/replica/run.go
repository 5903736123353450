package replica

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/platform/admin"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/heartbeat"
	"github.com/purlane/custody/internal/replica/ordering/consensus"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/internal/replica/storesync"
	"github.com/purlane/custody/internal/tlog/epochs"
)

// Run serves until ctx ends, and then returns nil, or until a write fails. A
// replica that is far behind stops, installs its peers' snapshot and starts
// again, so no component has to handle a jump of the state.
func Run(ctx context.Context, configuration *config.Replica, logger *slog.Logger) error {
	if err := checkDivergenceMarker(configuration.DataDirectory); err != nil {
		return err
	}
	err := runEpochs(ctx, configuration, logger)
	if errors.Is(err, heartbeat.ErrDiverged) || errors.Is(err, protocol.ErrForgedHistory) {
		return recordDivergence(configuration.DataDirectory, err)
	}
	return err
}

func runEpochs(ctx context.Context, configuration *config.Replica, logger *slog.Logger) error {
	identity, err := transport.NewIdentity(configuration.ReplicaKey)
	for err == nil && ctx.Err() == nil {
		latest := configuration.Membership
		switch seated := findLastEpochWithSeat(configuration); seated {
		case latest:
			configuration, err = runWithStore(ctx, configuration, identity, logger)
		case nil:
			logger.Info("the replica key has no seat yet; standing by", "epoch", latest.Epoch)
			if latest, err = waitForNextEpoch(ctx, configuration); err == nil {
				configuration, err = saveEpochs(configuration, latest)
			} else if ctx.Err() != nil {
				err = nil
			}
		default:
			logger.Warn("the replica key is retired; serving only the proofs of epochs", "last_epoch", seated.Epoch)
			err = serveProofsOnly(ctx, configuration, identity, logger)
		}
	}
	return err
}

// findLastEpochWithSeat returns nil if no epoch lists the replica key.
func findLastEpochWithSeat(configuration *config.Replica) *protocol.Membership {
	seated := configuration.Membership
	for seated != nil && !seated.GetParty(configuration.Party).ReplicaKey.Equal(configuration.ReplicaKey.Public()) {
		seated = seated.Previous
	}
	return seated
}

// newReplica also returns a context that ends with the epoch.
func newReplica(ctx context.Context, configuration *config.Replica, identity *transport.Identity, logger *slog.Logger) (*replica, context.Context) {
	r := &replica{configuration: configuration, logger: logger, registry: admin.NewRegistry()}
	r.follower, ctx = epochs.NewFollower(ctx, identity, configuration.Membership)
	r.identity = r.follower.Identity
	r.peers = storesync.NewClient(ctx, storesync.ClientConfig{
		Self: configuration.Party, Identity: r.identity, Endpoints: configuration.Endpoints, Logger: logger, Metrics: r.registry,
		Verify: func(block *protocol.Block, certificate []byte) error {
			return consensus.VerifyFinalization(configuration.Membership, block, certificate)
		},
	})
	return r, ctx
}

// runWithStore serves one epoch after another, until ctx ends, the replica loses its
// seat or it installs a snapshot. It returns the configuration of the latest epoch.
func runWithStore(ctx context.Context, configuration *config.Replica, identity *transport.Identity, logger *slog.Logger) (_ *config.Replica, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r, epochCtx := newReplica(ctx, configuration, identity, logger)
	directory, peers, storeMetrics := GetStoreDirectory(configuration.DataDirectory), new(epochPeers), prometheus.NewRegistry()
	peers.Store(r.peers)
	store, err := storage.OpenWithPeers(ctx, directory, peers, logger, storeMetrics)
	if err != nil {
		return nil, err
	}
	var snapshot []byte
	defer func() {
		if r.socket != nil {
			err = errors.Join(err, r.socket.Close())
		}
		if r.ordering != nil {
			err = errors.Join(err, r.ordering.Close())
		}
		if err = cmp.Or(err, store.Close()); err == nil && snapshot != nil {
			logger.Info("installing a snapshot that three parties offer", "byte_count", len(snapshot))
			err = storage.InstallSnapshot(directory, snapshot)
		}
	}()
	// Starting the store and restoring the state can wait for peers of the epoch.
	detachStore := context.AfterFunc(epochCtx, cancel)
	for previous := (*replica)(nil); ; {
		r.store, r.storeServer = store, storesync.NewServer(store, configuration.Party)
		r.registry.MustRegister(storeMetrics)
		if previous == nil {
			err = r.startStore(epochCtx)
		}
		if err == nil {
			err = r.assembleComponents(previous)
		}
		if detachStore(); err == nil {
			snapshot, err = r.runUntilSnapshot(epochCtx)
		} else if ctx.Err() != nil {
			err = nil
		}
		latest := r.follower.Stop()
		if err == nil {
			configuration, err = saveEpochs(configuration, latest)
		}
		if err != nil || snapshot != nil || ctx.Err() != nil || findLastEpochWithSeat(configuration) != latest {
			return configuration, err
		}
		logger.Info("entering a new epoch", "epoch", latest.Epoch, "switch_height", latest.Switch.Height)
		previous = r
		r, epochCtx = newReplica(ctx, configuration, identity, logger)
		r.socket = previous.socket
		peers.Store(r.peers)
	}
}

// runUntilSnapshot returns no snapshot if ctx has ended.
func (r *replica) runUntilSnapshot(ctx context.Context) (snapshot []byte, err error) {
	ctx, cancel := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() {
		snapshot = r.peers.WaitForSnapshot(ctx, r.store, func() bool { return !r.isCaughtUp() })
		cancel()
	})
	err = r.runComponents(ctx)
	cancel()
	watcher.Wait()
	return snapshot, err
}

// startStore serves only the admin listener while the store fetches its entries.
func (r *replica) startStore(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var group errgroup.Group
	group.Go(func() error {
		return admin.Serve(ctx, r.configuration.AdminListenAddress, r.registry, func() error { return errors.New("the replica is fetching or indexing its entries") })
	})
	err := r.store.Start()
	cancel()
	return errors.Join(err, group.Wait())
}
