package frost

import (
	"crypto/sha512"
	"fmt"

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

// chunkSize is the number of signatures that share a field inversion. It bounds
// the working memory of a batch, at about 50 ns of inversion per signature.
const chunkSize = 64

// statement is what one signature signs.
type statement struct {
	publicKey *[32]byte
	message   []byte
}

// transcript holds the public values of one signature, which the coordinator
// and every signer derive from the signing package.
type transcript struct {
	// bindingFactors has one factor per member, in ascending order of identifier.
	bindingFactors  []edwards25519.Scalar
	witness         edwards25519.Point
	groupCommitment edwards25519.Point // R = 8·witness
	encodedR        [curve.CompressedSize]byte
	challenge       edwards25519.Scalar
}

// getCommitment returns the commitment of one member for one item. A signing
// package is, for each item, the members' commitments in ascending order of
// identifier. Identifiers are implicit, so they cannot repeat or be unsorted.
func getCommitment(signingPackage []byte, memberCount, itemIndex, memberIndex int) []byte {
	return signingPackage[(itemIndex*memberCount+memberIndex)*CommitmentSize:][:CommitmentSize]
}

// computeTranscripts validates signingPackage and returns a transcript for each statement.
func computeTranscripts(members []protocol.PartyID, signingPackage []byte, statements []statement) ([]transcript, error) {
	itemSize := len(members) * CommitmentSize
	if len(signingPackage) != len(statements)*itemSize {
		return nil, fmt.Errorf("signing package has %d bytes, expected %d for %d items and %d signers",
			len(signingPackage), len(statements)*itemSize, len(statements), len(members))
	}
	transcripts := make([]transcript, len(statements))
	bindingFactors := make([]edwards25519.Scalar, len(statements)*len(members))
	pointCount := 2 * len(members) // of one item
	witnesses := make([]edwards25519.Point, min(chunkSize, len(statements))*pointCount)
	elements := make([]edwards25519.Point, len(witnesses))
	groupCommitments := make([]edwards25519.Point, min(chunkSize, len(statements)))
	var hashes hasher

	for begin := 0; begin < len(statements); begin += chunkSize {
		chunk := transcripts[begin:min(begin+chunkSize, len(statements))]
		for j := range len(chunk) * pointCount {
			encoding := (*curve.Affine)(signingPackage[begin*itemSize+j*curve.AffineSize:])
			if err := curve.DecodeAffineWitness(&witnesses[j], &elements[j], encoding); err != nil {
				return nil, fmt.Errorf("item %d, commitment of %v: %w", begin+j/pointCount, members[j%pointCount/2], err)
			}
		}
		encodings := curve.EncodeAll(elements[:len(chunk)*pointCount])
		for i := range chunk {
			t := &chunk[i]
			t.bindingFactors = bindingFactors[(begin+i)*len(members):][:len(members)]
			hashes.computeBindingFactors(t.bindingFactors, members, encodings[i*pointCount:], statements[begin+i])
			t.computeGroupCommitment(witnesses[i*pointCount:])
			if curve.IsIdentity(&t.groupCommitment) {
				return nil, fmt.Errorf("item %d: group commitment is the identity", begin+i)
			}
			groupCommitments[i] = t.groupCommitment
		}
		for i, encoding := range curve.EncodeAll(groupCommitments[:len(chunk)]) {
			chunk[i].encodedR = encoding.Compress()
			chunk[i].challenge = hashes.computeChallenge(chunk[i].encodedR[:], statements[begin+i])
		}
	}
	return transcripts, nil
}

// computeGroupCommitment computes Σ(Dᵢ + ρᵢ·Eᵢ) on the witnesses D₁, E₁, D₂, …,
// which yields a witness of R at no extra cost.
func (t *transcript) computeGroupCommitment(witnesses []edwards25519.Point) {
	var scalars [protocol.PartyCount]*edwards25519.Scalar
	var points [protocol.PartyCount]*edwards25519.Point
	memberCount := len(t.bindingFactors)
	for k := range memberCount {
		scalars[k], points[k] = &t.bindingFactors[k], &witnesses[2*k+1]
	}
	t.witness.VarTimeMultiScalarMult(scalars[:memberCount], points[:memberCount])
	for k := range memberCount {
		t.witness.Add(&t.witness, &witnesses[2*k])
	}
	t.groupCommitment.MultByCofactor(&t.witness)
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

// computeLagrangeCoefficient is derive_interpolating_value of RFC 9591.
func computeLagrangeCoefficient(members []protocol.PartyID, self protocol.PartyID) *edwards25519.Scalar {
	numerator, denominator := curve.NewSmallScalar(1), curve.NewSmallScalar(1)
	for _, member := range members {
		if member != self {
			x := curve.NewSmallScalar(uint8(member))
			numerator.Multiply(numerator, x)
			denominator.Multiply(denominator, x.Subtract(x, curve.NewSmallScalar(uint8(self))))
		}
	}
	return numerator.Multiply(numerator, denominator.Invert(denominator))
}

// listSigners returns the members of signers, if they can form a signing group.
func listSigners(signers protocol.PartySet) ([]protocol.PartyID, error) {
	if signers&^protocol.AllParties != 0 || signers.Count() < protocol.PayoutThreshold {
		return nil, fmt.Errorf("signer set is %#08b, expected at least %d of the %d parties", uint8(signers), protocol.PayoutThreshold, protocol.PartyCount)
	}
	return signers.Members(), nil
}
