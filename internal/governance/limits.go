package governance

import (
	"errors"
	"fmt"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
)

// Unlimited is the value of a bound that does not apply. It exceeds every amount.
const Unlimited uint64 = 1e18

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
	// spending is private and mutable. A limit that replaces this one inherits it.
	spending *spendingWindow
}

// limitSet is immutable, and has one element for each permitted currency. The
// empty set permits every message.
type limitSet []activeLimit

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
func (l *activeLimit) getRemaining(timestampMS uint64) uint64 {
	if l.MaxDailyTotal == Unlimited {
		return Unlimited
	}
	return l.MaxDailyTotal - min(l.spending.getTotal(timestampMS), l.MaxDailyTotal)
}

// checkAmount returns the window to charge, which is nil for the empty set.
func (s limitSet) checkAmount(timestampMS uint64, amount receipt.Amount) (*spendingWindow, error) {
	limit := s.findLimit(amount.Currency)
	switch {
	case len(s) == 0:
		return nil, nil
	case amount == receipt.Amount{}:
		return nil, errors.New("only payout messages are permitted")
	case limit == nil:
		return nil, fmt.Errorf("currency %s is not permitted", amount.Currency)
	case amount.MinorUnits > limit.MaxAmount:
		return nil, fmt.Errorf("%s exceeds the max-amount of %s", amount, limit.formatAmount(limit.MaxAmount))
	}
	if remaining := limit.getRemaining(timestampMS); amount.MinorUnits > remaining {
		return nil, fmt.Errorf("%s exceeds the remaining %s of the max-daily-total of %s", amount, limit.formatAmount(remaining), limit.formatAmount(limit.MaxDailyTotal))
	}
	return limit.spending, nil
}

// ChargeAmount counts a new request against the limits of its key and of its
// submitter, or against neither if it returns ErrLimitExceeded. amount is zero
// for an opaque message. The error is private to the submitter.
func (l *Ledger) ChargeAmount(timestampMS uint64, submitter *Submitter, ordinal int, amount receipt.Amount) error {
	keySpending, err := l.keys[ordinal].limits.checkAmount(timestampMS, amount)
	if err != nil {
		return fmt.Errorf("%w of key %s: %w", ErrLimitExceeded, l.keyIDs[ordinal], err)
	}
	submitterSpending, err := submitter.limits.checkAmount(timestampMS, amount)
	if err != nil {
		return fmt.Errorf("%w of the submitter: %w", ErrLimitExceeded, err)
	}
	for _, spending := range [...]*spendingWindow{keySpending, submitterSpending} {
		if spending != nil {
			spending.addAmount(timestampMS, amount.MinorUnits)
		}
	}
	return nil
}

// ListAllowances returns the limits that apply to submitter's requests with the
// key, and what remains of them at timestampMS. Like ChargeAmount, it changes the
// ledger.
func (l *Ledger) ListAllowances(timestampMS uint64, submitter *Submitter, ordinal int) protocol.Allowances {
	return protocol.Allowances{Key: l.keys[ordinal].limits.listAllowances(timestampMS), Submitter: submitter.limits.listAllowances(timestampMS)}
}

func (s limitSet) listAllowances(timestampMS uint64) []protocol.Allowance {
	allowances := s.listBounds()
	for i, limit := range s {
		allowances[i].Remaining = limit.formatAmount(limit.getRemaining(timestampMS))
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
