// Package storage keeps a replica's finalized blocks, its log with the salts and
// attachments of the entries, the request ID index and snapshots. It verifies
// them in the background and restores what is missing or damaged from peers.
// docs/design/storage.md describes the files and their recovery.
package storage

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/storage/idindex"
)

var (
	// ErrCorrupt reports stored data that is missing or damaged. A store with peers
	// repairs it in the background.
	ErrCorrupt = durable.ErrCorrupt
	// ErrMessageUnavailable reports a block, or a message in it, that this party
	// has archived or has not fetched yet.
	ErrMessageUnavailable = errors.New("this party does not hold the message")
	// ErrRepairInterrupted reports a lookup that BindRepairWaits has ended. The
	// store is intact, but the block that needed the lookup is only partly applied.
	ErrRepairInterrupted = errors.New("stopped waiting for a repair")
	// ErrOutOfRange reports a read of something that the store does not have yet.
	ErrOutOfRange = errors.New("out of range")
)

// Store is one party's data. One goroutine, the writer, appends and saves
// snapshots; the other methods are safe on any goroutine. Returned slices and
// blocks are shared with caches and must not be modified.
type Store struct {
	directory      string
	logger         *slog.Logger
	metrics        storeMetrics
	openedSnapshot *snapshot
	lock           io.Closer
	// peers is nil for a store that is opened offline.
	peers Peers
	// highestSnapshotHeight is that of openedSnapshot, or of a later snapshot that the start could not read.
	highestSnapshotHeight uint64

	blocks       *blockStore
	tree         *tree
	attachments  *durable.Table
	ids          *idindex.Index
	probePermits chan struct{}
	damage       *damageSet
	progress     progressFile
	inventory    segmentInventory
	// attachmentList tells the inventory which records attachments must hold.
	attachmentList attachmentList
	// needsIndexScrub is set while only the previous process knew which run of the index is
	// damaged. After Open it belongs to the repair of the index.
	needsIndexScrub bool
	// canonicalKeysBegin is the index after the rules entry of block version 5, or 0 while there is none.
	// The writer sets it before that entry is readable, and each later snapshot holds it.
	canonicalKeysBegin atomic.Uint64
	// archivedHeight is the value that was last read from its file.
	archivedHeight atomic.Uint64

	// The mutexes exclude Close during a write of blocks, of entries and of the tree,
	// which may run concurrently. writeMutex guards pairs, and precedes treeMutex.
	blockMutex sync.Mutex
	writeMutex sync.Mutex
	treeMutex  sync.Mutex
	pairs      []idindex.Pair
	isClosed   atomic.Bool
	// checkpointMutex excludes Close during SaveCheckpoint.
	checkpointMutex sync.Mutex

	// snapshotSize is the tree size of the last snapshot, and snapshotStateSize the bytes
	// of its state. They belong to the writer.
	snapshotSize      uint64
	snapshotStateSize int
	pendingSnapshot   chan *snapshot
	// snapshots lists the snapshot files, oldest first.
	snapshots atomic.Pointer[[]SnapshotInfo]
	// snapshotMutex serializes changes of those files, and guards lastSnapshot,
	// from which the newest is written again if it is damaged.
	snapshotMutex sync.Mutex
	lastSnapshot  *snapshot
	// discardedFiles describes the damaged files that Open and Start found.
	discardedFiles error

	// ctx ends the background work, and the waits for a repair.
	ctx        context.Context
	cancel     context.CancelFunc
	background sync.WaitGroup
	// repairWaitCtx, unless nil, also ends the waits for a repair.
	repairWaitCtx atomic.Pointer[context.Context]

	stopOnce sync.Once
	failed   chan struct{}
	failure  error // set before failed is closed
}

// GetFailed returns a channel that is closed once the store has stopped: after a
// failed write or fsync. Every write fails from then on.
func (s *Store) GetFailed() <-chan struct{} { return s.failed }

// Err returns the cause of the stop, or nil while the store is running.
func (s *Store) Err() error {
	select {
	case <-s.failed:
		return s.failure
	default:
		return nil
	}
}

// stopWrites refuses all further writes and returns the first cause.
func (s *Store) stopWrites(cause error) error {
	s.stopOnce.Do(func() {
		s.logger.Error("storage stopped", "cause", cause)
		s.failure = fmt.Errorf("storage stopped: %w", cause)
		close(s.failed)
		s.cancel()
	})
	return s.failure
}

// checkWrite stops the store unless err is nil.
func (s *Store) checkWrite(err error) error {
	if err != nil {
		return s.stopWrites(err)
	}
	return nil
}

func (s *Store) checkWritable() error {
	if s.isClosed.Load() {
		return fmt.Errorf("write to store %s: %w", s.directory, os.ErrClosed)
	}
	return s.Err()
}

// runWrite calls write under mutex unless the store has stopped, and stops it on any error.
func (s *Store) runWrite(mutex *sync.Mutex, write func() error) error {
	mutex.Lock()
	defer mutex.Unlock()
	if err := s.checkWritable(); err != nil {
		return err
	}
	return s.checkWrite(write())
}

// AppendBlock writes the next block and the frames of its envelopes, which it
// retains. The block is readable at once and durable after SyncBlocks. One goroutine calls
// it, which need not be the one that appends the entries of earlier blocks.
func (s *Store) AppendBlock(block protocol.FinalizedBlock, frames [][]byte) error {
	return s.runWrite(&s.blockMutex, func() error {
		if err := s.blocks.appendBlock(block, frames); err != nil {
			return fmt.Errorf("append block %d: %w", block.Block.Height, err)
		}
		return nil
	})
}

// SyncBlocks makes the blocks appended so far durable and returns the height of
// the last one. It does not delay the writer.
func (s *Store) SyncBlocks() (durableHeight uint64, err error) {
	if err := s.checkWritable(); err != nil {
		return 0, err
	}
	start, height := time.Now(), s.GetHeight()
	if err := s.blocks.table.Sync(); err != nil {
		return 0, s.stopWrites(fmt.Errorf("sync blocks up to height %d: %w", height, err))
	}
	s.metrics.syncSeconds.Observe(time.Since(start).Seconds())
	return height, nil
}

// GetHeight returns the height of the last appended block, or 0.
func (s *Store) GetHeight() uint64 { return s.blocks.getHeight() }

// GetTimestampMS returns the time of the last appended block, or 0.
func (s *Store) GetTimestampMS() uint64 { return s.blocks.last.Load().Block.TimestampMS }

// ReadHeader returns a block and its certificate without decoding its envelopes.
func (s *Store) ReadHeader(height uint64) (protocol.FinalizedBlock, error) {
	header, err := s.blocks.readHeader(height)
	return header, s.checkBlockRead(height, err)
}
