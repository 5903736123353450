package payoutfile

import (
	"cmp"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"strings"

	"github.com/purlane/custody/receipt"
)

const maxListedColumns = 20

// Summary describes a valid payout file.
type Summary struct {
	RowCount int
	// RepeatedRowCount counts the rows that are equal to an earlier one. They are
	// the same payout, so the totals omit them.
	RepeatedRowCount int
	// Objections says why the file must not be signed, or is nil.
	Objections error

	layout *layout
	// totals is keyed by the currency's code.
	totals map[string]*total
	// withoutAccountCount and withoutBankCount count the distinct payouts that have no account and no executing_bank.
	withoutAccountCount, withoutBankCount int
	// conflictLines maps an ID that has rows with different content to the line of the first.
	conflictLines map[string]int
	// refusableIDs has the IDs of the payouts that have a checkedRow.refusal.
	refusableIDs map[string]bool
}

// total is the number and the sum of the payouts in one currency.
type total struct {
	count      int
	minorUnits big.Int
}

func (s *Summary) listCurrencies() []string { return slices.Sorted(maps.Keys(s.totals)) }

func (s *Summary) formatSum(code string) string {
	return receipt.Currency([]byte(code)).FormatSum(&cmp.Or(s.totals[code], new(total)).minorUnits)
}

func (s *Summary) addPayout(payout *receipt.Payout) {
	if payout.Account == "" {
		s.withoutAccountCount++
	}
	if payout.ExecutingBank == "" {
		s.withoutBankCount++
	}
	code := payout.Amount.Currency.String()
	if s.totals[code] == nil {
		s.totals[code] = new(total)
	}
	sum := s.totals[code]
	sum.count++
	sum.minorUnits.Add(&sum.minorUnits, new(big.Int).SetUint64(payout.Amount.MinorUnits))
}

// String returns a table of the count and sum per currency, and any notes.
func (s *Summary) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%-8s %9s %20s\n", "Currency", "Payouts", "Sum")
	for _, code := range s.listCurrencies() {
		fmt.Fprintf(&text, "%-8s %9d %20s\n", code, s.totals[code].count, s.formatSum(code))
	}
	if s.RepeatedRowCount > 0 {
		fmt.Fprintf(&text, "Rows that repeat an earlier row, and are counted once: %d\n", s.RepeatedRowCount)
	}
	for _, title := range s.layout.titles {
		fmt.Fprintf(&text, "Title row, which is not signed: %.200q\n", title)
	}
	if unsigned := slices.DeleteFunc(slices.Clone(s.layout.columns), func(c *column) bool { return len(c.fields) > 0 }); len(unsigned) > 0 {
		fmt.Fprintf(&text, "Columns that are not signed: %.64q\n", unsigned[:min(len(unsigned), maxListedColumns)])
	}
	if unsigned := s.layout.unsignedElements; len(unsigned) > 0 {
		fmt.Fprintf(&text, "Elements that are not signed: %.64q\n", unsigned[:min(len(unsigned), maxListedColumns)])
	}
	if s.withoutAccountCount > 0 {
		fmt.Fprintf(&text, "Payouts without an account, which `custody bank accept` rejects: %d\n", s.withoutAccountCount)
	}
	if s.withoutBankCount > 0 {
		fmt.Fprintf(&text, "Payouts without an executing_bank, which only their key's sole bank may pay: %d\n", s.withoutBankCount)
	}
	return text.String()
}
