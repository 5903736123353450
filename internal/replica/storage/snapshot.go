package storage

import (
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"github.com/purlane/custody/internal/platform/durable"
)

var snapshotFormat = durable.Format{Magic: "CSTDSNAP", Version: 1}

// snapshot is the commit record of the derived files: they are valid exactly as
// far as it says, and not at all without it.
type snapshot struct {
	height uint64
	// idKey keys the fingerprints in the ID index.
	idKey [16]byte
	// idSequence is the number of insertions that the ID index holds durably.
	idSequence uint64
	edge       treeEdge
	state      []byte
}

func (s *Store) getSnapshotPath() string {
	return filepath.Join(s.directory, derivedDirectory, "snapshot")
}

func (s *snapshot) marshalFields() []byte {
	var builder cryptobyte.Builder
	builder.AddUint64(s.height)
	builder.AddBytes(s.idKey[:])
	builder.AddUint64(s.idSequence)
	builder.AddUint64(s.edge.size)
	builder.AddBytes(s.edge.root[:])
	builder.AddUint8(uint8(len(s.edge.chunks)))
	for _, data := range append(s.edge.tiles[:], s.edge.chunks...) {
		builder.AddUint24LengthPrefixed(func(field *cryptobyte.Builder) { field.AddBytes(data) })
	}
	builder.AddBytes(s.state)
	return builder.BytesOrPanic() // maxChunkSize fits in 24 bits.
}

func parseSnapshot(input cryptobyte.String) (*snapshot, error) {
	s := new(snapshot)
	var chunkCount uint8
	ok := input.ReadUint64(&s.height) && input.CopyBytes(s.idKey[:]) && input.ReadUint64(&s.idSequence) &&
		input.ReadUint64(&s.edge.size) && input.CopyBytes(s.edge.root[:]) && input.ReadUint8(&chunkCount)
	fields := make([][]byte, tileLevelCount+int(chunkCount))
	for i := range fields {
		ok = ok && input.ReadUint24LengthPrefixed((*cryptobyte.String)(&fields[i]))
	}
	if !ok || s.edge.size > maxTreeSize {
		return nil, durable.NewCorruptError("snapshot is malformed")
	}
	s.edge.tiles, s.edge.chunks, s.state = [tileLevelCount][]byte(fields), fields[tileLevelCount:], input
	return s, nil
}

// GetSnapshot returns the snapshot that Open found, or 0 and nil. The caller
// replays the blocks above height through AppendEntries.
func (s *Store) GetSnapshot() (height uint64, state []byte) {
	return s.openedSnapshot.height, s.openedSnapshot.state
}

// SaveSnapshot records that state and the current entries result from the
// blocks up to height. Only the writer may call it, between blocks. It retains
// state and returns without waiting for the disk; a later snapshot replaces one
// that has not been started. Failures are reported through Failed.
func (s *Store) SaveSnapshot(height uint64, state []byte) {
	_ = s.runWrite(&s.writeMutex, func() error {
		if top := s.GetHeight(); height > top {
			return fmt.Errorf("snapshot has height %d, expected at most %d", height, top)
		}
		sequence, err := s.ids.Freeze()
		if err != nil {
			return err
		}
		select {
		case <-s.pendingSnapshot:
		default:
		}
		s.pendingSnapshot <- &snapshot{height: height, idKey: s.idKey, idSequence: sequence, edge: s.tree.captureEdge(), state: state}
		return nil
	})
}

// writeSnapshots runs until Close has closed pendingSnapshot.
func (s *Store) writeSnapshots() {
	for pending := range s.pendingSnapshot {
		start := time.Now()
		if err := s.writeSnapshot(pending); err != nil {
			_ = s.stopWrites(fmt.Errorf("write snapshot at height %d: %w", pending.height, err))
			continue
		}
		s.metrics.snapshotSeconds.Observe(time.Since(start).Seconds())
	}
}

// writeSnapshot syncs everything that pending refers to and then replaces the
// snapshot file. A crash before the rename leaves the previous snapshot, and
// files that are longer than it says, which Open truncates.
func (s *Store) writeSnapshot(pending *snapshot) error {
	if _, err := s.syncBlocks(); err != nil {
		return err
	}
	err := s.ids.WaitDurable(pending.idSequence)
	for _, stream := range append(s.tree.listStreams(), s.blocks.heights) {
		err = errors.Join(err, stream.Sync())
	}
	if err != nil {
		return err
	}
	s.snapshotMutex.Lock()
	defer s.snapshotMutex.Unlock()
	if err := s.Err(); err != nil {
		return err
	}
	return durable.WriteDocument(s.getSnapshotPath(), snapshotFormat, pending.marshalFields())
}

// discardSnapshot makes the next Open verify every block and rebuild all
// derived data. After Open, the caller must hold snapshotMutex.
func (s *Store) discardSnapshot() error {
	if s.lock == nil {
		return nil // The directory may belong to another process by now.
	}
	return durable.RemoveFile(s.getSnapshotPath())
}
