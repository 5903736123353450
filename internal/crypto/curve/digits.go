package curve

import "encoding/binary"

// scalarBitCount is the bit length of the group order.
const scalarBitCount = 253

// scalarBits is a little-endian scalar between zero bytes, so that a read may start
// one bit below it and end above it.
type scalarBits [1 + ScalarSize + 7]byte

func (s *scalarBits) setScalar(scalar Scalar) { scalar.StoreBytes((*[ScalarSize]byte)(s[1:])) }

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

// loadScalars sets the lanes to group, which has a scalar for at least the first.
func (s *scalarLanes) loadScalars(group []Scalar) {
	for lane := range s {
		s[lane].setScalar(*getLaneValue(group, lane))
	}
}

// lowBits has the lowest bit of each byte.
const lowBits = 0x0101010101010101

// gatherWindows returns the low byte of getWindow(position) of each lane.
func (s *scalarLanes) gatherWindows(position uint) uint64 {
	offset, shift := min((position+7)/8, ScalarSize), (position+7)%8
	readFourLanes := func(first int) uint64 {
		read := func(lane int) uint64 { return uint64(binary.LittleEndian.Uint16(s[first+lane][offset:])) }
		return (read(0) | read(2)<<16 | read(4)<<32 | read(6)<<48) >> shift & 0x00ff00ff00ff00ff
	}
	return readFourLanes(0) | readFourLanes(1)<<8
}

// packSigns moves the lowest bit of byte i, which has no other, to bit i.
func packSigns(signBits uint64) laneMask { return laneMask(signBits * 0x0102040810204080 >> 56) }

// getCenteredDigits returns the window at index of each scalar, less (2^windowBits − 1)/2, in constant
// time. Such a digit is never 0: it is ±(magnitude + 1/2). windowBits is at most 8.
func (s *scalarLanes) getCenteredDigits(index, windowBits uint) laneDigits {
	windows, magnitudeBits := s.gatherWindows(index*windowBits+1), (windowBits-1)%8
	signBits := ^windows >> magnitudeBits & lowBits
	return laneDigits{(windows ^ signBits*0xff) & (lowBits<<magnitudeBits - lowBits), packSigns(signBits)}
}
