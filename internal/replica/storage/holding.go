package storage

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/purlane/custody/internal/protocol"
)

const (
	// maxHoldWorkers is the number of chunks that one HoldEntries reads at a time.
	maxHoldWorkers = 64
	// maxPinDuration exceeds the remaining lifetime of any envelope that a block can apply.
	maxPinDuration = 2 * protocol.MaxEnvelopeLifetime
)

// isEntryHeldLocally reports whether the log's own table has the chunk of an entry, and keeps it.
func (l *logStore) isEntryHeldLocally(index uint64) bool {
	return l.isRecordRetained(0, index/fanOut) && !l.isRecordUnfetched(0, index/fanOut) && !l.isEntryUnfetched(index)
}

// HoldEntries makes the entries at indexes, with their salts, inclusion proofs and separate attachments, durable and
// readable with ReachLocal. They stay so until a snapshot after the block time notAfterMS is durable. It fetches what
// the store lacks with reach, and keeps that if it fails. It does nothing for an entry that is local.
func (l *logStore) HoldEntries(ctx context.Context, indexes []uint64, notAfterMS uint64, reach Reach) error {
	absent := slices.DeleteFunc(slices.Sorted(slices.Values(indexes)), l.isEntryHeldLocally)
	if len(absent) == 0 {
		return nil
	}
	pinTimeMS := min(notAfterMS, uint64(time.Now().Add(maxPinDuration).UnixMilli()))
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(maxHoldWorkers)
	reader := l.newLogReader(ctx, reach)
	for len(absent) > 0 {
		count, _ := slices.BinarySearch(absent, (absent[0]/fanOut+1)*fanOut)
		ofChunk := absent[:count]
		workers.Go(func() error { return reader.holdChunk(ofChunk, pinTimeMS) })
		absent = absent[count:]
	}
	if err := workers.Wait(); err != nil {
		return err
	}
	// The reader has written the branches to their own tables.
	return l.runWrite(func() error { return errors.Join(l.heldChunks.table.Sync(), l.syncLog()) })
}

// holdChunk holds the entries at indexes, which are in one chunk.
func (r *logReader) holdChunk(indexes []uint64, pinTimeMS uint64) error {
	head, err := r.loadHead(indexes[0] + 1)
	if err != nil {
		return err
	}
	// The incomplete chunk is in each snapshot, and the writer stores it once it is full.
	if number := indexes[0] / fanOut; number != countRecords(head.size, 0) {
		records, err := r.ReadRange(RecordRange{Table: TableChunks, First: number, Count: 1}, 1)
		if err != nil {
			return err
		}
		if err := r.log.runWrite(func() error { return r.log.heldChunks.addChunk(number, records[0], pinTimeMS) }); err != nil {
			return err
		}
	}
	for _, index := range indexes {
		found, err := r.readLeaf(index)
		if err == nil && found.hasSeparateAttachment() {
			scan := logScan{ctx: r.fetchCtx, log: r.log, reach: r.reach}
			err = scan.scanAttachment(index, found.secret)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
