package main

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/bojanz/currency"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/receipt"
)

// limitFlags describe the whole spending limit in one currency.
type limitFlags struct {
	Currency      string  `help:"Currency of the spending limit, such as EUR. Currencies without a limit are then refused." placeholder:"CODE"`
	MaxAmount     *string `help:"Largest payout, such as 2500.00. Without it, one payout has no bound." placeholder:"AMOUNT"`
	MaxDailyTotal *string `help:"Largest total in any 24 hours. Without it, the total has no bound." placeholder:"AMOUNT"`
}

// parseLimit accepts a code that is not current only if isInUse does, so that a limit
// in a withdrawn currency can still be narrowed.
func (f *limitFlags) parseLimit(isInUse func(receipt.Currency) (bool, error)) (limit governance.Limit, err error) {
	code := strings.ToUpper(f.Currency)
	limit.Currency, err = receipt.ParseCurrency(code)
	isAccepted := err == nil && currency.IsValid(code)
	if err == nil && !isAccepted {
		if isAccepted, err = isInUse(limit.Currency); err != nil {
			return limit, err
		}
	}
	if !isAccepted {
		return limit, fmt.Errorf("--currency is %q, expected a current ISO 4217 code, such as EUR, or with --policy one that already has a limit", f.Currency)
	}
	parseBound := func(flag string, decimal *string) uint64 {
		if decimal == nil {
			return governance.Unlimited
		}
		amount, parseErr := receipt.ParseAmount(*decimal, limit.Currency)
		if parseErr != nil {
			err = fmt.Errorf("%s: %w", flag, parseErr)
		}
		return amount.MinorUnits
	}
	limit.MaxAmount, limit.MaxDailyTotal = parseBound("--max-amount", f.MaxAmount), parseBound("--max-daily-total", f.MaxDailyTotal)
	return limit, err
}

// limitOwner selects the keys or the submitter whose limits change.
type limitOwner struct {
	keySelection
	Submitter string `help:"Change the limits of this submitter over all its keys, in place of those of keys." placeholder:"SUBMITTER"`
}

func (o *limitOwner) proposeForOwner(ctx context.Context, propose *proposeCommand, build func(submitterID string, keyIDs []string) governance.Operation) error {
	if (o.Submitter == "") == (len(o.Keys) == 0 && o.KeysFile == "") {
		return errors.New("expected either keys or --submitter")
	}
	return o.proposeForKeys(ctx, propose, func(keyIDs []string) governance.Operation { return build(o.Submitter, keyIDs) })
}

type setLimitsCommand struct {
	limitOwner
	limitFlags
}

func (c *setLimitsCommand) Run(ctx context.Context, propose *proposeCommand) error {
	return c.proposeLimit(ctx, propose, governance.SetLimits)
}

func (c *setLimitsCommand) proposeLimit(ctx context.Context, propose *proposeCommand, build func(string, []string, governance.Limit) governance.Operation) error {
	limit, err := c.parseLimit(propose.bindCurrencyCheck(ctx))
	if err != nil {
		return err
	}
	return c.proposeForOwner(ctx, propose, func(submitterID string, keyIDs []string) governance.Operation {
		return build(submitterID, keyIDs, limit)
	})
}

type removeLimitsCommand struct{ limitOwner }

func (c *removeLimitsCommand) Run(ctx context.Context, propose *proposeCommand) error {
	return c.proposeForOwner(ctx, propose, governance.RemoveLimits)
}
