package frost

import (
	"errors"
	"fmt"

	"github.com/purlane/custody/internal/protocol"
)

// CombineShares returns the signature of another coordinator's session, whose package was sums, from SumCommitments.
// The caller must verify it. Without the members' own commitments, an invalid share has no culprit.
func CombineShares(signers protocol.PartySet, item Item, sums []byte, shares [][]byte) ([]byte, error) {
	commitments, err := ParseCommitments(sums)
	if err != nil {
		return nil, err
	}
	if len(commitments) != 1 {
		return nil, fmt.Errorf("sums has %d bytes, expected %d", len(sums), CommitmentSumsSize)
	}
	s := &Session{items: []Item{item}, commitments: [][]Commitment{commitments}}
	if err := s.buildPackage(signers); err != nil {
		return nil, err
	}
	responses, isWellFormed := s.sumShares(shares)
	if !isWellFormed {
		return nil, errors.New("a share is malformed")
	}
	return s.encodeSignatures(responses), nil
}
