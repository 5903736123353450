//go:build goexperiment.simd && amd64 && !go1.28

package sha2

import (
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"math/bits"
	"simd/archsimd"
	"slices"
)

// lanes holds one word of each lane in each vector. It has no pointer, so that its
// allocation is aligned to a cache line.
type lanes struct {
	state    [8]vector
	schedule [80]vector
}

// vector is the storage of the widest register.
type vector [64]byte

// idleBlock is the input of a lane without a message.
var idleBlock [sha512.BlockSize]byte

// A kernel is the compression function of one algorithm on one instruction set.
type kernel struct {
	laneCount, blockSize int
	// minInputCount is the number of inputs at which the lanes overtake the standard library.
	minInputCount int
	// compressBlocks starts from the initial state in the lanes whose bits are set in firstBlockLanes.
	compressBlocks func(l *lanes, blocks *blockAddresses, firstBlockLanes uint32)
	storeDigests   func(l *lanes)
}

// These are nil if the processor lacks the instructions. With AVX2, SHA-256 is faster on the SHA extensions.
var kernel256, kernel512 = func() (*kernel, *kernel) {
	switch {
	case archsimd.X86.AVX512():
		return &kernel{16, sha256.BlockSize, 6, compress256AVX512, storeDigests256AVX512}, &kernel{8, sha512.BlockSize, 3, compress512AVX512, storeDigests512AVX512}
	case archsimd.X86.AVX2():
		return nil, &kernel{4, sha512.BlockSize, 4, compress512AVX2, storeDigests512AVX2}
	}
	return nil, nil
}()

// sum256InLanes returns false, and does nothing, if the standard library is faster.
func (h *hasher) sum256InLanes(digests [][sha256.Size]byte, appendInput AppendInput) bool {
	return h.sumInLanes(kernel256, len(digests), appendInput, func(index, lane int) {
		digests[index] = [sha256.Size]byte(h.lanes.schedule[lane/2][lane%2*sha256.Size:])
	})
}

func (h *hasher) sum512InLanes(count int, appendInput AppendInput, useDigest UseDigest) bool {
	return h.sumInLanes(kernel512, count, appendInput, func(index, lane int) {
		useDigest(index, (*[sha512.Size]byte)(&h.lanes.schedule[lane]))
	})
}

// sumInLanes gives a lane the next input as soon as it finishes one, so inputs of uneven
// length keep all lanes busy. It calls readDigest when storeDigests has stored an input's digest.
func (h *hasher) sumInLanes(k *kernel, count int, appendInput AppendInput, readDigest func(index, lane int)) bool {
	if k == nil || count < k.minInputCount {
		return false
	}
	var unreadCounts, inputIndexes [maxLaneCount]int
	for startedCount, finishedCount := 0, 0; finishedCount < count; {
		firstBlockLanes := uint32(0)
		for lane, unreadCount := range unreadCounts[:k.laneCount] {
			switch {
			case unreadCount > 0:
				h.blocks[lane] = &h.inputs[lane][len(h.inputs[lane])-unreadCount]
			case startedCount < count:
				padded := appendPadding(appendInput(h.inputs[lane][:0], startedCount), k.blockSize)
				h.inputs[lane], h.blocks[lane], unreadCounts[lane], inputIndexes[lane] = padded, &padded[0], len(padded), startedCount
				firstBlockLanes |= 1 << lane
				startedCount++
			default:
				h.blocks[lane] = &idleBlock[0]
			}
		}
		k.compressBlocks(h.lanes, &h.blocks, firstBlockLanes)
		lastBlockLanes := uint32(0)
		for lane := range unreadCounts[:k.laneCount] {
			if unreadCounts[lane] -= k.blockSize; unreadCounts[lane] == 0 {
				lastBlockLanes |= 1 << lane
			}
		}
		if lastBlockLanes != 0 {
			k.storeDigests(h.lanes)
		}
		for ; lastBlockLanes != 0; lastBlockLanes &= lastBlockLanes - 1 {
			lane := bits.TrailingZeros32(lastBlockLanes)
			readDigest(inputIndexes[lane], lane)
			finishedCount++
		}
	}
	return true
}

// appendPadding appends a one bit, zeros and the length, which takes an eighth of a block.
func appendPadding(input []byte, blockSize int) []byte {
	size := (len(input) + blockSize/8 + blockSize) &^ (blockSize - 1)
	padded := slices.Grow(input, size-len(input))[:size]
	clear(padded[len(input):])
	padded[len(input)] = 0x80
	binary.BigEndian.PutUint64(padded[size-8:], 8*uint64(len(input)))
	return padded
}

// eraseTemporaries runs the SHA-512 kernel on public blocks, which overwrites all that it
// has written to h.lanes and to the registers.
func (h *hasher) eraseTemporaries() {
	if kernel512 != nil {
		for lane := range h.blocks {
			h.blocks[lane] = &idleBlock[0]
		}
		kernel512.compressBlocks(h.lanes, &h.blocks, 1<<maxLaneCount-1)
		kernel512.storeDigests(h.lanes)
	}
}
