package curve

import (
	"encoding/binary"

	"filippo.io/edwards25519"
)

// scalarBitCount is the bit length of the group order.
const scalarBitCount = 253

// scalarBits is a scalar as little-endian words, with a zero word on top.
type scalarBits [5]uint64

func (s *scalarBits) setScalar(scalar *edwards25519.Scalar) {
	data := scalar.Bytes()
	for i := range len(data) / 8 {
		s[i] = binary.LittleEndian.Uint64(data[8*i:])
	}
	clear(data)
}

// getBits returns the 64 bits from position on, which is below 256.
func (s *scalarBits) getBits(position uint) uint64 {
	return s[position/64]>>(position%64) | s[position/64+1]<<1<<(63-position%64)
}

// getWindow returns the bits from position − 1 on, which recodeWindow needs.
func (s *scalarBits) getWindow(position uint) uint64 {
	if position == 0 {
		return s[0] << 1
	}
	return s.getBits(position - 1)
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

// appendDigit moves each digit to the lane below, and sets that of the last lane.
func (d laneDigits) appendDigit(magnitude uint8, sign laneMask) laneDigits {
	return laneDigits{d.magnitudes>>8 | uint64(magnitude)<<56, d.signs>>1 | sign<<7}
}

func (d laneDigits) getMagnitude(lane int) uint8 { return uint8(d.magnitudes >> (8 * uint(lane) % 64)) }

func (w *workspace) loadScalars(group []edwards25519.Scalar) {
	for lane := range w.scalars {
		if lane < len(group) {
			w.scalars[lane].setScalar(&group[lane])
		} else {
			w.scalars[lane] = w.scalars[lane-1]
		}
	}
}

// getDigits returns the digit at index of each loaded scalar, in constant time.
func (w *workspace) getDigits(index, windowBits uint) (digits laneDigits) {
	for lane := range w.scalars {
		digits = digits.appendDigit(recodeWindow(w.scalars[lane].getWindow(index*windowBits), windowBits))
	}
	return digits
}
