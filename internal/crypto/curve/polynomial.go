package curve

import (
	"math/bits"

	"filippo.io/edwards25519"
)

// NewSmallScalar returns value as a scalar.
func NewSmallScalar(value uint8) *edwards25519.Scalar {
	scalar := reduceWide(&[64]byte{value})
	return &scalar
}

func reduceWide(wide *[64]byte) (scalar edwards25519.Scalar) {
	if _, err := scalar.SetUniformBytes(wide[:]); err != nil {
		panic(err) // It fails only for a length other than 64.
	}
	return scalar
}

// EvaluatePolynomial returns the value at x of the polynomial whose constant
// term is coefficients[0]. It takes constant time.
func EvaluatePolynomial(coefficients []edwards25519.Scalar, x uint8) (value edwards25519.Scalar) {
	argument := NewSmallScalar(x)
	for i := len(coefficients) - 1; i >= 0; i-- {
		value.MultiplyAdd(&value, argument, &coefficients[i])
	}
	return value
}

// EvaluateCommitments returns f(x)·G, given the commitments a·G to the
// coefficients of f. Since x is small, Horner's rule needs only a few additions.
func EvaluateCommitments(commitments []edwards25519.Point, x uint8) edwards25519.Point {
	value := commitments[len(commitments)-1]
	for i := len(commitments) - 2; i >= 0; i-- {
		product := *identity
		for bit := bits.Len8(x) - 1; bit >= 0; bit-- {
			product.Double(&product)
			if x>>bit&1 == 1 {
				product.Add(&product, &value)
			}
		}
		value.Add(&product, &commitments[i])
	}
	return value
}
