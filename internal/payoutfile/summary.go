package payoutfile

import (
	"bytes"
	"fmt"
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
	// the same payout, so Totals omits them.
	RepeatedRowCount int
	// Totals is sorted by currency.
	Totals []Total
	// Titles holds the text of the rows above the header.
	Titles []string
	// UnsignedColumns names the columns that are not part of the messages.
	UnsignedColumns []string
	// WithoutAccountCount and WithoutBankCount count the distinct payouts that have
	// no account and no executing_bank.
	WithoutAccountCount, WithoutBankCount int
	// Objections says why the file must not be signed, or is nil.
	Objections error

	// paddedRequestIDs is that of the file's layout.
	paddedRequestIDs []string
	// invalidLines holds the lines of the spooled rows that have an error, in ascending order.
	invalidLines []int
	// conflictingLines holds those of the spooled rows whose ID a later row has with other content.
	conflictingLines []int
}

// Total is the number and the sum of the payouts in one currency.
type Total struct {
	Currency   receipt.Currency
	Count      int
	MinorUnits *big.Int
}

func (s *Summary) findTotal(currency receipt.Currency) (index int, found bool) {
	return slices.BinarySearchFunc(s.Totals, currency, func(total Total, currency receipt.Currency) int { return bytes.Compare(total.Currency[:], currency[:]) })
}

func (s *Summary) addPayout(payout *receipt.Payout) {
	if payout.Account == "" {
		s.WithoutAccountCount++
	}
	if payout.ExecutingBank == "" {
		s.WithoutBankCount++
	}
	amount := payout.Amount
	index, found := s.findTotal(amount.Currency)
	if !found {
		s.Totals = slices.Insert(s.Totals, index, Total{Currency: amount.Currency, MinorUnits: new(big.Int)})
	}
	total := &s.Totals[index]
	total.Count++
	total.MinorUnits.Add(total.MinorUnits, new(big.Int).SetUint64(amount.MinorUnits))
}

// String returns a table of the count and sum per currency, and any notes.
func (s *Summary) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%-8s %9s %20s\n", "Currency", "Payouts", "Sum")
	for _, total := range s.Totals {
		fmt.Fprintf(&text, "%-8s %9d %20s\n", total.Currency, total.Count, total.Currency.FormatSum(total.MinorUnits))
	}
	if s.RepeatedRowCount > 0 {
		fmt.Fprintf(&text, "Rows that repeat an earlier row, and are counted once: %d\n", s.RepeatedRowCount)
	}
	for _, title := range s.Titles {
		fmt.Fprintf(&text, "Title row, which is not signed: %.200q\n", title)
	}
	if len(s.UnsignedColumns) > 0 {
		fmt.Fprintf(&text, "Columns that are not signed: %.64q\n", s.UnsignedColumns[:min(len(s.UnsignedColumns), maxListedColumns)])
	}
	if s.WithoutAccountCount > 0 {
		fmt.Fprintf(&text, "Payouts without an account, which `custody bank accept` rejects: %d\n", s.WithoutAccountCount)
	}
	if s.WithoutBankCount > 0 {
		fmt.Fprintf(&text, "Payouts without an executing_bank, which only their key's sole bank may pay: %d\n", s.WithoutBankCount)
	}
	return text.String()
}
