//go:build goexperiment.simd && amd64 && !go1.28

package curve

import (
	"crypto/sha512"
	"encoding/binary"

	"filippo.io/edwards25519"
	fp "github.com/cloudflare/circl/math/fp25519"
)

// minVectorHashCount is the number of inputs at which hashLanes overtakes crypto/sha512.
const minVectorHashCount = 4

// hashLanes computes one SHA-512 digest in each parallel lane. It is not erased, so its
// inputs must not be keys or nonces.
type hashLanes struct {
	state    [len(sha512InitialState)][laneCount]uint64
	schedule [len(sha512RoundConstants)][laneCount]uint64
}

// idleBlock is the input of a lane without a message.
var idleBlock [sha512.BlockSize]byte

// hashToScalars gives a lane the next input as soon as it finishes one, so inputs
// of uneven length keep all lanes busy.
func (w *workspace) hashToScalars(scalars []edwards25519.Scalar, appendInput AppendInput) {
	if !isVectorEnabled || len(scalars) < minVectorHashCount {
		w.hashSerially(scalars, appendInput)
		return
	}
	var unread [laneCount][]byte
	var inputIndexes [laneCount]int
	var blocks laneAddresses
	for startedCount, finishedCount := 0, 0; finishedCount < len(scalars); {
		for lane := range countParallelLanes() {
			if len(unread[lane]) == 0 && startedCount < len(scalars) {
				w.hashInputs[lane] = appendPadding(appendInput(w.hashInputs[lane][:0], startedCount))
				unread[lane], inputIndexes[lane] = w.hashInputs[lane], startedCount
				w.hashLanes.resetLane(lane)
				startedCount++
			}
			blocks[lane] = (*fp.Elt)(idleBlock[:])
			if len(unread[lane]) > 0 {
				blocks[lane] = (*fp.Elt)(unread[lane][:sha512.BlockSize])
			}
		}
		w.hashLanes.compressBlocks(&blocks)
		for lane := range countParallelLanes() {
			if len(unread[lane]) == sha512.BlockSize {
				scalars[inputIndexes[lane]] = w.hashLanes.reduceDigest(lane)
				finishedCount++
			}
			unread[lane] = unread[lane][min(sha512.BlockSize, len(unread[lane])):]
		}
	}
}

// appendPadding appends a one bit, zeros and the 128-bit length, up to a whole block.
func appendPadding(input []byte) []byte {
	zeroCount := -(len(input)+1+16)&(sha512.BlockSize-1) + 8
	padded := append(append(input, 0x80), make([]byte, zeroCount)...)
	return binary.BigEndian.AppendUint64(padded, 8*uint64(len(input)))
}

func (l *hashLanes) resetLane(lane int) {
	for i := range l.state {
		l.state[i][lane] = sha512InitialState[i]
	}
}

func (l *hashLanes) reduceDigest(lane int) edwards25519.Scalar {
	var digest [sha512.Size]byte
	for i := range l.state {
		binary.BigEndian.PutUint64(digest[8*i:], l.state[i][lane])
	}
	return reduceWide(&digest)
}

func (l *hashLanes) compressBlocks(blocks *laneAddresses) {
	if isAVX512Enabled {
		compressBlocksAVX512(l, blocks)
	} else {
		compressBlocksAVX2(l, blocks)
	}
}
