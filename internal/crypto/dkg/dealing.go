package dkg

import (
	"encoding/binary"
	"errors"
	"fmt"

	"filippo.io/edwards25519"

	"github.com/purlane/custody/internal/crypto/curve"
	"github.com/purlane/custody/internal/crypto/entropy"
	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/protocol"
)

const (
	seedSize          = 32
	coefficientDomain = "custody/dkg-coefficient/v1"
	proofDomain       = "custody/dkg-proof/v1"
)

// Dealing is the payload of a dealing, split into its consecutive parts.
type Dealing struct {
	// Contributions holds, for each key, the affine witnesses of the commitments
	// to its coefficients, then a Schnorr proof of possession of the constant
	// term: the affine witness of R, and the scalar z.
	Contributions []byte
	// Ciphertexts holds, at index recipient-1, that party's shares of all keys.
	Ciphertexts [protocol.PartyCount][]byte
	// SeedCiphertext holds the seed of the polynomials, encrypted to the dealer,
	// so that any of its signers can answer a complaint. It is empty in a resharing,
	// of which a retired secret must decrypt nothing.
	SeedCiphertext []byte
	// CurrentCommitments holds, in a resharing, the commitments of the dealer's shares.
	CurrentCommitments []byte
}

func (c *Ceremony) getContributionSize() int {
	return (c.GetThreshold()+1)*curve.AffineSize + curve.ScalarSize
}

// SplitDealing returns the parts of payload, which they alias.
func (c *Ceremony) SplitDealing(payload []byte) (*Dealing, error) {
	if expected := c.getPayloadSize(TypeDealing); len(payload) != expected {
		return nil, fmt.Errorf("dealing has %d bytes, expected %d", len(payload), expected)
	}
	takeBytes := func(size int) (part []byte) {
		part, payload = payload[:size:size], payload[size:]
		return part
	}
	dealing := &Dealing{Contributions: takeBytes(c.GetKeyCount() * c.getContributionSize())}
	for i := range dealing.Ciphertexts {
		dealing.Ciphertexts[i] = takeBytes(c.getSharesSize() + hpkeOverhead)
	}
	dealing.SeedCiphertext = takeBytes(c.getSeedCiphertextSize())
	dealing.CurrentCommitments = payload
	return dealing, nil
}

func drawSeed(longTermSecret []byte) []byte {
	var entropyState [32]byte
	entropy.InitializeState(&entropyState, longTermSecret)
	seed := make([]byte, seedSize)
	entropy.DrawSecret(&entropyState, (*[seedSize]byte)(seed))
	return seed
}

// createDealing returns the payload of a dealing to membership.
func (c *Ceremony) createDealing(membership *protocol.Membership, dealer protocol.PartyID, seed []byte, current currentShares) ([]byte, error) {
	// Each key has threshold coefficients, then the nonce of its proof.
	threshold, stride := c.GetThreshold(), c.GetThreshold()+1
	secrets := c.expandSeed(seed, current)
	defer clear(secrets)
	encodings := make([]byte, len(secrets)*curve.AffineSize)
	curve.ComputeWitnesses(encodings, curve.CopySecrets(secrets))

	payload := make([]byte, 0, c.getPayloadSize(TypeDealing))
	for keyIndex := range c.GetKeyCount() {
		keySecrets, keyEncodings := secrets[keyIndex*stride:][:stride], encodings[keyIndex*stride*curve.AffineSize:][:stride*curve.AffineSize]
		payload = append(payload, keyEncodings...)
		z := c.computeProofChallenge(dealer, keyIndex, keyEncodings[:curve.AffineSize], keyEncodings[threshold*curve.AffineSize:])
		payload = append(payload, z.MultiplyAdd(&z, &keySecrets[0], &keySecrets[threshold]).Bytes()...)
	}
	for _, recipient := range protocol.AllParties.ListMembers() {
		shares := c.computeShares(secrets, recipient)
		ciphertext, err := c.EncryptShares(membership, dealer, recipient, shares)
		clear(shares)
		if err != nil {
			return nil, err
		}
		payload = append(payload, ciphertext...)
	}
	if c.Resharing != nil {
		return append(payload, current.commitments...), nil
	}
	seedCiphertext, err := c.encryptForRecipient(membership, seedDomain, dealer, dealer, seed)
	if err != nil {
		return nil, err
	}
	return append(payload, seedCiphertext...), nil
}

// expandSeed returns threshold+1 secret scalars for each key.
func (c *Ceremony) expandSeed(seed []byte, current currentShares) []edwards25519.Scalar {
	var input [len(coefficientDomain) + seedSize + 4]byte
	defer clear(input[:])
	copy(input[copy(input[:], coefficientDomain):], seed)
	secrets := make([]edwards25519.Scalar, c.GetKeyCount()*(c.GetThreshold()+1))
	for i := range secrets {
		binary.BigEndian.PutUint32(input[len(input)-4:], uint32(i))
		secrets[i] = curve.HashToScalar(input[:])
	}
	for keyIndex, share := range current.secrets {
		if _, err := secrets[keyIndex*(c.GetThreshold()+1)].SetCanonicalBytes(share[:]); err != nil {
			panic(fmt.Sprintf("dkg: verified share of key %d: %v", keyIndex, err))
		}
	}
	return secrets
}

// computeShares evaluates every key's polynomial, from expandSeed, at recipient.
func (c *Ceremony) computeShares(secrets []edwards25519.Scalar, recipient protocol.PartyID) []byte {
	threshold := c.GetThreshold()
	shares := make([]byte, 0, c.getSharesSize())
	for keyIndex := range c.GetKeyCount() {
		share := curve.EvaluatePolynomial(secrets[keyIndex*(threshold+1):][:threshold], uint8(recipient))
		shares = append(shares, share.Bytes()...)
	}
	return shares
}

// computeProofChallenge binds a proof to the dealer, the key's index and, through
// the context, to the cluster, the ceremony and the key's ID.
func (c *Ceremony) computeProofChallenge(dealer protocol.PartyID, keyIndex int, constantTerm, nonceCommitment []byte) edwards25519.Scalar {
	input := append(append(make([]byte, 0, 256), proofDomain...), c.Context[:]...)
	input = binary.BigEndian.AppendUint16(append(input, byte(dealer)), uint16(keyIndex))
	return curve.HashToScalar(append(append(input, constantTerm...), nonceCommitment...))
}

// decodeContribution decodes the first len(elements) points of one key's
// contribution, and returns the contribution's bytes.
func (c *Ceremony) decodeContribution(dealing *Dealing, keyIndex int, witnesses, elements []edwards25519.Point) ([]byte, error) {
	contribution := dealing.Contributions[keyIndex*c.getContributionSize():][:c.getContributionSize()]
	for i := range elements {
		if err := curve.DecodeAffineWitness(&witnesses[i], &elements[i], (*curve.Affine)(contribution[i*curve.AffineSize:])); err != nil {
			return nil, fmt.Errorf("key %d, point %d: %w", keyIndex, i, err)
		}
	}
	return contribution, nil
}

// verifyDealing checks all points of a dealing, its proofs z·G = R + c·C₀, and
// that shares holds f(recipient) for every key.
func (c *Ceremony) verifyDealing(dealing *Dealing, dealer, recipient protocol.PartyID, shares []byte) error {
	threshold := c.GetThreshold()
	witnesses, elements := make([]edwards25519.Point, threshold+1), make([]edwards25519.Point, threshold+1)
	var z, share edwards25519.Scalar
	defer func() { share = edwards25519.Scalar{} }()
	batch := curve.NewBatch()
	for keyIndex := range c.GetKeyCount() {
		contribution, err := c.decodeContribution(dealing, keyIndex, witnesses, elements)
		if err != nil {
			return err
		}
		proof := contribution[threshold*curve.AffineSize:]
		if _, err := z.SetCanonicalBytes(proof[curve.AffineSize:]); err != nil {
			return fmt.Errorf("key %d, proof: %w", keyIndex, err)
		}
		challenge := c.computeProofChallenge(dealer, keyIndex, contribution[:curve.AffineSize], proof[:curve.AffineSize])
		weight := batch.AddEquation(&z)
		batch.AddLibraryTerm(weight, &elements[threshold])
		batch.AddLibraryTerm(weight.Multiply(curve.ConvertScalar(&challenge)), &elements[0])

		if err := decodeShare(&share, shares, keyIndex); err != nil {
			return err
		}
		weight = batch.AddEquation(&share)
		publicShare := curve.EvaluateCommitments(elements[:threshold], uint8(recipient))
		batch.AddLibraryTerm(weight, &publicShare)
	}
	if !batch.Verify() {
		return errors.New("a proof of possession or a share is invalid")
	}
	return nil
}

func decodeShare(share *edwards25519.Scalar, shares []byte, keyIndex int) error {
	if _, err := share.SetCanonicalBytes(shares[keyIndex*curve.ScalarSize:][:curve.ScalarSize]); err != nil {
		return fmt.Errorf("key %d, share: %w", keyIndex, err)
	}
	return nil
}

// listWeights returns the factor of each dealer's polynomial in the result.
func (c *Ceremony) listWeights(dealers protocol.PartySet) (weights []*edwards25519.Scalar) {
	for _, dealer := range dealers.ListMembers() {
		weight := curve.NewSmallScalar(1)
		if c.Resharing != nil {
			weight = frost.ComputeLagrangeCoefficient(dealers.ListMembers(), dealer)
		}
		weights = append(weights, weight)
	}
	return weights
}

// sumCommitments returns the witnesses of every key's commitments, summed over the
// dealings of dealers with their weights.
func (c *Ceremony) sumCommitments(dealers protocol.PartySet, dealings []*Dealing) ([]edwards25519.Point, error) {
	threshold, weights := c.GetThreshold(), c.listWeights(dealers)
	sums := make([]edwards25519.Point, c.GetKeyCount()*threshold)
	terms := make([]*edwards25519.Point, len(dealings))
	for i := range terms {
		terms[i] = new(edwards25519.Point)
	}
	for index := range sums {
		sum, offset := sums[index].Set(edwards25519.NewIdentityPoint()), index/threshold*c.getContributionSize()+index%threshold*curve.AffineSize
		for i, dealing := range dealings {
			if err := curve.DecodeAffine(terms[i], (*curve.Affine)(dealing.Contributions[offset:])); err != nil {
				return nil, err
			}
			sum.Add(sum, terms[i])
		}
		if c.Resharing != nil {
			sum.VarTimeMultiScalarMult(weights, terms)
		}
	}
	return sums, nil
}
