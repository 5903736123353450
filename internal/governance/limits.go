package governance

import (
	"errors"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"github.com/purlane/custody/internal/governance/keytable"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
)

// Unlimited is the value of a bound that does not apply. It exceeds every amount.
const Unlimited = keytable.MaxTotal

// ErrLimitExceeded is the reason to refuse a request that a spending limit forbids.
var ErrLimitExceeded = errors.New("spending limit")

// Limit bounds the payouts in one currency. Its amounts are in minor units.
type Limit struct {
	Currency receipt.Currency
	// MaxAmount bounds one payout, and MaxDailyTotal the payouts of any 24 hours.
	MaxAmount, MaxDailyTotal uint64
}

func (l Limit) marshalFields(builder *cryptobyte.Builder) {
	builder.AddBytes(l.Currency[:])
	builder.AddUint64(l.MaxAmount)
	builder.AddUint64(l.MaxDailyTotal)
}

func (l *Limit) readFields(input *cryptobyte.String) bool {
	isComplete := input.CopyBytes(l.Currency[:]) && input.ReadUint64(&l.MaxAmount) && input.ReadUint64(&l.MaxDailyTotal)
	_, err := receipt.ParseCurrency(l.Currency[:])
	return isComplete && err == nil && max(l.MaxAmount, l.MaxDailyTotal) <= Unlimited
}

// isWiderThan reports whether l permits a sequence of payouts that other refuses.
// The daily total bounds one payout too, and a limit with a bound of 0 permits none.
func (l Limit) isWiderThan(other Limit) bool {
	largestPayout := min(l.MaxAmount, l.MaxDailyTotal)
	return largestPayout > 0 && (largestPayout > other.MaxAmount || l.MaxDailyTotal > other.MaxDailyTotal)
}

// formatAmount returns minorUnits as a decimal, or "" for Unlimited.
func (l Limit) formatAmount(minorUnits uint64) string {
	if minorUnits == Unlimited {
		return ""
	}
	return receipt.Amount{Currency: l.Currency, MinorUnits: minorUnits}.FormatDecimal()
}

// activeLimit is a Limit in force for one key or submitter.
type activeLimit struct {
	Limit
	sinceMS uint64 // when the Limit was set
}

// limitSet is immutable, and has one element for each permitted currency. The
// empty set permits every message.
type limitSet []activeLimit

// spendingRules is everything that bounds the amounts of one owner: a submitter, a key or a
// namespace. changeRules is the only code that changes it, and mergeStatuses selects that of a key.
type spendingRules struct {
	limits limitSet
	// approvers is nil if nobody can lift limits.
	approvers *approverSet
	// limitsRevision identifies the last change of limits or approvers, in any currency, that was
	// not only a widening. It is 0 before block version 4.
	limitsRevision uint64
}

// shareMemory replaces the parts of r that equal those of other. Thousands of keys have the
// same rules, and a payout would otherwise miss the cache once for each part.
func (r *spendingRules) shareMemory(other spendingRules) {
	if slices.Equal(r.limits, other.limits) {
		r.limits = other.limits
	}
	if r.approvers != nil && other.approvers != nil && r.approvers.isSameList(other.approvers.ApproverList) && slices.Equal(r.approvers.limits, other.approvers.limits) {
		r.approvers = other.approvers
	}
}

func (s limitSet) findLimit(currency receipt.Currency) *activeLimit {
	if index := slices.IndexFunc(s, func(limit activeLimit) bool { return limit.Currency == currency }); index >= 0 {
		return &s[index]
	}
	return nil
}

func (s limitSet) getLastChangeMS() (sinceMS uint64) {
	for _, limit := range s {
		sinceMS = max(sinceMS, limit.sinceMS)
	}
	return sinceMS
}

// getRemaining returns what the daily total still permits at timestampMS.
func (l *activeLimit) getRemaining(timestampMS uint64, owner spender) uint64 {
	if l.MaxDailyTotal == Unlimited {
		return Unlimited
	}
	return l.MaxDailyTotal - min(owner.getSpent(l.Currency, timestampMS), l.MaxDailyTotal)
}

// ListAllowances returns the limits that apply to submitter's requests with the
// key, and what remains of them at timestampMS. Like ChargeAmount, it changes the
// state.
func (s *State) ListAllowances(timestampMS uint64, submitter *Submitter, number keytable.Number) protocol.Allowances {
	rules, key, account := s.getRules(number), spender{table: s.table, number: number}, findSpender(s.submitterTable, submitter.id)
	return protocol.Allowances{
		Key:                rules.limits.listAllowances(timestampMS, key),
		Submitter:          submitter.limits.listAllowances(timestampMS, account),
		KeyApprovers:       rules.approvers.describeAllowances(timestampMS, key),
		SubmitterApprovers: submitter.approvers.describeAllowances(timestampMS, account),
	}
}

func (s limitSet) listAllowances(timestampMS uint64, owner spender) []protocol.Allowance {
	allowances := s.listBounds()
	for i, limit := range s {
		allowances[i].Remaining = limit.formatAmount(limit.getRemaining(timestampMS, owner))
	}
	return allowances
}

// listBounds returns the public part of the limits.
func (s limitSet) listBounds() []protocol.Allowance {
	bounds := make([]protocol.Allowance, len(s))
	for i, limit := range s {
		bounds[i] = protocol.Allowance{Currency: limit.Currency.String(), MaxAmount: limit.formatAmount(limit.MaxAmount), MaxDailyTotal: limit.formatAmount(limit.MaxDailyTotal)}
	}
	return bounds
}

// HasLimitIn reports whether any key or submitter, or its approvers, has a limit in currency.
func (s *State) HasLimitIn(currency receipt.Currency) bool {
	for _, submitter := range s.submitters {
		if submitter.hasLimitIn(currency) {
			return true
		}
	}
	return slices.ContainsFunc(s.keys, func(key keyStatus) bool { return key.hasLimitIn(currency) })
}

func (r *spendingRules) hasLimitIn(currency receipt.Currency) bool {
	return r.limits.findLimit(currency) != nil || r.approvers != nil && r.approvers.limits.findLimit(currency) != nil
}
