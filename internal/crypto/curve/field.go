package curve

import fp "github.com/cloudflare/circl/math/fp25519"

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

// broadcastElement sets the active lanes of z to value.
func (b *scalarBackend) broadcastElement(z *element, value *fp.Elt) {
	for i := range b.activeLaneCount {
		z.lanes[i] = *value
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
