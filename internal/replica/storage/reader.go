package storage

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/purlane/custody/receipt"
)

// Reader is the store's one read path. It tries the local file, the held chunks, the archive and the peers,
// as far as its Reach allows, and returns only what it has verified: a record of the log by the digest in its
// parent, and a message by its entry's commitment. So no source is trusted.
//
// The read methods of Store are those of a Reader with ReachLocal.
type Reader struct {
	*logReader
	chain *chainStore
	index *requestIndex
	// lastLocal serves consecutive messages from one stored block. Concurrent readers would evict each other's from the store's cache.
	lastLocal atomic.Pointer[storedBlock]
	// lastFetched serves consecutive messages from one block of a source. It is not verified.
	lastFetched atomic.Pointer[storedBlock]
	// archiver may be nil. It and the next two fields serve ReadRequestEnvelope.
	archiver      *archiver
	lastDigests   atomic.Pointer[segmentDigests]
	lastAuthentic atomic.Pointer[storedBlock]
}

// NewReader returns a reader whose remote reads end with ctx.
func (s *Store) NewReader(ctx context.Context, reach Reach) *Reader {
	return &Reader{logReader: s.newLogReader(ctx, reach), chain: s.chainStore, index: s.requestIndex, archiver: s.archiver}
}

// ReadRecords is Reader.ReadRecords with ReachLocal.
func (s *Store) ReadRecords(indexes []uint64) ([]Record, error) {
	return s.NewReader(s.ctx, ReachLocal).ReadRecords(indexes)
}

// FindRequest is Reader.FindRequest with ReachLocal.
func (s *Store) FindRequest(id []byte) (index uint64, found bool, err error) {
	return s.findRequest(s.logReader, id)
}

// FindRequest returns the index of the entry that ProbeAllSpellings finds for id. It does not wait
// for a repair. While an index is incomplete, it returns ErrUnavailable unless no other entry can outrank its match.
func (r *Reader) FindRequest(id []byte) (index uint64, found bool, err error) {
	return r.index.findRequest(r.logReader, id)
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
	envelope, cause := r.readLocalEnvelope(opening)
	if cause == nil {
		return opening.selectBytes(envelope)
	}
	if !errors.Is(cause, ErrMessageUnavailable) && !errors.Is(cause, ErrCorrupt) || !r.canFetch() {
		return nil, cause
	}
	if block := r.lastFetched.Load(); block != nil && block.Block.Height == opening.height {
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
			r.lastFetched.Store(block)
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("%w: %w", cause, err)
	}
	return verified, nil
}

func (r *Reader) readLocalEnvelope(opening locator) (envelope []byte, err error) {
	block := r.lastLocal.Load()
	if block == nil || block.Block.Height != opening.height || int(opening.position) >= len(block.frames) {
		if block, err = r.chain.readBlockWithEnvelope(opening.height, int(opening.position)); err != nil {
			return nil, err
		}
		r.lastLocal.Store(block)
	}
	envelope, err = block.decodeEnvelope(int(opening.position))
	return envelope, r.chain.checkMessageRead(opening.height, err)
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

// ExportRecords returns a prefix of requested for a peer, from the local files. It ends with the record
// that reaches byteLimit, or before one that is unavailable or corrupt.
func (s *Store) ExportRecords(requested RecordRange, byteLimit int) (records [][]byte) {
	switch {
	case requested.Table == TablePages:
		return s.exportPage(requested.Digest)
	case requested.Table == TableScattered:
		return s.exportScatteredRecords(requested.Records, byteLimit)
	case requested.Count == 0 || requested.Table > TableBlocks:
		return nil
	case requested.Table == TableBlocks:
		if checkHeight(requested.First, s.GetHeight()) != nil {
			return nil
		}
		requested.Count = min(requested.Count, requested.First)
		records, _ = s.readBlockRecords(requested, byteLimit) // The peer has other sources.
	default:
		records, _ = s.ReadRange(requested, byteLimit)
	}
	return records
}

// collectRecords calls read with each offset below count, until it fails or the records
// have byteLimit bytes. It returns the error only if there is no record.
func collectRecords(count uint64, byteLimit int, read func(offset uint64) ([]byte, error)) (records [][]byte, err error) {
	for uint64(len(records)) < count && byteLimit > 0 && err == nil {
		var record []byte
		if record, err = read(uint64(len(records))); err == nil {
			records, byteLimit = append(records, record), byteLimit-len(record)
		}
	}
	if len(records) == 0 {
		return nil, err
	}
	return records, nil
}

// limitRecords returns the prefix of records that ends with the one that reaches byteLimit.
func limitRecords(records [][]byte, byteLimit int) [][]byte {
	records, _ = collectRecords(uint64(len(records)), byteLimit, func(offset uint64) ([]byte, error) { return records[offset], nil })
	return records
}
