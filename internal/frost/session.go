package frost

import (
	"errors"
	"fmt"

	"filippo.io/edwards25519"

	"github.com/purlane/custody/internal/frost/curve"
	"github.com/purlane/custody/internal/protocol"
)

// Item is one message and the key to sign it with.
type Item struct {
	Key     *GroupKey
	Message []byte
}

// Session is a coordinator's attempt to sign one batch with one set of signers.
// It is immutable, and retains the items.
type Session struct {
	members        []protocol.PartyID
	items          []Item
	signingPackage []byte
}

// NewSession builds the signing package. commitments[k][i] is the commitment of
// the k-th member of signers for items[i]. It only copies bytes, so the package
// can be sent at once.
func NewSession(signers protocol.PartySet, items []Item, commitments [][]Commitment) (*Session, error) {
	members, err := listSigners(signers)
	if err != nil {
		return nil, err
	}
	if len(commitments) != len(members) {
		return nil, fmt.Errorf("got commitments of %d signers, expected %d", len(commitments), len(members))
	}
	for k, member := range members {
		if len(commitments[k]) != len(items) {
			return nil, fmt.Errorf("got %d commitments of %v for %d items", len(commitments[k]), member, len(items))
		}
	}
	signingPackage := make([]byte, 0, len(items)*len(members)*CommitmentSize)
	for i, item := range items {
		if threshold := item.Key.GetThreshold(); threshold > len(members) {
			return nil, fmt.Errorf("item %d needs %d signers, got %d", i, threshold, len(members))
		}
		for k := range members {
			signingPackage = append(signingPackage, commitments[k][i].encoding[:]...)
		}
	}
	return &Session{members: members, items: items, signingPackage: signingPackage}, nil
}

// GetPackage returns the signing package for a signer; the caller must not
// modify it. In RFC 9591 all signers get the same package.
func (s *Session) GetPackage(protocol.PartyID) []byte { return s.signingPackage }

// Aggregate returns a verified signature of SignatureSize bytes for each item.
// shares[k] is the output of Sign for the k-th member.
//
// On any failure err is not nil and signatures is nil. culprits then holds
// exactly the members with an invalid share; it is empty if the fault lies with
// the caller's own input.
func (s *Session) Aggregate(shares [][]byte) (signatures []byte, culprits protocol.PartySet, err error) {
	if len(shares) != len(s.members) {
		return nil, 0, fmt.Errorf("got shares of %d signers, expected %d", len(shares), len(s.members))
	}
	statements := make([]statement, len(s.items))
	for i, item := range s.items {
		statements[i] = statement{&item.Key.PublicKey, item.Message}
	}
	transcripts, err := computeTranscripts(s.members, s.signingPackage, statements)
	if err != nil {
		return nil, 0, err
	}
	publicKeys, err := s.decodePublicKeys()
	if err != nil {
		return nil, 0, err
	}
	if responses, ok := s.sumShares(shares); ok {
		batch := newSignatureBatch()
		for i := range transcripts {
			batch.addSignature(&responses[i], &transcripts[i].groupCommitment, &transcripts[i].challenge, publicKeys[s.items[i].Key.PublicKey])
		}
		if batch.verify() {
			return encodeSignatures(transcripts, responses), 0, nil
		}
	}
	if culprits, err = s.findCulprits(transcripts, shares); err != nil {
		return nil, 0, err
	}
	if culprits == 0 {
		return nil, 0, errors.New("a signature is invalid although all shares are valid")
	}
	return nil, culprits, fmt.Errorf("invalid signature shares from %v", culprits)
}

// decodePublicKeys returns the distinct public keys of the batch. It derives
// each from its witness, which proves that it has prime order.
func (s *Session) decodePublicKeys() (map[[32]byte]*edwards25519.Point, error) {
	publicKeys := make(map[[32]byte]*edwards25519.Point)
	var points []edwards25519.Point
	var expected [][32]byte
	for _, item := range s.items {
		if publicKeys[item.Key.PublicKey] != nil {
			continue
		}
		commitments, err := item.Key.decodeCommitments(1)
		if err != nil {
			return nil, err
		}
		publicKeys[item.Key.PublicKey] = &commitments[0]
		points, expected = append(points, commitments[0]), append(expected, item.Key.PublicKey)
	}
	for i, encoding := range curve.EncodeAll(points) {
		if encoding.Compress() != expected[i] {
			return nil, fmt.Errorf("key %x does not match its commitments", expected[i])
		}
	}
	return publicKeys, nil
}

// sumShares returns z for each item, or false if a share is malformed.
func (s *Session) sumShares(shares [][]byte) ([]edwards25519.Scalar, bool) {
	responses := make([]edwards25519.Scalar, len(s.items))
	var share edwards25519.Scalar
	for _, memberShares := range shares {
		for i := range responses {
			if !s.decodeShare(&share, memberShares, i) {
				return nil, false
			}
			responses[i].Add(&responses[i], &share)
		}
	}
	return responses, true
}

func (s *Session) decodeShare(share *edwards25519.Scalar, memberShares []byte, itemIndex int) bool {
	if len(memberShares) != len(s.items)*ShareSize {
		return false
	}
	_, err := share.SetCanonicalBytes(memberShares[itemIndex*ShareSize:][:ShareSize])
	return err == nil
}

// findCulprits is verify_signature_share of RFC 9591, z·G = D + ρ·E + c·λ·PKᵢ,
// as one batch per member.
func (s *Session) findCulprits(transcripts []transcript, shares [][]byte) (culprits protocol.PartySet, err error) {
	batches := make([]*curve.Batch, len(s.members))
	lagrange := make([]*edwards25519.Scalar, len(s.members))
	for k, member := range s.members {
		batches[k], lagrange[k] = curve.NewBatch(), computeLagrangeCoefficient(s.members, member)
	}
	var share, scalar edwards25519.Scalar
	var witness, hiding, binding edwards25519.Point
	for i, item := range s.items {
		keyCommitments, err := item.Key.decodeCommitments(item.Key.GetThreshold())
		if err != nil {
			return 0, err
		}
		for k, member := range s.members {
			if !s.decodeShare(&share, shares[k], i) {
				culprits = culprits.With(member)
				continue
			}
			commitment := getCommitment(s.signingPackage, len(s.members), i, k)
			if err := errors.Join(
				curve.DecodeAffineWitness(&witness, &hiding, (*curve.Affine)(commitment)),
				curve.DecodeAffineWitness(&witness, &binding, (*curve.Affine)(commitment[curve.AffineSize:])),
			); err != nil {
				return 0, err
			}
			weight, publicShare := batches[k].AddEquation(&share), curve.EvaluateCommitments(keyCommitments, uint8(member))
			batches[k].AddTerm(&weight, &hiding)
			batches[k].AddTerm(scalar.Multiply(&weight, &transcripts[i].bindingFactors[k]), &binding)
			scalar.Multiply(&weight, &transcripts[i].challenge)
			batches[k].AddTerm(scalar.Multiply(&scalar, lagrange[k]), &publicShare)
		}
	}
	for k, member := range s.members {
		if !batches[k].Verify() {
			culprits = culprits.With(member)
		}
	}
	return culprits, nil
}

func encodeSignatures(transcripts []transcript, responses []edwards25519.Scalar) []byte {
	witnesses := make([]edwards25519.Point, len(transcripts))
	for i := range transcripts {
		witnesses[i] = transcripts[i].witness
	}
	signatures := make([]byte, 0, len(transcripts)*SignatureSize)
	for i, witness := range curve.EncodeAll(witnesses) {
		signatures = append(signatures, transcripts[i].encodedR[:]...)
		signatures = append(signatures, responses[i].Bytes()...)
		signatures = append(signatures, witness[:]...)
	}
	return signatures
}
