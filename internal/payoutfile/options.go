package payoutfile

import (
	"errors"
	"fmt"
	"math/big"
	"regexp"
	"slices"
	"strings"

	"github.com/purlane/custody/receipt"
)

var controlTotalSyntax = regexp.MustCompile(`^([A-Z]{3})=(\d+(?:\.\d+)?)$`)

// ReadOptions says how to read a payout file, and what it must add up to.
type ReadOptions struct {
	DecimalSeparator DecimalSeparator
	// ExpectedCount is the number of distinct payouts, or nil.
	ExpectedCount *int
	// ExpectedTotals is empty, or has an element such as EUR=1250.00 for every currency.
	ExpectedTotals []string
	// Profile is nil for a file whose columns have the fields' names.
	Profile *Profile
	// KeyID is the key of each payout of a pain.001 file, and ExecutingBank the bank of those whose DbtrAgt names none.
	KeyID, ExecutingBank string
	// IgnoredColumns names the columns or elements that have no bearing on the payment.
	IgnoredColumns []string
	// AcceptedValues holds the values and titles that the user declares correct.
	AcceptedValues []string
	// CheckPayout is optional. It gets each distinct payout, whose row its error invalidates.
	CheckPayout func(*receipt.Payout) error
	// FindAbsentKeys is optional, and returns those key IDs of the checked payouts that do not exist.
	// A dry run calls it after the last call of CheckPayout, and before it prints anything.
	FindAbsentKeys func() ([]string, error)
	// IsSigning refuses a file without rows, and the values that only a backend can sign.
	IsSigning bool
	// IsExpected reads a user's records, which are only compared. A row of JSON Lines may then lack its reference, as in
	// the gateway's API. A file that lacks a column of Profile and has the standard ones is read without it.
	IsExpected bool
	// SkipInvalidRow is optional, and gets each row that has a valid request ID but no message, such as one that a gateway
	// has refused. The row is then no error, and the file has no payout for it. It also gets a row with a message
	// that a gateway would refuse, if another row has its ID and another message.
	SkipInvalidRow func(requestID string, problem *RowError)
	// IsRefusedByLog is optional, and requires SkipInvalidRow. It reports whether a row with these terms (see FormatTerms)
	// could not be signed. It is called only for an ID with different valid rows, among which such a row does not count.
	IsRefusedByLog func(requestID, terms string) (bool, error)
	// SpoolDirectory holds the temporary file of the rows. The default is os.TempDir.
	SpoolDirectory string

	// hashesMessages replaces each message with the SHA-256 of its normalized form and its terms, to save memory. It
	// also omits the objections, and makes a file without text JSON Lines without rows.
	hashesMessages bool
}

// ApplyAcceptedValues returns nil if the user has overridden err, which is a judgement of value.
func (o *ReadOptions) ApplyAcceptedValues(err error, value string) error {
	if err == nil || slices.Contains(o.AcceptedValues, value) || slices.Contains(o.AcceptedValues, cleanText(value)) {
		return nil
	}
	return fmt.Errorf("%w; if it is correct as it is, pass --accept-value=%s", err, quoteArgument(cleanText(value)))
}

// quoteArgument quotes text, a result of cleanText, so that a POSIX shell expands nothing in it.
func quoteArgument(text string) string {
	if !strings.ContainsAny(text, "\"$`\\!") {
		return `"` + text + `"`
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}

// checkControlTotals detects what no syntax check can, such as a truncated file.
func (o *ReadOptions) checkControlTotals(summary *Summary) error {
	var errs []error
	if count := summary.RowCount - summary.RepeatedRowCount; o.ExpectedCount != nil && count != *o.ExpectedCount {
		errs = append(errs, fmt.Errorf("file has %d distinct payouts, but --expect-count is %d", count, *o.ExpectedCount))
	}
	unstated := summary.listCurrencies()
	for _, text := range o.ExpectedTotals {
		match := controlTotalSyntax.FindStringSubmatch(strings.ToUpper(text))
		if match == nil {
			return fmt.Errorf("--expect-total is %q, expected a currency and an amount without grouping, such as EUR=1250.00", text)
		}
		actual, _ := new(big.Rat).SetString(summary.formatSum(match[1]))
		if expected, _ := new(big.Rat).SetString(match[2]); actual.Cmp(expected) != 0 {
			errs = append(errs, fmt.Errorf("payouts in %s add up to %s, but --expect-total is %s", match[1], summary.formatSum(match[1]), match[2]))
		}
		unstated = slices.DeleteFunc(unstated, func(code string) bool { return code == match[1] })
	}
	if len(o.ExpectedTotals) > 0 && len(unstated) > 0 {
		errs = append(errs, fmt.Errorf("file has payouts in %s, for which there is no --expect-total", strings.Join(unstated, " and ")))
	}
	return errors.Join(errs...)
}
