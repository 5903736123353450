package curve

import (
	"crypto/subtle"
	"encoding/binary"

	fp "github.com/cloudflare/circl/math/fp25519"
)

// laneCount is the number of independent values that one field operation handles.
const laneCount = 8

// element holds one field element in each lane. Only the backend reads its contents.
type element struct {
	_     [elementPadding]byte
	lanes [laneCount]fp.Elt
}

// laneAddresses locates the 32-byte form of each lane. Lanes with equal values
// may share an address.
type laneAddresses [laneCount]*fp.Elt

// laneMask has bit i set if it selects lane i.
type laneMask uint8

// scalarBackend defines the operations of a backend, and implements them one lane
// at a time on CIRCL's field. All take constant time, and outputs may alias inputs.
type scalarBackend struct {
	// activeLaneCount is the number of lanes whose results are needed.
	activeLaneCount int
}

func (b *scalarBackend) loadElement(z *element, sources *laneAddresses) {
	for i, source := range sources[:b.activeLaneCount] {
		z.lanes[i] = *source
	}
}

// storeElement writes the canonical encodings of x.
func (b *scalarBackend) storeElement(destinations *laneAddresses, x *element) {
	for i, destination := range destinations[:b.activeLaneCount] {
		*destination = x.lanes[i]
		fp.Modp(destination)
	}
}

func (b *scalarBackend) setProduct(z, x, y *element) {
	for i := range z.lanes[:b.activeLaneCount] {
		fp.Mul(&z.lanes[i], &x.lanes[i], &y.lanes[i])
	}
}

func (b *scalarBackend) setSquare(z, x *element) {
	for i := range z.lanes[:b.activeLaneCount] {
		fp.Sqr(&z.lanes[i], &x.lanes[i])
	}
}

func (b *scalarBackend) setSum(z, x, y *element) {
	for i := range z.lanes[:b.activeLaneCount] {
		fp.Add(&z.lanes[i], &x.lanes[i], &y.lanes[i])
	}
}

func (b *scalarBackend) setDifference(z, x, y *element) {
	for i := range z.lanes[:b.activeLaneCount] {
		fp.Sub(&z.lanes[i], &x.lanes[i], &y.lanes[i])
	}
}

// setSumAndDifference sets x and y to x + y and x − y.
func (b *scalarBackend) setSumAndDifference(x, y *element) {
	for i := range x.lanes[:b.activeLaneCount] {
		fp.AddSub(&x.lanes[i], &y.lanes[i])
	}
}

// swapLanes exchanges x and y in the lanes that mask selects.
func (b *scalarBackend) swapLanes(x, y *element, mask laneMask) {
	for i := range x.lanes[:b.activeLaneCount] {
		fp.Cswap(&x.lanes[i], &y.lanes[i], uint(mask)>>i&1)
	}
}

// scannedWindowBits balances the additions, one for each window, against the scan
// of a row, which doubles with each bit.
const (
	scannedWindowBits = 5
	scannedRowLength  = 1<<(scannedWindowBits-1) + 1
)

var getScannedTable = defineGeneratorTable(scannedWindowBits)

// getSecretWindowBits returns the width of the digits of selectGeneratorMultiples.
func (*scalarBackend) getSecretWindowBits() uint { return scannedWindowBits }

// selectGeneratorMultiples sets each lane of q to the entry, in one row of the
// generator's table, for the magnitude of its digit. It reads the whole row.
func (b *scalarBackend) selectGeneratorMultiples(q *addendLanes, rowIndex uint, digits laneDigits) {
	row := (*[scannedRowLength]affineAddend)(getScannedTable().getRow(rowIndex))
	var masks [scannedRowLength]uint64
	for i := range b.activeLaneCount {
		magnitude := digits.getMagnitude(i)
		for j := range masks {
			masks[j] = -uint64(subtle.ConstantTimeByteEq(magnitude, uint8(j)))
		}
		for coordinate := range q {
			selectCoordinate(&q[coordinate].lanes[i], row, coordinate, &masks)
		}
	}
}

// selectCoordinate sets z to a coordinate of the entry whose mask is all ones.
func selectCoordinate(z *fp.Elt, row *[scannedRowLength]affineAddend, coordinate int, masks *[scannedRowLength]uint64) {
	var w0, w1, w2, w3 uint64
	_ = row[0][coordinate] // moves the bounds check out of the loop
	for j := range row {
		candidate, mask := &row[j][coordinate], masks[j]
		w0 |= binary.LittleEndian.Uint64(candidate[0:]) & mask
		w1 |= binary.LittleEndian.Uint64(candidate[8:]) & mask
		w2 |= binary.LittleEndian.Uint64(candidate[16:]) & mask
		w3 |= binary.LittleEndian.Uint64(candidate[24:]) & mask
	}
	binary.LittleEndian.PutUint64(z[0:], w0)
	binary.LittleEndian.PutUint64(z[8:], w1)
	binary.LittleEndian.PutUint64(z[16:], w2)
	binary.LittleEndian.PutUint64(z[24:], w3)
}
