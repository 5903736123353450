package transfer

import "github.com/purlane/custody/internal/protocol"

// maxSizedBlockCount covers the headers that a catch-up fetches ahead of the store.
const maxSizedBlockCount = 8 * headersPerResponse

// replaySizes estimates the bytes that a replay has yet to fetch, from the proven headers of the catch-up.
type replaySizes struct {
	// decodedSizes has the bytes of the envelopes of each block from firstHeight on.
	firstHeight  uint64
	decodedSizes []uint64
	// frameBytes and decodedBytes are decaying sums over the recently fetched envelopes.
	frameBytes, decodedBytes float64
}

// addHeaders takes consecutive blocks.
func (r *replaySizes) addHeaders(blocks []protocol.FinalizedBlock) {
	for _, finalized := range blocks {
		offset := finalized.Block.Height - r.firstHeight
		if finalized.Block.Height < r.firstHeight || offset > uint64(len(r.decodedSizes)) {
			r.firstHeight, offset = finalized.Block.Height, 0
		}
		var size uint64
		for _, ref := range finalized.Block.Envelopes {
			size += uint64(ref.Size)
		}
		r.decodedSizes = append(r.decodedSizes[:offset], size)
	}
	excessCount := max(len(r.decodedSizes)-maxSizedBlockCount, 0)
	r.firstHeight, r.decodedSizes = r.firstHeight+uint64(excessCount), r.decodedSizes[excessCount:]
}

func (r *replaySizes) addEnvelopes(envelopes []*protocol.Envelope) {
	r.frameBytes -= r.frameBytes / 64
	r.decodedBytes -= r.decodedBytes / 64
	for _, envelope := range envelopes {
		decodedSize, _ := protocol.GetDecodedSize(envelope.Frame) // The envelope has been parsed.
		r.frameBytes += float64(len(envelope.Frame))
		r.decodedBytes += float64(decodedSize)
	}
}

// estimateFrameBytes returns the size of the frames of the blocks above ownHeight, up to height. The blocks
// beyond the known headers count with the average of those. It is 0 until an envelope has been fetched.
func (r *replaySizes) estimateFrameBytes(ownHeight, height uint64) float64 {
	begin, end := max(ownHeight+1, r.firstHeight), min(height+1, r.firstHeight+uint64(len(r.decodedSizes)))
	if begin >= end || r.decodedBytes == 0 {
		return 0
	}
	var knownBytes uint64
	for _, size := range r.decodedSizes[begin-r.firstHeight : end-r.firstHeight] {
		knownBytes += size
	}
	// The last few known blocks are no sample of the later ones.
	unknownBytes := float64(knownBytes) / float64(max(end-begin, headersPerResponse/4)) * float64(height+1-end)
	return (float64(knownBytes) + unknownBytes) * r.frameBytes / r.decodedBytes
}
