package curve

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// batchSizes covers short and full groups, and both sides of each size limit.
var batchSizes = []int{1, 2, 4, 5, 7, 8, 9, 15, 16, 17, 39, 40, maxTerms, maxTerms + 1, 339, 340, maxInversionSize + 1, maxAddendCount, maxAddendCount + 13}

func convertPoints(points []*edwards25519.Point) (converted []Point) {
	for _, point := range points {
		converted = append(converted, *NewPoint(point))
	}
	return converted
}

func copyScalars(scalars []*edwards25519.Scalar) (values []edwards25519.Scalar) {
	for _, scalar := range scalars {
		values = append(values, *scalar)
	}
	return values
}

func encodeWithLibrary(point *edwards25519.Point) Affine {
	x, y, z, _ := point.ExtendedCoordinates()
	inverse := new(field.Element).Invert(z)
	return Affine(slices.Concat(x.Multiply(x, inverse).Bytes(), y.Multiply(y, inverse).Bytes()))
}

func requireEqualPoints(t *testing.T, operation string, actual []Point, getExpected func(index int) *edwards25519.Point) {
	t.Helper()
	var converted edwards25519.Point
	for i := range actual {
		actual[i].storePoint(&converted)
		if converted.Equal(getExpected(i)) != 1 {
			t.Fatalf("%s: result %d of %d differs from the library's", operation, i, len(actual))
		}
	}
}

func TestMultiplicationsMatchLibrary(t *testing.T) {
	scalars := listTestScalars()
	points := slices.Repeat(listTestPoints(t), len(scalars)/8)[:len(scalars)]
	var expectedWitnesses []byte
	var expectedProducts []*edwards25519.Point
	var secrets []*edwards25519.Scalar
	for i, scalar := range scalars {
		witness := encodeWithLibrary(new(edwards25519.Point).ScalarBaseMult(scalar))
		secrets, expectedWitnesses = append(secrets, new(edwards25519.Scalar).Multiply(scalar, NewSmallScalar(8))), append(expectedWitnesses, witness[:]...)
		expectedProducts = append(expectedProducts, new(edwards25519.Point).ScalarMult(scalar, points[i]))
	}
	for _, size := range batchSizes {
		for start := 0; start < len(scalars); start += size {
			count := min(size, len(scalars)-start)
			witnesses := make([]byte, count*AffineSize)
			ComputeWitnesses(witnesses, CopySecrets(copyScalars(secrets[start:][:count])))
			if !bytes.HasPrefix(expectedWitnesses[start*AffineSize:], witnesses) {
				t.Fatalf("the %d witnesses from index %d differ from the library's", count, start)
			}

			values, inputs := copyScalars(scalars[start:][:count]), convertPoints(points[start:][:count])
			batch, expectedSum := NewBatch(), edwards25519.NewIdentityPoint()
			for i := range inputs {
				batch.AddTerm(&values[i], &inputs[i])
				expectedSum.Add(expectedSum, expectedProducts[start+i])
			}
			batch.flushTerms()
			requireEqualPoints(t, "sum of terms", []Point{batch.sum}, func(int) *edwards25519.Point { return expectedSum })
			if batch.Verify() != IsIdentity(expectedSum) {
				t.Fatalf("the verdict on the %d terms from index %d is wrong", count, start)
			}

			MultiplyPoints(inputs, values, inputs)
			requireEqualPoints(t, "MultiplyPoints", inputs, func(i int) *edwards25519.Point { return expectedProducts[start+i] })
		}
	}
}

func TestPointOperationsMatchLibrary(t *testing.T) {
	var lefts, rights []*edwards25519.Point
	testPoints := listTestPoints(t)
	for _, right := range testPoints {
		lefts, rights = append(lefts, testPoints...), append(rights, slices.Repeat([]*edwards25519.Point{right}, len(testPoints))...)
	}
	var expected edwards25519.Point
	for _, size := range batchSizes {
		size = min(size, len(lefts))
		points, operands, encodings := convertPoints(lefts[:size]), convertPoints(rights[:size]), make([]Affine, size)
		AddPoints(points, operands)
		requireEqualPoints(t, "AddPoints", points, func(i int) *edwards25519.Point { return expected.Add(lefts[i], rights[i]) })
		SubtractPoints(points, operands)
		requireEqualPoints(t, "SubtractPoints", points, func(i int) *edwards25519.Point { return lefts[i] })
		EncodePoints(encodings, points)
		var data []byte
		for i, encoding := range encodings {
			data = append(data, encoding[:]...)
			if encoding != encodeWithLibrary(lefts[i]) {
				t.Fatalf("encoding %d of %d differs from the library's", i, size)
			}
		}
		if index, err := DecodePoints(operands, data, AffineSize); err != nil {
			t.Fatalf("point %d: %v", index, err)
		}
		requireEqualPoints(t, "DecodePoints", operands, func(i int) *edwards25519.Point { return lefts[i] })
		ClearCofactors(points, points)
		requireEqualPoints(t, "ClearCofactors", points, func(i int) *edwards25519.Point { return expected.MultByCofactor(lefts[i]) })
	}
}

func TestValidationCoversEveryLane(t *testing.T) {
	testPoints := listTestPoints(t)
	for count := 1; count <= 2*laneCount+1; count++ {
		valid, encoding := convertPoints(testPoints[8:][:count]), encodeWithLibrary(testPoints[9])
		if index := FindSmallOrder(valid); index != -1 {
			t.Fatalf("point %d is reported to have small order", index)
		}
		for expected := range count {
			for _, torsion := range convertPoints(testPoints[:8]) {
				if index := FindSmallOrder(slices.Replace(slices.Clone(valid), expected, expected+1, torsion)); index != expected {
					t.Fatalf("FindSmallOrder of %d points returned %d, expected %d", count, index, expected)
				}
			}
			for offset, expectedErr := range map[int]error{0: errNotOnCurve, 32: errNotOnCurve, 31: errNonCanonical, 63: errNonCanonical} {
				data := bytes.Repeat(encoding[:], count)
				data[expected*AffineSize+offset] ^= 0x80
				if index, err := DecodePoints(make([]Point, count), data, AffineSize); index != expected || !errors.Is(err, expectedErr) {
					t.Fatalf("byte %d of point %d of %d: got index %d and error %v", offset, expected, count, index, err)
				}
			}
			for _, corrupt := range []Point{{}, {x: generatorPoint.y, y: generatorPoint.y, z: generatorPoint.z}} {
				requirePanic(t, func() {
					EncodePoints(make([]Affine, count), slices.Replace(slices.Clone(valid), expected, expected+1, corrupt))
				})
			}
		}
	}
}

func requirePanic(t *testing.T, runOperation func()) {
	t.Helper()
	defer func() {
		if recover() == nil {
			t.Fatal("the operation returned, expected a panic")
		}
	}()
	runOperation()
}

func TestHashToScalarsMatchesStandardLibrary(t *testing.T) {
	source, data := rand.NewChaCha8([32]byte{}), make([]byte, 1<<16)
	_, _ = source.Read(data)
	lengths := slices.Insert(rand.New(source).Perm(600), 5, len(data))
	for _, size := range batchSizes {
		for chunk := range slices.Chunk(lengths, size) {
			scalars := make([]edwards25519.Scalar, len(chunk))
			HashToScalars(scalars, func(buffer []byte, i int) []byte { return append(buffer, data[len(data)-chunk[i]:]...) })
			for i, length := range chunk {
				if scalars[i] != HashToScalar(data[len(data)-length:]) {
					t.Fatalf("input %d of %d, with %d bytes, has a wrong hash", i, len(chunk), length)
				}
			}
		}
	}
}

// The keys become frequent at different times, so most batches use both methods.
func TestVerifySignaturesMatchesStandardLibraryOnMixedBatches(t *testing.T) {
	points, random, validCount := listTestPoints(t)[8:], rand.New(rand.NewPCG(1, 2)), 0
	trackedKeys.Purge()
	for _, size := range append([]int{0, 60, 100}, batchSizes...) {
		batch := make([]SignedMessage, size)
		for i := range batch {
			keyIndex, nonceIndex, message := random.IntN(1+random.IntN(len(points))), random.IntN(len(points)), make([]byte, random.IntN(400))
			secret, nonce := HashToScalar([]byte{byte(keyIndex)}), HashToScalar([]byte{byte(nonceIndex)})
			publicKey, encodedR := points[keyIndex].Bytes(), points[nonceIndex].Bytes()
			response := HashToScalar(slices.Concat(encodedR, publicKey, message))
			input := slices.Concat(publicKey, encodedR, response.MultiplyAdd(&response, &secret, &nonce).Bytes())
			switch random.IntN(8) {
			case 0:
				input[random.IntN(len(input))] ^= 1 << random.IntN(8)
			case 1:
				input = input[:CompressedSize+random.IntN(ed25519.SignatureSize)]
			}
			batch[i] = SignedMessage{[CompressedSize]byte(input), message, input[CompressedSize:]}
		}
		for i, isValid := range VerifySignatures(batch) {
			if isValid != ed25519.Verify(batch[i].PublicKey[:], batch[i].Message, batch[i].Signature) {
				t.Fatalf("input %d of %d: got %t for %x", i, size, isValid, batch[i])
			}
			if isValid {
				validCount++
			}
		}
	}
	if validCount < 100 {
		t.Fatalf("%d signatures are valid, expected at least 100", validCount)
	}
}
