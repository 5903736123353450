package governance

import (
	"errors"
	"fmt"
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
	// limitsRevision identifies the last change of limits, in any currency, that was
	// not only a widening. It is 0 before block version 4.
	limitsRevision uint64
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

// checkAmount returns an error unless the limits of owner permit a payout of amount.
func (s limitSet) checkAmount(timestampMS uint64, owner spender, amount receipt.Amount) error {
	limit := s.findLimit(amount.Currency)
	switch {
	case len(s) == 0:
		return nil
	case amount == receipt.Amount{}:
		return errors.New("only payout messages are permitted")
	case limit == nil:
		return fmt.Errorf("currency %s is not permitted", amount.Currency)
	case amount.MinorUnits > limit.MaxAmount:
		return fmt.Errorf("%s exceeds the max-amount of %s", amount, limit.formatAmount(limit.MaxAmount))
	}
	if remaining := limit.getRemaining(timestampMS, owner); amount.MinorUnits > remaining {
		return fmt.Errorf("%s exceeds the remaining %s of the max-daily-total of %s", amount, limit.formatAmount(remaining), limit.formatAmount(limit.MaxDailyTotal))
	}
	return nil
}

// ChargeAmount counts a new request against the limits of its key and of its
// submitter, or against neither if it returns ErrLimitExceeded. amount is zero
// for an opaque message. The error is private to the submitter.
func (l *Ledger) ChargeAmount(timestampMS uint64, submitter *Submitter, number keytable.Number, amount receipt.Amount) error {
	keyLimits := l.getLimits(number)
	if err := keyLimits.checkAmount(timestampMS, spender{l.table, number}, amount); err != nil {
		return fmt.Errorf("%w of key %s: %w", ErrLimitExceeded, l.table.Get(number).ID, err)
	}
	if len(submitter.limits) > 0 {
		owner := findSpender(l.submitterTable, submitter.id)
		if err := submitter.limits.checkAmount(timestampMS, owner, amount); err != nil {
			return fmt.Errorf("%w of the submitter: %w", ErrLimitExceeded, err)
		}
		if owner.number == keytable.Absent {
			owner.number = owner.table.Add(keytable.Key{ID: []byte(submitter.id)})
		}
		owner.table.AddSpending(owner.number, amount, timestampMS)
	}
	if len(keyLimits) > 0 {
		l.table.AddSpending(number, amount, timestampMS)
	}
	return nil
}

// ListAllowances returns the limits that apply to submitter's requests with the
// key, and what remains of them at timestampMS. Like ChargeAmount, it changes the
// ledger.
func (l *Ledger) ListAllowances(timestampMS uint64, submitter *Submitter, number keytable.Number) protocol.Allowances {
	return protocol.Allowances{
		Key:       l.getLimits(number).listAllowances(timestampMS, spender{l.table, number}),
		Submitter: submitter.limits.listAllowances(timestampMS, findSpender(l.submitterTable, submitter.id)),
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

// HasLimitIn reports whether any key or submitter has a limit in currency.
func (l *Ledger) HasLimitIn(currency receipt.Currency) bool {
	for _, submitter := range l.submitters {
		if submitter.limits.findLimit(currency) != nil {
			return true
		}
	}
	return slices.ContainsFunc(l.keys, func(key keyStatus) bool { return key.limits.findLimit(currency) != nil })
}
