//go:build goexperiment.simd && amd64 && !go1.28

package curve

import (
	"crypto/sha512"
	"encoding/binary"
	"simd/archsimd"
	"sync"

	"filippo.io/edwards25519"
	fp "github.com/cloudflare/circl/math/fp25519"
)

// minVectorHashCount is the number of inputs at which hashLanes overtakes crypto/sha512.
const minVectorHashCount = 3

// hashLanes computes one SHA-512 digest in each lane. It is not erased, so its
// inputs must not be keys or nonces.
type hashLanes struct {
	state    [len(sha512InitialState)][laneCount]uint64
	schedule [len(sha512RoundConstants)]archsimd.Uint64x8
}

// getRotations returns a table with i in each lane of entry i. Go 1.27 compiles
// RotateAllRight to three instructions, and RotateRight to one.
var getRotations = sync.OnceValue(func() *[64]archsimd.Uint64x8 {
	rotations := new([64]archsimd.Uint64x8)
	for i := range rotations {
		rotations[i] = archsimd.BroadcastUint64x8(uint64(i))
	}
	return rotations
})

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
		for lane := range laneCount {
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
		w.hashLanes.loadBlocks(&blocks)
		w.hashLanes.compressBlocks()
		for lane := range laneCount {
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

// loadBlocks sets the first 16 words of the schedule, which are big-endian in blocks.
func (l *hashLanes) loadBlocks(blocks *laneAddresses) {
	for i := range 4 {
		l.schedule[4*i], l.schedule[4*i+1], l.schedule[4*i+2], l.schedule[4*i+3] = loadTransposed(blocks, i)
	}
	r := getRotations()
	evenBytes, evenPairs := archsimd.BroadcastUint64x8(0x00ff00ff00ff00ff), archsimd.BroadcastUint64x8(0x0000ffff0000ffff)
	for i := range 16 {
		word := selectBits(evenBytes, l.schedule[i].ShiftAllRight(8), l.schedule[i].ShiftAllLeft(8))
		l.schedule[i] = selectBits(evenPairs, word.RotateRight(r[48]), word.RotateRight(r[16]))
	}
}

// compressBlocks is the compression function, with the variable names of FIPS 180-4.
func (l *hashLanes) compressBlocks() {
	a, b, c, d := loadVector(&l.state[0]), loadVector(&l.state[1]), loadVector(&l.state[2]), loadVector(&l.state[3])
	e, f, g, h := loadVector(&l.state[4]), loadVector(&l.state[5]), loadVector(&l.state[6]), loadVector(&l.state[7])
	w, r := &l.schedule, getRotations()
	for t := range w {
		if t >= 16 {
			sigma0 := w[t-15].RotateRight(r[1]).Xor(w[t-15].RotateRight(r[8])).Xor(w[t-15].ShiftAllRight(7))
			sigma1 := w[t-2].RotateRight(r[19]).Xor(w[t-2].RotateRight(r[61])).Xor(w[t-2].ShiftAllRight(6))
			w[t] = w[t-16].Add(w[t-7]).Add(sigma0).Add(sigma1)
		}
		sum0 := a.RotateRight(r[28]).Xor(a.RotateRight(r[34])).Xor(a.RotateRight(r[39]))
		sum1 := e.RotateRight(r[14]).Xor(e.RotateRight(r[18])).Xor(e.RotateRight(r[41]))
		t1 := w[t].Add(archsimd.BroadcastUint64x8(sha512RoundConstants[t])).Add(h).Add(selectBits(e, f, g)).Add(sum1)
		t2 := sum0.Add(selectBits(a.Xor(b), c, b))
		a, b, c, d, e, f, g, h = t1.Add(t2), a, b, c, d.Add(t1), e, f, g
	}
	w[0], w[1], w[2], w[3], w[4], w[5], w[6], w[7] = a, b, c, d, e, f, g, h
	for i := range l.state {
		storeVector(&l.state[i], loadVector(&l.state[i]).Add(w[i]))
	}
	archsimd.ClearAVXUpperBits()
}
