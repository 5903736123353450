package governance

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/purlane/custody/internal/protocol"
)

// A bank pays only one payout of a family, so a replacement can block its first payout. From block version 6, only a
// submitter that could have signed that payout may therefore replace it. No entry says whether a payout needed
// approval, and its message may be archived. So a replacement needs the approvals that any payout of its family can have needed.

// ErrForeignReplacement refuses a replacement that CheckReplacementPrefix does not permit.
var ErrForeignReplacement = errors.New("replaces does not start with the submitter's prefix, and is a payout of neither the submitter nor its predecessor")

// AuthorizeReplacement returns an error if no approval lets submitter replace the payout firstID of firstSubmitterID.
// Otherwise the caller must pass approvals to ChargeAmount, which reports any that are missing.
func (s *State) AuthorizeReplacement(timestampMS uint64, submitter *Submitter, firstID, firstSubmitterID []byte, approvals *RequestApprovals) error {
	if s.rulesVersion < protocol.BlockVersion6 {
		return nil
	}
	first := s.submitters[string(firstSubmitterID)]
	if err := s.CheckReplacementPrefix(submitter, first, firstID); err != nil {
		return err
	}
	// With approvers on either side, the replacement needs an approval at any amount.
	if first != nil && !submitter.hasApprovers() && !first.hasApprovers() && !submitter.limits.coversPayoutsOf(first.limits) && !s.isSameOrSuccessor(submitter, first) {
		return fmt.Errorf("%w of the submitter: replaces is a payout of submitter %s, which may sign payouts that this submitter may not; send the replacement as that submitter", ErrLimitExceeded, first.id)
	}
	// The approvers of a revoked submitter can no longer be changed, so the sender's own stand in for them.
	if first == nil || first == submitter || !first.hasApprovers() || first.Revoked && submitter.hasApprovers() {
		return nil
	}
	verdict := first.judgeReplacement(timestampMS, approvals)
	if verdict < refuseUnapproved {
		return nil
	}
	refusal := first.buildReplacementRefusal(verdict, "submitter "+first.id+", which sent the first payout,", timestampMS, approvals)
	if verdict == refuseExcess {
		return refusal
	}
	approvals.firstSubmitterRefusal = refusal
	return nil
}

// CheckReplacementPrefix returns ErrForeignReplacement unless submitter could log firstID itself, or is or succeeds first,
// which has logged it. It applies that rule under any block version. first may be nil.
func (s *State) CheckReplacementPrefix(submitter, first *Submitter, firstID []byte) error {
	if bytes.HasPrefix(firstID, []byte(submitter.prefix)) && submitter.hasCanonicalPrefix(firstID) || s.isSameOrSuccessor(submitter, first) {
		return nil
	}
	return ErrForeignReplacement
}

// isSameOrSuccessor reports whether first, which may be nil, is submitter or one of its predecessors.
func (s *State) isSameOrSuccessor(submitter, first *Submitter) bool {
	// A snapshot is not trusted to be free of cycles.
	for depth, current := 0, submitter; first != nil && current != nil && depth < MaxSubmitters; depth, current = depth+1, s.submitters[current.predecessorID] {
		// A replacement of a submitter before block version 6 has recorded no predecessor, but has copied the prefix.
		if current.id == first.id || first.Revoked && first.prefix != "" && first.prefix == current.prefix {
			return true
		}
	}
	return false
}

// coversPayoutsOf reports whether s permits each single payout that other permits.
func (s limitSet) coversPayoutsOf(other limitSet) bool {
	if len(s) == 0 || len(other) == 0 {
		return len(s) == 0
	}
	return !slices.ContainsFunc(other, func(limit activeLimit) bool {
		own := cmp.Or(s.findLimit(limit.Currency), &activeLimit{}) // An unlisted currency permits nothing.
		return min(limit.MaxAmount, limit.MaxDailyTotal) > min(own.MaxAmount, own.MaxDailyTotal)
	})
}

// hasApprovers reports whether a payout of this owner can need approval.
func (r *spendingRules) hasApprovers() bool { return len(r.limits) > 0 && r.approvers != nil }

// judgeReplacement is for an owner with approvers, and ignores the amount.
func (r *spendingRules) judgeReplacement(timestampMS uint64, approvals *RequestApprovals) chargeVerdict {
	switch {
	case !r.approvers.isQuorumPossible():
		return refuseExcess
	case !approvals.hasQuorum(timestampMS, r.approvers):
		return refuseUnapproved
	}
	return chargeOwner
}

func (r *spendingRules) buildReplacementRefusal(verdict chargeVerdict, ownerName string, timestampMS uint64, approvals *RequestApprovals) error {
	reason := ownerName + " has approvers, so a payout with replaces needs their approval at any amount"
	if set := r.approvers; verdict == refuseExcess {
		return fmt.Errorf("%w: %s; it has %d approvers left, and their quorum is %d", ErrLimitExceeded, reason, len(set.Keys), set.Quorum)
	}
	return fmt.Errorf("%w: %s; %s", ErrApprovalRequired, reason, approvals.describeShortage(timestampMS, r.approvers))
}
