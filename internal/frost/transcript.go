package frost

import (
	"crypto/sha512"
	"errors"
	"fmt"
	"sync"

	"filippo.io/edwards25519"

	"github.com/purlane/custody/internal/frost/curve"
	"github.com/purlane/custody/internal/protocol"
)

// The prefixes of the hash functions in RFC 9591, section 6.1. H2 has none.
const (
	contextString    = "FROST-ED25519-SHA512-v1"
	bindingDomain    = contextString + "rho"   // H1
	nonceDomain      = contextString + "nonce" // H3
	messageDomain    = contextString + "msg"   // H4
	commitmentDomain = contextString + "com"   // H5
)

// statement is what one signature signs.
type statement struct {
	publicKey *[32]byte
	message   []byte
}

// transcript holds the public values of one signature, which the coordinator
// and every signer derive from the signing package.
type transcript struct {
	// bindingFactors has one factor per member, in ascending order of identifier.
	bindingFactors []edwards25519.Scalar
	encodedR       [curve.CompressedSize]byte
	challenge      edwards25519.Scalar
}

// getCommitment returns the commitment of one member for one item. A signing
// package is, for each item, the members' commitments in ascending order of
// identifier. Identifiers are implicit, so they cannot repeat or be unsorted.
func getCommitment(signingPackage []byte, memberCount, itemIndex, memberIndex int) []byte {
	return signingPackage[(itemIndex*memberCount+memberIndex)*CommitmentSize:][:CommitmentSize]
}

// bindCommitments validates the commitments of a signing package, and returns a
// transcript with binding factors for each statement, and the points D₁, E₁, D₂, ….
func bindCommitments(members []protocol.PartyID, commitments []byte, statements []statement) (transcripts []transcript, witnesses, elements []edwards25519.Point, err error) {
	pointCount := 2 * len(members) // of one item
	witnesses = make([]edwards25519.Point, len(statements)*pointCount)
	elements = make([]edwards25519.Point, len(witnesses))
	for j := range witnesses {
		if err := curve.DecodeAffineWitness(&witnesses[j], &elements[j], (*curve.Affine)(commitments[j*curve.AffineSize:])); err != nil {
			return nil, nil, nil, fmt.Errorf("item %d, commitment of %v: %w", j/pointCount, members[j%pointCount/2], err)
		}
	}
	transcripts = make([]transcript, len(statements))
	bindingFactors := make([]edwards25519.Scalar, len(statements)*len(members))
	encodings := curve.EncodeAll(elements)
	var hashes hasher
	for i := range transcripts {
		transcripts[i].bindingFactors = bindingFactors[i*len(members):][:len(members)]
		hashes.computeBindingFactors(transcripts[i].bindingFactors, members, encodings[i*pointCount:], statements[i])
	}
	return transcripts, witnesses, elements, nil
}

// computeWitnesses returns a witness of each R = Σ(Dᵢ + ρᵢ·Eᵢ).
func computeWitnesses(transcripts []transcript, witnesses []edwards25519.Point) []edwards25519.Point {
	multiplier := curve.AcquireMultiplier()
	defer multiplier.Release()
	sums := make([]edwards25519.Point, len(transcripts))
	for i := range transcripts {
		factors := transcripts[i].bindingFactors
		for k := range factors {
			multiplier.AddTerm(&factors[k], &witnesses[2*k+1])
		}
		multiplier.TakeSum(&sums[i])
		for k := range factors {
			sums[i].Add(&sums[i], &witnesses[2*k])
		}
		witnesses = witnesses[2*len(factors):]
	}
	return sums
}

// verifyPackage returns the transcripts of signingPackage, which ends with a
// witness of each R. One batch of equations checks those.
func verifyPackage(members []protocol.PartyID, signingPackage []byte, statements []statement) ([]transcript, error) {
	commitmentsSize := len(statements) * len(members) * CommitmentSize
	if expected := commitmentsSize + len(statements)*curve.AffineSize; len(signingPackage) != expected {
		return nil, fmt.Errorf("signing package has %d bytes, expected %d", len(signingPackage), expected)
	}
	transcripts, _, elements, err := bindCommitments(members, signingPackage, statements)
	if err != nil {
		return nil, err
	}
	groupCommitments, batch := make([]edwards25519.Point, len(statements)), curve.NewBatch()
	var zero, scalar edwards25519.Scalar
	var witness, difference edwards25519.Point
	for i := range transcripts {
		if err := curve.DecodeAffineWitness(&witness, &groupCommitments[i], (*curve.Affine)(signingPackage[commitmentsSize+i*curve.AffineSize:])); err != nil {
			return nil, fmt.Errorf("item %d, group commitment: %w", i, err)
		}
		weight := batch.AddEquation(&zero)
		difference.Negate(&groupCommitments[i])
		for k := range members {
			difference.Add(&difference, &elements[2*k])
			batch.AddTerm(scalar.Multiply(&weight, &transcripts[i].bindingFactors[k]), &elements[2*k+1])
		}
		batch.AddTerm(&weight, &difference)
		elements = elements[2*len(members):]
	}
	if !batch.Verify() {
		return nil, errors.New("a group commitment does not follow from the signing package")
	}
	computeChallenges(transcripts, groupCommitments, statements)
	return transcripts, nil
}

func computeChallenges(transcripts []transcript, groupCommitments []edwards25519.Point, statements []statement) {
	var hashes hasher
	for i, encoding := range curve.EncodeAll(groupCommitments) {
		t := &transcripts[i]
		t.encodedR = encoding.Compress()
		t.challenge = hashes.computeChallenge(t.encodedR[:], statements[i])
	}
}

// hasher reuses one buffer for the inputs of the hash functions.
type hasher struct{ input []byte }

// computeBindingFactors is compute_binding_factors of RFC 9591. commitments
// holds the hiding and the binding commitment of each member.
func (h *hasher) computeBindingFactors(factors []edwards25519.Scalar, members []protocol.PartyID, commitments []curve.Affine, s statement) {
	h.input = append(append(h.input[:0], messageDomain...), s.message...)
	messageHash := sha512.Sum512(h.input)

	h.input = append(h.input[:0], commitmentDomain...)
	for k, member := range members {
		identifier, hiding, binding := [curve.ScalarSize]byte{byte(member)}, commitments[2*k].Compress(), commitments[2*k+1].Compress()
		h.input = append(append(append(h.input, identifier[:]...), hiding[:]...), binding[:]...)
	}
	commitmentHash := sha512.Sum512(h.input)

	h.input = append(append(h.input[:0], bindingDomain...), s.publicKey[:]...)
	h.input = append(append(h.input, messageHash[:]...), commitmentHash[:]...)
	prefixSize := len(h.input)
	for k, member := range members {
		identifier := [curve.ScalarSize]byte{byte(member)}
		h.input = append(h.input[:prefixSize], identifier[:]...)
		factors[k] = curve.HashToScalar(h.input)
	}
}

// computeChallenge is compute_challenge of RFC 9591, which is that of Ed25519.
func (h *hasher) computeChallenge(encodedR []byte, s statement) edwards25519.Scalar {
	h.input = append(append(append(h.input[:0], encodedR...), s.publicKey[:]...), s.message...)
	return curve.HashToScalar(h.input)
}

// getSmallInverses returns 1/n at index n, for each distance between identifiers.
var getSmallInverses = sync.OnceValue(func() (inverses [protocol.PartyCount]edwards25519.Scalar) {
	for n := range inverses {
		inverses[n].Invert(curve.NewSmallScalar(uint8(n)))
	}
	return inverses
})

// computeLagrangeCoefficient returns the product of x/(x − self) over the other members x.
func computeLagrangeCoefficient(members []protocol.PartyID, self protocol.PartyID) *edwards25519.Scalar {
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
	return signers.Members(), nil
}
