package replica

import (
	"context"
	"errors"
	"log/slog"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/platform/admin"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/ordering/consensus"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/internal/replica/storesync"
)

// Run serves until ctx ends, and then returns nil, or until a write fails. A
// replica that is far behind stops, installs its peers' snapshot and starts
// again, so no component has to handle a jump of the state.
func Run(ctx context.Context, configuration *config.Replica, logger *slog.Logger) error {
	for {
		r := &replica{configuration: configuration, logger: logger, registry: admin.NewRegistry()}
		snapshot, err := r.runUntilSnapshot(ctx)
		if err != nil || snapshot == nil {
			return err
		}
		logger.Info("installing a snapshot that three parties offer", "byte_count", len(snapshot))
		if err := storage.InstallSnapshot(GetStoreDirectory(configuration.DataDirectory), snapshot); err != nil {
			return err
		}
	}
}

// runUntilSnapshot returns no snapshot if ctx has ended.
func (r *replica) runUntilSnapshot(ctx context.Context) (snapshot []byte, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if r.identity, err = transport.NewIdentity(r.configuration.ReplicaKey); err != nil {
		return nil, err
	}
	peers := storesync.NewClient(ctx, storesync.ClientConfig{
		Self: r.configuration.Party, Identity: r.identity, Endpoints: r.configuration.Endpoints, Logger: r.logger, Metrics: r.registry,
		Verify: func(block *protocol.Block, certificate []byte) error {
			return consensus.VerifyFinalization(r.configuration.Genesis, block, certificate)
		},
	})
	if r.store, err = storage.OpenWithPeers(ctx, GetStoreDirectory(r.configuration.DataDirectory), peers, r.logger, r.registry); err != nil {
		return nil, err
	}
	defer func() {
		if closeErr := r.store.Close(); err == nil {
			err = closeErr
		}
	}()
	if err := r.startStore(ctx); ctx.Err() != nil {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	r.storeServer = storesync.NewServer(r.store, r.configuration.Party)
	if err := r.assembleComponents(); err != nil {
		return nil, err
	}
	var watcher sync.WaitGroup
	watcher.Go(func() {
		snapshot = peers.WaitForSnapshot(ctx, r.store, func() bool { return !r.isCaughtUp() })
		cancel()
	})
	err = r.runComponents(ctx)
	cancel()
	watcher.Wait()
	return snapshot, errors.Join(err, r.ordering.Close())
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
