package governance

import (
	"cmp"
	"slices"

	"github.com/purlane/custody/internal/governance/keytable"
	"github.com/purlane/custody/internal/protocol"
)

// KeyAccess is the public part of everything that decides whether a key logs a new request.
// What remains of a daily total is private, so a request can be refused although it fits.
type KeyAccess struct {
	Frozen    bool                 `json:"frozen"`
	Limits    []protocol.Allowance `json:"limits"`
	Approvers *protocol.Approvers  `json:"approvers,omitempty"`
	// Submitters are those with a grant of the key, ordered by ID.
	Submitters []GrantedSubmitter `json:"submitters"`
}

// GrantedSubmitter describes the use of one key by one submitter.
type GrantedSubmitter struct {
	ID        string               `json:"submitter_id"`
	Revoked   bool                 `json:"revoked"`
	Prefix    string               `json:"request_id_prefix"`
	Limits    []protocol.Allowance `json:"limits"`
	Approvers *protocol.Approvers  `json:"approvers,omitempty"`
	// CanPay is false if the key refuses every new payout of this submitter, even with approvals.
	CanPay bool `json:"can_pay"`
}

// DescribeKeyAccess returns the KeyAccess of an active key.
func (s *State) DescribeKeyAccess(number keytable.Number) KeyAccess {
	isFrozen, rules := s.mergeStatuses(s.locateKey(number))
	return s.describeAccess(isFrozen, rules, func(submitter *Submitter) bool { return s.isGranted(submitter, number) })
}

// DescribeNamespaceAccess returns the KeyAccess of those keys of namespace that have no grants, freeze or limits of their own.
func (s *State) DescribeNamespaceAccess(namespace *Namespace) KeyAccess {
	isFrozen, rules := s.mergeStatuses(noOrdinal, namespace.ordinal)
	return s.describeAccess(isFrozen, rules, func(submitter *Submitter) bool {
		return submitter.hasAllKeys || submitter.isGrantedNamespace(namespace)
	})
}

func (s *State) describeAccess(isFrozen bool, rules spendingRules, isGranted func(*Submitter) bool) KeyAccess {
	access := KeyAccess{Frozen: isFrozen, Limits: rules.limits.listBounds(), Approvers: rules.approvers.describeBounds(), Submitters: []GrantedSubmitter{}}
	for id, submitter := range s.submitters {
		if isGranted(submitter) {
			access.Submitters = append(access.Submitters, GrantedSubmitter{
				ID: id, Revoked: submitter.Revoked, Prefix: submitter.prefix, Limits: submitter.limits.listBounds(), Approvers: submitter.approvers.describeBounds(),
				CanPay: !isFrozen && !submitter.Revoked && permitCommonPayout(rules, submitter.spendingRules),
			})
		}
	}
	slices.SortFunc(access.Submitters, func(a, b GrantedSubmitter) int { return cmp.Compare(a.ID, b.ID) })
	return access
}

// permitCommonPayout reports whether the bounds of both owners permit the smallest payout in some currency.
func permitCommonPayout(first, second spendingRules) bool {
	firstLimits, secondLimits := first.listUsableLimits(), second.listUsableLimits()
	candidates := slices.Concat(firstLimits, secondLimits)
	return len(candidates) == 0 || slices.ContainsFunc(candidates, func(candidate activeLimit) bool {
		permitsCurrency := func(set limitSet) bool {
			return len(set) == 0 || slices.ContainsFunc(set, func(limit activeLimit) bool {
				return limit.Currency == candidate.Currency && min(limit.MaxAmount, limit.MaxDailyTotal) > 0
			})
		}
		return permitsCurrency(firstLimits) && permitsCurrency(secondLimits)
	})
}

// listUsableLimits adds the approvers' limits to those of an owner that has any, so a currency can occur twice.
func (r *spendingRules) listUsableLimits() limitSet {
	if len(r.limits) == 0 || r.approvers == nil || !r.approvers.isQuorumPossible() {
		return r.limits
	}
	return slices.Concat(r.limits, r.approvers.limits)
}

// LackedGrantAt reports whether the state shows that submitter had no grant of keyID at timestampMS. It
// does not once the submitter has lost any grant since then.
func (s *State) LackedGrantAt(submitter *Submitter, keyID string, timestampMS uint64) bool {
	own, isNamed := s.keyOrdinals[keyID]
	namespace := s.findParent(keyID)
	isGranted := (isNamed && submitter.hasGrantBit(own)) != (namespace != nil && submitter.isGrantedNamespace(namespace))
	return !isGranted && submitter.lastWithdrawalMS < timestampMS
}
