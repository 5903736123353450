package curve

import (
	"bytes"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
)

var orderInteger, _ = new(big.Int).SetString("7237005577332262213973186563042994240857116359379907606001950938285454250989", 10)

func requireRemainder(t *testing.T, operation string, actual Scalar, integer *big.Int) {
	t.Helper()
	var encoding [ScalarSize]byte
	actual.StoreBytes(&encoding)
	if expected := encodeInteger(new(big.Int).Mod(integer, orderInteger)); encoding != expected {
		t.Fatalf("%s is %x, expected %x for %#x", operation, encoding, expected, integer)
	}
}

// checkScalarOperations compares every operation on two 256-bit integers with math/big.
func checkScalarOperations(t *testing.T, first, second [ScalarSize]byte) {
	x, y := decodeInteger(first), decodeInteger(second)
	wide := new(big.Int).Lsh(y, 256)
	requireRemainder(t, "ReduceDigest", ReduceDigest((*[64]byte)(slices.Concat(first[:], second[:]))), wide.Add(wide, x))
	requireRemainder(t, "TruncateScalar", TruncateScalar(&first), new(big.Int).Mod(x, new(big.Int).Lsh(big.NewInt(1), 252)))
	a, b := reduceWords(loadUint256(&first)), reduceWords(loadUint256(&second))
	if decoded, isCanonical := DecodeScalar(&first); isCanonical != (x.Cmp(orderInteger) < 0) || isCanonical && decoded != a {
		t.Fatalf("DecodeScalar of %x gives %v, and isCanonical %t", first, decoded, isCanonical)
	}
	requireRemainder(t, "Add", a.Add(b), new(big.Int).Add(x, y))
	requireRemainder(t, "Subtract", a.Subtract(b), new(big.Int).Sub(x, y))
	product := new(big.Int).Mul(x, y)
	requireRemainder(t, "Multiply", a.Multiply(b), product)
	requireRemainder(t, "MultiplyAdd", a.MultiplyAdd(b, a), product.Add(product, x))
}

func TestScalarOperationsMatchBigIntegersAtEachCarry(t *testing.T) {
	var values [][ScalarSize]byte
	for i, element := range listEdgeElements() {
		if i%3 == 0 {
			values = append(values, element)
		}
	}
	for _, center := range []*big.Int{orderInteger, new(big.Int).Lsh(big.NewInt(1), 252), new(big.Int).Rsh(orderInteger, 1), new(big.Int).Mul(orderInteger, big.NewInt(15))} {
		for offset := range int64(5) {
			values = append(values, encodeInteger(new(big.Int).Add(center, big.NewInt(offset-2))))
		}
	}
	for _, first := range values {
		for _, second := range values {
			checkScalarOperations(t, first, second)
		}
	}
}

func TestReduceDigestMatchesLibraryAtEachBit(t *testing.T) {
	for bit := range 512 {
		for _, fill := range []byte{0, 0xff} {
			wide := [64]byte(bytes.Repeat([]byte{fill}, 64))
			wide[bit/8] ^= 1 << (bit % 8)
			if expected := reduceWide(&wide); ReduceDigest(&wide).ConvertToLibrary().Equal(&expected) != 1 {
				t.Fatalf("%x has a wrong remainder", wide)
			}
		}
	}
}

func FuzzScalarOperations(f *testing.F) {
	source := rand.NewChaCha8([32]byte{})
	for range 64 {
		data := make([]byte, 2*ScalarSize)
		_, _ = source.Read(data)
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		data = append(slices.Clone(data), make([]byte, 2*ScalarSize)...)
		checkScalarOperations(t, [ScalarSize]byte(data), [ScalarSize]byte(data[ScalarSize:]))
	})
}
