package storage

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/protocol"
)

const (
	// maxHoldWorkers is the number of chunks that one HoldEntries reads from the archive at a time.
	maxHoldWorkers = 64
	// MaxHoldChunkCount is the number that it fetches with ReachHolders at a time: 1,000 a second up to a round trip of 250 ms.
	MaxHoldChunkCount = 256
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
	var chunks [][]uint64
	for len(absent) > 0 {
		count, _ := slices.BinarySearch(absent, (absent[0]/fanOut+1)*fanOut)
		chunks, absent = append(chunks, absent[:count]), absent[count:]
	}
	// The archive needs a request for each record, and a peer one for many.
	batchSize, workerCount := 1, maxHoldWorkers
	if reach == ReachHolders {
		batchSize, workerCount = maxScatteredChunkCount, MaxHoldChunkCount/maxScatteredChunkCount
	}
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(workerCount)
	reader := l.newLogReader(ctx, reach)
	for batch := range slices.Chunk(chunks, batchSize) {
		workers.Go(func() error { return reader.holdChunks(batch, pinTimeMS) })
	}
	if err := workers.Wait(); err != nil {
		return err
	}
	return l.runWrite(l.syncHeldEntries)
}

// syncHeldEntries syncs its tables concurrently. It omits that of the chunks, which a backfill keeps busy.
func (l *logStore) syncHeldEntries() error {
	var syncs errgroup.Group
	for _, table := range append([]*durable.Table{l.heldChunks.table, l.attachments}, l.tree.tables[1:]...) {
		syncs.Go(table.Sync)
	}
	return syncs.Wait()
}

// holdChunks holds the entries of chunks, each element of which has the indexes in one chunk.
func (r *logReader) holdChunks(chunks [][]uint64, pinTimeMS uint64) (err error) {
	if r.reach == ReachHolders {
		numbers := make([]uint64, len(chunks))
		for i, indexes := range chunks {
			numbers[i] = indexes[0] / fanOut
		}
		err = r.fetchScatteredChunks(numbers, pinTimeMS)
	}
	for i := 0; i < len(chunks) && err == nil; i++ {
		err = r.holdChunk(chunks[i], pinTimeMS)
	}
	return err
}

// holdChunk holds the entries at indexes, which are in one chunk.
func (r *logReader) holdChunk(indexes []uint64, pinTimeMS uint64) error {
	head, err := r.loadHead(indexes[0] + 1)
	if err != nil {
		return err
	}
	// The incomplete chunk is in each snapshot, and the writer stores it once it is full.
	if number := indexes[0] / fanOut; number != countRecords(head.size, 0) {
		record, err := r.readLogRecord(newRecordID(0, number))
		if err != nil {
			return err
		}
		if err := r.log.runWrite(func() error { return r.log.heldChunks.addChunk(number, record, pinTimeMS) }); err != nil {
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
