package curve

import (
	"encoding/binary"

	"filippo.io/edwards25519"
)

// scalarBitCount is the bit length of the group order.
const scalarBitCount = 253

// scalarBits is a little-endian scalar between zero bytes, so that a read may start
// one bit below it and end above it.
type scalarBits [1 + ScalarSize + 7]byte

func (s *scalarBits) setScalar(scalar *edwards25519.Scalar) { s.setBytes(scalar.Bytes()) }

func (s *scalarBits) setBytes(encoding []byte) {
	*(*[ScalarSize]byte)(s[1:]) = [ScalarSize]byte(encoding)
}

// readBitCount is the number of valid bits in a result of getWindow.
const readBitCount = 57

// getWindow returns the bits from position − 1 on, which recodeWindow needs. position is at most 256.
func (s *scalarBits) getWindow(position uint) uint64 {
	return binary.LittleEndian.Uint64(s[(position+7)/8:]) >> ((position + 7) % 8)
}

// countWindows returns the number of signed digits of a scalar, whose top window
// must end in a zero bit.
func countWindows(windowBits uint) uint { return (scalarBitCount + windowBits) / windowBits }

// recodeWindow returns a digit of the Booth recoding, in constant time. magnitude is
// at most 2^(windowBits−1), and sign is 1 for a negative digit.
func recodeWindow(window uint64, windowBits uint) (magnitude uint8, sign laneMask) {
	signBit := window >> (windowBits % 64) & 1
	window = (window ^ -signBit) & (1<<(windowBits%64) - 1)
	return uint8((window + 1) >> 1), laneMask(signBit)
}

// laneDigits holds one signed digit for each lane.
type laneDigits struct {
	magnitudes uint64 // byte i belongs to lane i
	signs      laneMask
}

func (d laneDigits) getMagnitude(lane int) uint8 { return uint8(d.magnitudes >> (8 * uint(lane) % 64)) }

// scalarLanes holds one scalar for each lane.
type scalarLanes [laneCount]scalarBits

// loadScalars calls setScalar for the first count lanes. The others repeat the last one.
func (s *scalarLanes) loadScalars(count int, setScalar func(bits *scalarBits, lane int)) {
	for lane := range s {
		if lane < count {
			setScalar(&s[lane], lane)
		} else {
			s[lane] = s[lane-1]
		}
	}
}

// getDigits returns the digit at index of each scalar, in constant time. It is
// recodeWindow on each byte of a word, so windowBits is at most 7.
func (s *scalarLanes) getDigits(index, windowBits uint) laneDigits {
	const lowBits = 0x0101010101010101
	var windows uint64
	for lane := range s {
		windows = windows>>8 | s[lane].getWindow(index*windowBits)<<56
	}
	windowBits %= 8
	signBits := windows >> windowBits & lowBits
	windows = (windows ^ signBits*0xff) & (lowBits<<windowBits - lowBits)
	// The multiplication moves the bit of byte i to bit 56 + i.
	return laneDigits{(windows + lowBits) >> 1 & (0x7f * lowBits), laneMask(signBits * 0x0102040810204080 >> 56)}
}
