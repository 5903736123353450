package payoutfile

import (
	"errors"
	"fmt"
	"math/big"
	"strings"

	"github.com/purlane/custody/receipt"
)

var controlTotalSyntax = compileLazily(`^([A-Z]{3})=(\d+(?:\.\d+)?)$`)

// ReadOptions says how to read a payout file, and what it must add up to.
type ReadOptions struct {
	DecimalSeparator DecimalSeparator
	// ExpectedCount is the number of distinct payouts, or nil.
	ExpectedCount *int
	// ExpectedTotals is empty, or has an element such as EUR=1250.00 for every currency.
	ExpectedTotals []string
	// IgnoredColumns names the columns that have no bearing on the payment. The values under a
	// name that is unknown are still checked before signing, unless UncheckedColumns has it.
	IgnoredColumns, UncheckedColumns []string
	// AcceptedValues holds request IDs and accounts that are signed although they look damaged,
	// and values of replaces that name a payout to another payee.
	AcceptedValues []string
	// CheckPayout is optional. It gets each distinct payout, whose row its error invalidates.
	CheckPayout func(*receipt.Payout) error

	// isSigning adds the rules for rows that are to be signed. A file that is only compared with
	// the log is exempt from them, since its rows may have been signed under earlier rules.
	isSigning bool
	// allowsEmptyFile makes a file without text JSON Lines without rows.
	allowsEmptyFile bool
	// hashesMessages replaces each message with the SHA-256 of its normalized form, to save memory.
	hashesMessages bool
}

// checkControlTotals detects what no syntax check can, such as a truncated file.
func (o *ReadOptions) checkControlTotals(summary *Summary) error {
	var errs []error
	if count := summary.RowCount - summary.RepeatedRowCount; o.ExpectedCount != nil && count != *o.ExpectedCount {
		errs = append(errs, fmt.Errorf("file has %d distinct payouts, but --expect-count is %d", count, *o.ExpectedCount))
	}
	isStated := map[receipt.Currency]bool{}
	for _, text := range o.ExpectedTotals {
		match := controlTotalSyntax().FindStringSubmatch(strings.ToUpper(text))
		if match == nil {
			return fmt.Errorf("--expect-total is %q, expected a currency and an amount without grouping, such as EUR=1250.00", text)
		}
		currency, actual := receipt.Currency([]byte(match[1])), "0"
		if index, found := summary.findTotal(currency); found {
			actual = currency.FormatSum(summary.Totals[index].MinorUnits)
		}
		actualValue, _ := new(big.Rat).SetString(actual)
		if expectedValue, _ := new(big.Rat).SetString(match[2]); actualValue.Cmp(expectedValue) != 0 {
			errs = append(errs, fmt.Errorf("payouts in %s add up to %s, but --expect-total is %s", currency, actual, match[2]))
		}
		isStated[currency] = true
	}
	for _, total := range summary.Totals {
		if len(isStated) > 0 && !isStated[total.Currency] {
			errs = append(errs, fmt.Errorf("file has %d payouts in %s, for which there is no --expect-total", total.Count, total.Currency))
		}
	}
	return errors.Join(errs...)
}
