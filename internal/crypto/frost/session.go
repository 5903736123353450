package frost

import (
	"errors"
	"fmt"
	"slices"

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
	groupCommitments []curve.Affine // D + ρ·E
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
	if err := s.buildPackage(signers); err != nil {
		return nil, err
	}
	return s, nil
}

// buildPackage computes on witnesses, which yields a witness of R at no extra cost.
func (s *Session) buildPackage(signers protocol.PartySet) (err error) {
	elements := acquireScratch(len(s.items))
	defer scratches.Put(elements)
	statements := make([]statement, len(s.items))
	for i, item := range s.items {
		statements[i] = statement{signers, &item.Key.PublicKey, item.Message}
	}
	s.signingPackage = sumWitnesses(s.commitments, len(s.items))
	if s.transcripts, err = elements.completePackage(s.signingPackage, statements); err != nil {
		return err
	}
	s.groupCommitments = make([]curve.Affine, len(s.items))
	for i := range s.groupCommitments {
		s.groupCommitments[i] = *getPoint(elements.elements, i, resultIndex)
	}
	return nil
}

// sumWitnesses returns a signing package that has only the witnesses of D and E.
func sumWitnesses(commitments [][]Commitment, itemCount int) []byte {
	signingPackage, terms := make([]byte, itemCount*packageItemSize), make([]curve.LocatePoint, len(commitments))
	for k, memberCommitments := range commitments {
		terms[k] = func(index int) *curve.Affine { return &memberCommitments[index/2].witnesses[index%2] }
	}
	curve.SumPoints(2*itemCount, func(index int) *curve.Affine { return getPoint(signingPackage, index/2, index%2) }, terms)
	return signingPackage
}

// SumCommitments returns the affine witnesses of D and E for one item, whose message
// need not be known yet. commitments is as for NewSession.
func SumCommitments(commitments [][]Commitment) []byte {
	return sumWitnesses(commitments, 1)[:CommitmentSumsSize]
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
func (s *Session) sumShares(shares [][]byte) ([]curve.Scalar, bool) {
	responses := make([]curve.Scalar, len(s.items))
	for _, memberShares := range shares {
		for i := range responses {
			share, isWellFormed := s.decodeShare(memberShares, i)
			if !isWellFormed {
				return nil, false
			}
			responses[i] = responses[i].Add(share)
		}
	}
	return responses, true
}

func (s *Session) decodeShare(memberShares []byte, itemIndex int) (share curve.Scalar, isWellFormed bool) {
	if len(memberShares) != len(s.items)*ShareSize {
		return curve.Scalar{}, false
	}
	return curve.DecodeScalar((*[ShareSize]byte)(memberShares[itemIndex*ShareSize:]))
}

// findCulprits checks the shares, zᵢ·G = Dᵢ + ρ·Eᵢ + c·λᵢ·PKᵢ, as one batch per member. The items
// of one key share its term, whose public share takes most of the time.
func (s *Session) findCulprits(shares [][]byte) (culprits protocol.PartySet, err error) {
	batches := make([]*curve.Batch, len(s.members))
	for k := range batches {
		batches[k] = curve.NewBatch()
	}
	// challengeSums holds, for each key and member, the sum of the weighted challenges.
	challengeSums := make(map[*GroupKey][]curve.Scalar)
	cofactor := curve.ConvertScalar(curve.NewSmallScalar(8))
	for i, item := range s.items {
		sums := challengeSums[item.Key]
		if sums == nil {
			sums = make([]curve.Scalar, len(s.members))
			challengeSums[item.Key] = sums
		}
		for k, member := range s.members {
			share, isWellFormed := s.decodeShare(shares[k], i)
			if !isWellFormed {
				culprits = culprits.With(member)
				continue
			}
			weight, witnesses := batches[k].AddPublicEquation(share), &s.commitments[k][i].witnesses
			witnessWeight := weight.Multiply(cofactor)
			batches[k].AddTerm(witnessWeight, &witnesses[hidingIndex])
			batches[k].AddTerm(witnessWeight.Multiply(s.transcripts[i].bindingFactor), &witnesses[bindingIndex])
			sums[k] = weight.MultiplyAdd(s.transcripts[i].challenge, sums[k])
		}
	}
	if err := s.addKeyTerms(batches, challengeSums); err != nil {
		return 0, err
	}
	for k, member := range s.members {
		if !batches[k].VerifyTimesCofactor() {
			culprits = culprits.With(member)
		}
	}
	return culprits, nil
}

// addKeyTerms adds challengeSums[key][k]·λₖ·PKₖ to batches[k], for each key.
func (s *Session) addKeyTerms(batches []*curve.Batch, challengeSums map[*GroupKey][]curve.Scalar) error {
	lagrange := make([]curve.Scalar, len(s.members))
	for k, member := range s.members {
		lagrange[k] = curve.ConvertScalar(ComputeLagrangeCoefficient(s.members, member))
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
			batches[k].AddLibraryTerm(sums[k].Multiply(lagrange[k]), &publicShare)
		}
	}
	return nil
}

func (s *Session) encodeSignatures(responses []curve.Scalar) []byte {
	signatures := make([]byte, len(responses)*SignatureSize)
	for i, response := range responses {
		signature := signatures[i*SignatureSize:]
		response.StoreBytes((*[curve.ScalarSize]byte)(signature[copy(signature, s.transcripts[i].encodedR[:]):]))
	}
	return signatures
}
