// Package rfc9591 is FROST(Ed25519, SHA-512), written to be read next to RFC
// 9591: one signature at a time, any identifiers, no optimization.
//
// It is the reference against which package frost is tested. It shares no code
// with that package on purpose, and the product does not import it.
package rfc9591

import (
	"bytes"
	"crypto/sha512"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"filippo.io/edwards25519"
)

// The RFC's names for the two types of the prime-order group.
type (
	// Scalar is an integer modulo the group order L.
	Scalar = edwards25519.Scalar
	// Element is a point of the prime-order subgroup.
	Element = edwards25519.Point
)

const contextString = "FROST-ED25519-SHA512-v1"

// Identifier is a participant's nonzero identifier.
type Identifier uint64

// Nonces is a participant's secret from round one.
type Nonces struct{ Hiding, Binding *Scalar }

// Commitment is a participant's public output of round one.
type Commitment struct {
	Identifier      Identifier
	Hiding, Binding *Element
}

// SigningPackage holds the public inputs of round two.
type SigningPackage struct {
	GroupPublicKey *Element
	Message        []byte
	// Commitments is in ascending order of identifier.
	Commitments []Commitment
	// CommonBindingFactor is nil in the RFC. Otherwise it replaces every
	// participant's factor, which is the only change that FROST3 makes to the shares.
	CommonBindingFactor *Scalar
}

// DeserializeElement accepts only the canonical encoding of a point of prime order (section 6.1).
func DeserializeElement(data []byte) (*Element, error) {
	element, err := new(Element).SetBytes(data)
	if err != nil || !bytes.Equal(element.Bytes(), data) {
		return nil, fmt.Errorf("%x is not the canonical encoding of a point", data)
	}
	// The scalar −1 is the integer L − 1, so multiple is L·element.
	multiple := new(Element).ScalarMult(new(Scalar).Negate(Identifier(1).toScalar()), element)
	if isIdentity(element) || !isIdentity(multiple.Add(multiple, element)) {
		return nil, fmt.Errorf("point %x does not have prime order", data)
	}
	return element, nil
}

// GenerateNonce is nonce_generate (section 4.1), given its 32 random bytes.
func GenerateNonce(randomBytes []byte, secret *Scalar) *Scalar {
	return reduceDigest(hashParts(contextString+"nonce", randomBytes, secret.Bytes()))
}

// CommitToNonces is the public half of commit (section 5.1).
func CommitToNonces(identifier Identifier, nonces Nonces) Commitment {
	return Commitment{identifier, new(Element).ScalarBaseMult(nonces.Hiding), new(Element).ScalarBaseMult(nonces.Binding)}
}

// ComputeBindingFactor is one element of compute_binding_factors (section 4.4).
func (p *SigningPackage) ComputeBindingFactor(identifier Identifier) *Scalar {
	if p.CommonBindingFactor != nil {
		return p.CommonBindingFactor
	}
	var commitmentList []byte
	for _, c := range p.Commitments {
		commitmentList = slices.Concat(commitmentList, c.Identifier.toScalar().Bytes(), c.Hiding.Bytes(), c.Binding.Bytes())
	}
	messageHash, commitmentHash := hashParts(contextString+"msg", p.Message), hashParts(contextString+"com", commitmentList)
	return reduceDigest(hashParts(contextString+"rho", p.GroupPublicKey.Bytes(), messageHash, commitmentHash, identifier.toScalar().Bytes()))
}

// ComputeShare is sign (section 5.2).
func (p *SigningPackage) ComputeShare(identifier Identifier, secret *Scalar, nonces Nonces) (*Scalar, error) {
	listed, err := p.findCommitment(identifier)
	if err != nil {
		return nil, err
	}
	if own := CommitToNonces(identifier, nonces); own.Hiding.Equal(listed.Hiding) != 1 || own.Binding.Equal(listed.Binding) != 1 {
		return nil, fmt.Errorf("commitment of participant %d does not match its nonces", identifier)
	}
	share := new(Scalar).Multiply(p.deriveInterpolatingValue(identifier), secret)
	share.Multiply(share, p.computeChallenge())
	share.MultiplyAdd(nonces.Binding, p.ComputeBindingFactor(identifier), share)
	return share.Add(share, nonces.Hiding), nil
}

// VerifyShare is verify_signature_share (section 5).
func (p *SigningPackage) VerifyShare(identifier Identifier, publicShare *Element, share *Scalar) bool {
	commitment, err := p.findCommitment(identifier)
	if err != nil {
		return false
	}
	expected := new(Element).ScalarMult(new(Scalar).Multiply(p.computeChallenge(), p.deriveInterpolatingValue(identifier)), publicShare)
	expected.Add(expected, p.computeCommitmentShare(commitment))
	return new(Element).ScalarBaseMult(share).Equal(expected) == 1
}

// AggregateShares is aggregate (section 5.3). It returns the encoded signature, unverified.
func (p *SigningPackage) AggregateShares(shares []*Scalar) []byte {
	z := new(Scalar)
	for _, share := range shares {
		z.Add(z, share)
	}
	return slices.Concat(p.computeGroupCommitment().Bytes(), z.Bytes())
}

// findCommitment validates the commitment list and returns the element of identifier.
func (p *SigningPackage) findCommitment(identifier Identifier) (Commitment, error) {
	previous := Identifier(0)
	for _, c := range p.Commitments {
		if c.Identifier <= previous {
			return Commitment{}, errors.New("identifiers are not positive and strictly ascending")
		}
		previous = c.Identifier
	}
	index := slices.IndexFunc(p.Commitments, func(c Commitment) bool { return c.Identifier == identifier })
	if index < 0 {
		return Commitment{}, fmt.Errorf("participant %d is not in the commitment list", identifier)
	}
	return p.Commitments[index], nil
}

// deriveInterpolatingValue is section 4.2.
func (p *SigningPackage) deriveInterpolatingValue(identifier Identifier) *Scalar {
	numerator, denominator := Identifier(1).toScalar(), Identifier(1).toScalar()
	for _, c := range p.Commitments {
		if c.Identifier != identifier {
			numerator.Multiply(numerator, c.Identifier.toScalar())
			denominator.Multiply(denominator, new(Scalar).Subtract(c.Identifier.toScalar(), identifier.toScalar()))
		}
	}
	return numerator.Multiply(numerator, new(Scalar).Invert(denominator))
}

func (p *SigningPackage) computeCommitmentShare(c Commitment) *Element {
	share := new(Element).ScalarMult(p.ComputeBindingFactor(c.Identifier), c.Binding)
	return share.Add(share, c.Hiding)
}

// computeGroupCommitment is section 4.5.
func (p *SigningPackage) computeGroupCommitment() *Element {
	groupCommitment := edwards25519.NewIdentityPoint()
	for _, c := range p.Commitments {
		groupCommitment.Add(groupCommitment, p.computeCommitmentShare(c))
	}
	return groupCommitment
}

// computeChallenge is section 4.6. H2 has no prefix, for compatibility with Ed25519.
func (p *SigningPackage) computeChallenge() *Scalar {
	return reduceDigest(hashParts("", p.computeGroupCommitment().Bytes(), p.GroupPublicKey.Bytes(), p.Message))
}

func (i Identifier) toScalar() *Scalar {
	wide := make([]byte, sha512.Size)
	binary.LittleEndian.PutUint64(wide, uint64(i))
	return reduceDigest(wide)
}

func hashParts(prefix string, parts ...[]byte) []byte {
	digest := sha512.Sum512(append([]byte(prefix), slices.Concat(parts...)...))
	return digest[:]
}

func reduceDigest(digest []byte) *Scalar {
	scalar, err := new(Scalar).SetUniformBytes(digest)
	if err != nil {
		panic(err) // It fails only for a length other than 64.
	}
	return scalar
}

func isIdentity(element *Element) bool { return element.Equal(edwards25519.NewIdentityPoint()) == 1 }
