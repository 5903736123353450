package transport

import (
	"context"
	"slices"
	"sync/atomic"
)

// chunkReader restores a connection's byte stream from the chunks on its stripes.
// It has no reassembly buffer: a chunk that arrives early stays in its socket,
// under TCP's flow control, until its turn.
type chunkReader struct {
	conn *Conn
	// isStriped is set by the receiving goroutine before a second stripe can exist.
	isStriped atomic.Bool
	// arrivals delivers each stripe whose next header has been read.
	arrivals chan *stripe
	// early holds the arrivals whose sequence number is above nextSequence.
	early        []*stripe
	current      *stripe
	nextSequence uint32
	// claimedSequence is the lowest sequence number that no stripe is known to deliver.
	claimedSequence atomic.Uint32
	// err is the first error, after which current may belong to another goroutine.
	err error
}

func (r *chunkReader) Read(buffer []byte) (size int, _ error) {
	for r.err == nil && r.current.unreadBytes == 0 {
		r.err = r.advanceChunk()
	}
	if r.err == nil {
		size, r.err = r.current.tlsConn.Read(buffer[:min(int64(len(buffer)), r.current.unreadBytes)])
		r.current.unreadBytes -= int64(size)
		r.conn.recordRead(size)
	}
	return size, r.err
}

// advanceChunk makes the stripe with the next chunk the current one.
func (r *chunkReader) advanceChunk() error {
	if !r.isStriped.Load() {
		r.nextSequence++
		r.claimedSequence.Store(r.nextSequence)
		err := r.current.readHeader()
		if err == nil && r.current.unreadBytes == 0 && r.current.sequence != 0 {
			return decodeRefusal(r.current.sequence)
		}
		return err
	}
	go r.awaitChunk(r.current)
	for {
		// The signed difference stays correct when the sequence number wraps.
		index := slices.IndexFunc(r.early, func(s *stripe) bool { return int32(s.sequence-r.nextSequence) <= 0 })
		if index < 0 {
			select {
			case arrival := <-r.arrivals:
				r.early = append(r.early, arrival)
				continue
			case <-r.conn.ctx.Done():
				return context.Cause(r.conn.ctx)
			}
		}
		candidate := r.early[index]
		r.early = slices.Delete(r.early, index, index+1)
		if candidate.sequence == r.nextSequence {
			r.current = candidate
			r.nextSequence++
			r.claimedSequence.CompareAndSwap(candidate.sequence, r.nextSequence)
			return nil
		}
		go r.awaitChunk(candidate) // Another stripe has delivered this chunk.
	}
}

// claimChunk returns false for the second copy of a chunk, which thus wakes no other goroutine.
func (r *chunkReader) claimChunk(sequence uint32) bool {
	return r.claimedSequence.CompareAndSwap(sequence, sequence+1) || int32(sequence-r.claimedSequence.Load()) >= 0
}

// awaitChunk passes s to arrivals when it has a chunk with payload.
func (r *chunkReader) awaitChunk(s *stripe) {
	for {
		if err := s.readHeader(); err != nil {
			r.conn.cancel(err)
			return
		}
		if s.unreadBytes > 0 && r.claimChunk(s.sequence) {
			r.arrivals <- s // The channel has room for every stripe.
			return
		}
	}
}
