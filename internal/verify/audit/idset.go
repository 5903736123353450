package audit

import (
	"bufio"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"math/bits"

	"golang.org/x/sync/errgroup"
)

const (
	bucketCount = 256
	recordSize  = 16
	// indexBits covers a record's index and its two flags.
	indexBits  = 40
	maxLogSize = 1<<(indexBits-2) - 1
	// flagOldUUID marks the canonical form of a UUID from before block version 5. It conflicts only with flagVersion6.
	flagOldUUID = 1 << (indexBits - 1)
	// flagVersion6 marks an entry of block version 6 or later.
	flagVersion6 = 1 << (indexBits - 2)
	// maxTableRecords bounds the hash table of one bucket to 64 MiB.
	maxTableRecords       = 1 << 21
	concurrentBucketCount = 4
)

// fingerprint is the first 96 bits of SHA-256(key ‖ request ID). Equal IDs
// always have equal fingerprints, so no duplicate is missed. The key is random
// and private, so a false alarm has probability n²/2⁹⁷: 6e-12 for n = 10⁹.
type fingerprint [12]byte

// record is the stored form of a request: the last 88 bits of its fingerprint,
// then its flags and log index. The first 8 bits select the bucket.
type record struct{ high, low uint64 }

func (r record) getIndex() uint64 { return r.low & maxLogSize }

func (r record) isOldUUID() bool { return r.low&flagOldUUID != 0 }

// conflictsWith requires equal fingerprints.
func (r record) conflictsWith(other record) bool {
	return !r.isOldUUID() && !other.isOldUUID() || (r.low|other.low)&flagVersion6 != 0
}

// idSet finds repeated request IDs with a partitioned hash join on disk.
type idSet struct {
	key          [32]byte
	tableRecords int
	buckets      [bucketCount]bucket
}

type bucket struct {
	file spillFile
	// uniqueCount is the number of leading records that are known to be distinct.
	uniqueCount int64
}

// computeFingerprint is safe for concurrent use.
func (s *idSet) computeFingerprint(requestID []byte) fingerprint {
	var buffer [32 + 255]byte
	digest := sha256.Sum256(append(append(buffer[:0], s.key[:]...), requestID...))
	return fingerprint(digest[:])
}

func (s *idSet) addRequest(id fingerprint, indexAndFlags uint64) error {
	var encoded [recordSize]byte
	binary.BigEndian.PutUint64(encoded[8:], indexAndFlags)
	copy(encoded[:], id[1:])
	return s.buckets[id[0]].file.appendData(encoded[:])
}

// checkUniqueness compares the records added since its last success with all
// others. It calls reportBucket, concurrently, after each bucket.
func (s *idSet) checkUniqueness(ctx context.Context, reportBucket func()) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrentBucketCount)
	for i := range s.buckets {
		group.Go(func() error {
			defer reportBucket()
			return s.buckets[i].checkUniqueness(ctx, s.tableRecords)
		})
	}
	return group.Wait()
}

// checkUniqueness reads the bucket once for every tableRecords unchecked
// records. It indexes them in a table and probes it with all earlier records.
func (b *bucket) checkUniqueness(ctx context.Context, tableRecords int) error {
	if err := b.file.flushBuffer(false); err != nil {
		return err
	}
	for recordCount := b.file.written.Length / recordSize; b.uniqueCount < recordCount; {
		if err := ctx.Err(); err != nil {
			return err
		}
		newCount := min(recordCount-b.uniqueCount, int64(tableRecords))
		table := make(recordTable, 2<<bits.Len64(uint64(newCount-1)))
		if err := b.matchRecords(table, b.uniqueCount, newCount, true); err != nil {
			return err
		}
		if b.uniqueCount > 0 {
			if err := b.matchRecords(table, 0, b.uniqueCount, false); err != nil {
				return err
			}
		}
		b.uniqueCount += newCount
	}
	return nil
}

// matchRecords returns an error if table has the fingerprint of one of the count
// records from position first.
func (b *bucket) matchRecords(table recordTable, first, count int64, shouldInsert bool) error {
	return b.file.readWritten(func(input *bufio.Reader) error {
		if _, err := input.Discard(int(first * recordSize)); err != nil {
			return err
		}
		var encoded [recordSize]byte
		for range count {
			if _, err := io.ReadFull(input, encoded[:]); err != nil {
				return err
			}
			current := record{binary.BigEndian.Uint64(encoded[:]), binary.BigEndian.Uint64(encoded[8:])}
			slot := table.findSlot(current)
			if *slot != (record{}) && slot.conflictsWith(current) {
				a, b := slot.getIndex(), current.getIndex()
				return fmt.Errorf("entries %d and %d have the same request ID, or spellings of one UUID", min(a, b), max(a, b))
			}
			// Any other record has all the conflicts that an old UUID has.
			if shouldInsert && (*slot == record{} || slot.isOldUUID()) {
				*slot = current
			}
		}
		return nil
	})
}

// recordTable is a hash table with linear probing, at most half full, whose
// length is a power of two. The zero record is an empty slot: index 0 is the
// genesis entry, never a request.
type recordTable []record

// findSlot returns the slot with the fingerprint of target, or else an empty one.
func (t recordTable) findSlot(target record) *record {
	for position := target.high; ; position++ {
		slot := &t[position&uint64(len(t)-1)]
		if *slot == (record{}) || slot.high == target.high && slot.low>>indexBits == target.low>>indexBits {
			return slot
		}
	}
}
