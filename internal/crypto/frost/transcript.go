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
	elements := acquireScratch(len(statements))
	defer scratches.Put(elements)
	if err := elements.decodePackage(signingPackage, resultIndex); err != nil {
		return nil, err
	}
	transcripts := elements.computeBindingFactors(signers, statements)
	elements.computeChallenges(transcripts, statements)

	// 0·G = (D − R) + ρ·E
	differences, binding := elements.getColumn(hidingIndex), elements.getColumn(bindingIndex)
	curve.SubtractPoints(differences, elements.getColumn(resultIndex))
	equations := curve.NewBatch()
	for i := range transcripts {
		weight := equations.DrawWeight()
		equations.AddTerm(&weight, &differences[i])
		equations.AddTerm(weight.Multiply(&weight, &transcripts[i].bindingFactor), &binding[i])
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
	elements, statements := acquireScratch(1), []statement{s}
	defer scratches.Put(elements)
	if err := elements.decodePackage(commitmentSums, bindingIndex); err != nil {
		return t, err
	}
	transcripts := elements.computeBindingFactors(signers, statements)
	elements.computeGroupCommitments(transcripts)
	curve.EncodePoints(elements.encodings[resultIndex:], elements.getColumn(resultIndex))
	elements.computeChallenges(transcripts, statements)
	return transcripts[0], nil
}

// decodePackage sets the columns up to lastIndex to the points of the witnesses in signingPackage.
func (s *scratch) decodePackage(signingPackage []byte, lastIndex int) error {
	for index := 0; index <= lastIndex && s.itemCount > 0; index++ {
		if itemIndex, err := curve.DecodePoints(s.getColumn(index), signingPackage[index*curve.AffineSize:], (lastIndex+1)*curve.AffineSize); err != nil {
			return fmt.Errorf("item %d, point %d: %w", itemIndex, index, err)
		}
	}
	s.setElements(s, hidingIndex, lastIndex)
	return nil
}

// computeGroupCommitments sets the result column to D + ρ·E.
func (s *scratch) computeGroupCommitments(transcripts []transcript) {
	for i := range transcripts {
		s.scalars[i] = transcripts[i].bindingFactor
	}
	curve.MultiplyPoints(s.getColumn(resultIndex), s.scalars, s.getColumn(bindingIndex))
	curve.AddPoints(s.getColumn(resultIndex), s.getColumn(hidingIndex))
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
// from the encodings of D and E. Only the last field has a variable length.
func (s *scratch) computeBindingFactors(signers protocol.PartySet, statements []statement) []transcript {
	curve.HashToScalars(s.scalars, func(input []byte, i int) []byte {
		encodedD, encodedE := s.getEncoding(hidingIndex, i).Compress(), s.getEncoding(bindingIndex, i).Compress()
		input = append(append(input, bindingDomain...), byte(signers))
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
		transcripts[i].encodedR = encodeGroupCommitment(s.getEncoding(resultIndex, i))
	}
	curve.HashToScalars(s.scalars, func(input []byte, i int) []byte {
		return curve.AppendChallengeInput(input, transcripts[i].encodedR[:], statements[i].publicKey[:], statements[i].message)
	})
	for i := range transcripts {
		transcripts[i].challenge = s.scalars[i]
	}
}
