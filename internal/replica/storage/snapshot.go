package storage

import (
	"bytes"
	"fmt"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/protocol"
)

// The distance between snapshots bounds the replay at a restart.
const (
	snapshotEntryInterval = 1 << 15
	SnapshotBlockInterval = 1 << 12
	// A state above largeStateSize, that of about 20,000 keys, doubles snapshotEntryInterval,
	// because each snapshot encodes and writes all of it.
	largeStateSize = 4 << 20
)

// version5Prefix starts the encoding of a snapshot under the rules of block version 5. An
// earlier encoding starts with the size of its block, which is below 0xff0000.
const version5Prefix = "\xff\x05"

// snapshot is the result of the chain up to block. Its encoding is the same at
// all parties. It authenticates the earlier blocks through block, and the
// entries, salts and attachments through edge.
type snapshot struct {
	block *protocol.Block
	edge  treeEdge
	state []byte
	// canonicalKeysBegin is the field of Store. The index cannot be built without it.
	canonicalKeysBegin uint64
}

func (s *snapshot) marshalFields() []byte {
	var builder cryptobyte.Builder
	if s.canonicalKeysBegin != 0 {
		builder.AddBytes([]byte(version5Prefix))
		builder.AddUint64(s.canonicalKeysBegin)
	}
	var encodedBlock []byte
	if s.block.Height > 0 {
		encodedBlock = s.block.Marshal()
	}
	addFields(&builder, encodedBlock)
	builder.AddUint64(s.edge.size)
	builder.AddUint32(uint32(len(s.edge.publicKeys)))
	for _, publicKey := range s.edge.publicKeys {
		builder.AddBytes(publicKey[:])
	}
	addFields(&builder, s.edge.records[:]...)
	builder.AddBytes(s.state)
	return builder.BytesOrPanic() // maxChunkSize fits in 24 bits.
}

func parseSnapshot(input cryptobyte.String) (s *snapshot, err error) {
	s = &snapshot{block: new(protocol.Block)}
	var encodedBlock cryptobyte.String
	var keyCount uint32
	input, isVersion5 := bytes.CutPrefix(input, []byte(version5Prefix))
	ok := !isVersion5 || input.ReadUint64(&s.canonicalKeysBegin) && s.canonicalKeysBegin != 0
	ok = ok && input.ReadUint24LengthPrefixed(&encodedBlock) && input.ReadUint64(&s.edge.size) && input.ReadUint32(&keyCount)
	for ; ok && keyCount > 0; keyCount-- {
		var publicKey [32]byte
		ok = input.CopyBytes(publicKey[:])
		s.edge.publicKeys = append(s.edge.publicKeys, publicKey)
	}
	for level := range s.edge.records {
		ok = ok && input.ReadUint24LengthPrefixed((*cryptobyte.String)(&s.edge.records[level]))
	}
	if !ok || s.edge.size > maxTreeSize || s.canonicalKeysBegin > s.edge.size {
		return nil, durable.NewCorruptError("snapshot is malformed")
	}
	s.state = input
	if len(encodedBlock) > 0 {
		s.block, err = protocol.ParseBlock(encodedBlock)
	}
	return s, err
}

// GetSnapshot returns the snapshot that Open found, or 0 and nil. The caller
// replays the blocks above height through AppendEntries.
func (s *snapshotSet) GetSnapshot() (height uint64, state []byte) {
	return s.openedSnapshot.block.Height, s.openedSnapshot.state
}

// SaveSnapshotIfDue calls SaveSnapshot at heights that are the same for all
// parties. The writer calls it after every block.
func (s *Store) SaveSnapshotIfDue(height uint64, marshalState func() []byte) {
	entryInterval := uint64(snapshotEntryInterval)
	if s.snapshotStateSize > largeStateSize {
		entryInterval *= 2
	}
	if height%SnapshotBlockInterval == 0 || s.GetSize()/entryInterval != s.snapshotSize/entryInterval {
		s.SaveSnapshot(height, marshalState())
	}
}

// SaveSnapshot records that state and the current entries result from the
// blocks up to height. Only the writer may call it, between blocks. It retains
// state and returns without waiting for the disk; a later snapshot replaces one
// that has not been started. Failures are reported through Failed.
func (s *Store) SaveSnapshot(height uint64, state []byte) {
	_ = s.runWrite(func() (err error) {
		header := protocol.FinalizedBlock{Block: new(protocol.Block)}
		if height > 0 {
			if header, err = s.blocks.readHeader(height); err != nil {
				return fmt.Errorf("save snapshot: %w", err)
			}
		}
		if _, err := s.extendTree(s.GetSize()); err != nil {
			return err
		}
		if err := s.freezeIndex(); err != nil {
			return err
		}
		select {
		case <-s.pendingSnapshot:
		default:
		}
		s.snapshotSize, s.snapshotStateSize = s.GetSize(), len(state)
		s.pendingSnapshot <- &snapshot{header.Block, s.tree.captureEdge(), state, s.canonicalKeysBegin.Load()}
		return nil
	})
}

// writeSnapshots runs until Close has closed pendingSnapshot.
func (s *Store) writeSnapshots() {
	for pending := range s.pendingSnapshot {
		start := time.Now()
		if err := s.writeSnapshot(pending); err != nil {
			_ = s.stopWrites(fmt.Errorf("write snapshot at height %d: %w", pending.block.Height, err))
			continue
		}
		s.metrics.snapshotSeconds.Observe(time.Since(start).Seconds())
	}
}

// writeSnapshot syncs everything that pending refers to and then adds its file.
// A crash before that leaves records beyond the last snapshot, which the replay
// writes again.
func (s *Store) writeSnapshot(pending *snapshot) error {
	waitForIndex := func() error { return s.waitForDurableIndex(pending.edge.size) }
	for _, step := range []func() error{s.blocks.table.Sync, s.syncLog, waitForIndex, s.Err} {
		if err := step(); err != nil {
			return err
		}
	}
	if err := s.addSnapshotFile(pending); err != nil {
		return err
	}
	if err := s.heldChunks.evictSegments(pending.block.TimestampMS); err != nil {
		return err
	}
	return s.saveAttachmentList(pending.edge.size)
}
