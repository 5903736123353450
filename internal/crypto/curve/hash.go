package curve

import (
	"crypto/sha512"

	"filippo.io/edwards25519"
)

// HashToScalar returns SHA-512(input) modulo the group order, in constant time.
func HashToScalar(input []byte) edwards25519.Scalar {
	digest := sha512.Sum512(input)
	defer clear(digest[:])
	return reduceWide(&digest)
}

// AppendInput appends the hash input with the given index to buffer, which is empty.
type AppendInput func(buffer []byte, index int) []byte

// HashToScalars sets each scalar to HashToScalar of the input at its index. It does
// not erase the inputs, so they must not be keys or nonces.
func HashToScalars(scalars []edwards25519.Scalar, appendInput AppendInput) {
	w := acquireWorkspace()
	defer releaseWorkspace(w)
	w.hashToScalars(scalars, appendInput)
}

func (w *workspace) hashSerially(scalars []edwards25519.Scalar, appendInput AppendInput) {
	for i := range scalars {
		w.hashInputs[0] = appendInput(w.hashInputs[0][:0], i)
		scalars[i] = HashToScalar(w.hashInputs[0])
	}
}

// AppendChallengeInput appends R ‖ A ‖ message, whose hash is the challenge of Ed25519.
func AppendChallengeInput(buffer, encodedR, publicKey, message []byte) []byte {
	return append(append(append(buffer, encodedR...), publicKey...), message...)
}
