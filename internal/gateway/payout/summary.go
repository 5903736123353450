package payout

import (
	"cmp"
	"fmt"
	"math/big"
	"slices"
	"strings"
)

// Summary describes a valid payout file.
type Summary struct {
	RowCount int
	// RepeatedRowCount counts the rows that are equal to an earlier one. They are
	// the same payout, so Totals omits them.
	RepeatedRowCount int
	// Totals is sorted by currency.
	Totals []Total
	// IgnoredColumns names columns that are not part of the messages.
	IgnoredColumns []string
}

// Total is the number and the sum of the payouts in one currency.
type Total struct {
	Currency   string
	Count      int
	MinorUnits *big.Int
}

func (s *Summary) addPayout(p *payout) {
	code := p.values[fieldCurrency]
	position, found := slices.BinarySearchFunc(s.Totals, code, func(total Total, code string) int { return cmp.Compare(total.Currency, code) })
	if !found {
		s.Totals = slices.Insert(s.Totals, position, Total{Currency: code, MinorUnits: new(big.Int)})
	}
	total := &s.Totals[position]
	total.Count++
	total.MinorUnits.Add(total.MinorUnits, big.NewInt(p.minorUnits))
}

// String returns a table of the count and sum per currency, and any notes.
func (s *Summary) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%-8s %9s %20s\n", "Currency", "Payouts", "Sum")
	for _, total := range s.Totals {
		fmt.Fprintf(&text, "%-8s %9d %20s\n", total.Currency, total.Count, formatAmount(total.MinorUnits.String(), total.Currency))
	}
	if s.RepeatedRowCount > 0 {
		fmt.Fprintf(&text, "Rows that repeat an earlier row, and are counted once: %d\n", s.RepeatedRowCount)
	}
	if len(s.IgnoredColumns) > 0 {
		fmt.Fprintf(&text, "Columns that are not signed: %.64q\n", s.IgnoredColumns)
	}
	return text.String()
}
