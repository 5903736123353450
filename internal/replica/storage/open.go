package storage

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/replica/storage/idindex"
)

// limits are the sizes of caches and buffers.
type limits struct {
	blockCacheBytes int
	// cacheSlots is the capacity of the caches of recent chunks and of each level's branches.
	cacheSlots int
	ids        idindex.Limits
}

func getDefaultLimits() limits {
	return limits{blockCacheBytes: 16 << 20, cacheSlots: 8192, ids: idindex.GetDefaultLimits()}
}

// GetDirectory returns the directory of the store in a replica's data directory.
func GetDirectory(dataDirectory string) string { return filepath.Join(dataDirectory, "store") }

// Open opens the store in directory for offline use: it is OpenWithPeers and
// Start for a store that can neither fetch nor repair anything.
func Open(directory string, logger *slog.Logger, metrics prometheus.Registerer) (*Store, error) {
	s, err := OpenWithPeers(context.Background(), directory, Owner{}, nil, nil, logger, metrics)
	if err != nil {
		return nil, err
	}
	if err := s.Start(); err != nil {
		return nil, errors.Join(fmt.Errorf("open store: %w", err), s.Close())
	}
	return s, nil
}

// OpenWithPeers locks directory, creating it if necessary, and resets the log to
// the last intact snapshot. The chain ends with the intact blocks that follow the
// snapshot, all of which are then durable. The caller calls Start and replays
// those blocks. The background work stops when ctx ends. metrics may be nil.
// isForeignState, unless nil, reports whether the state in a snapshot is of another cluster.
func OpenWithPeers(ctx context.Context, directory string, owner Owner, peers Peers, isForeignState func(state []byte) bool, logger *slog.Logger, metrics prometheus.Registerer) (*Store, error) {
	return openWithLimits(ctx, directory, owner, peers, isForeignState, logger, metrics, getDefaultLimits())
}

func openWithLimits(ctx context.Context, directory string, owner Owner, peers Peers, isForeignState func(state []byte) bool, logger *slog.Logger, metrics prometheus.Registerer, sizes limits) (*Store, error) {
	if err := durable.CreateDirectory(filepath.Join(directory, snapshotDirectory)); err != nil {
		return nil, fmt.Errorf("open store: %w", err)
	}
	lock, err := durable.LockDirectory(directory)
	if err != nil {
		return nil, fmt.Errorf("open store: %w", err)
	}
	s := &Store{directory: directory, logger: logger, lock: lock, peers: peers, failed: make(chan struct{}), pendingSnapshot: make(chan *snapshot, 1)}
	s.damage = newDamageSet()
	s.inventory.verified = map[segmentID]fs.FileInfo{}
	s.inventory.warnings.Interval = time.Minute
	s.probePermits = make(chan struct{}, maxRunningProbes)
	s.ctx, s.cancel = context.WithCancel(ctx)
	if err := s.openFiles(sizes, owner, isForeignState); err != nil {
		s.cancel()
		return nil, errors.Join(fmt.Errorf("open store: %w", err), lock.Close())
	}
	s.metrics = newStoreMetrics(metrics, s)
	s.background.Go(s.writeSnapshots)
	return s, nil
}

// openFiles leaves no file open if it fails.
func (s *Store) openFiles(sizes limits, owner Owner, isForeignState func(state []byte) bool) (err error) {
	if err := migrateStreams(s.directory, s.logger); err != nil {
		return err
	}
	if s.openedSnapshot, err = s.loadSnapshots(isForeignState); err != nil {
		return err
	}
	s.snapshotSize, s.snapshotStateSize = s.openedSnapshot.edge.size, len(s.openedSnapshot.state)
	s.canonicalKeysBegin.Store(s.openedSnapshot.canonicalKeysBegin)
	if s.blocks, err = openBlockStore(s.directory, sizes.blockCacheBytes, s.openedSnapshot.block); err != nil {
		return err
	}
	s.inventory.verifiedBlock = s.openedSnapshot.block
	if s.tree, err = openTree(filepath.Join(s.directory, "log"), sizes.cacheSlots, &s.openedSnapshot.edge); err != nil {
		return err
	}
	s.attachments = durable.NewTable(filepath.Join(s.directory, "attachments"), attachmentsFormat)
	if err := s.openProgress(owner); err != nil {
		return err
	}
	if s.peers != nil {
		if err := s.loadDamage(); err != nil {
			return err
		}
	}
	s.ids, err = idindex.Open(filepath.Join(s.directory, "ids"), sizes.ids, s.getIndexTreeHead(), func(err error) {
		if errors.Is(err, idindex.ErrStopped) || !errors.Is(s.checkIndexRead(err), ErrCorrupt) {
			_ = s.stopWrites(err)
		}
	})
	return err
}

// Start returns once the store holds and has indexed all entries, salts and
// attachments of its snapshot. That takes long only after InstallSnapshot or the
// loss of the index. It then starts to scrub, to repair and to fetch old blocks.
func (s *Store) Start() error {
	if err := s.completeIndex(); err != nil {
		return err
	}
	listedSize, err := s.loadAttachmentList()
	if err != nil {
		return err
	}
	if listedSize == s.openedSnapshot.edge.size {
		s.attachmentList.isComplete.Store(true)
	} else if s.peers != nil {
		s.background.Go(func() { s.completeAttachmentList(listedSize) })
	}
	if s.peers != nil {
		s.background.Go(s.repairDamage)
		s.background.Go(s.saveDamageRepeatedly)
		s.background.Go(s.advanceInventoryRepeatedly)
		s.background.Go(s.scrubRepeatedly)
		s.background.Go(s.scrubSnapshotsRepeatedly)
		s.background.Go(func() { _ = s.retryUntilDone("fetch old blocks", s.backfillBlocks) })
	}
	return nil
}

func (s *Store) listLogTables() []*durable.Table { return append(s.tree.tables[:], s.attachments) }

// syncLog makes the written records of the log durable.
func (s *Store) syncLog() (err error) {
	for _, table := range s.listLogTables() {
		err = errors.Join(err, table.Sync())
	}
	return err
}

// syncEntries makes the stored records of the entries [begin, end) durable. A scan accepts those that
// an earlier process left in the page cache, and syncLog covers only the writes of this one.
func (s *Store) syncEntries(begin, end uint64) error {
	err := s.attachments.SyncRange(begin, end)
	for level, table := range s.tree.tables {
		err = errors.Join(err, table.SyncRange(countRecords(begin, level), countRecords(end, level)+1))
	}
	return s.checkWrite(err)
}

// Close finishes the pending snapshot and releases the directory. It does not
// sync blocks appended since. It returns the error that stopped the store, if any.
func (s *Store) Close() error {
	s.blockMutex.Lock()
	defer s.blockMutex.Unlock()
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.checkpointMutex.Lock()
	defer s.checkpointMutex.Unlock()
	if s.isClosed.Swap(true) {
		return nil
	}
	s.cancel()
	close(s.pendingSnapshot)
	s.background.Wait()
	s.treeMutex.Lock()
	defer s.treeMutex.Unlock()
	if err := s.saveOfflineDamage(); err != nil {
		s.logger.Warn("cannot schedule the repair of the damaged data", "error", err)
	}
	err := s.ids.Close()
	for _, table := range append(s.listLogTables(), s.blocks.table) {
		err = errors.Join(err, table.Close())
	}
	return errors.Join(err, s.Err(), s.lock.Close())
}
