package curve

import (
	"crypto/subtle"
	"encoding/binary"
	"sync"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
	fp "github.com/cloudflare/circl/math/fp25519"
)

const (
	// windowBits balances the additions, one per window, against the scan of a
	// row, which doubles with each bit.
	windowBits = 5
	// windowCount covers a 253-bit scalar and the carry of its signed digits.
	windowCount = (254 + windowBits) / windowBits
	rowLength   = 1<<(windowBits-1) + 1
)

// tableRow holds the three coordinates of the affineAddend j·P, for each j.
type tableRow [3][rowLength]fp.Elt

// fixedBaseTable multiplies one point B without doublings: row i holds the
// multiples of 2^(windowBits·i)·B. It takes 81 KiB.
type fixedBaseTable [windowCount]tableRow

var getGeneratorTable = sync.OnceValue(func() *fixedBaseTable { return newFixedBaseTable(edwards25519.NewGeneratorPoint()) })

func newFixedBaseTable(base *edwards25519.Point) *fixedBaseTable {
	multiples, rowBase := make([]edwards25519.Point, windowCount*rowLength), *base
	for i := range windowCount {
		row := multiples[i*rowLength:][:rowLength]
		row[0] = *identity
		for j := 1; j < rowLength; j++ {
			row[j].Add(&row[j-1], &rowBase)
		}
		rowBase.Double(&row[rowLength-1])
	}
	table := new(fixedBaseTable)
	half := new(field.Element).Add(fieldOne, fieldOne)
	half.Invert(half)
	for i, encoding := range EncodeAll(multiples) {
		var x, y, value field.Element
		setCoordinate(&x, (*[32]byte)(encoding[:32]))
		setCoordinate(&y, (*[32]byte)(encoding[32:]))
		row, j := &table[i/rowLength], i%rowLength
		row[0][j] = fp.Elt(value.Multiply(value.Add(&y, &x), half).Bytes())
		row[1][j] = fp.Elt(value.Multiply(value.Subtract(&y, &x), half).Bytes())
		row[2][j] = fp.Elt(value.Multiply(value.Multiply(&x, &y), curveD).Bytes())
	}
	return table
}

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

// getSignedDigit returns digit i of the Booth recoding, in constant time. The
// magnitude is below rowLength, and sign is 1 for a negative digit.
func (s *scalarBits) getSignedDigit(i uint) (magnitude uint8, sign uint) {
	window := s[0] << 1 // with the top bit of the window below it
	if i > 0 {
		window = s.getBits(i*windowBits - 1)
	}
	signBit := window >> windowBits & 1
	window = (window ^ -signBit) & (1<<windowBits - 1)
	return uint8((window + 1) >> 1), uint(signBit)
}

// selectElement sets element to the one whose mask is all ones. It reads all of them.
func selectElement(element *fp.Elt, column *[rowLength]fp.Elt, masks *[rowLength]uint64) {
	var w0, w1, w2, w3 uint64
	for j := range column {
		candidate, mask := &column[j], masks[j]
		w0 |= binary.LittleEndian.Uint64(candidate[0:]) & mask
		w1 |= binary.LittleEndian.Uint64(candidate[8:]) & mask
		w2 |= binary.LittleEndian.Uint64(candidate[16:]) & mask
		w3 |= binary.LittleEndian.Uint64(candidate[24:]) & mask
	}
	binary.LittleEndian.PutUint64(element[0:], w0)
	binary.LittleEndian.PutUint64(element[8:], w1)
	binary.LittleEndian.PutUint64(element[16:], w2)
	binary.LittleEndian.PutUint64(element[24:], w3)
}

// MultiplyGenerator sets product to secret·G. No branch and no memory address
// depends on secret.
func MultiplyGenerator(product *edwards25519.Point, secret *edwards25519.Scalar) {
	var bits scalarBits
	defer clear(bits[:])
	bits.setScalar(secret)
	var masks [rowLength]uint64
	var addend affineAddend
	table, sum := getGeneratorTable(), extendedIdentity
	for i := range table {
		magnitude, sign := bits.getSignedDigit(uint(i))
		for j := range masks {
			masks[j] = -uint64(subtle.ConstantTimeByteEq(magnitude, uint8(j)))
		}
		selectElement(&addend.sum, &table[i][0], &masks)
		selectElement(&addend.difference, &table[i][1], &masks)
		selectElement(&addend.t2d, &table[i][2], &masks)
		sum.addAffine(&addend, sign)
	}
	sum.storePoint(product)
}

// addPublicMultiple adds scalar·B to sum, in variable time.
func (t *fixedBaseTable) addPublicMultiple(sum *extendedPoint, scalar *edwards25519.Scalar) {
	var bits scalarBits
	bits.setScalar(scalar)
	// The table is rarely in the cache. Without arithmetic between the loads, their misses overlap.
	var entries [windowCount]affineAddend
	var signs [windowCount]uint
	for i := range t {
		var magnitude uint8
		magnitude, signs[i] = bits.getSignedDigit(uint(i))
		entries[i] = affineAddend{t[i][0][magnitude], t[i][1][magnitude], t[i][2][magnitude]}
	}
	for i := range entries {
		sum.addAffine(&entries[i], signs[i])
	}
}
