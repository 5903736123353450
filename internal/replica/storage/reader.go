package storage

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/purlane/custody/receipt"
)

// exportTimeout bounds the wait of a peer's request for the archive, because that peer's later requests queue behind it.
const exportTimeout = 2 * time.Second

// Reader is the store's one read path. It tries the local file, the held chunks, the archive and the peers,
// as far as its Reach allows, and returns only what it has verified: a record of the log by the digest in its
// parent, and a message by its entry's commitment. So no source is trusted.
//
// The read methods of Store are those of a Reader with ReachLocal.
type Reader struct {
	*logReader
	chain *chainStore
}

// NewReader returns a reader whose remote reads end with ctx.
func (s *Store) NewReader(ctx context.Context, reach Reach) *Reader {
	return &Reader{s.newLogReader(ctx, reach), s.chainStore}
}

// ReadRecords is Reader.ReadRecords with ReachLocal.
func (s *Store) ReadRecords(indexes []uint64) ([]Record, error) {
	return s.NewReader(s.ctx, ReachLocal).ReadRecords(indexes)
}

// ReadRecords returns the entries at indexes with their attachments. For a
// request it can return ErrMessageUnavailable. Ascending indexes are fastest,
// because an old message costs the decoding of its envelope.
func (r *Reader) ReadRecords(indexes []uint64) ([]Record, error) {
	records := make([]Record, len(indexes))
	for i, index := range indexes {
		found, err := r.readLeaf(index)
		if err != nil {
			return nil, err
		}
		records[i].Entry = found.data
		if found.opening.length > 0 {
			records[i].Attachment, err = r.readOpening(found)
		} else if found.hasSeparateAttachment() {
			records[i].Attachment, err = r.readAttachment(index, found.secret)
		}
		if err != nil {
			return nil, fmt.Errorf("entry %d: %w", index, err)
		}
	}
	return records, nil
}

// readOpening returns the salt and message of a request.
func (r *Reader) readOpening(request *leaf) ([]byte, error) {
	opening := request.opening
	envelope, cause := r.chain.ReadEnvelope(opening.height, int(opening.position))
	if cause == nil {
		return opening.selectBytes(envelope)
	}
	if !errors.Is(cause, ErrMessageUnavailable) && !errors.Is(cause, ErrCorrupt) || !r.canFetch() {
		return nil, cause
	}
	if block := r.chain.lastFetched.Load(); block != nil && block.Block.Height == opening.height {
		if verified, err := verifyOpening(block, request); err == nil {
			return verified, nil
		}
	}
	var verified []byte
	_, err := r.fetchRange(RecordRange{Table: TableBlocks, First: opening.height, Count: 1}, func(records [][]byte) error {
		block, err := parseBlockRecord(records[0], opening.height)
		if err != nil {
			return err
		}
		if verified, err = verifyOpening(block, request); err == nil {
			r.chain.lastFetched.Store(block)
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("%w: %w", cause, err)
	}
	return verified, nil
}

// verifyOpening returns the salt and message of request from an unverified block.
func verifyOpening(block *storedBlock, request *leaf) ([]byte, error) {
	entry, err := receipt.ParseRequestEntry(request.data)
	if err != nil {
		return nil, err
	}
	position := int(request.opening.position)
	if position >= len(block.frames) {
		return nil, fmt.Errorf("block %d has %d envelopes, expected more than %d", block.Block.Height, len(block.frames), position)
	}
	envelope, err := block.decodeEnvelope(position)
	if err != nil {
		return nil, err
	}
	opening, err := request.opening.selectBytes(envelope)
	if err != nil {
		return nil, err
	}
	if len(opening) < receipt.SaltSize || receipt.ComputeCommitment(opening[:receipt.SaltSize], opening[receipt.SaltSize:]) != entry.Commitment {
		return nil, fmt.Errorf("the message in envelope %d of block %d does not match its commitment", position, block.Block.Height)
	}
	return opening, nil
}

// selectBytes returns the part of envelope that the locator addresses.
func (l locator) selectBytes(envelope []byte) ([]byte, error) {
	end := int(l.offset) + int(l.length)
	if end > len(envelope) {
		return nil, fmt.Errorf("envelope %d of block %d has %d bytes, expected at least %d", l.position, l.height, len(envelope), end)
	}
	return envelope[l.offset:end:end], nil
}

// ExportRecords returns a prefix of requested for a peer. It ends with the record
// that reaches byteLimit, or before one that is unavailable or damaged.
func (s *Store) ExportRecords(requested RecordRange, byteLimit int) [][]byte {
	if requested.Table == TablePages {
		return s.exportPage(requested.Digest)
	}
	ctx, cancel := context.WithTimeout(s.ctx, exportTimeout)
	defer cancel()
	reader := s.NewReader(ctx, ReachArchive)
	if requested.IsLocalOnly {
		reader.reach = ReachLocal
	}
	if requested.Table == TableBlocks {
		return reader.exportBlocks(requested, byteLimit)
	}
	records, _ := reader.ReadRange(requested, byteLimit) // The peer has other sources.
	return records
}

// exportBlocks relies on the checksums: only the peer has the child that authenticates the first block.
func (r *Reader) exportBlocks(requested RecordRange, byteLimit int) [][]byte {
	if requested.First > r.chain.GetHeight() {
		return nil
	}
	cursor := r.chain.blocks.table.NewCursor()
	defer cursor.Close()
	requested.Count = min(requested.Count, requested.First)
	records, err := collectRecords(requested.Count, byteLimit, func(offset uint64) ([]byte, error) {
		record, err := cursor.Read(requested.First - offset)
		return record, r.chain.checkBlockRead(requested.First-offset, err)
	})
	if err != nil && r.canFetch() {
		records, _ = r.fetchRange(requested, func([][]byte) error { return nil }) // The peer has other sources.
	}
	return limitRecords(records, byteLimit)
}

// collectRecords calls read with each offset below count, until it fails or the records
// have byteLimit bytes. It returns the error only if there is no record.
func collectRecords(count uint64, byteLimit int, read func(offset uint64) ([]byte, error)) (records [][]byte, err error) {
	for offset := uint64(0); offset < count && byteLimit > 0; offset++ {
		record, err := read(offset)
		if err != nil && offset == 0 {
			return nil, err
		} else if err != nil {
			break
		}
		records, byteLimit = append(records, record), byteLimit-len(record)
	}
	return records, nil
}

// limitRecords returns the prefix of records that ends with the one that reaches byteLimit.
func limitRecords(records [][]byte, byteLimit int) [][]byte {
	records, _ = collectRecords(uint64(len(records)), byteLimit, func(offset uint64) ([]byte, error) { return records[offset], nil })
	return records
}
