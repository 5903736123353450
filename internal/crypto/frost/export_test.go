package frost

import "filippo.io/edwards25519"

// GetSeed returns the seed of the nonce.
func (n *Nonce) GetSeed() []byte { return n.seed[:] }

// GetScalars returns the hiding and the binding nonce, for comparison with the reference.
func (n *Nonce) GetScalars() (hiding, binding *edwards25519.Scalar) {
	expandNonces(1, func(input []byte, _ int) []byte { return append(input, n.seed[:]...) }, func(_ int, expanded *[expandedNonceSize]byte) {
		first, second := splitNonce(expanded)
		hiding, binding = first.ConvertToLibrary(), second.ConvertToLibrary()
	})
	return hiding, binding
}
