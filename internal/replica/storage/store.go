package storage

import (
	"context"
	"errors"
	"io"
	"math"
	"sync"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol/status"
	"github.com/purlane/custody/internal/replica/storage/idindex"
)

var (
	// ErrCorrupt reports stored data that is missing or corrupt. A store with peers
	// repairs it in the background.
	ErrCorrupt = durable.ErrCorrupt
	// ErrMessageUnavailable reports a block, or a message in it, that this party
	// has archived or has not fetched yet.
	ErrMessageUnavailable = errors.New("this party does not hold the message")
	// ErrUnavailable reports a record that is archived or not fetched yet, and that no
	// source within the reach of the read has supplied. It never means that the record does not exist.
	ErrUnavailable = errors.New("the record is unavailable")
	// ErrRepairInterrupted reports a lookup that BindRepairWaits has ended. The
	// store is intact, but the block that needed the lookup is only partly applied.
	ErrRepairInterrupted = errors.New("stopped waiting for a repair")
	// ErrOutOfRange reports a read of something that the store does not have yet.
	ErrOutOfRange = errors.New("out of range")
)

// Store is one party's data. One goroutine, the writer, appends and saves
// snapshots; the other methods are safe on any goroutine. Returned slices and
// blocks are shared with caches and must not be modified.
//
// The four embedded components hold the data, and supply most of the methods. Each
// knows only those above it. The store itself does what spans several of them.
type Store struct {
	*environment
	*chainStore
	*logStore
	*requestIndex
	*snapshotSet

	repairer  *repairer
	scrubber  *scrubber
	inventory *inventory
	// archiver is nil without an archive.
	archiver *archiver
	lock     io.Closer
	// checkpointMutex serializes SaveCheckpoint, whose calls share one temporary file.
	checkpointMutex sync.Mutex
	openingFetches  openingFetches

	// The remaining fields belong to the writer. pairs and leaves are the scratch space of appendEntries.
	pairs  []idindex.Pair
	leaves []leaf
	// snapshotSize is the tree size of the last snapshot, and snapshotStateSize the bytes of its state.
	snapshotSize      uint64
	snapshotStateSize int
	pendingSnapshot   chan pendingSnapshot
}

// newStore connects the components, whose files are not open yet.
func newStore(shared *environment, lock io.Closer) *Store {
	repairs := &repairer{environment: shared, corruption: newCorruptionSet()}
	chain := &chainStore{environment: shared, repairer: repairs}
	log := &logStore{environment: shared, repairer: repairs}
	log.logReader = log.newLogReader(shared.ctx, ReachLocal)
	index := &requestIndex{environment: shared, repairer: repairs, log: log, completed: make(chan struct{}), probePermits: make(chan struct{}, maxRunningProbes)}
	snapshots := &snapshotSet{environment: shared, repairer: repairs}
	repairs.units = map[rangeKind]repairable{logRange: log, blockRange: chain, indexRange: index, snapshotRange: snapshots}
	// The repairer has ignored a run that was reported during the read-back, and a search reports each only once.
	repairs.onFinished = func(target dataRange) {
		if target.kind == indexRange {
			index.checkIndexRuns()
		}
	}
	return &Store{
		environment: shared, chainStore: chain, logStore: log, requestIndex: index, snapshotSet: snapshots, repairer: repairs,
		scrubber: &scrubber{
			environment: shared, repairer: repairs, progress: &chain.progress,
			units: [scrubbedKindCount]verifiable{logRange: log, blockRange: chain, indexRange: index},
		},
		inventory: &inventory{
			environment: shared, repairer: repairs, chain: chain, log: log, index: index, snapshots: snapshots,
			warnings: rate.Sometimes{Interval: time.Minute},
		},
		lock: lock, pendingSnapshot: make(chan pendingSnapshot, 1),
	}
}

// BindRepairWaits makes every lookup that waits for a repair fail with
// ErrRepairInterrupted once ctx has ended, until the caller calls unbind.
func (s *Store) BindRepairWaits(ctx context.Context) (unbind func()) {
	s.repairer.repairWaitCtx.Store(&ctx)
	return func() { s.repairer.repairWaitCtx.Store(nil) }
}

// CheckFiles reports the corruption that no read of a block, an entry or a request ID
// reveals: files that Open had to discard, blocks that a corrupt one separates
// from the chain, and the remaining pages of the index.
func (s *Store) CheckFiles(ctx context.Context) error {
	if err := errors.Join(s.discardedFiles, s.ids.CheckOpenedFiles(), s.scrubPages(math.MaxInt)); err != nil {
		return err
	}
	cursor := s.blocks.table.NewCursor()
	defer cursor.Close()
	next := s.GetHeight() + 1
	for height := next; height < next+blocksPerRange; height++ {
		if _, err := cursor.Read(height); err == nil {
			// The store does not record how far it has synced, and damage can leave the same zeros as a lost write.
			return durable.NewCorruptError("the chain ends before block %d, although block %d is stored, because of damage or an unsynced write before a power loss", next, height)
		}
	}
	return s.checkIndexRead(s.ids.Scrub(ctx, skipThrottling))
}

func (s *Store) scrubSnapshotsRepeatedly() {
	for wait.SleepFor(s.ctx, s.limits.snapshotScrubInterval) == nil {
		_ = s.repairer.checkRead(dataRange{kind: snapshotRange}, errors.Join(s.scrubSnapshots(), s.scrubPages(pagesPerScrubStep)))
		_ = s.scrubProgress() // A failure has stopped the store.
	}
}

// CheckSummaries verifies the tags and the kept chunks, which a read from the archive does not need. It schedules their repair.
func (s *Store) CheckSummaries(ctx context.Context) error {
	for number := uint64(0); number*entriesPerRange < min(s.GetLeavingSize(), s.GetSize()) && ctx.Err() == nil; number++ {
		if err := s.repairer.checkRead(dataRange{logRange, number}, s.logStore.verifyRange(number, skipThrottling)); err != nil && !errors.Is(err, ErrCorrupt) {
			return err
		}
	}
	return ctx.Err()
}

// CheckCorruptRanges fails if any read has found local damage that is not repaired, even if the archive has then supplied the record.
func (s *Store) CheckCorruptRanges() error {
	if ranges := s.repairer.corruption.listRanges(); len(ranges) > 0 {
		return durable.NewCorruptError("%s cannot be read from the disk; damaged ranges: %d", ranges[0], len(ranges))
	}
	return nil
}

// GetCounters is GetStatus without IsComplete and Gap, and without its cost.
func (s *Store) GetCounters() status.Storage {
	var fileSystem unix.Statfs_t
	_ = unix.Statfs(s.directory, &fileSystem) // A failure reads as a full disk.
	begin, end := s.getMissingBlocks()
	var highestMissingHeight uint64
	if begin < end {
		highestMissingHeight = end - 1
	}
	return status.Storage{
		HighestMissingHeight: highestMissingHeight, Archive: s.getArchiveState(), ArchivedEntryCount: s.GetLeavingSize(),
		MissingBlockCount: end - begin, ArchivedHeight: s.getArchivedHeight(), CorruptRangeCount: s.repairer.corruption.countRanges(),
		IndexedEntryCount: s.ids.GetEnd(), IsJoiner: s.getLiveIndex() != s.ids,
		FreeBytes: fileSystem.Bavail * uint64(fileSystem.Bsize), CapacityBytes: fileSystem.Blocks * uint64(fileSystem.Bsize),
	}
}
