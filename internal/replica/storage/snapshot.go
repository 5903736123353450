package storage

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/platform/paged"
	"github.com/purlane/custody/internal/protocol"
)

// The distance between snapshots bounds the replay at a restart. From block version 5 the
// StateSource decides it, and only SnapshotBlockInterval still applies.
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
	// state is nil before the first snapshot, and until a pending snapshot is written.
	state *paged.Snapshot
	// canonicalKeysBegin is the field of Store. The index cannot be built without it.
	// It is 0 before block version 5, and the snapshot then has no page files.
	canonicalKeysBegin uint64
	// version5Height is the field of Store.
	version5Height uint64
	// pageDigests lists the page files: those of edge, and then those of state. A parsed
	// snapshot has none of their content until attachPages.
	pageDigests []protocol.Digest
}

// pendingSnapshot is a snapshot whose state is not encoded yet.
type pendingSnapshot struct {
	*snapshot
	marshalState func() *paged.Snapshot
}

// listPages returns the pages that pageDigests names.
func (s *snapshot) listPages() []*paged.Page {
	if s.canonicalKeysBegin == 0 {
		return nil
	}
	return slices.Concat(s.edge.keyPages, s.state.Pages)
}

// attachPages takes the pages of a parsed snapshot from pages, which must have them all.
func (s *snapshot) attachPages(pages map[protocol.Digest]*paged.Page) {
	for i, digest := range s.pageDigests {
		if i < paged.CountPublicKeyPages(int(s.edge.keyCount)) {
			s.edge.keyPages = append(s.edge.keyPages, pages[digest])
		} else {
			s.state.Pages = append(s.state.Pages, pages[digest])
		}
	}
}

func (s *snapshot) marshalFields() []byte {
	var builder cryptobyte.Builder
	if s.canonicalKeysBegin != 0 {
		builder.AddBytes([]byte(version5Prefix))
		builder.AddUint64(s.canonicalKeysBegin)
		builder.AddUint64(s.version5Height)
	}
	var encodedBlock []byte
	if s.block.Height > 0 {
		encodedBlock = s.block.Marshal()
	}
	addFields(&builder, encodedBlock)
	builder.AddUint64(s.edge.size)
	builder.AddUint32(s.edge.keyCount)
	if s.canonicalKeysBegin == 0 {
		builder.AddBytes(paged.Join(s.edge.keyPages))
	} else {
		builder.AddUint32(uint32(len(s.pageDigests)))
		for _, digest := range s.pageDigests {
			builder.AddBytes(digest[:])
		}
	}
	addFields(&builder, s.edge.records[:]...)
	if s.state != nil {
		builder.AddBytes(s.state.Root)
	}
	return builder.BytesOrPanic() // maxChunkSize fits in 24 bits.
}

func parseSnapshot(input cryptobyte.String) (s *snapshot, err error) {
	s = &snapshot{block: new(protocol.Block)}
	var encodedBlock cryptobyte.String
	input, isVersion5 := bytes.CutPrefix(input, []byte(version5Prefix))
	ok := !isVersion5 || input.ReadUint64(&s.canonicalKeysBegin) && s.canonicalKeysBegin != 0 && input.ReadUint64(&s.version5Height)
	ok = ok && input.ReadUint24LengthPrefixed(&encodedBlock) && input.ReadUint64(&s.edge.size) && input.ReadUint32(&s.edge.keyCount)
	if isVersion5 {
		ok = ok && s.readPageDigests(&input)
	} else {
		var publicKeys []byte
		ok = ok && input.ReadBytes(&publicKeys, 32*int(s.edge.keyCount))
		s.edge.keyPages = paged.Split(publicKeys)
	}
	for level := range s.edge.records {
		ok = ok && input.ReadUint24LengthPrefixed((*cryptobyte.String)(&s.edge.records[level]))
	}
	if !ok || s.edge.size > maxTreeSize || s.canonicalKeysBegin > s.edge.size {
		return nil, durable.NewCorruptError("snapshot is malformed")
	}
	s.state = &paged.Snapshot{Root: input}
	if len(encodedBlock) > 0 {
		s.block, err = protocol.ParseBlock(encodedBlock)
	}
	return s, err
}

func (s *snapshot) readPageDigests(input *cryptobyte.String) bool {
	var pageCount uint32
	ok := input.ReadUint32(&pageCount) && int(pageCount) >= paged.CountPublicKeyPages(int(s.edge.keyCount))
	for ; ok && pageCount > 0; pageCount-- {
		var digest protocol.Digest
		ok = input.CopyBytes(digest[:])
		s.pageDigests = append(s.pageDigests, digest)
	}
	return ok
}

// ListPageDigests returns the pages that InstallSnapshot needs with the encoding of a snapshot.
func ListPageDigests(encoded []byte) ([]protocol.Digest, error) {
	parsed, err := parseSnapshot(encoded)
	if err != nil {
		return nil, err
	}
	return parsed.pageDigests, nil
}

// GetSnapshot returns the snapshot that Open found, or 0 and nil. The caller replays the
// blocks above height through AppendEntries. Once a later snapshot is written, state is nil.
func (s *snapshotSet) GetSnapshot() (height uint64, state *paged.Snapshot) {
	return s.openedSnapshot.block.Height, s.openedState.Load()
}

// StateSource is the state that results from the appended blocks.
type StateSource interface {
	// IsSnapshotDue reports whether a snapshot follows the latest block, if that has version 5 or later.
	IsSnapshotDue() bool
	// CaptureSnapshot returns a function that encodes the present state, later and on another goroutine.
	CaptureSnapshot() func() *paged.Snapshot
}

// SaveSnapshotIfDue saves a snapshot at heights that are the same for all
// parties. The writer calls it after every block.
func (s *Store) SaveSnapshotIfDue(height uint64, source StateSource) {
	if s.canonicalKeysBegin.Load() != 0 {
		if source.IsSnapshotDue() {
			s.queueSnapshot(height, source.CaptureSnapshot())
		}
		return
	}
	entryInterval := uint64(snapshotEntryInterval)
	if s.snapshotStateSize > largeStateSize {
		entryInterval *= 2
	}
	if height%SnapshotBlockInterval == 0 || s.GetSize()/entryInterval != s.snapshotSize/entryInterval {
		s.SaveSnapshot(height, source.CaptureSnapshot()())
	}
}

// SaveSnapshot records that state, which may be nil, and the current entries result
// from the blocks up to height. Only the writer may call it, between blocks. It retains
// state and returns without waiting for the disk; a later snapshot replaces one
// that has not been started. Failures are reported through Failed.
func (s *Store) SaveSnapshot(height uint64, state *paged.Snapshot) {
	if state == nil {
		state = new(paged.Snapshot)
	}
	s.snapshotStateSize = len(state.Root)
	s.queueSnapshot(height, func() *paged.Snapshot { return state })
}

func (s *Store) queueSnapshot(height uint64, marshalState func() *paged.Snapshot) {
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
		s.snapshotSize = s.GetSize()
		captured := &snapshot{block: header.Block, edge: s.tree.captureEdge(), canonicalKeysBegin: s.canonicalKeysBegin.Load(), version5Height: s.version5Height.Load()}
		s.pendingSnapshot <- pendingSnapshot{captured, marshalState}
		return nil
	})
}

// writeSnapshots runs until Close has closed pendingSnapshot.
func (s *Store) writeSnapshots() {
	for pending := range s.pendingSnapshot {
		start := time.Now()
		pending.state = pending.marshalState()
		if err := s.writeSnapshot(pending.snapshot); err != nil {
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
	if pending.canonicalKeysBegin == 0 && len(pending.state.Pages) > 0 {
		return fmt.Errorf("the state has %d pages, expected none before block version 5", len(pending.state.Pages))
	}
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
