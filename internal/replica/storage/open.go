package storage

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/replica/storage/idindex"
)

// derivedDirectory holds everything that can be rebuilt from the blocks.
const derivedDirectory = "derived"

// limits are the sizes of files and caches.
type limits struct {
	// segmentBytes is part of the stored format.
	segmentBytes     int64
	blockCacheBytes  int
	bundleCacheBytes int
	// cacheSlots is the capacity of the caches of older chunks and bundle records,
	// and the unit of those of subtiles.
	cacheSlots int
	ids        idindex.Limits
}

var defaultLimits = limits{
	segmentBytes:     1 << 30,
	blockCacheBytes:  16 << 20,
	bundleCacheBytes: 40 << 20,
	cacheSlots:       512,
	ids:              idindex.DefaultLimits,
}

// Open locks directory, creating it if necessary, and recovers the store. It
// cuts the block store back to its valid prefix, all of which is then durable,
// and resets the derived data to the last snapshot. If that snapshot or what it
// refers to is missing or damaged, Open verifies every block and starts with no
// entries. The caller replays the blocks above the snapshot's height.
//
// metrics may be nil.
func Open(directory string, logger *slog.Logger, metrics prometheus.Registerer) (*Store, error) {
	return openWithLimits(directory, logger, metrics, defaultLimits)
}

func openWithLimits(directory string, logger *slog.Logger, metrics prometheus.Registerer, sizes limits) (*Store, error) {
	if err := durable.CreateDirectory(filepath.Join(directory, derivedDirectory)); err != nil {
		return nil, fmt.Errorf("open store: %w", err)
	}
	lock, err := durable.LockDirectory(directory)
	if err != nil {
		return nil, fmt.Errorf("open store: %w", err)
	}
	s := &Store{directory: directory, logger: logger, lock: lock, failed: make(chan struct{}), pendingSnapshot: make(chan *snapshot, 1)}
	if err := s.recoverFiles(sizes); err != nil {
		return nil, errors.Join(fmt.Errorf("open store: %w", err), lock.Close())
	}
	s.metrics = newStoreMetrics(metrics, s)
	s.background.Go(s.writeSnapshots)
	return s, nil
}

func (s *Store) recoverFiles(sizes limits) error {
	body, err := durable.ReadDocument(s.getSnapshotPath(), snapshotFormat)
	hasSnapshot := !errors.Is(err, fs.ErrNotExist)
	if err == nil {
		var saved *snapshot
		if saved, err = parseSnapshot(body); err == nil {
			err = s.openFiles(saved, sizes)
		}
	}
	if !errors.Is(err, ErrCorrupt) {
		return err
	}
	if hasSnapshot {
		s.logger.Warn("discarding the snapshot and rebuilding derived data from the blocks", "cause", err)
	}
	// The snapshot goes first, so that a crash cannot leave it with other files
	// than those that it describes.
	if err := s.discardSnapshot(); err != nil {
		return err
	}
	if err := os.RemoveAll(filepath.Join(s.directory, derivedDirectory)); err != nil {
		return err
	}
	empty := &snapshot{edge: treeEdge{treeHead: emptyTreeHead}}
	rand.Read(empty.idKey[:])
	return s.openFiles(empty, sizes)
}

// openFiles opens all files at the given snapshot, or leaves none open.
func (s *Store) openFiles(saved *snapshot, sizes limits) (err error) {
	s.openedSnapshot, s.idKey, s.blocks, s.tree = saved, saved.idKey, new(blockStore), new(tree)
	derived := filepath.Join(s.directory, derivedDirectory)
	if err = s.blocks.openFiles(s.directory, sizes, saved.height, s.logger); err == nil {
		err = s.tree.openFiles(derived, sizes, &saved.edge)
	}
	if err == nil {
		s.ids, err = idindex.Open(filepath.Join(derived, "ids"), saved.idSequence, sizes.ids, func(err error) { _ = s.stopWrites(err) })
	}
	if err != nil {
		return errors.Join(err, s.closeStreams())
	}
	return nil
}

func (s *Store) closeStreams() (err error) {
	for _, stream := range append(s.tree.listStreams(), s.blocks.blocks, s.blocks.heights) {
		if stream != nil {
			err = errors.Join(err, stream.Close())
		}
	}
	return err
}

// Close finishes the pending snapshot and releases the directory. It does not
// sync blocks appended since. It returns the error that stopped the store, if any.
func (s *Store) Close() error {
	s.blockMutex.Lock()
	defer s.blockMutex.Unlock()
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.isClosed.Swap(true) {
		return nil
	}
	close(s.pendingSnapshot)
	s.background.Wait()
	err := errors.Join(s.ids.Close(), s.closeStreams(), s.Err())
	s.snapshotMutex.Lock()
	defer s.snapshotMutex.Unlock()
	err = errors.Join(err, s.lock.Close())
	s.lock = nil
	return err
}
