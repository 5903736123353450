package storage

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/protocol"
)

// stagingDirectory has the one object that is being uploaded.
const stagingDirectory = "upload"

// fetchFunc has the contract of Source.FetchRecords.
type fetchFunc func(ctx context.Context, requested RecordRange, verify func(records [][]byte) error) ([][]byte, error)

// objectWalk reads and verifies all records of one object. The same walk builds the object from
// the read path, and reads it back with the ranged reads that later serve it.
type objectWalk struct {
	*archiver
	id objectID
	// lastDigest is that of the last block of a segment of the chain.
	lastDigest protocol.Digest
	// After a walk of the chain, parentDigest is that of the block below the segment, and lastTimeMS the time of its last one.
	parentDigest protocol.Digest
	lastTimeMS   uint64
}

// newListedWalk returns the walk of an object that the catalog lists.
func (a *archiver) newListedWalk(id objectID) *objectWalk {
	walk := &objectWalk{archiver: a, id: id}
	if chain := a.catalog.current.Load().Chain; id.Table == TableBlocks && id.Segment < uint64(len(chain)) {
		walk.lastDigest = chain[id.Segment].LastDigest
	}
	return walk
}

// walkRecords calls visit with the verified records and the number of the first, in the order of RecordRange.
func (w *objectWalk) walkRecords(fetch fetchFunc, visit func(first uint64, records [][]byte) error) error {
	size := w.limits.getSegmentSize(w.id.Table)
	begin, end := w.id.Segment*size, (w.id.Segment+1)*size
	if w.id.Table == TableBlocks {
		begin, w.parentDigest = max(begin, 1), w.lastDigest
	}
	for begin < end {
		requested, verify, err := w.prepareFetch(begin, end)
		if err != nil {
			return err
		}
		records, err := fetch(w.ctx, requested, verify)
		if err != nil {
			return err
		}
		if err := errors.Join(visit(requested.First, records), w.ctx.Err()); err != nil {
			return err
		}
		if w.id.Table == TableBlocks {
			end -= uint64(len(records))
		} else {
			begin += uint64(len(records))
		}
	}
	return nil
}

// prepareFetch returns the next of the remaining records [begin, end), and the function that verifies them.
func (w *objectWalk) prepareFetch(begin, end uint64) (RecordRange, func(records [][]byte) error, error) {
	reader := w.log.newLogReader(w.ctx, ReachBackground)
	switch w.id.Table {
	case TableBlocks:
		requested := RecordRange{Table: TableBlocks, First: end - 1, Count: min(end-begin, (end-1)%blocksPerRange+1)}
		return requested, func(records [][]byte) error { return w.verifyBlocks(requested.First, records) }, nil
	case tableIDLists:
		requested := RecordRange{Table: tableIDLists, First: begin, Count: min(end-begin, idListsPerRead)}
		authenticator, err := reader.newListAuthenticator(begin, requested.Count)
		return requested, authenticator.verifyRecords, err
	default:
		head, err := reader.loadHead(w.log.GetSize())
		if err != nil {
			return RecordRange{}, nil, err
		}
		return head.prepareFetch(int(w.id.Table), begin, end-begin)
	}
}

// verifyBlocks advances parentDigest if it accepts the records, which descend from height.
func (w *objectWalk) verifyBlocks(height uint64, records [][]byte) error {
	expected := w.parentDigest
	for i, record := range records {
		block, err := verifyBlockRecord(record, height-uint64(i), expected)
		if err != nil {
			return err
		}
		expected, w.lastTimeMS = block.Block.Parent, max(w.lastTimeMS, block.Block.TimestampMS)
	}
	w.parentDigest = expected
	return nil
}

// verifyObject reads the whole object from the archive. Only errInvalidObject is about its content.
func (w *objectWalk) verifyObject(throttle throttleFunc) error {
	return w.walkRecords(w.readRecords, func(_ uint64, records [][]byte) (err error) {
		for _, record := range records {
			err = errors.Join(err, throttle(len(record)))
		}
		return err
	})
}

// storeObject returns nil only after it has read a whole, durable and separate copy from the archive. It first uploads one that is missing or invalid.
func (a *archiver) storeObject(walk *objectWalk) error {
	objectFile, syncErr := a.Bucket.SyncObject(a.ctx, walk.id.getName())
	if err := a.checkSeparateFile(walk.id, objectFile); err != nil {
		return err
	}
	if syncErr == nil {
		if err := walk.verifyObject(a.throttle); !errors.Is(err, errInvalidObject) {
			return err
		}
	}
	if err := walk.uploadObject(); err != nil {
		return err
	}
	return walk.verifyObject(a.throttle)
}

// checkSeparateFile fails if a link or a mount makes objectFile, which may be nil, the store's own segment.
func (a *archiver) checkSeparateFile(id objectID, objectFile fs.FileInfo) error {
	if objectFile == nil || id.Table == tableIDLists {
		return nil
	}
	table := a.chain.blocks.table
	if id.Table != TableBlocks {
		table = a.log.tree.tables[id.Table]
	}
	path := table.GetSegmentPath(id.Segment)
	if localFile, err := os.Stat(path); err == nil && os.SameFile(localFile, objectFile) {
		return fmt.Errorf("the archive's object %s is the store's own file %s, expected a copy; set archive.url to a directory that shares no file with the store", id.getName(), path)
	}
	return nil
}

// uploadObject replaces the object only with a complete one. A failed write of the staged copy does not stop the store.
func (w *objectWalk) uploadObject() error {
	directory := filepath.Join(w.stagingParent, stagingDirectory)
	if err := os.RemoveAll(directory); err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	staged := durable.NewTable(directory, getObjectFormat(w.id.Table), w.limits.getSegmentSize(w.id.Table))
	err := w.walkRecords(w.readFromAnySource, func(first uint64, records [][]byte) error { return stageRecords(staged, w.id.Table, first, records) })
	if err := errors.Join(err, staged.Close()); err != nil {
		return err
	}
	file, err := os.Open(staged.GetSegmentPath(w.id.Segment))
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err := errors.Join(err, w.confirmArchive()); err != nil {
		return err
	}
	if err := w.Bucket.PutObject(w.ctx, w.id.getName(), io.NewSectionReader(file, 0, info.Size())); err != nil {
		return err
	}
	w.archiveMetrics.uploadedBytes.Add(float64(info.Size()))
	return nil
}

func getObjectFormat(table TableID) durable.Format {
	switch table {
	case TableBlocks:
		return chainFormat
	case tableIDLists:
		return idListFormat
	default:
		return logFormat
	}
}

// stageRecords keeps the records in the order in which they are read, so that one ranged read returns many.
func stageRecords(staged *durable.Table, table TableID, first uint64, records [][]byte) (err error) {
	switch table {
	case TableBlocks:
		for i, record := range records {
			err = errors.Join(err, staged.Put(first-uint64(i), record))
		}
		return err
	case tableIDLists:
		return staged.Put(first, records...)
	default:
		return staged.Put(first, compressRecords(records)...)
	}
}

// readFromAnySource is a fetchFunc that prefers the local files, and builds the ID lists.
func (a *archiver) readFromAnySource(ctx context.Context, requested RecordRange, verify func(records [][]byte) error) (records [][]byte, err error) {
	reader := a.log.newLogReader(ctx, ReachBackground)
	switch requested.Table {
	case TableBlocks:
		if records, err = a.chain.readBlockRecords(requested, archiveReadBytes); err == nil {
			if err = verify(records); err == nil {
				return records, nil
			}
			_ = a.chain.checkBlockRead(requested.First, fmt.Errorf("%w: %w", ErrCorrupt, err))
		}
		return a.fetchRecords(ctx, ReachBackground, requested, verify)
	case tableIDLists:
		authenticator, err := reader.newListAuthenticator(requested.First, 1)
		if err != nil {
			return nil, err
		}
		list, err := reader.buildIDList(requested.First)
		if err != nil {
			return nil, err
		}
		return [][]byte{authenticator.encodeRecord(list)}, nil
	default:
		return reader.ReadRange(requested, archiveReadBytes)
	}
}
