package governance

import (
	"crypto/ed25519"
	"fmt"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

// BuildReplacement returns the operations that revoke the submitter oldID, if it is
// not revoked yet, and give its grants, limits, approvers and prefix to the new submitter newID.
// The new submitter's daily totals start at zero. The operations list the grants if those fit a proposal, so that the approvers see them.
func (s *State) BuildReplacement(oldID, newID string, key ed25519.PublicKey) ([]Operation, error) {
	old := s.submitters[oldID]
	if old == nil {
		return nil, fmt.Errorf("submitter %q does not exist", oldID)
	}
	var grants []Operation
	granted, withdrawn := s.listGrants(old)
	if len(granted) > 0 {
		grants = append(grants, GrantKeys(newID, granted))
	}
	if len(withdrawn) > 0 {
		grants = append(grants, WithdrawKeys(newID, withdrawn))
	}
	operations := listReplacementOperations(old, newID, key, grants)
	_, sizeErr := NewProposal(s.membership, time.Now().Add(time.Hour), append(operations, Operation{Kind: KindPrecondition})...)
	if sizeErr == nil {
		return operations, nil
	}
	operations = listReplacementOperations(old, newID, key, []Operation{{Kind: KindCopyGrants, SubmitterID: newID, PredecessorID: oldID}})
	if _, err := NewProposal(s.membership, time.Now().Add(time.Hour), operations...); err != nil {
		return nil, err
	}
	if s.rulesVersion < kindSpecs[KindCopyGrants].firstRules {
		return nil, fmt.Errorf("the grants of submitter %q do not fit a proposal (%w); activate the rules of version %d, under which the parties copy them", oldID, sizeErr, protocol.BlockVersion6)
	}
	return operations, nil
}

// copyGrants is valid only in the proposal that adds submitter, so it undoes no withdrawal.
func (t *transaction) copyGrants(submitter *Submitter, predecessorID string) error {
	if t.original.submitters[submitter.id] != nil || submitter.predecessorID != predecessorID {
		return fmt.Errorf("the proposal does not replace submitter %q with submitter %q", predecessorID, submitter.id)
	}
	submitter.grants = t.submitters[predecessorID].grants
	return nil
}

func listReplacementOperations(old *Submitter, newID string, key ed25519.PublicKey, grants []Operation) []Operation {
	operations := append([]Operation{RevokeSubmitter(old.id), AddSubmitter(newID, key)}, grants...)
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
	return operations
}
