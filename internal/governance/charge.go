package governance

import (
	"errors"
	"fmt"

	"github.com/purlane/custody/internal/approval"
	"github.com/purlane/custody/internal/governance/keytable"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
)

// ErrApprovalRequired is the reason to refuse a payout that would be logged with a quorum of approvals.
var ErrApprovalRequired = errors.New("approval required")

// RequestApprovals locates the approvals of one request. Its zero value has none.
type RequestApprovals struct {
	Evidence *approval.Evidence
	Position int
	// IsReplacement is true for a payout with replaces, which from block version 6 needs approvals at any amount.
	IsReplacement bool
	// firstSubmitterRefusal is set if a replacement lacks the approvals of its first payout's submitter.
	firstSubmitterRefusal error
	// isAssumed lets a preview take every quorum for granted.
	isAssumed bool
	// areTotalsIncomplete means that a Checker has missed payouts. It then cannot tell to which of an owner's two totals
	// an approved payout was added, so it adds it to neither, and both stay lower bounds.
	areTotalsIncomplete bool
}

func (a *RequestApprovals) hasQuorum(timestampMS uint64, set *approverSet) bool {
	return a.isAssumed || a.Evidence.CountApprovers(a.Position, set.Keys, timestampMS) >= int(set.Quorum)
}

// describeShortage is for a request without a quorum.
func (a *RequestApprovals) describeShortage(timestampMS uint64, set *approverSet) string {
	text := fmt.Sprintf("the payout has %d of the %d approvals that it needs", a.Evidence.CountApprovers(a.Position, set.Keys, timestampMS), set.Quorum)
	if defect := a.Evidence.FindDefect(a.Position, set.Keys, timestampMS); defect != nil {
		text += ", and " + defect.Error()
	}
	return text
}

// permitsAmount reports whether s permits a payout of amount, given the spending of owner. It allocates nothing.
func (s limitSet) permitsAmount(timestampMS uint64, owner spender, amount receipt.Amount) bool {
	limit := s.findLimit(amount.Currency)
	return limit != nil && amount.MinorUnits <= limit.MaxAmount && amount.MinorUnits <= limit.getRemaining(timestampMS, owner)
}

// describeExcess says why permitsAmount is false.
func (s limitSet) describeExcess(timestampMS uint64, owner spender, amount receipt.Amount) string {
	switch limit := s.findLimit(amount.Currency); {
	case amount == receipt.Amount{}:
		return "only payout messages are permitted"
	case limit == nil:
		return fmt.Sprintf("currency %s is not permitted", amount.Currency)
	case amount.MinorUnits > limit.MaxAmount:
		return fmt.Sprintf("%s exceeds the max-amount of %s", amount, limit.formatAmount(limit.MaxAmount))
	default:
		return fmt.Sprintf("%s exceeds the remaining %s of the max-daily-total of %s", amount, limit.formatAmount(limit.getRemaining(timestampMS, owner)), limit.formatAmount(limit.MaxDailyTotal))
	}
}

// chargeVerdict is the decision of one owner's rules on one payout.
type chargeVerdict uint8

// The verdicts, from the most permissive.
const (
	chargeNothing chargeVerdict = iota
	chargeOwner
	chargeApprovers
	refuseUnapproved
	refuseExcess
)

// judgeAmount is the whole rule for one owner: its own limits come first, and then those of its approvers.
func (r *spendingRules) judgeAmount(timestampMS uint64, owner spender, amount receipt.Amount, approvals *RequestApprovals) chargeVerdict {
	switch set := r.approvers; {
	case len(r.limits) == 0:
		return chargeNothing
	case approvals.areTotalsIncomplete && set != nil && set.limits.permitsAmount(timestampMS, owner.selectApproved(), amount) && approvals.hasQuorum(timestampMS, set):
		return chargeNothing
	case r.limits.permitsAmount(timestampMS, owner, amount):
		if set != nil && approvals.IsReplacement {
			return r.judgeReplacement(timestampMS, approvals)
		}
		return chargeOwner
	case set == nil || !set.isQuorumPossible() || !set.limits.permitsAmount(timestampMS, owner.selectApproved(), amount):
		return refuseExcess
	case approvals.hasQuorum(timestampMS, set):
		return chargeApprovers
	}
	return refuseUnapproved
}

// buildRefusal explains a verdict that refuses.
func (r *spendingRules) buildRefusal(verdict chargeVerdict, ownerName string, timestampMS uint64, owner spender, amount receipt.Amount, approvals *RequestApprovals) error {
	if r.limits.permitsAmount(timestampMS, owner, amount) {
		return r.buildReplacementRefusal(verdict, ownerName, timestampMS, approvals)
	}
	excess := fmt.Errorf("%w of %s: %s", ErrLimitExceeded, ownerName, r.limits.describeExcess(timestampMS, owner, amount))
	switch set := r.approvers; {
	case verdict == refuseUnapproved:
		return fmt.Errorf("%w: %s; %s", ErrApprovalRequired, excess.Error(), approvals.describeShortage(timestampMS, set))
	case set == nil || amount == receipt.Amount{}:
		return excess
	case !set.isQuorumPossible():
		return fmt.Errorf("%w; it has %d approvers left, and their quorum is %d", excess, len(set.Keys), set.Quorum)
	default:
		return fmt.Errorf("%w; limit of its approvers: %s", excess, set.limits.describeExcess(timestampMS, owner.selectApproved(), amount))
	}
}

// ChargeAmount counts a new request against the limits of its key and of its submitter, or against neither if it
// returns an error. That is ErrApprovalRequired if approvals can lift every limit that the request exceeds, and
// otherwise ErrLimitExceeded. amount is zero for an opaque message. The error is private to the submitter.
func (s *State) ChargeAmount(timestampMS uint64, submitter *Submitter, number keytable.Number, amount receipt.Amount, approvals RequestApprovals) error {
	approvals.IsReplacement = approvals.IsReplacement && s.rulesVersion >= protocol.BlockVersion6
	keyRules, key := s.getRules(number), spender{table: s.table, number: number}
	keyVerdict, submitterVerdict := keyRules.judgeAmount(timestampMS, key, amount, &approvals), chargeNothing
	var account spender
	// A snapshot without pages has the buckets that no call has found expired, so a key's refusal must not read the submitter's.
	if keyVerdict != refuseExcess && len(submitter.limits) > 0 {
		account = findSpender(s.submitterTable, submitter.id)
		submitterVerdict = submitter.judgeAmount(timestampMS, account, amount, &approvals)
	}
	switch {
	case approvals.firstSubmitterRefusal != nil && max(keyVerdict, submitterVerdict) < refuseExcess:
		return approvals.firstSubmitterRefusal
	case keyVerdict >= max(submitterVerdict, refuseUnapproved):
		return keyRules.buildRefusal(keyVerdict, "key "+string(s.table.Get(number).ID), timestampMS, key, amount, &approvals)
	case submitterVerdict >= refuseUnapproved:
		return submitter.buildRefusal(submitterVerdict, "the submitter", timestampMS, account, amount, &approvals)
	}
	if submitterVerdict != chargeNothing {
		if account.number == keytable.Absent {
			account.number = account.table.Add(keytable.Key{ID: []byte(submitter.id)})
		}
		account.isApproved = submitterVerdict == chargeApprovers
		account.addSpending(amount, timestampMS)
	}
	if keyVerdict != chargeNothing {
		key.isApproved = keyVerdict == chargeApprovers
		key.addSpending(amount, timestampMS)
	}
	return nil
}
