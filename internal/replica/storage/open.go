package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/status"
	"github.com/purlane/custody/internal/replica/matches"
	"github.com/purlane/custody/internal/replica/storage/idindex"
)

// SegmentSize is the number of records in one file of a table. It is part of the stored format.
const SegmentSize = status.SegmentSize

// limits are the sizes and intervals of a store, which tests lower.
type limits struct {
	// chainSegmentSize is a multiple of blocksPerRange.
	chainSegmentSize, retainedBlockCount uint64
	// logSegmentSize is that of the levels of the log, and a multiple of chunksPerIDList.
	logSegmentSize uint64
	// archiveInterval is the pause of an idle archiver. archiveScrubInterval separates the starts of two passes over the archive.
	archiveInterval, archiveScrubInterval time.Duration
	// filesPerInventoryStep bounds the files that one status examines.
	filesPerInventoryStep int
	// snapshotScrubInterval is short, because a start depends on the snapshots and a pass of the scrubber can take days.
	snapshotScrubInterval time.Duration
	blockCacheBytes       int
	// cacheSlots is the capacity of the caches of recent chunks and of each level's branches.
	cacheSlots int
	ids        idindex.Limits
	held       heldLimits
	// minJoinerGap is the number of unindexed entries from which a start does not wait for them.
	minJoinerGap uint64
	// certificateInterval is the least distance between the certificates that are kept of one response of blocks.
	certificateInterval int
}

func getDefaultLimits() limits {
	return limits{
		chainSegmentSize: SegmentSize, retainedBlockCount: RetainedBlockCount, snapshotScrubInterval: 10 * time.Second,
		filesPerInventoryStep: 2048, blockCacheBytes: 16 << 20, cacheSlots: 8192, ids: idindex.GetDefaultLimits(), minJoinerGap: defaultMinJoinerGap,
		logSegmentSize: SegmentSize, archiveInterval: 10 * time.Second, archiveScrubInterval: 30 * 24 * time.Hour,
		held: heldLimits{segmentSize: 1 << 14, byteCount: 1 << 30}, certificateInterval: 64,
	}
}

// Options are the arguments of OpenWithPeers. Metrics may be nil.
type Options struct {
	Owner Owner
	Peers Peers
	// Archive may be nil. A store without Peers only reads it.
	Archive *ArchiveOptions
	// FetchAnswer, unless nil, returns an answer that three peers give. A joiner needs it to replay a block without a resolution record.
	FetchAnswer func(context.Context, matches.Search) (matches.Answer, error)
	// HasClusterMismatch, unless nil, reports whether the state in a snapshot is of another cluster.
	HasClusterMismatch func(state []byte) bool
	// FilterBytes is the memory for the filters of the request ID index, or 0 for half of the machine's or cgroup's.
	FilterBytes uint64
	// IndexesOldUUIDs makes Start build the index of the old UUIDs in the background. Otherwise the first lookup that needs it does.
	IndexesOldUUIDs bool
	Logger          *slog.Logger
	Metrics         prometheus.Registerer
}

// GetDirectory returns the directory of the store in a replica's data directory.
func GetDirectory(dataDirectory string) string { return filepath.Join(dataDirectory, "store") }

// Open opens the store in directory for offline use: it is OpenWithPeers and
// Start for a store that can neither fetch nor repair anything.
func Open(directory string, logger *slog.Logger, metrics prometheus.Registerer) (*Store, error) {
	return OpenOffline(directory, Options{Logger: logger, Metrics: metrics})
}

// OpenOffline is Open with options, which have no Peers.
func OpenOffline(directory string, options Options) (*Store, error) {
	return openOffline(directory, options, getDefaultLimits())
}

func openOffline(directory string, options Options, sizes limits) (*Store, error) {
	s, err := openWithLimits(context.Background(), directory, options, sizes)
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
// those blocks. The background work stops when ctx ends.
func OpenWithPeers(ctx context.Context, directory string, options Options) (*Store, error) {
	sizes := getDefaultLimits()
	sizes.ids.FilterBytes = cmp.Or(options.FilterBytes, sizes.ids.FilterBytes)
	return openWithLimits(ctx, directory, options, sizes)
}

// lockStore returns a store whose files are not open yet.
func lockStore(ctx context.Context, directory string, options Options, sizes limits) (*Store, error) {
	if err := durable.CreateDirectory(filepath.Join(directory, snapshotDirectory)); err != nil {
		return nil, fmt.Errorf("open store: %w", err)
	}
	lock, err := durable.LockDirectory(directory)
	if err != nil {
		return nil, fmt.Errorf("open store: %w", err)
	}
	shared := &environment{directory: directory, limits: sizes, logger: options.Logger, peers: options.Peers, permits: newPermitPools(), failed: make(chan struct{})}
	shared.ctx, shared.cancel = context.WithCancel(ctx)
	shared.catalogChecked, shared.archiveMetrics = make(chan struct{}), newArchiveMetrics(options.Metrics)
	shared.clusterID = findClusterID(directory, options.Owner)
	s := newStore(shared, lock)
	if options.Archive != nil {
		s.archive = newArchiveSource(shared, *options.Archive)
		s.archiver = newArchiver(s, options.Owner)
	}
	s.resolutions, s.fetchAnswer = newResolutionTable(directory), options.FetchAnswer
	s.oldUUIDs.isBuiltInBackground = options.IndexesOldUUIDs
	return s, nil
}

func openWithLimits(ctx context.Context, directory string, options Options, sizes limits) (*Store, error) {
	s, err := lockStore(ctx, directory, options, sizes)
	if err != nil {
		return nil, err
	}
	if err := s.openFiles(options.Owner, options.HasClusterMismatch); err != nil {
		s.cancel()
		return nil, errors.Join(fmt.Errorf("open store: %w", err), s.lock.Close())
	}
	s.metrics = newStoreMetrics(options.Metrics, s)
	s.background.Go(s.writeSnapshots)
	return s, nil
}

// openChain opens the snapshots, the blocks, and the files that say which blocks the store need not hold.
func (s *Store) openChain(owner Owner, hasClusterMismatch func(state []byte) bool) (err error) {
	if err := migrateStreams(s.directory, s.limits.chainSegmentSize, s.logger); err != nil {
		return err
	}
	if s.openedSnapshot, err = s.loadSnapshots(hasClusterMismatch); err != nil {
		return err
	}
	if s.blocks, err = openBlockStore(newChainTable(s.directory, s.limits.chainSegmentSize), s.limits.blockCacheBytes, s.clusterID, s.openedSnapshot); err != nil {
		return err
	}
	if err := s.openProgress(owner); err != nil {
		return err
	}
	return errors.Join(s.loadArchivedHeight(), s.openCatalog(owner))
}

// openFiles leaves no file open if it fails.
func (s *Store) openFiles(owner Owner, hasClusterMismatch func(state []byte) bool) (err error) {
	if err := s.openChain(owner, hasClusterMismatch); err != nil {
		return err
	}
	s.snapshotSize = s.openedSnapshot.edge.size
	if _, state := s.GetSnapshot(); state != nil {
		s.snapshotStateSize = len(state.Root)
	}
	s.openedSize = s.openedSnapshot.edge.size
	s.canonicalKeysBegin.Store(s.openedSnapshot.canonicalKeysBegin)
	s.version5Height.Store(s.openedSnapshot.version5Height)
	s.oldUUIDs.isRequired.Store(s.openedSnapshot.block.Version >= protocol.BlockVersion6)
	s.inventory.verifiedBlock = s.openedSnapshot.block
	if s.tree, err = openTree(filepath.Join(s.directory, "log"), s.limits.logSegmentSize, s.limits.cacheSlots, &s.openedSnapshot.edge); err != nil {
		return err
	}
	s.tree.head.Load().reader = s.logReader
	s.attachments = durable.NewTable(filepath.Join(s.directory, "attachments"), attachmentsFormat, SegmentSize)
	// An envelope that an earlier process has acknowledged can follow the last stored block.
	s.heldChunks = newHeldChunks(s.directory, s.limits.held, s.GetTimestampMS()+uint64(maxPinDuration.Milliseconds()))
	s.held = s.heldChunks
	s.identifyLogSegments(s.openedSnapshot.canonicalKeysBegin)
	s.openRetentionTables()
	s.prefetched = make(slotCache[[]byte], s.limits.cacheSlots/oldChunkDivisor+fanOut)
	if s.peers != nil {
		if err := s.openCorruption(); err != nil {
			return err
		}
	}
	return s.openMainIndex()
}

// openCatalog leaves it to the archiver to replace a corrupt file.
func (s *Store) openCatalog(owner Owner) error {
	corruption, err := s.catalog.loadCatalog(s.directory, owner)
	if corruption != nil {
		s.logger.Warn("discarding the local copy of the archive's catalog", "cause", corruption)
		s.discardedFiles = errors.Join(s.discardedFiles, corruption)
	}
	return err
}

// openCorruption resumes the repairs of the previous process.
func (s *Store) openCorruption() error {
	err := s.repairer.loadCorruption()
	s.needsIndexScrub = slices.Contains(s.repairer.corruption.listRanges(), dataRange{kind: indexRange})
	if !errors.Is(err, ErrCorrupt) {
		return err
	}
	s.logger.Warn("verifying all old blocks, because the list of the damaged ones is lost", "cause", err)
	if err := s.progress.saveProgress(func(p *progress) { p.addMissingBlocks(1, s.highestSnapshotHeight+1) }); err != nil {
		return err
	}
	return s.repairer.saveCorruption()
}

// Start returns once the store can append entries. It first fetches and indexes what it lacks
// of its snapshot's entries, unless it becomes a joiner, which does that in the background.
// It starts to scrub and to repair, and fetches old blocks once it has the entries.
func (s *Store) Start() error {
	if s.archiver != nil && s.peers != nil {
		s.background.Go(s.archiver.archiveRepeatedly)
		s.background.Go(s.archiver.scrubArchiveRepeatedly)
	}
	if err := s.startIndex(); err != nil {
		return err
	}
	listedSize, err := s.loadAttachmentList()
	if err != nil {
		return err
	}
	if listedSize == s.openedSnapshot.edge.size {
		s.attachmentList.isComplete.Store(true)
	}
	s.isStarted.Store(true)
	if s.oldUUIDs.isBuiltInBackground {
		s.background.Go(s.maintainOldUUIDIndex)
	}
	if s.peers != nil {
		s.background.Go(func() {
			// Without its catalog, the store takes the deleted chunks for lost, and would fetch them all.
			if s.catalog.current.Load().Sequence == 0 {
				s.waitForCatalog()
			}
			s.repairer.repairCorruption()
		})
		s.background.Go(s.repairer.saveCorruptionRepeatedly)
		s.background.Go(s.inventory.advanceInventoryRepeatedly)
		s.background.Go(s.scrubber.scrubRepeatedly)
		s.background.Go(s.scrubSnapshotsRepeatedly)
		s.background.Go(func() { s.runBackfill(listedSize) })
	}
	return nil
}

// runBackfill fetches what a snapshot has skipped. The entries come first, because a joiner
// depends on its peers until it has them. The attachment list covers listedSize entries.
func (s *Store) runBackfill(listedSize uint64) {
	err := s.backfillIndex(func() {
		s.background.Go(func() {
			s.waitForCatalog()
			_ = s.retryUntilDone("fetch old blocks", s.backfillBlocks)
		})
	})
	if err == nil && !s.attachmentList.isComplete.Load() {
		s.completeAttachmentList(listedSize)
	}
}

// Close finishes the pending snapshot and releases the directory. It does not
// sync blocks appended since. It returns the error that stopped the store, if any.
func (s *Store) Close() error {
	s.closeMutex.Lock()
	defer s.closeMutex.Unlock()
	if s.isClosed.Swap(true) {
		return nil
	}
	s.cancel()
	close(s.pendingSnapshot)
	s.background.Wait()
	s.catalog.closeCatalog()
	s.tree.hashMutex.Lock()
	defer s.tree.hashMutex.Unlock()
	if err := s.repairer.saveOfflineCorruption(); err != nil {
		s.logger.Warn("cannot schedule the repair of the damaged data", "error", err)
	}
	err := s.closeIndexes()
	for _, table := range append(s.listLogTables(), s.blocks.table, s.heldChunks.table, s.resolutions.table) {
		err = errors.Join(err, table.Close())
	}
	return errors.Join(err, s.Err(), s.lock.Close())
}
