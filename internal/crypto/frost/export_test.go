package frost

import "filippo.io/edwards25519"

// GetSeed returns the seed of the nonce.
func (n *Nonce) GetSeed() []byte { return n.seed[:] }

// GetScalars returns the hiding and the binding nonce, for comparison with the reference.
func (n *Nonce) GetScalars() (hiding, binding *edwards25519.Scalar) {
	var scalars [2]edwards25519.Scalar
	expandNonces(1, func(input []byte, _ int) []byte { return append(input, n.seed[:]...) }, func(_ int, expanded *[expandedNonceSize]byte) {
		for i := range scalars {
			if _, err := scalars[i].SetCanonicalBytes(expanded[32*i:][:32]); err != nil {
				panic(err)
			}
		}
	})
	return &scalars[0], &scalars[1]
}
