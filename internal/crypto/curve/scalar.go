package curve

import (
	"encoding/binary"
	"math/bits"

	"filippo.io/edwards25519"
)

// Scalar is an integer below the group order L. The signing path uses it in place of the scalar
// of the curve library, which spends a multiplication on each conversion from or to bytes.
// Every operation takes constant time. The zero value is 0.
type Scalar struct{ value uint256 }

// uint256 has its least significant word first.
type uint256 struct{ w0, w1, w2, w3 uint64 }

// L is 2²⁵² + c, where c has 125 bits, and these two words.
const orderWord0, orderWord1 = 0x5812631a5cf5d3ed, 0x14def9dea2f79cd6

var groupOrder = uint256{orderWord0, orderWord1, 0, 1 << 60}

// topBitsFactor is 2⁵⁰⁸ modulo L. It is below 0.9·2²⁵².
var topBitsFactor = ConvertScalar(new(reduceWide(&[64]byte{63: 0x10}))).value

func loadUint256(data *[ScalarSize]byte) uint256 {
	return uint256{binary.LittleEndian.Uint64(data[0:]), binary.LittleEndian.Uint64(data[8:]), binary.LittleEndian.Uint64(data[16:]), binary.LittleEndian.Uint64(data[24:])}
}

func (x uint256) storeBytes(data *[ScalarSize]byte) {
	binary.LittleEndian.PutUint64(data[0:], x.w0)
	binary.LittleEndian.PutUint64(data[8:], x.w1)
	binary.LittleEndian.PutUint64(data[16:], x.w2)
	binary.LittleEndian.PutUint64(data[24:], x.w3)
}

// addWords returns x + y modulo 2²⁵⁶.
func (x uint256) addWords(y uint256) (sum uint256) {
	var carry uint64
	sum.w0, carry = bits.Add64(x.w0, y.w0, 0)
	sum.w1, carry = bits.Add64(x.w1, y.w1, carry)
	sum.w2, carry = bits.Add64(x.w2, y.w2, carry)
	sum.w3, _ = bits.Add64(x.w3, y.w3, carry)
	return sum
}

// subtractWords returns x − y modulo 2²⁵⁶, and 1 if x is below y.
func (x uint256) subtractWords(y uint256) (difference uint256, borrow uint64) {
	difference.w0, borrow = bits.Sub64(x.w0, y.w0, 0)
	difference.w1, borrow = bits.Sub64(x.w1, y.w1, borrow)
	difference.w2, borrow = bits.Sub64(x.w2, y.w2, borrow)
	difference.w3, borrow = bits.Sub64(x.w3, y.w3, borrow)
	return difference, borrow
}

// multiplyWord returns x·factor + addend, as its lowest word and the rest.
func (x uint256) multiplyWord(factor uint64, addend uint256) (low uint64, high uint256) {
	high0, low0 := bits.Mul64(x.w0, factor)
	high1, low1 := bits.Mul64(x.w1, factor)
	high2, low2 := bits.Mul64(x.w2, factor)
	high3, low3 := bits.Mul64(x.w3, factor)
	low, carry := bits.Add64(low0, addend.w0, 0)
	low1, carry = bits.Add64(low1, addend.w1, carry)
	low2, carry = bits.Add64(low2, addend.w2, carry)
	low3, carry = bits.Add64(low3, addend.w3, carry)
	return low, uint256{high0, high1, high2, high3}.addWords(uint256{low1, low2, low3, carry})
}

// truncateBits returns x modulo 2²⁵².
func (x uint256) truncateBits() uint256 { return uint256{x.w0, x.w1, x.w2, x.w3 & (1<<60 - 1)} }

// joinHighBits returns bits 252 to 507 of a number, from its fourth word and those above it.
func joinHighBits(word3 uint64, high uint256) uint256 {
	return uint256{word3>>60 | high.w0<<4, high.w0>>60 | high.w1<<4, high.w1>>60 | high.w2<<4, high.w2>>60 | high.w3<<4}
}

// multiplyByOrderTail returns c·x as its four low words and the rest.
func (x uint256) multiplyByOrderTail() (low, high uint256) {
	w0, rest := x.multiplyWord(orderWord0, uint256{})
	w1, rest := x.multiplyWord(orderWord1, rest)
	return uint256{w0, w1, rest.w0, rest.w1}, uint256{w0: rest.w2, w1: rest.w3}
}

// subtractModulo returns x − y modulo L, for a difference in [−L, L).
func subtractModulo(x, y uint256) Scalar {
	difference, borrow := x.subtractWords(y)
	mask := -borrow
	return Scalar{difference.addWords(uint256{orderWord0 & mask, orderWord1 & mask, 0, 1 << 60 & mask})}
}

// reduceWords returns x modulo L. It replaces 2²⁵² with −c, as reduceProduct does.
func reduceWords(x uint256) Scalar {
	high0, low0 := bits.Mul64(x.w3>>60, orderWord0)
	high1, low1 := bits.Mul64(x.w3>>60, orderWord1)
	middle, carry := bits.Add64(high0, low1, 0)
	return subtractModulo(x.truncateBits(), uint256{low0, middle, high1 + carry, 0})
}

// reduceProduct returns the low 508 bits of low + 2²⁵⁶·high, modulo L.
func reduceProduct(low, high uint256) Scalar {
	// first is below 2³⁸¹, so second is below 2²⁵⁴, and the sum is in (0, 2²⁵⁵).
	firstLow, firstHigh := joinHighBits(low.w3, high).multiplyByOrderTail()
	second, _ := joinHighBits(firstLow.w3, firstHigh).multiplyByOrderTail()
	sum, _ := low.truncateBits().addWords(second).addWords(groupOrder).subtractWords(firstLow.truncateBits())
	return reduceWords(sum)
}

// ReduceDigest returns the little-endian integer in digest, modulo L.
func ReduceDigest(digest *[2 * ScalarSize]byte) Scalar {
	low, high := loadUint256((*[ScalarSize]byte)(digest[:])), loadUint256((*[ScalarSize]byte)(digest[ScalarSize:]))
	// The sum is below 15·0.9·2²⁵² + L, so it has four words.
	w0, rest := topBitsFactor.multiplyWord(high.w3>>60, reduceProduct(low, high).value)
	return reduceWords(uint256{w0, rest.w0, rest.w1, rest.w2})
}

// DecodeScalar returns the scalar that data encodes. isCanonical is false, and scalar
// is not to be used, if that integer is not below L.
func DecodeScalar(data *[ScalarSize]byte) (scalar Scalar, isCanonical bool) {
	scalar.value = loadUint256(data)
	_, borrow := scalar.value.subtractWords(groupOrder)
	return scalar, borrow == 1
}

// TruncateScalar returns the low 252 bits of data. L exceeds 2²⁵² by less than 2¹²⁵, so
// uniform data gives a scalar within statistical distance 2⁻¹²⁷ of uniform.
func TruncateScalar(data *[ScalarSize]byte) Scalar { return Scalar{loadUint256(data).truncateBits()} }

// ConvertScalar converts a scalar of the curve library.
func ConvertScalar(scalar *edwards25519.Scalar) Scalar {
	return Scalar{loadUint256((*[ScalarSize]byte)(scalar.Bytes()))}
}

// ConvertToLibrary is the inverse of ConvertScalar.
func (a Scalar) ConvertToLibrary() *edwards25519.Scalar {
	var wide [2 * ScalarSize]byte
	a.StoreBytes((*[ScalarSize]byte)(wide[:]))
	return new(reduceWide(&wide))
}

// StoreBytes writes the canonical encoding of a.
func (a Scalar) StoreBytes(data *[ScalarSize]byte) { a.value.storeBytes(data) }

// Add returns a + b.
func (a Scalar) Add(b Scalar) Scalar { return subtractModulo(a.value.addWords(b.value), groupOrder) }

// Subtract returns a − b.
func (a Scalar) Subtract(b Scalar) Scalar { return subtractModulo(a.value, b.value) }

// Multiply returns a·b.
func (a Scalar) Multiply(b Scalar) Scalar { return a.MultiplyAdd(b, Scalar{}) }

// MultiplyAdd returns a·b + addend.
func (a Scalar) MultiplyAdd(b, addend Scalar) Scalar {
	w0, high := a.value.multiplyWord(b.value.w0, addend.value)
	w1, high := a.value.multiplyWord(b.value.w1, high)
	w2, high := a.value.multiplyWord(b.value.w2, high)
	w3, high := a.value.multiplyWord(b.value.w3, high)
	return reduceProduct(uint256{w0, w1, w2, w3}, high)
}
