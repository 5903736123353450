package curve

import (
	"bytes"
	"crypto/ed25519"
	"math/big"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	fp "github.com/cloudflare/circl/math/fp25519"
)

var fieldModulus = decodeInteger(fp.P())

func decodeInteger(encoding [32]byte) *big.Int {
	slices.Reverse(encoding[:])
	return new(big.Int).SetBytes(encoding[:])
}

func encodeInteger(value *big.Int) (encoding [32]byte) {
	slices.Reverse(value.FillBytes(encoding[:]))
	return encoding
}

// listEdgeElements returns the 256-bit values at which a carry or a reduction
// changes: those near each multiple of the modulus and near each limb boundary,
// and every combination of limbs 0, 1, 2⁶³ and 2⁶⁴ − 1.
func listEdgeElements() (elements []fp.Elt) {
	centers := []*big.Int{new(big.Int), fieldModulus, new(big.Int).Lsh(fieldModulus, 1)}
	for _, exponent := range []uint{64, 128, 192, 255, 256} {
		centers = append(centers, new(big.Int).Lsh(big.NewInt(1), exponent))
	}
	for _, center := range centers {
		for _, offset := range []int64{-39, -38, -37, -20, -19, -18, -1, 0, 1, 18, 19, 20, 37, 38, 39} {
			if value := new(big.Int).Add(center, big.NewInt(offset)); value.Sign() >= 0 && value.BitLen() <= 256 {
				elements = append(elements, encodeInteger(value))
			}
		}
	}
	limbs := [4][]byte{make([]byte, 8), {0: 1, 7: 0}, {7: 0x80}, bytes.Repeat([]byte{0xff}, 8)}
	for i := range 256 {
		elements = append(elements, fp.Elt(slices.Concat(limbs[i&3], limbs[i>>2&3], limbs[i>>4&3], limbs[i>>6])))
	}
	return elements
}

// The point formulas pass unreduced values to CIRCL and let outputs alias inputs.
// CIRCL documents neither, so this test guards an upgrade. Its other two
// implementations run under -tags purego and under GODEBUG=cpu.adx=off.
func TestFieldAcceptsUnreducedAndAliasedOperands(t *testing.T) {
	elements := listEdgeElements()
	for _, x := range elements {
		for _, y := range elements {
			checkResult := func(name string, actual fp.Elt, expected *big.Int) {
				fp.Modp(&actual)
				if actual != encodeInteger(new(big.Int).Mod(expected, fieldModulus)) {
					t.Fatalf("%s of %v and %v is %v, expected %#x modulo p", name, x, y, actual, expected)
				}
			}
			a, b := decodeInteger(x), decodeInteger(y)
			sum, difference, product := new(big.Int).Add(a, b), new(big.Int).Sub(a, b), new(big.Int).Mul(a, b)
			for _, operation := range []struct {
				name     string
				compute  func(z, x, y *fp.Elt)
				expected *big.Int
			}{{"Add", fp.Add, sum}, {"Sub", fp.Sub, difference}, {"Mul", fp.Mul, product}} {
				separate, first, second := fp.Elt{}, x, y
				operation.compute(&separate, &x, &y)
				operation.compute(&first, &first, &y)
				operation.compute(&second, &x, &second)
				if first != separate || second != separate {
					t.Fatalf("%s of %v and %v depends on aliasing", operation.name, x, y)
				}
				checkResult(operation.name, separate, operation.expected)
			}
			first, second := x, y
			fp.AddSub(&first, &second)
			checkResult("sum of AddSub", first, sum)
			checkResult("difference of AddSub", second, difference)
			if x == y {
				first, second = x, x
				fp.Sqr(&first, &first)
				fp.Add(&second, &second, &second)
				checkResult("Sqr", first, product)
				checkResult("Add of one operand", second, sum)
				checkResult("Modp", x, a)
			}
		}
	}
}

// listEdgeEncodings returns each small-order point, and each y below 19 both
// reduced and unreduced, with both sign bits. Some are not on the curve.
func listEdgeEncodings(t *testing.T) (encodings [][]byte) {
	var unsigned [][32]byte
	for _, point := range listTestPoints(t)[:8] {
		unsigned = append(unsigned, [32]byte(point.Bytes()))
	}
	for y := range int64(19) {
		unsigned = append(unsigned, encodeInteger(big.NewInt(y)), encodeInteger(new(big.Int).Add(fieldModulus, big.NewInt(y))))
	}
	for _, encoding := range unsigned {
		flipped := encoding
		flipped[31] ^= 0x80
		encodings = append(encodings, encoding[:], flipped[:])
	}
	return encodings
}

// With s = 0 and a key of small order, some of these signatures are valid. With
// s = L, which is also 0 modulo L, none is.
func TestVerifyWithTableMatchesStandardLibraryOnNonCanonicalEncodings(t *testing.T) {
	minusOne := new(edwards25519.Scalar).Negate(NewSmallScalar(1))
	groupOrder := encodeInteger(new(big.Int).Add(decodeInteger([32]byte(minusOne.Bytes())), big.NewInt(1)))
	encodings, acceptedCount := listEdgeEncodings(t), 0
	for _, publicKey := range encodings {
		for _, encodedR := range encodings {
			for _, response := range [][32]byte{{}, groupOrder} {
				signature := slices.Concat(encodedR, response[:])
				expected := ed25519.Verify(publicKey, nil, signature)
				if VerifyWithTable(publicKey, nil, signature) != expected || verifyWithFrequentKey(publicKey, nil, signature) != expected {
					t.Fatalf("key %x, signature %x: expected %t", publicKey, signature, expected)
				}
				if expected {
					acceptedCount++
				}
			}
		}
	}
	if acceptedCount == 0 {
		t.Fatal("no signature is valid, expected some with keys of small order")
	}
}

func TestBatchRejectsErrorsThatCancelUnderEqualWeights(t *testing.T) {
	one, generator := NewSmallScalar(1), edwards25519.NewGeneratorPoint()
	// One draw of randomness holds 128 weights; the distances span several draws.
	for _, distance := range []int{1, 31, 127, 128, maxTerms, maxTermsPerSum} {
		batch := NewBatch()
		for i := range distance + 1 {
			leftSide := one
			switch i {
			case 0:
				leftSide = NewSmallScalar(0)
			case distance:
				leftSide = NewSmallScalar(2)
			}
			weight := batch.AddEquation(leftSide)
			batch.AddLibraryTerm(weight, generator)
		}
		if batch.Verify() {
			t.Errorf("batch with opposite errors in equations 0 and %d passed", distance)
		}
	}
	first, second := NewBatch().AddEquation(one), NewBatch().AddEquation(one)
	if first == second {
		t.Error("two batches have the same first weight")
	}
}

func TestWeightsHave127UniformBits(t *testing.T) {
	const sampleCount = 4096 // The count of a uniform bit has a standard deviation of 32.
	batch := NewBatch()
	var setCounts [127]int
	for range sampleCount {
		weight := batch.DrawWeight()
		value := decodeInteger([32]byte(weight.ConvertToLibrary().Bytes()))
		for bit := range setCounts {
			setCounts[bit] += int(value.Bit(bit))
		}
	}
	if slices.Min(setCounts[:]) < sampleCount/2-256 || slices.Max(setCounts[:]) > sampleCount/2+256 {
		t.Errorf("the bits of %d weights are set %d times, expected about half", sampleCount, setCounts)
	}
}
