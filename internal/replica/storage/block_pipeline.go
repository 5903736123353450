package storage

import (
	"context"
	"errors"
	"fmt"
	"runtime"

	"github.com/purlane/custody/internal/protocol"
)

// Only its child authenticates a block, but the requests for a gap need not wait for each other. Each response is
// checked by itself, and is accepted once the response above it has supplied the digest of its highest block.

const (
	// blockRequestBytes is the expected size of a response. It is half of the least that a peer sends before it ends one early.
	blockRequestBytes = 128 << 10
	// maxBlockRequestCount requests, or fewer of larger blocks, fill 1 Gbit/s for 100 ms.
	maxBlockRequestCount = 96
)

// blockVerifierPermits leaves most cores to the live requests.
var blockVerifierPermits = make(chan struct{}, 1+runtime.GOMAXPROCS(0)/4)

// blockRequest is one fetch of a pipeline.
type blockRequest struct {
	RecordRange
	// linked is closed once parent is set, which requires a complete response.
	linked chan struct{}
	// done is closed after the write, and guards the other fields.
	done                    chan struct{}
	parent                  protocol.Digest
	fetchedCount, byteCount uint64
	err                     error
}

// fetchBlocks stores the blocks [begin, end) of one segment, the last of which has the digest expected. It returns the
// height from which they are stored, and the digest of the block below that, also with an error.
func (c *chainStore) fetchBlocks(begin, end uint64, expected protocol.Digest) (storedBegin uint64, parent protocol.Digest, err error) {
	if err := c.checkWrite(c.blocks.table.RestoreSegment(begin)); err != nil {
		return end, expected, err
	}
	// Nothing is known of the sizes yet, so the first request is for a whole range.
	pipeline := blockPipeline{chain: c, begin: begin, end: end, expected: expected, window: 1, blockBytes: 1}
	for pipeline.end > begin && err == nil {
		err = pipeline.fetchUntilShortResponse()
	}
	return pipeline.end, pipeline.expected, err
}

// blockPipeline has yet to store the blocks [begin, end), the last of which has the digest expected.
type blockPipeline struct {
	chain      *chainStore
	begin, end uint64
	expected   protocol.Digest
	// window is the number of open requests. It doubles in each round trip, and a short response halves it.
	window uint64
	// blockBytes is the recent size of a block.
	blockBytes uint64
}

// fetchUntilShortResponse drops the later requests once a response has fewer blocks than requested.
func (p *blockPipeline) fetchUntilShortResponse() error {
	ctx, cancel := context.WithCancel(p.chain.ctx)
	var open []*blockRequest
	defer func() {
		cancel()
		for _, request := range open {
			<-request.done
		}
	}()
	above := &blockRequest{linked: make(chan struct{}), done: make(chan struct{}), parent: p.expected}
	close(above.linked)
	close(above.done)
	for requestedBegin := p.end; p.end > p.begin; {
		for requestedBegin > p.begin && uint64(len(open)) < min(p.window, 1+maxBlockRequestCount*blockRequestBytes/p.blockBytes) {
			count := min(max(blockRequestBytes/p.blockBytes, 1), (requestedBegin-1)%blocksPerRange+1, requestedBegin-p.begin)
			request := &blockRequest{RecordRange: RecordRange{Table: TableBlocks, First: requestedBegin - 1, Count: count}, linked: make(chan struct{}), done: make(chan struct{})}
			go p.chain.runBlockRequest(ctx, request, above)
			open, above, requestedBegin = append(open, request), request, requestedBegin-count
		}
		oldest := open[0]
		<-oldest.done
		if open = open[1:]; oldest.err != nil {
			return fmt.Errorf("fetch block %d: %w", oldest.First, oldest.err)
		}
		p.end, p.expected = p.end-oldest.fetchedCount, oldest.parent
		// The estimate rises at once and falls slowly, because only a short response costs a round trip.
		p.blockBytes = max(oldest.byteCount/oldest.fetchedCount, p.blockBytes*7/8)
		if oldest.fetchedCount < oldest.Count {
			p.window = (p.window + 1) / 2
			break
		}
		p.window = min(p.window+1, maxBlockRequestCount)
	}
	return nil
}

// runBlockRequest stores a prefix of the blocks of request, which follow those of above.
func (c *chainStore) runBlockRequest(ctx context.Context, request, above *blockRequest) {
	defer close(request.done)
	var accepted *blockSequence
	_, request.err = c.fetchRecords(ctx, reachBlockPipeline, request.RecordRange, func(records [][]byte) error {
		sequence, err := c.verifyBlockSequence(records, request.First)
		if err == nil {
			err = c.verifyLink(ctx, sequence.digest, request.First, above)
		}
		if err != nil {
			return err
		}
		accepted, request.parent = sequence, sequence.parent
		if uint64(len(records)) == request.Count {
			close(request.linked)
		}
		return nil
	})
	if request.err != nil {
		return
	}
	request.fetchedCount = uint64(len(accepted.ascending))
	request.byteCount = accepted.receivedBytes
	request.err = c.checkWrite(c.blocks.table.Put(request.First+1-request.fetchedCount, accepted.ascending...))
}

// verifyLink waits until above states the digest of the block at height, and compares that with received.
func (c *chainStore) verifyLink(ctx context.Context, received protocol.Digest, height uint64, above *blockRequest) error {
	select {
	case <-above.linked:
	case <-ctx.Done():
		return errors.Join(ErrUnprovenRequest, ctx.Err())
	}
	if received == above.parent {
		return nil
	}
	<-above.done
	// The stored child may be mismatched, and the received block the true one.
	own, err := c.blocks.readHeader(height)
	if err == nil && own.Block.ComputeDigest() == received || !c.isDigestProven(height, above.parent) {
		return ErrUnprovenRequest
	}
	return fmt.Errorf("block %d has digest %s, expected %s", height, received, above.parent)
}

// blockSequence is consecutive blocks, each of which is the parent of the next.
type blockSequence struct {
	// digest is that of the highest block, and parent that of the block below the lowest.
	digest, parent protocol.Digest
	// ascending has the records in this party's encoding, because a peer's could be padded.
	ascending [][]byte
	// receivedBytes counts no record above its size at an honest party of this release.
	receivedBytes uint64
}

// verifyBlockSequence checks records, which descend from height, against each other. A certificate costs more to verify
// than a small block and the digests prove the blocks, so it keeps only one valid certificate in each limits.certificateInterval.
func (c *chainStore) verifyBlockSequence(records [][]byte, height uint64) (*blockSequence, error) {
	blockVerifierPermits <- struct{}{}
	defer func() { <-blockVerifierPermits }()
	highest, err := parseBlockRecord(records[0], height)
	if err != nil {
		return nil, err
	}
	digest := highest.Block.ComputeDigest()
	sequence := &blockSequence{digest: digest, parent: digest, ascending: make([][]byte, len(records))}
	nextCertifiedOffset := 0
	for offset, record := range records {
		block, err := verifyBlockRecord(record, height-uint64(offset), sequence.parent)
		if err != nil {
			return nil, err
		}
		if block.Certificate != nil && offset >= nextCertifiedOffset && c.peers.VerifyFinalization(block.Block, block.Certificate) == nil {
			nextCertifiedOffset = offset + c.limits.certificateInterval
		} else {
			block.Certificate = nil
		}
		encoded, err := block.marshalRecord()
		if err != nil {
			return nil, err
		}
		sequence.ascending[len(records)-1-offset] = encoded
		sequence.parent, sequence.receivedBytes = block.Block.Parent, sequence.receivedBytes+uint64(min(len(record), len(encoded)+maxCertificateSize))
	}
	return sequence, nil
}
