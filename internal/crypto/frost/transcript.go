package frost

import (
	"errors"
	"fmt"

	"filippo.io/edwards25519"

	"github.com/purlane/custody/internal/crypto/curve"
	"github.com/purlane/custody/internal/protocol"
)

// The prefixes of the hash functions. The challenge has none, as in Ed25519.
const (
	contextString = "custody/FROST3-ED25519-SHA512-v1/"
	bindingDomain = contextString + "rho"
	nonceDomain   = contextString + "nonce"
)

// A signing package has three affine witnesses for each item, in this order.
const (
	hidingIndex  = iota // D = ΣDᵢ
	bindingIndex        // E = ΣEᵢ
	resultIndex         // D + ρ·E
	packagePointCount

	packageItemSize = packagePointCount * curve.AffineSize
)

// Sizes of signing packages, in bytes.
const (
	// PackageItemSize covers one item of Session.GetPackage.
	PackageItemSize = packageItemSize
	// CommitmentSumsSize covers the witnesses of D and E alone.
	CommitmentSumsSize = resultIndex * curve.AffineSize
)

// statement is what one signature signs.
type statement struct {
	publicKey *[32]byte
	message   []byte
}

// transcript holds the public values of one signature, which the coordinator
// and every signer derive from the signing package.
type transcript struct {
	bindingFactor edwards25519.Scalar // ρ
	encodedR      [curve.CompressedSize]byte
	challenge     edwards25519.Scalar // c
}

// verifyPackage returns a transcript for each statement, if the coordinator has
// computed every D + ρ·E correctly. D and E themselves are arbitrary points of
// the prime-order subgroup: the security proof of FROST3 lets the adversary choose them.
//
// The check is essential. A coordinator that could choose R independently of ρ
// could combine concurrent sessions into a forgery.
func verifyPackage(signers protocol.PartySet, signingPackage []byte, statements []statement) ([]transcript, error) {
	if len(signingPackage) != len(statements)*packageItemSize {
		return nil, fmt.Errorf("signing package has %d bytes, expected %d for %d items", len(signingPackage), len(statements)*packageItemSize, len(statements))
	}
	points, err := decodePackage(signingPackage)
	if err != nil {
		return nil, err
	}
	encodings := curve.EncodeAll(points)

	transcripts := make([]transcript, len(statements))
	equations := curve.NewBatch()
	var hashes hasher
	var zero, scalar edwards25519.Scalar
	var difference edwards25519.Point
	for i, s := range statements {
		t, item, encoded := &transcripts[i], points[i*packagePointCount:], encodings[i*packagePointCount:]
		t.bindingFactor = hashes.computeBindingFactor(signers, &encoded[hidingIndex], &encoded[bindingIndex], s)
		t.encodedR = encodeGroupCommitment(&encoded[resultIndex])
		t.challenge = hashes.computeChallenge(t.encodedR[:], s)

		// 0·G = (D − R) + ρ·E
		weight := equations.AddEquation(&zero)
		equations.AddTerm(&weight, difference.Subtract(&item[hidingIndex], &item[resultIndex]))
		equations.AddTerm(scalar.Multiply(&weight, &t.bindingFactor), &item[bindingIndex])
	}
	if !equations.Verify() {
		return nil, errors.New("a group commitment does not follow from the signing package")
	}
	return transcripts, nil
}

// deriveTranscript computes D + ρ·E itself, from the witnesses of D and E.
func deriveTranscript(signers protocol.PartySet, commitmentSums []byte, s statement) (t transcript, err error) {
	if len(commitmentSums) != CommitmentSumsSize {
		return t, fmt.Errorf("signing package has %d bytes, expected %d", len(commitmentSums), CommitmentSumsSize)
	}
	sums, err := decodePackage(commitmentSums)
	if err != nil {
		return t, err
	}
	var hashes hasher
	encoded := curve.EncodeAll(sums)
	t.bindingFactor = hashes.computeBindingFactor(signers, &encoded[hidingIndex], &encoded[bindingIndex], s)
	multiplier := curve.AcquireMultiplier()
	defer multiplier.Release()
	var result edwards25519.Point
	multiplier.AddTerm(&t.bindingFactor, &sums[bindingIndex])
	multiplier.TakeSum(&result)
	result.Add(&result, &sums[hidingIndex])
	t.encodedR = encodeGroupCommitment(&curve.EncodeAll([]edwards25519.Point{result})[0])
	t.challenge = hashes.computeChallenge(t.encodedR[:], s)
	return t, nil
}

// decodePackage returns the point of each witness in signingPackage.
func decodePackage(signingPackage []byte) ([]edwards25519.Point, error) {
	points := make([]edwards25519.Point, len(signingPackage)/curve.AffineSize)
	for j := range points {
		if err := curve.DecodeAffine(&points[j], (*curve.Affine)(signingPackage[j*curve.AffineSize:])); err != nil {
			return nil, fmt.Errorf("item %d, point %d: %w", j/packagePointCount, j%packagePointCount, err)
		}
		points[j].MultByCofactor(&points[j])
	}
	return points, nil
}

var (
	affineIdentity   = curve.Affine{32: 1}
	encodedGenerator = [curve.CompressedSize]byte(edwards25519.NewGeneratorPoint().Bytes())
)

// encodeGroupCommitment returns R, given D + ρ·E. That sum is the identity only
// if a member has cancelled the commitments of the others. R is then G, as in
// BIP 445, so that the session goes on and that member fails the share check.
func encodeGroupCommitment(sum *curve.Affine) [curve.CompressedSize]byte {
	if *sum == affineIdentity {
		return encodedGenerator
	}
	return sum.Compress()
}

// hasher reuses one buffer for the inputs of the hash functions.
type hasher struct{ input []byte }

// computeBindingFactor returns ρ = H(signers ‖ D ‖ E ‖ PK ‖ message). Only the
// last field has a variable length.
func (h *hasher) computeBindingFactor(signers protocol.PartySet, hiding, binding *curve.Affine, s statement) edwards25519.Scalar {
	encodedD, encodedE := hiding.Compress(), binding.Compress()
	h.input = append(append(h.input[:0], bindingDomain...), byte(signers))
	h.input = append(append(h.input, encodedD[:]...), encodedE[:]...)
	h.input = append(append(h.input, s.publicKey[:]...), s.message...)
	return curve.HashToScalar(h.input)
}

// computeChallenge returns the challenge of Ed25519, c = H(R ‖ PK ‖ message).
func (h *hasher) computeChallenge(encodedR []byte, s statement) edwards25519.Scalar {
	h.input = append(append(append(h.input[:0], encodedR...), s.publicKey[:]...), s.message...)
	return curve.HashToScalar(h.input)
}
