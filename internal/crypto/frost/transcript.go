package frost

import (
	"errors"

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

// statement is what one signature signs, and who signs it.
type statement struct {
	signers   protocol.PartySet
	publicKey *[32]byte
	message   []byte
}

// transcript holds the public values of one signature, which the coordinator
// and every signer derive from the signing package.
type transcript struct {
	bindingFactor curve.Scalar // ρ
	encodedR      [curve.CompressedSize]byte
	challenge     curve.Scalar // c
}

// verifyPackage returns a transcript for each statement, if the coordinator has
// computed every D + ρ·E correctly. D and E themselves are arbitrary points of
// the prime-order subgroup: the security proof of FROST3 lets the adversary choose them.
//
// The check is essential. A coordinator that could choose R independently of ρ
// could combine concurrent sessions into a forgery.
func verifyPackage(signingPackage []byte, statements []statement) ([]transcript, error) {
	elements := acquireScratch(len(statements))
	defer scratches.Put(elements)
	if err := elements.setElements(signingPackage, hidingIndex, resultIndex); err != nil {
		return nil, err
	}
	transcripts := elements.computeBindingFactors(statements)
	elements.computeChallenges(transcripts, statements)

	// 0·G = (D − R) + ρ·E is 8 times the same equation of the witnesses.
	locateDifference := locateColumn(elements.elements, hidingIndex)
	curve.SubtractPoints(len(transcripts), locateDifference, locateColumn(signingPackage, hidingIndex), locateColumn(signingPackage, resultIndex))
	equations, weights := curve.NewBatch(), elements.scalars
	for i := range transcripts {
		weights[i] = equations.DrawWeight()
		equations.AddTerm(weights[i].Multiply(transcripts[i].bindingFactor), getPoint(signingPackage, i, bindingIndex))
	}
	for i, weight := range weights {
		equations.AddTerm(weight, locateDifference(i))
	}
	if !equations.VerifyTimesCofactor() {
		return nil, errors.New("a group commitment does not follow from the signing package")
	}
	return transcripts, nil
}

// deriveTranscripts is verifyPackage for a package that lacks each D + ρ·E, which it computes itself.
func deriveTranscripts(signingPackage []byte, statements []statement) ([]transcript, error) {
	elements := acquireScratch(len(statements))
	defer scratches.Put(elements)
	return elements.completePackage(signingPackage, statements)
}

// completePackage sets the witness of each D + ρ·E in signingPackage, from those of D and E.
func (s *scratch) completePackage(signingPackage []byte, statements []statement) ([]transcript, error) {
	if err := s.setElements(signingPackage, hidingIndex, bindingIndex); err != nil {
		return nil, err
	}
	transcripts := s.computeBindingFactors(statements)
	curve.AddMultiples(s.scalars, locateColumn(signingPackage, resultIndex), locateColumn(signingPackage, hidingIndex), locateColumn(signingPackage, bindingIndex))
	if err := s.setElements(signingPackage, resultIndex, resultIndex); err != nil {
		return nil, err
	}
	s.computeChallenges(transcripts, statements)
	return transcripts, nil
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

// computeBindingFactors returns transcripts with ρ = H(signers ‖ D ‖ E ‖ PK ‖ message),
// from the encodings of D and E. Only the last field has a variable length. It leaves each ρ in s.scalars too.
func (s *scratch) computeBindingFactors(statements []statement) []transcript {
	curve.HashToScalars(s.scalars, func(input []byte, i int) []byte {
		encodedD, encodedE := getPoint(s.elements, i, hidingIndex).Compress(), getPoint(s.elements, i, bindingIndex).Compress()
		input = append(append(input, bindingDomain...), byte(statements[i].signers))
		input = append(append(input, encodedD[:]...), encodedE[:]...)
		return append(append(input, statements[i].publicKey[:]...), statements[i].message...)
	})
	transcripts := make([]transcript, len(statements))
	for i := range transcripts {
		transcripts[i].bindingFactor = s.scalars[i]
	}
	return transcripts
}

// computeChallenges sets R and the challenge of Ed25519, c = H(R ‖ PK ‖ message), in
// each transcript, from the encodings of D + ρ·E.
func (s *scratch) computeChallenges(transcripts []transcript, statements []statement) {
	for i := range transcripts {
		transcripts[i].encodedR = encodeGroupCommitment(getPoint(s.elements, i, resultIndex))
	}
	curve.HashToScalars(s.scalars, func(input []byte, i int) []byte {
		return curve.AppendChallengeInput(input, transcripts[i].encodedR[:], statements[i].publicKey[:], statements[i].message)
	})
	for i := range transcripts {
		transcripts[i].challenge = s.scalars[i]
	}
}
