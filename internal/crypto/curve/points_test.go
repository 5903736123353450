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
var batchSizes = []int{1, 2, 4, 5, 7, 8, 9, 15, 16, 17, 32, 33, 39, 40, rowGroupCount*laneCount + 1, maxTerms, maxTerms + 1, 339, 340, maxInversionSize + 1, maxTermsPerSum, maxTermsPerSum + 13}

func convertPoints(points []*edwards25519.Point) (converted []Affine) {
	for _, point := range points {
		converted = append(converted, encodeWithLibrary(point))
	}
	return converted
}

func convertScalars(scalars []*edwards25519.Scalar) (converted []Scalar) {
	for _, scalar := range scalars {
		converted = append(converted, ConvertScalar(scalar))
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

func requireEqualPoints(t *testing.T, operation string, actual []Affine, getExpected func(index int) *edwards25519.Point) {
	t.Helper()
	var converted edwards25519.Point
	for i := range actual {
		if DecodeAffine(&converted, &actual[i]) != nil || converted.Equal(getExpected(i)) != 1 {
			t.Fatalf("%s: result %d of %d differs from the library's", operation, i, len(actual))
		}
	}
}

func TestMultiplicationsMatchLibrary(t *testing.T) {
	scalars := listTestScalars()
	points := slices.Repeat(listTestPoints(t), len(scalars)/8)[:len(scalars)]
	allInputs := convertPoints(points)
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

			values, inputs := convertScalars(scalars[start:][:count]), allInputs[start:][:count]
			batch, expectedSum := NewBatch(), edwards25519.NewIdentityPoint()
			for i := range inputs {
				batch.AddTerm(values[i], &inputs[i])
				expectedSum.Add(expectedSum, expectedProducts[start+i])
			}
			batch.flushTerms()
			var sum edwards25519.Point
			batch.sum.storePoint(&sum)
			if sum.Equal(expectedSum) != 1 || batch.Verify() != IsIdentity(expectedSum) {
				t.Fatalf("the sum or the verdict of the %d terms from index %d is wrong", count, start)
			}

			results := slices.Clone(inputs)
			AddMultiples(values, LocateInSlice(results), LocateInSlice(inputs), LocateInSlice(results))
			requireEqualPoints(t, "AddMultiples", results, func(i int) *edwards25519.Point { return sum.Add(expectedProducts[start+i], points[start+i]) })
		}
	}
}

func TestOnlyVerifyTimesCofactorIgnoresSmallOrderComponents(t *testing.T) {
	points := listTestPoints(t)
	for i, point := range points[:16] {
		createBatch := func() *Batch {
			batch := NewBatch()
			batch.AddLibraryTerm(ConvertScalar(NewSmallScalar(1)), point)
			return batch
		}
		if createBatch().Verify() != (i == 0) || createBatch().VerifyTimesCofactor() != (i < 8) {
			t.Errorf("test point %d has a wrong verdict", i)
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
	allPoints, locateOperand := convertPoints(lefts), LocateInSlice(convertPoints(rights))
	for _, size := range batchSizes {
		size = min(size, len(lefts))
		points := slices.Clone(allPoints[:size])
		locatePoint := LocateInSlice(points)
		SumPoints(size, locatePoint, []LocatePoint{locatePoint, locateOperand, locateOperand})
		SubtractPoints(size, locatePoint, locatePoint, locateOperand)
		requireEqualPoints(t, "SumPoints", points, func(i int) *edwards25519.Point { return expected.Add(lefts[i], rights[i]) })
		SubtractPoints(size, locatePoint, locatePoint, locateOperand)
		if !slices.Equal(points, allPoints[:size]) {
			t.Fatalf("one of %d encodings differs from the library's", size)
		}
		if index, err := ClearCofactors(size, locatePoint, locatePoint); err != nil {
			t.Fatalf("point %d: %v", index, err)
		}
		requireEqualPoints(t, "ClearCofactors", points, func(i int) *edwards25519.Point { return expected.MultByCofactor(lefts[i]) })
	}
}

func TestValidationCoversEveryLane(t *testing.T) {
	testPoints := listTestPoints(t)
	for count := 1; count <= 2*laneCount+1; count++ {
		valid, encoding := convertPoints(testPoints[8:][:count]), encodeWithLibrary(testPoints[9])
		if index, err := CheckWitnesses(count, LocateInSlice(valid)); err != nil {
			t.Fatalf("point %d: %v", index, err)
		}
		for expected := range count {
			for _, torsion := range convertPoints(testPoints[:8]) {
				index, err := CheckWitnesses(count, LocateInSlice(slices.Replace(slices.Clone(valid), expected, expected+1, torsion)))
				if index != expected || !errors.Is(err, errSmallOrder) {
					t.Fatalf("CheckWitnesses of %d points returned %d and %v, expected %d", count, index, err, expected)
				}
			}
			for offset, expectedErr := range map[int]error{0: errNotOnCurve, 32: errNotOnCurve, 31: errNonCanonical, 63: errNonCanonical} {
				data := bytes.Repeat(encoding[:], count)
				data[expected*AffineSize+offset] ^= 0x80
				if index, err := CheckWitnesses(count, LocateInBytes(data, AffineSize)); index != expected || !errors.Is(err, expectedErr) {
					t.Fatalf("CheckWitnesses, byte %d of point %d of %d: got index %d and error %v", offset, expected, count, index, err)
				}
				if index, err := ClearCofactors(count, LocateInSlice(make([]Affine, count)), LocateInBytes(data, AffineSize)); index != expected || !errors.Is(err, expectedErr) {
					t.Fatalf("ClearCofactors, byte %d of point %d of %d: got index %d and error %v", offset, expected, count, index, err)
				}
			}
			for _, corrupt := range []Point{{}, {x: generatorPoint.y, y: generatorPoint.y, z: generatorPoint.z}} {
				w, points := acquireWorkspace(), slices.Repeat([]Point{generatorPoint}, count)
				points[expected] = corrupt
				requirePanic(t, func() { w.encodePoints(count, w.newPointLoader(points), LocateInSlice(make([]Affine, count))) })
				releaseWorkspace(w)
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
			scalars := make([]Scalar, len(chunk))
			HashToScalars(scalars, func(buffer []byte, i int) []byte { return append(buffer, data[len(data)-chunk[i]:]...) })
			for i, length := range chunk {
				if scalars[i] != ConvertScalar(new(HashToScalar(data[len(data)-length:]))) {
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
