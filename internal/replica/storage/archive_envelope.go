package storage

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/crypto/cryptobyte"

	"github.com/purlane/custody/internal/protocol"
)

// segmentDigests has the authenticated digests of one archived segment of the chain.
type segmentDigests struct {
	segment uint64
	// digests is indexed by the height within the segment. It is incomplete if err is set.
	digests []protocol.Digest
	err     error
}

// ReadRequestEnvelope returns the bytes of the envelope that logged the request at index, and the offset of its salt and message
// there. No commitment covers the other bytes, so an archived block is authenticated by a read of its whole segment, once for consecutive calls.
func (r *Reader) ReadRequestEnvelope(index uint64) (envelope []byte, openingOffset int, err error) {
	request, err := r.readLeaf(index)
	if err != nil {
		return nil, 0, err
	}
	opening := request.opening
	envelope, cause := r.chain.ReadEnvelope(opening.height, int(opening.position))
	if !errors.Is(cause, ErrMessageUnavailable) || r.archiver == nil {
		return envelope, int(opening.offset), cause
	}
	block, err := r.fetchAuthenticBlock(opening.height)
	if err != nil {
		return nil, 0, fmt.Errorf("%w: %w", cause, err)
	}
	envelope, err = block.decodeEnvelope(int(opening.position))
	return envelope, int(opening.offset), err
}

func (r *Reader) fetchAuthenticBlock(height uint64) (block *storedBlock, err error) {
	if block = r.lastAuthentic.Load(); block != nil && block.Block.Height == height {
		return block, nil
	}
	size, known := r.chain.limits.chainSegmentSize, r.lastDigests.Load()
	if known == nil || known.segment != height/size {
		known = r.fetchSegmentDigests(height / size)
		r.lastDigests.Store(known)
	}
	if known.err != nil {
		return nil, known.err
	}
	_, err = r.fetchRange(RecordRange{Table: TableBlocks, First: height, Count: 1}, func(records [][]byte) (err error) {
		block, err = verifyBlockRecord(records[0], height, known.digests[height%size])
		return err
	})
	if err != nil {
		return nil, err
	}
	r.lastAuthentic.Store(block)
	return block, nil
}

func (r *Reader) fetchSegmentDigests(segment uint64) *segmentDigests {
	id, size := objectID{TableBlocks, segment}, r.chain.limits.chainSegmentSize
	if !r.chain.catalog.current.Load().hasObject(id) {
		return &segmentDigests{segment: segment, err: fmt.Errorf("the catalog does not list the object %s", id.getName())}
	}
	result := &segmentDigests{segment: segment, digests: make([]protocol.Digest, size)}
	fetch := func(_ context.Context, requested RecordRange, verify func(records [][]byte) error) ([][]byte, error) {
		return r.fetchRange(requested, verify)
	}
	result.err = r.archiver.newListedWalk(id).walkRecords(fetch, func(first uint64, records [][]byte) error {
		for i, record := range records {
			header, err := parseBlockHeader((*cryptobyte.String)(&record), first-uint64(i))
			if err != nil {
				return err
			}
			result.digests[header.Block.Height%size] = header.Block.ComputeDigest()
		}
		return nil
	})
	return result
}
