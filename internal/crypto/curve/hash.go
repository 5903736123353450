package curve

import (
	"crypto/sha512"
	"encoding/binary"
	"sync"

	"filippo.io/edwards25519"

	"github.com/purlane/custody/internal/crypto/sha2"
)

// HashToScalar returns SHA-512(input) modulo the group order, in constant time.
func HashToScalar(input []byte) edwards25519.Scalar {
	digest := sha512.Sum512(input)
	defer clear(digest[:])
	return reduceWide(&digest)
}

// HashToScalars sets each scalar to HashToScalar of the input at its index. It does
// not erase the inputs, so they must not be keys or nonces.
func HashToScalars(scalars []edwards25519.Scalar, appendInput sha2.AppendInput) {
	sha2.Sum512All(len(scalars), appendInput, func(index int, digest *[sha512.Size]byte) { scalars[index] = reducePublicWide(digest) })
}

// getWideFactors returns 2²⁵², and 2⁵⁰⁴ times each byte.
var getWideFactors = sync.OnceValues(func() (*edwards25519.Scalar, *[256]edwards25519.Scalar) {
	middle, top := reduceWide(&[64]byte{31: 0x10}), new([256]edwards25519.Scalar)
	for value := range top {
		top[value] = reduceWide(&[64]byte{63: byte(value)})
	}
	return &middle, top
})

// reducePublicWide is reduceWide with three multiplications in place of five. It splits wide into 252, 252 and 8
// bits, and a memory address depends on the last part.
func reducePublicWide(wide *[64]byte) (scalar edwards25519.Scalar) {
	middleFactor, topValues := getWideFactors()
	lowBits, middleBits := [ScalarSize]byte(wide[:]), [ScalarSize]byte{}
	for offset := 0; offset < ScalarSize; offset += 8 {
		binary.LittleEndian.PutUint64(middleBits[offset:], binary.LittleEndian.Uint64(wide[32+offset:])<<4|uint64(wide[31+offset]>>4))
	}
	var middle edwards25519.Scalar
	SetTruncatedScalar(&scalar, &lowBits)
	SetTruncatedScalar(&middle, &middleBits)
	scalar.Add(&scalar, &topValues[wide[63]])
	scalar.Add(&scalar, middle.Multiply(&middle, middleFactor))
	return scalar
}

// AppendChallengeInput appends R ‖ A ‖ message, whose hash is the challenge of Ed25519.
func AppendChallengeInput(buffer, encodedR, publicKey, message []byte) []byte {
	return append(append(append(buffer, encodedR...), publicKey...), message...)
}
