package curve

import (
	"crypto/sha512"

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
func HashToScalars(scalars []Scalar, appendInput sha2.AppendInput) {
	sha2.Sum512All(len(scalars), appendInput, func(index int, digest *[sha512.Size]byte) { scalars[index] = ReduceDigest(digest) })
}

// AppendChallengeInput appends R ‖ A ‖ message, whose hash is the challenge of Ed25519.
func AppendChallengeInput(buffer, encodedR, publicKey, message []byte) []byte {
	return append(append(append(buffer, encodedR...), publicKey...), message...)
}
