// Package storage keeps a replica's finalized blocks, which are the source of
// truth, and the data derived from them: log entries, the Merkle tree and the
// request ID index. docs/design/storage.md describes the files and their recovery.
package storage

import (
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
	// ErrCorrupt reports stored data that is missing or damaged. It stops the
	// store, and the next Open repairs it.
	ErrCorrupt = durable.ErrCorrupt
	// ErrMessageUnavailable reports a block, or a message in it, that this party
	// has archived or has not fetched yet.
	ErrMessageUnavailable = errors.New("this party does not hold the message")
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

	blocks *blockStore
	tree   *tree
	ids    fingerprintIndex
	idKey  [16]byte

	// blockMutex and writeMutex exclude Close during a write of blocks and of
	// derived data, which may run concurrently. writeMutex guards the scratch slices.
	blockMutex sync.Mutex
	writeMutex sync.Mutex
	leaves     []leaf
	pairs      []idindex.Pair
	isClosed   atomic.Bool
	// syncMutex ensures that the caller of a failed fsync stops the store before
	// another caller retries it, which could succeed with the data lost.
	syncMutex sync.Mutex

	pendingSnapshot chan *snapshot
	background      sync.WaitGroup
	// snapshotMutex guards the snapshot file and lock, which is nil after Close.
	snapshotMutex sync.Mutex
	lock          io.Closer

	stopOnce sync.Once
	failed   chan struct{}
	failure  error // set before failed is closed
}

// Failed returns a channel that is closed once the store has stopped: after a
// failed write or fsync, or on finding corruption. Every write fails from then on.
func (s *Store) Failed() <-chan struct{} { return s.failed }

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
	if errors.Is(cause, ErrCorrupt) {
		// The snapshot is removed before Failed lets the process exit, and the
		// mutex keeps a new one from being written until the store has stopped.
		s.snapshotMutex.Lock()
		defer s.snapshotMutex.Unlock()
		if err := s.discardSnapshot(); err != nil {
			s.logger.Error("cannot discard the snapshot of a corrupt store", "cause", err)
		}
	}
	s.stopOnce.Do(func() {
		s.logger.Error("storage stopped", "cause", cause)
		s.failure = fmt.Errorf("storage stopped: %w", cause)
		close(s.failed)
	})
	return s.failure
}

// checkRead stops the store if err reports corruption, and returns err.
func (s *Store) checkRead(err error) error {
	if err != nil && errors.Is(err, ErrCorrupt) {
		_ = s.stopWrites(err)
	}
	return err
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
	if err := write(); err != nil {
		return s.stopWrites(err)
	}
	return nil
}

// AppendBlock writes the next block and its envelopes, which it retains. The
// block is readable at once and durable after SyncBlocks. One goroutine calls
// it, which need not be the one that appends the entries of earlier blocks.
func (s *Store) AppendBlock(block protocol.FinalizedBlock, envelopes [][]byte) error {
	return s.runWrite(&s.blockMutex, func() error {
		if err := s.blocks.appendBlock(block, envelopes); err != nil {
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
	return s.syncBlocks()
}

func (s *Store) syncBlocks() (uint64, error) {
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	if err := s.Err(); err != nil {
		return 0, err
	}
	start, height := time.Now(), s.GetHeight()
	if err := s.blocks.blocks.Sync(); err != nil {
		return 0, s.stopWrites(fmt.Errorf("sync blocks up to height %d: %w", height, err))
	}
	s.metrics.syncSeconds.Observe(time.Since(start).Seconds())
	return height, nil
}

// GetHeight returns the height of the last appended block, or 0.
func (s *Store) GetHeight() uint64 { return s.blocks.height.Load() }

// ReadHeader returns a block and its certificate without reading its envelopes.
func (s *Store) ReadHeader(height uint64) (protocol.FinalizedBlock, error) {
	block, err := s.blocks.readBlock(height)
	if err != nil {
		return protocol.FinalizedBlock{}, s.checkRead(err)
	}
	return block.FinalizedBlock, nil
}

// ReadEnvelope returns one envelope of a block.
func (s *Store) ReadEnvelope(height uint64, position int) ([]byte, error) {
	block, err := s.blocks.readBlock(height)
	if err != nil {
		return nil, s.checkRead(err)
	}
	envelope, err := s.blocks.readEnvelope(block, position)
	return envelope, s.checkRead(err)
}

// ReadBlock returns a block, its certificate and all its envelopes.
func (s *Store) ReadBlock(height uint64) (protocol.FinalizedBlock, [][]byte, error) {
	block, err := s.blocks.readBlock(height)
	if err != nil {
		return protocol.FinalizedBlock{}, nil, s.checkRead(err)
	}
	envelopes, err := s.blocks.readEnvelopes(block)
	return block.FinalizedBlock, envelopes, s.checkRead(err)
}
