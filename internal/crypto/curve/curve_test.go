package curve

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"slices"
	"testing"

	"filippo.io/edwards25519"
)

// listTestScalars returns hashed scalars, and those at which digit recoding
// carries: 2ⁱ, 2ⁱ − 1, their negations, and repeated bytes.
func listTestScalars() (scalars []*edwards25519.Scalar) {
	power := NewSmallScalar(1)
	for i := range 256 {
		hashed, repeated := HashToScalar(fmt.Append(nil, i)), reduceWide((*[64]byte)(append(bytes.Repeat([]byte{byte(i)}, 31), make([]byte, 33)...)))
		for _, scalar := range []*edwards25519.Scalar{power, new(edwards25519.Scalar).Subtract(power, NewSmallScalar(1)), &hashed, &repeated} {
			scalars = append(scalars, scalar, new(edwards25519.Scalar).Negate(scalar))
		}
		power = new(edwards25519.Scalar).Add(power, power)
	}
	return scalars
}

// listTestPoints returns the eight points of small order, then points with each
// of them as a component.
func listTestPoints(t testing.TB) []*edwards25519.Point {
	encoding, _ := hex.DecodeString("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05")
	torsion, err := new(edwards25519.Point).SetBytes(encoding)
	if err != nil {
		t.Fatal(err)
	}
	points := []*edwards25519.Point{identity}
	for i := range 7 {
		points = append(points, new(edwards25519.Point).Add(points[i], torsion))
	}
	for i := range 23 {
		scalar := HashToScalar([]byte{byte(i)})
		point := new(edwards25519.Point).ScalarBaseMult(&scalar)
		points = append(points, point.Add(point, points[i%8]))
	}
	return points
}

// The keys and values of R include points of small and of mixed order, for which
// cofactored and cofactorless verification disagree.
func TestVerifyWithTableMatchesStandardLibrary(t *testing.T) {
	points, acceptedCount := listTestPoints(t), 0
	for i, point := range points[:16] {
		secret := edwards25519.NewScalar()
		if i >= 8 {
			*secret = HashToScalar([]byte{byte(i - 8)})
		}
		for j, r := range points[8:] {
			nonce, message := HashToScalar([]byte{byte(j)}), []byte("checkpoint")
			response := HashToScalar(slices.Concat(r.Bytes(), point.Bytes(), message))
			signature := slices.Concat(r.Bytes(), response.MultiplyAdd(&response, secret, &nonce).Bytes())
			candidates := [][]byte{signature, signature[:63], nil}
			for _, index := range []int{0, 31, 32, 63} {
				changed := slices.Clone(signature)
				changed[index] ^= 0x80
				candidates = append(candidates, changed)
			}
			for _, candidate := range candidates {
				expected := ed25519.Verify(point.Bytes(), message, candidate)
				if VerifyWithTable(point.Bytes(), message, candidate) != expected || verifyWithFrequentKey(point.Bytes(), message, candidate) != expected {
					t.Fatalf("key %d, signature %x: expected %t", i, candidate, expected)
				}
				if expected {
					acceptedCount++
				}
			}
		}
	}
	if acceptedCount < 16 {
		t.Fatalf("%d signatures are valid, expected at least 16", acceptedCount)
	}
}

// BenchmarkOperations compares each fast path with the library call that it replaces.
func BenchmarkOperations(b *testing.B) {
	scalars, points := make([]*edwards25519.Scalar, 4096), slices.Repeat(listTestPoints(b)[8:24], 8)
	for i := range scalars {
		scalar := HashToScalar(fmt.Append(nil, i))
		scalars[i] = &scalar
	}
	measureOperation := func(name string, runOperation func(scalars []*edwards25519.Scalar)) {
		b.Run(name, func(b *testing.B) {
			for i := 0; b.Loop(); i += len(points) + 1 {
				runOperation(scalars[i%(len(scalars)-len(points)):])
			}
		})
	}
	var product edwards25519.Point
	measureOperation("generator/library", func(s []*edwards25519.Scalar) { product.ScalarBaseMult(s[0]) })
	for _, n := range []int{1, 2, 3, 8, 16, 24, 128} {
		inputs, products, values, encodings := convertPoints(points[:n]), make([]Affine, n), make([]Scalar, n), make([]byte, n*AffineSize)
		measureOperation(fmt.Sprintf("n=%d/witnesses", n), func(s []*edwards25519.Scalar) { ComputeWitnesses(encodings, CopySecrets(copyScalars(s))) })
		measureOperation(fmt.Sprintf("n=%d/products", n), func(s []*edwards25519.Scalar) {
			AddMultiples(convertScalars(s[:n]), LocateInSlice(products), LocateInSlice(inputs), LocateInSlice(inputs))
		})
		measureOperation(fmt.Sprintf("n=%d/sum/library", n), func(s []*edwards25519.Scalar) { product.VarTimeMultiScalarMult(s[:n], points[:n]) })
		measureOperation(fmt.Sprintf("n=%d/sum/batch", n), func(s []*edwards25519.Scalar) {
			batch := NewBatch()
			for i := range n {
				batch.AddTerm(ConvertScalar(s[i]), &inputs[i])
			}
			batch.Verify()
		})
		measureOperation(fmt.Sprintf("n=%d/hashes", n), func([]*edwards25519.Scalar) {
			HashToScalars(values, func(buffer []byte, i int) []byte { return append(buffer, make([]byte, 200+i*97%400)...) })
		})
	}
	privateKey := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	publicKey, signature := ed25519.PublicKey(privateKey[32:]), ed25519.Sign(privateKey, nil)
	measureOperation("verify/library", func([]*edwards25519.Scalar) { ed25519.Verify(publicKey, nil, signature) })
	measureOperation("verify/table", func([]*edwards25519.Scalar) { VerifyWithTable(publicKey, nil, signature) })
	batch := slices.Repeat([]SignedMessage{{[CompressedSize]byte(publicKey), nil, signature}}, 128)
	measureOperation("verify/n=128", func([]*edwards25519.Scalar) { VerifySignatures(batch) })
}

// verifyWithFrequentKey makes VerifySignatures use a table for publicKey.
func verifyWithFrequentKey(publicKey, message, signature []byte) bool {
	for range tableUseCount {
		countKeyUse([CompressedSize]byte(publicKey))
	}
	return VerifySignatures([]SignedMessage{{[CompressedSize]byte(publicKey), message, signature}})[0]
}
