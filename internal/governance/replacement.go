package governance

import (
	"crypto/ed25519"
	"fmt"
)

// BuildReplacement returns the operations that revoke the submitter oldID, if it is
// not revoked yet, and give its grants, limits, approvers and prefix to the new submitter newID.
// The new submitter's daily totals start at zero.
func (s *State) BuildReplacement(oldID, newID string, key ed25519.PublicKey) ([]Operation, error) {
	old := s.submitters[oldID]
	if old == nil {
		return nil, fmt.Errorf("submitter %q does not exist", oldID)
	}
	operations := []Operation{RevokeSubmitter(oldID), AddSubmitter(newID, key)}
	granted, withdrawn := s.listGrants(old)
	if len(granted) > 0 {
		operations = append(operations, GrantKeys(newID, granted))
	}
	if len(withdrawn) > 0 {
		operations = append(operations, WithdrawKeys(newID, withdrawn))
	}
	for _, limit := range old.limits {
		operations = append(operations, SetLimits(newID, nil, limit.Limit))
	}
	// Approvers who are fewer than their quorum can approve nothing.
	if set := old.approvers; set != nil && set.isQuorumPossible() {
		for _, limit := range set.limits {
			operations = append(operations, SetApprovers(newID, nil, set.ApproverList, limit.Limit))
		}
	}
	if old.prefix != "" {
		operations = append(operations, SetPrefix(newID, old.prefix))
	}
	return operations, nil
}
