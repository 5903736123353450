package node

import (
	"context"
	"errors"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/platform/paged"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/status"
	"github.com/purlane/custody/internal/replica/chain"
	"github.com/purlane/custody/internal/replica/checkpoint"
	"github.com/purlane/custody/internal/replica/clientapi"
	"github.com/purlane/custody/internal/replica/ordering"
	"github.com/purlane/custody/internal/replica/state"
	"github.com/purlane/custody/internal/replica/storage"
)

// localData is the open data directory and what is derived from it. It passes from
// one epoch to the next, and is opened again after a snapshot is installed.
type localData struct {
	store *storage.Store
	// cancelStore ends the store's background work and its waits for peers.
	cancelStore context.CancelFunc
	metrics     *metricsScope
	files       *ordering.Files
	outcomes    *clientapi.Outcomes
	published   checkpoint.Published
	// machine is nil until it is restored. It has applied the blocks up to appliedHeight.
	machine       *state.Machine
	appliedHeight uint64
	// lastBlock is the last stored block at the start of the current epoch.
	lastBlock protocol.FinalizedBlock
}

// lockPollInterval is shorter than the gap between two commands of a script.
const lockPollInterval = 5 * time.Millisecond

// retryWhileLocked repeats step while another process, such as `custody store open`, has
// locked the store. It returns false if step fails or ctx ends first.
func (n *node) retryWhileLocked(ctx context.Context, step func() error) (isDone bool, err error) {
	warnings := rate.Sometimes{Interval: time.Minute}
	for {
		if err = step(); !errors.Is(err, syscall.EWOULDBLOCK) {
			return err == nil, err
		}
		warnings.Do(func() { n.logger.Warn("waiting for the lock of the store", "cause", err) })
		if wait.SleepFor(ctx, lockPollInterval) != nil {
			return false, nil
		}
	}
}

// openData returns false if ctx ends first. It can wait for the lock of the store, and for a corrupt page.
func (n *node) openData(ctx context.Context) (isOpen bool, err error) {
	isOpen, err = n.retryWhileLocked(ctx, func() error { return n.openStore(ctx) })
	if ctx.Err() != nil && (err == nil || errors.Is(err, context.Canceled)) {
		return false, n.closeData()
	}
	return isOpen, err
}

// openStore opens a store that outlives openCtx, unless that ends before it returns.
func (n *node) openStore(openCtx context.Context) error {
	options, err := storage.NewOptions(n.configuration)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer context.AfterFunc(openCtx, cancel)()
	directory := n.configuration.DataDirectory
	metrics := newMetricsScope(n.registry)
	hasClusterMismatch := func(snapshot []byte) bool { return state.HasClusterMismatch(n.configuration.Membership, snapshot) }
	options.Peers, options.FetchAnswer, options.HasClusterMismatch = n.transfer, n.transfer.FetchAnswer, hasClusterMismatch
	options.Logger, options.Metrics, options.IndexesOldUUIDs = n.logger, metrics, true
	store, err := storage.OpenWithPeers(ctx, storage.GetDirectory(directory), options)
	if err != nil {
		cancel()
		return err
	}
	n.data = &localData{store: store, cancelStore: cancel, metrics: metrics, files: ordering.NewFiles(directory, n.logger), outcomes: clientapi.NewOutcomes()}
	return nil
}

func (n *node) closeData() error {
	data := n.data
	if data == nil {
		return nil
	}
	n.data = nil
	data.cancelStore() // A public request may be waiting for a repair.
	n.enterPhase(n.newPhase(status.PhaseRestoring))
	data.metrics.unregisterAll()
	return errors.Join(data.files.Close(), data.store.Close())
}

// waitForSnapshot returns nil once ctx has ended. Three equal offers prove a snapshot only while
// their epoch lasts, so it first waits for peerCount parties that are still in that epoch.
func (n *node) waitForSnapshot(ctx context.Context, store *storage.Store, peerCount int, isBehind func() bool) *paged.Snapshot {
	if !n.transfer.WaitForPeers(ctx, peerCount) {
		return nil
	}
	return n.transfer.WaitForSnapshot(ctx, store, isBehind)
}

func (n *node) installSnapshot(ctx context.Context, snapshot *paged.Snapshot) error {
	if err := n.closeData(); err != nil {
		return err
	}
	n.logger.Info("installing a snapshot that three parties offer", "byte_count", len(snapshot.Root), "page_count", len(snapshot.Pages))
	_, err := n.retryWhileLocked(ctx, func() error {
		return storage.InstallSnapshot(storage.GetDirectory(n.configuration.DataDirectory), snapshot.Root, snapshot.Pages...)
	})
	return err
}

// runStoreStep runs a step that can wait for peers. Only the end of the store
// interrupts such a wait, so if ctx ends first, it closes the data and returns false.
func (n *node) runStoreStep(ctx context.Context, step func() error) (isDone bool, err error) {
	keepStore := context.AfterFunc(ctx, n.data.cancelStore)
	err = step()
	if !keepStore() {
		return false, n.closeData()
	}
	return err == nil, err
}

// openStartedData returns true once n.data is open and its store can append entries.
// It returns false if ctx ends first.
func (n *node) openStartedData(ctx context.Context, identity *transport.Identity) (isOpen bool, err error) {
	if n.data != nil {
		return true, nil
	}
	if isOpen, err := n.openData(ctx); !isOpen {
		return false, err
	}
	n.enterPhase(n.newPhase(status.PhaseRestoring))
	return n.runStoreStep(ctx, func() error { return n.startStore(ctx, identity) })
}

// restoreMachine makes the machine of n.data apply every stored block.
func (n *node) restoreMachine() (err error) {
	data := n.data
	if data.machine != nil {
		data.lastBlock, err = chain.ReplayBlocks(data.machine, data.store, data.appliedHeight, data.outcomes.RecordBlock)
		return err
	}
	var spoolReader errgroup.Group
	spoolReader.Go(func() error { return data.files.OpenSpool(data.store.GetTimestampMS()) })
	data.machine, data.lastBlock, err = chain.RestoreMachine(n.configuration.Membership, data.store, data.outcomes.RecordBlock)
	if err == nil {
		n.logger.Info("restored the state", "height", data.lastBlock.Block.Height, "tree_size", data.store.GetSize())
	}
	return errors.Join(err, spoolReader.Wait())
}

// startStore leaves the peers' connections queued if the store is complete. Fetching or
// indexing its entries can take hours before block version 5, so it then receives heartbeats and refuses the rest.
func (n *node) startStore(ctx context.Context, identity *transport.Identity) error {
	store := n.data.store
	if store.GetCounters().IndexedEntryCount >= store.GetSize() {
		return store.Start()
	}
	ctx, stopServing := context.WithCancel(ctx)
	var server errgroup.Group
	server.Go(func() error { return n.serveWithoutEpoch(ctx, identity, n.configuration.Membership) })
	err := store.Start()
	stopServing()
	return errors.Join(err, server.Wait())
}
