package frost

import (
	"fmt"
	"sync"

	"filippo.io/edwards25519"

	"github.com/purlane/custody/internal/crypto/curve"
	"github.com/purlane/custody/internal/protocol"
)

// getSmallInverses returns 1/n at index n, for each distance between identifiers.
var getSmallInverses = sync.OnceValue(func() (inverses [protocol.PartyCount]edwards25519.Scalar) {
	for n := range inverses {
		inverses[n].Invert(curve.NewSmallScalar(uint8(n)))
	}
	return inverses
})

// ComputeLagrangeCoefficient returns the product of x/(x − self) over the other members x.
func ComputeLagrangeCoefficient(members []protocol.PartyID, self protocol.PartyID) *edwards25519.Scalar {
	product, inverses := curve.NewSmallScalar(1), getSmallInverses()
	for _, member := range members {
		if member == self {
			continue
		}
		product.Multiply(product, curve.NewSmallScalar(uint8(member)))
		product.Multiply(product, &inverses[max(member, self)-min(member, self)])
		if member < self {
			product.Negate(product)
		}
	}
	return product
}

// listSigners returns the members of signers, if they can form a signing group.
func listSigners(signers protocol.PartySet) ([]protocol.PartyID, error) {
	if signers&^protocol.AllParties != 0 || signers.Count() < protocol.PayoutThreshold {
		return nil, fmt.Errorf("signer set is %#08b, expected at least %d of the %d parties", uint8(signers), protocol.PayoutThreshold, protocol.PartyCount)
	}
	return signers.ListMembers(), nil
}
