package storage

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/storage/idindex"
	"github.com/purlane/custody/receipt"
)

var attachmentsFormat = durable.Format{Magic: "CSTDATCH", Version: 1}

// Entry is a log entry to append.
type Entry struct {
	Data []byte
	// RequestID is the request ID inside Data for a request or cancellation, and empty otherwise.
	RequestID []byte
	// Attachment is the private range of the entry's envelope that starts at
	// AttachmentOffset, or is empty. That of a request is its salt and message.
	Attachment       []byte
	AttachmentOffset int
	// KeyNumber is, for a request, the number of activation entries up to and including that of its key.
	// With 0 the store keeps all 32 bytes of the public key. It must be the same at all parties.
	KeyNumber uint32
	// Probe, unless nil, has RequestID at ProbePosition. It spares the writer the hash of that ID.
	Probe         *Probe
	ProbePosition int
}

// Record is a stored entry and its attachment, if it has one.
type Record struct {
	Entry, Attachment []byte
}

// AppendEntries appends entries that result from one envelope of a stored
// block. It copies what it keeps, and uses height and envelopePosition only if an
// entry has an attachment. The entries are readable at once, but it leaves hashing
// and writing them to the first read that needs them.
func (s *Store) AppendEntries(height uint64, envelopePosition int, entries []Entry) error {
	return s.runWrite(func() error {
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
	s.insertMutex.Lock()
	defer s.insertMutex.Unlock()
	live, byteCount := s.getLiveIndex(), 0
	for i := range entries {
		byteCount += len(entries[i].Data) + receipt.SaltSize
	}
	copies, firstIndex := make([]byte, 0, byteCount), s.GetSize()
	copyBytes := func(data []byte) []byte {
		copies = append(copies, data...)
		return slices.Clip(copies[len(copies)-len(data):])
	}
	s.leaves = slices.Grow(s.leaves[:0], len(entries))
	leaves := s.leaves[:len(entries)]
	defer clear(leaves)
	s.pairs = s.pairs[:0]
	for i := range entries {
		entry, value, index := &entries[i], &leaves[i], firstIndex+uint64(i)
		if len(entry.Data) == 0 || len(entry.Data) > MaxEntrySize {
			return fmt.Errorf("entry %d has %d bytes, expected 1 to %d", i, len(entry.Data), MaxEntrySize)
		}
		if id := receipt.ParseRequestID(entry.Data); !bytes.Equal(id, entry.RequestID) {
			return fmt.Errorf("entry %d contains request ID %q, but RequestID is %q", i, id, entry.RequestID)
		}
		value.data, value.keyNumber = copyBytes(entry.Data), entry.KeyNumber
		if length := len(entry.Attachment); length > 0 && value.isRequest() {
			value.secret = copyBytes(entry.Attachment[:min(length, receipt.SaltSize)])
			value.opening = locator{height, uint32(envelopePosition), uint32(entry.AttachmentOffset), uint32(length)}
		} else if length > 0 {
			digest := sha256.Sum256(entry.Attachment)
			value.secret = digest[:]
			if err := s.attachments.Put(index, entry.Attachment); err != nil {
				return err
			}
		}
		if len(entry.RequestID) > 0 {
			s.pairs = append(s.pairs, idindex.Pair{Index: index})
		} else if startsRules(entry.Data, protocol.BlockVersion5) {
			s.version5Height.CompareAndSwap(0, height)
			s.canonicalKeysBegin.CompareAndSwap(0, index+1)
			s.identifyLogSegments(s.canonicalKeysBegin.Load())
			s.oldUUIDs.isRequired.Store(startsRules(entry.Data, protocol.BlockVersion6))
		}
	}
	s.setFingerprints(live, firstIndex, entries)
	// The index goes first, so that every readable entry can be found by its ID.
	if err := live.Insert(s.pairs, firstIndex+uint64(len(entries))); err != nil {
		return err
	}
	s.tree.queueLeaves(leaves)
	for i := range leaves {
		if leaves[i].hasSeparateAttachment() {
			s.attachmentList.addIndex(firstIndex + uint64(i))
		}
	}
	return nil
}

// setFingerprints completes s.pairs, which belong to some of the entries from firstIndex.
func (s *Store) setFingerprints(live *idindex.Index, firstIndex uint64, entries []Entry) {
	var unknown []*idindex.Pair
	for i := range s.pairs {
		pair, isKnown := &s.pairs[i], false
		if pair.Fingerprint, isKnown = s.findFingerprint(live, pair.Index, &entries[pair.Index-firstIndex]); !isKnown {
			unknown = append(unknown, pair)
		}
	}
	for i, fingerprint := range live.ComputeFingerprints(len(unknown), func(input []byte, i int) []byte {
		return s.appendIndexKey(input, unknown[i].Index, entries[unknown[i].Index-firstIndex].RequestID)
	}) {
		unknown[i].Fingerprint = fingerprint
	}
}

// findFingerprint returns the fingerprint in live of the entry at index, if its probe has computed that.
func (s *Store) findFingerprint(live *idindex.Index, index uint64, entry *Entry) (fingerprint uint64, isKnown bool) {
	if entry.Probe == nil || !s.hasCanonicalKey(index) {
		return 0, false
	}
	found, position := entry.Probe.findings.Load(), entry.ProbePosition
	if found == nil || found.index != live || position >= len(found.fingerprints) || !bytes.Equal(entry.Probe.ids[position], entry.RequestID) {
		return 0, false
	}
	return found.fingerprints[position], true
}

// SaltedEntry is a stored entry and, if it is a request, its salt.
type SaltedEntry struct {
	Entry, Salt []byte
}

func (l *leaf) getSaltedEntry() SaltedEntry {
	if l.isRequest() {
		return SaltedEntry{l.data, l.secret}
	}
	return SaltedEntry{Entry: l.data}
}
