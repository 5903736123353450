package storage

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/protocol"
)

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

// storeObject returns nil only after stampObject has. It first uploads an object that is missing or invalid.
func (a *archiver) storeObject(walk *objectWalk) error {
	if err := a.stampObject(walk); !errors.Is(err, errInvalidObject) {
		return err
	}
	if err := a.addCorruptObjects([]objectID{walk.id}); err != nil {
		return err
	}
	if err := walk.uploadObject(); err != nil {
		return err
	}
	return a.stampObject(walk)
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

// uploadObject replaces the object only with a complete one. It reads the records twice, first for the slots,
// because a staged copy of gigabytes could fill the disk that the archive is to free.
func (w *objectWalk) uploadObject() error {
	encoder := durable.NewSegmentEncoder(getObjectFormat(w.id.Table), w.limits.getSegmentSize(w.id.Table), w.id.Segment)
	err := w.walkStoredRecords(func(number uint64, record []byte) error {
		encoder.AddSlot(number, record)
		return nil
	})
	if err != nil {
		return err
	}
	if err := w.confirmArchive(); err != nil {
		return err
	}
	reader, writer := io.Pipe()
	writeResult := make(chan error, 1)
	go func() {
		err := w.writeObject(writer, encoder)
		writer.CloseWithError(err)
		writeResult <- err
	}()
	err = w.Bucket.PutObject(w.ctx, w.id.getName(), reader, encoder.GetSize())
	reader.Close()
	if writeErr := <-writeResult; writeErr != nil && !errors.Is(writeErr, io.ErrClosedPipe) {
		return writeErr
	} else if err == nil {
		w.archiveMetrics.uploadedBytes.Add(float64(encoder.GetSize()))
	}
	return err
}

// writeObject keeps the records in the order in which they are read, so that one ranged read returns many.
func (w *objectWalk) writeObject(destination io.Writer, encoder *durable.SegmentEncoder) error {
	buffered := bufio.NewWriterSize(destination, archiveReadBytes)
	if _, err := buffered.Write(encoder.GetPrefix()); err != nil {
		return err
	}
	err := w.walkStoredRecords(func(number uint64, record []byte) error {
		encoded, err := encoder.AppendRecord(buffered.AvailableBuffer(), number, record)
		if err == nil {
			_, err = buffered.Write(encoded)
		}
		return err
	})
	if err != nil {
		return err
	}
	return buffered.Flush()
}

// walkStoredRecords calls visit with each verified record from any source, in the form that the object has.
func (w *objectWalk) walkStoredRecords(visit func(number uint64, record []byte) error) error {
	return w.walkRecords(w.readFromAnySource, func(first uint64, records [][]byte) error {
		if w.id.Table < TableAttachments {
			records = compressRecords(records)
		}
		for i, record := range records {
			number := first + uint64(i)
			if w.id.Table == TableBlocks {
				number = first - uint64(i)
			}
			if err := visit(number, record); err != nil {
				return err
			}
		}
		return nil
	})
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

// normalizeBlockRecords gives fetched records, which descend from height, an encoding that does not depend on
// their source. It drops the certificates, of which each party has another, and which nothing has verified.
func normalizeBlockRecords(records [][]byte, height uint64) ([][]byte, error) {
	normalized := make([][]byte, len(records))
	for i, record := range records {
		block, err := parseBlockRecord(record, height-uint64(i))
		if err == nil {
			block, err = block.packFrames()
		}
		if err != nil {
			return nil, err
		}
		block.Certificate = nil
		if normalized[i], err = block.marshalRecord(); err != nil {
			return nil, err
		}
	}
	return normalized, nil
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
		if records, err = a.fetchRecords(ctx, ReachBackground, requested, verify); err != nil {
			return nil, err
		}
		return normalizeBlockRecords(records, requested.First)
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
