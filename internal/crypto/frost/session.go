package frost

import (
	"errors"
	"fmt"
	"slices"

	"filippo.io/edwards25519"

	"github.com/purlane/custody/internal/crypto/curve"
	"github.com/purlane/custody/internal/protocol"
)

// Item is one message and the key to sign it with.
type Item struct {
	Key     *GroupKey
	Message []byte
}

// Session is a coordinator's attempt to sign one batch with one set of signers.
// It is immutable, and retains the items and the commitments.
type Session struct {
	members     []protocol.PartyID
	items       []Item
	commitments [][]Commitment

	signingPackage   []byte
	transcripts      []transcript
	groupCommitments []curve.Point // D + ρ·E
}

// NewSession builds the signing package. commitments[k][i] is the commitment of
// the k-th member of signers for items[i]. It takes a scalar multiplication for
// each item, so callers run it in parallel.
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
	for i, item := range items {
		if threshold := item.Key.GetThreshold(); threshold > len(members) {
			return nil, fmt.Errorf("item %d needs %d signers, got %d", i, threshold, len(members))
		}
	}
	s := &Session{members: members, items: items, commitments: commitments}
	s.buildPackage(signers)
	return s, nil
}

// buildPackage computes on witnesses, which yields a witness of R at no extra cost.
func (s *Session) buildPackage(signers protocol.PartySet) {
	witnesses, elements := acquireScratch(len(s.items)), acquireScratch(len(s.items))
	defer scratches.Put(witnesses)
	defer scratches.Put(elements)
	statements := make([]statement, len(s.items))
	for i, item := range s.items {
		statements[i] = statement{&item.Key.PublicKey, item.Message}
	}
	witnesses.sumWitnesses(s.commitments)
	elements.setElements(witnesses, hidingIndex, bindingIndex)
	s.transcripts = elements.computeBindingFactors(signers, statements)
	witnesses.computeGroupCommitments(s.transcripts)
	elements.setElements(witnesses, resultIndex, resultIndex)
	elements.computeChallenges(s.transcripts, statements)
	s.groupCommitments = slices.Clone(elements.getColumn(resultIndex))
	s.signingPackage = witnesses.encodePackage(resultIndex)
}

// sumWitnesses sets the columns of D and E to their witnesses. It overwrites the result column.
func (s *scratch) sumWitnesses(commitments [][]Commitment) {
	copyWitnesses := func(column []curve.Point, memberCommitments []Commitment, pointIndex int) []curve.Point {
		for i := range column {
			column[i] = memberCommitments[i].witnesses[pointIndex]
		}
		return column
	}
	for index := range resultIndex {
		sums := copyWitnesses(s.getColumn(index), commitments[0], index)
		for _, memberCommitments := range commitments[1:] {
			curve.AddPoints(sums, copyWitnesses(s.getColumn(resultIndex), memberCommitments, index))
		}
	}
}

// encodePackage returns the encodings of the columns up to lastIndex, ordered by item.
func (s *scratch) encodePackage(lastIndex int) []byte {
	pointCount := (lastIndex + 1) * s.itemCount
	curve.EncodePoints(s.encodings[:pointCount], s.points[:pointCount])
	signingPackage := make([]byte, 0, pointCount*curve.AffineSize)
	for i := range s.itemCount {
		for index := range lastIndex + 1 {
			signingPackage = append(signingPackage, s.getEncoding(index, i)[:]...)
		}
	}
	return signingPackage
}

// SumCommitments returns the affine witnesses of D and E for one item, whose message
// need not be known yet. commitments is as for NewSession.
func SumCommitments(commitments [][]Commitment) []byte {
	witnesses := acquireScratch(1)
	defer scratches.Put(witnesses)
	witnesses.sumWitnesses(commitments)
	return witnesses.encodePackage(bindingIndex)
}

// GetPackage returns the signing package, which the caller must not modify.
func (s *Session) GetPackage() []byte { return s.signingPackage }

// SelectItems returns the session of only the items whose indexes are selected.
// Each signature has its own nonces and binding factor, so theirs are unchanged.
func (s *Session) SelectItems(isSelected func(index int) bool) *Session {
	var indexes []int
	for i := range s.items {
		if isSelected(i) {
			indexes = append(indexes, i)
		}
	}
	if len(indexes) == len(s.items) {
		return s
	}
	selected := &Session{members: s.members, commitments: make([][]Commitment, len(s.members))}
	for _, i := range indexes {
		selected.items, selected.transcripts = append(selected.items, s.items[i]), append(selected.transcripts, s.transcripts[i])
		selected.groupCommitments = append(selected.groupCommitments, s.groupCommitments[i])
		selected.signingPackage = append(selected.signingPackage, s.signingPackage[i*packageItemSize:][:packageItemSize]...)
		for k := range s.members {
			selected.commitments[k] = append(selected.commitments[k], s.commitments[k][i])
		}
	}
	return selected
}

// Aggregate returns a verified signature of SignatureSize bytes for each item.
// shares[k] holds the shares of the k-th member. verifier caches the keys.
//
// On any failure err is not nil and signatures is nil. culprits then holds
// exactly the members with an invalid share; it is empty if the fault lies with
// the caller's own input.
func (s *Session) Aggregate(verifier *Verifier, shares [][]byte) (signatures []byte, culprits protocol.PartySet, err error) {
	if len(shares) != len(s.members) {
		return nil, 0, fmt.Errorf("got shares of %d signers, expected %d", len(shares), len(s.members))
	}
	if responses, ok := s.sumShares(shares); ok && !s.hasCancelledCommitments() {
		isValid, err := verifier.verifyResponses(s, responses)
		if err != nil {
			return nil, 0, err
		}
		if isValid {
			return s.encodeSignatures(responses), 0, nil
		}
	}
	if culprits, err = s.findCulprits(shares); err != nil {
		return nil, 0, err
	}
	if culprits == 0 {
		return nil, 0, errors.New("a signature is invalid although all shares are valid")
	}
	return nil, culprits, fmt.Errorf("invalid signature shares from %v", culprits)
}

// hasCancelledCommitments reports whether G stands in for some R. The equation
// for D + ρ·E then says nothing about the signature.
func (s *Session) hasCancelledCommitments() bool {
	return slices.ContainsFunc(s.transcripts, func(t transcript) bool { return t.encodedR == encodedGenerator })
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

// findCulprits checks the shares, zᵢ·G = Dᵢ + ρ·Eᵢ + c·λᵢ·PKᵢ, as one batch per member. The items
// of one key share its term, whose public share takes most of the time.
func (s *Session) findCulprits(shares [][]byte) (culprits protocol.PartySet, err error) {
	batches := make([]*curve.Batch, len(s.members))
	for k := range batches {
		batches[k] = curve.NewBatch()
	}
	// challengeSums holds, for each key and member, the sum of the weighted challenges.
	challengeSums := make(map[*GroupKey][]edwards25519.Scalar)
	var share, scalar edwards25519.Scalar
	var nonceCommitments [2]curve.Point
	for i, item := range s.items {
		sums := challengeSums[item.Key]
		if sums == nil {
			sums = make([]edwards25519.Scalar, len(s.members))
			challengeSums[item.Key] = sums
		}
		for k, member := range s.members {
			if !s.decodeShare(&share, shares[k], i) {
				culprits = culprits.With(member)
				continue
			}
			curve.ClearCofactors(nonceCommitments[:], s.commitments[k][i].witnesses[:])
			weight := batches[k].AddPublicEquation(&share)
			batches[k].AddTerm(&weight, &nonceCommitments[hidingIndex])
			batches[k].AddTerm(scalar.Multiply(&weight, &s.transcripts[i].bindingFactor), &nonceCommitments[bindingIndex])
			sums[k].MultiplyAdd(&weight, &s.transcripts[i].challenge, &sums[k])
		}
	}
	if err := s.addKeyTerms(batches, challengeSums); err != nil {
		return 0, err
	}
	for k, member := range s.members {
		if !batches[k].Verify() {
			culprits = culprits.With(member)
		}
	}
	return culprits, nil
}

// addKeyTerms adds challengeSums[key][k]·λₖ·PKₖ to batches[k], for each key.
func (s *Session) addKeyTerms(batches []*curve.Batch, challengeSums map[*GroupKey][]edwards25519.Scalar) error {
	lagrange := make([]*edwards25519.Scalar, len(s.members))
	for k, member := range s.members {
		lagrange[k] = ComputeLagrangeCoefficient(s.members, member)
	}
	for key, sums := range challengeSums {
		keyCommitments, err := key.decodeCommitments()
		if err != nil {
			return err
		}
		if [32]byte(keyCommitments[0].Bytes()) != key.PublicKey {
			return fmt.Errorf("key %x does not match its commitments", key.PublicKey)
		}
		for k, member := range s.members {
			publicShare := curve.EvaluateCommitments(keyCommitments, uint8(member))
			batches[k].AddTerm(sums[k].Multiply(&sums[k], lagrange[k]), curve.NewPoint(&publicShare))
		}
	}
	return nil
}

func (s *Session) encodeSignatures(responses []edwards25519.Scalar) []byte {
	signatures := make([]byte, 0, len(responses)*SignatureSize)
	for i := range responses {
		signatures = append(signatures, s.transcripts[i].encodedR[:]...)
		signatures = append(signatures, responses[i].Bytes()...)
	}
	return signatures
}
