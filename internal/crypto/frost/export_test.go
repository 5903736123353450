package frost

import "filippo.io/edwards25519"

// GetSeed returns the seed of the nonce.
func (n *Nonce) GetSeed() []byte { return n.seed[:] }

// GetScalars returns the hiding and the binding nonce, for comparison with the reference.
func (n *Nonce) GetScalars() (hiding, binding *edwards25519.Scalar) {
	var scalars [2]edwards25519.Scalar
	n.expandSeed(&scalars)
	return &scalars[0], &scalars[1]
}
