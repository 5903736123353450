package storage

import (
	"bytes"
	"fmt"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/replica/storage/idindex"
	"github.com/purlane/custody/receipt"
)

// Entry is a log entry to append.
type Entry struct {
	Data []byte
	// RequestID is the request ID inside Data for a request or cancellation, and empty otherwise.
	RequestID []byte
	// The attachment is a private range of the entry's envelope. Length 0 means none.
	AttachmentOffset, AttachmentLength int
}

// Record is a stored entry and its attachment, if it has one.
type Record struct {
	Entry, Attachment []byte
}

// AppendEntries appends entries that result from one envelope of a stored
// block. They are readable at once. It copies what it keeps, and uses height and
// envelopePosition only if an entry has an attachment.
func (s *Store) AppendEntries(height uint64, envelopePosition int, entries []Entry) error {
	return s.runWrite(&s.writeMutex, func() error {
		if err := s.appendEntries(height, envelopePosition, entries); err != nil {
			return fmt.Errorf("append entries of envelope %d of block %d: %w", envelopePosition, height, err)
		}
		return nil
	})
}

func (s *Store) appendEntries(height uint64, envelopePosition int, entries []Entry) error {
	if len(entries) == 0 {
		return nil
	}
	byteCount, hasAttachment := 0, false
	for i := range entries {
		byteCount += len(entries[i].Data)
		hasAttachment = hasAttachment || entries[i].AttachmentLength != 0
	}
	var envelope cachedEnvelope
	if hasAttachment {
		block, err := s.blocks.readBlock(height)
		if err != nil {
			return err
		}
		if envelope.data, err = s.blocks.readEnvelope(block, envelopePosition); err != nil {
			return err
		}
		envelope.offset = block.offsets[envelopePosition]
	}

	copies, firstIndex := make([]byte, 0, byteCount), s.GetSize()
	s.leaves, s.pairs = s.leaves[:0], s.pairs[:0]
	for i := range entries {
		entry := &entries[i]
		if len(entry.Data) == 0 || len(entry.Data) > MaxEntrySize {
			return fmt.Errorf("entry %d has %d bytes, expected 1 to %d", i, len(entry.Data), MaxEntrySize)
		}
		if id := receipt.ParseRequestID(entry.Data); !bytes.Equal(id, entry.RequestID) {
			return fmt.Errorf("entry %d contains request ID %q, but RequestID is %q", i, id, entry.RequestID)
		}
		attachment, err := locateAttachment(envelope, entry.AttachmentOffset, entry.AttachmentLength)
		if err != nil {
			return fmt.Errorf("entry %d: %w", i, err)
		}
		start := len(copies)
		copies = append(copies, entry.Data...)
		s.leaves = append(s.leaves, leaf{data: copies[start:len(copies):len(copies)], attachment: attachment})
		if len(entry.RequestID) > 0 {
			s.pairs = append(s.pairs, idindex.Pair{Fingerprint: s.computeFingerprint(entry.RequestID), Index: firstIndex + uint64(i)})
		}
	}
	// The index goes first, so that every readable entry can be found by its ID.
	if err := s.ids.Insert(s.pairs); err != nil {
		return err
	}
	defer clear(s.leaves)
	return s.tree.appendLeaves(s.leaves)
}

func locateAttachment(envelope cachedEnvelope, offset, length int) (locator, error) {
	if length == 0 {
		return locator{}, nil
	}
	if offset < 0 || length < 0 || length > len(envelope.data)-offset {
		return locator{}, fmt.Errorf("attachment of %d bytes at offset %d is outside its envelope of %d bytes", length, offset, len(envelope.data))
	}
	checksum := durable.ComputeChecksum(0, envelope.data[offset:offset+length])
	return locator{offset: envelope.offset + int64(offset), length: uint32(length), checksum: checksum}, nil
}

// GetSize returns the number of entries.
func (s *Store) GetSize() uint64 { return s.tree.head.Load().size }

// GetTreeHead returns the number of entries and their RFC 6962 root hash.
func (s *Store) GetTreeHead() (size uint64, root [32]byte) {
	head := s.tree.head.Load()
	return head.size, head.root
}

// ReadEntry returns the entry at index.
func (s *Store) ReadEntry(index uint64) ([]byte, error) {
	found, err := s.tree.readLeaf(index)
	if err != nil {
		return nil, s.checkRead(err)
	}
	return found.data, nil
}

// ReadRecords returns the entries at indexes with their attachments. A recent
// record comes from memory, and an older one costs at most three small reads.
func (s *Store) ReadRecords(indexes []uint64) ([]Record, error) {
	records := make([]Record, len(indexes))
	var envelope cachedEnvelope // Consecutive entries usually share one.
	for i, index := range indexes {
		found, err := s.tree.readLeaf(index)
		if err != nil {
			return nil, s.checkRead(err)
		}
		records[i].Entry = found.data
		if found.attachment.length == 0 {
			continue
		}
		attachment := envelope.getRange(found.attachment)
		if attachment == nil {
			envelope = s.blocks.cache.findEnvelope(found.attachment.offset)
			attachment = envelope.getRange(found.attachment)
		}
		if attachment == nil {
			if attachment, err = s.blocks.readRange(found.attachment); err != nil {
				return nil, s.checkRead(fmt.Errorf("attachment of entry %d: %w", index, err))
			}
		}
		records[i].Attachment = attachment
	}
	return records, nil
}

// SaltedEntry is a stored entry and, if it is a request, its salt.
type SaltedEntry struct {
	Entry, Salt []byte
}

// ReadSaltedEntries returns the entries at indexes with their salts. It needs no message.
func (s *Store) ReadSaltedEntries(indexes []uint64) ([]SaltedEntry, error) {
	records, err := s.ReadRecords(indexes)
	entries := make([]SaltedEntry, len(records))
	for i, record := range records {
		if entries[i].Entry = record.Entry; record.Entry[0] == receipt.TypeRequest {
			entries[i].Salt = record.Attachment[:min(len(record.Attachment), receipt.SaltSize)]
		}
	}
	return entries, err
}

// ReadSubtreeHash returns the RFC 6962 hash of the entries [begin, end), which
// must be a node of the tree of some size up to GetSize.
func (s *Store) ReadSubtreeHash(begin, end uint64) ([32]byte, error) {
	hash, err := s.tree.readSubtreeHash(begin, end)
	return hash, s.checkRead(err)
}
