package approver

import (
	"cmp"
	"fmt"
	"maps"
	"math/big"
	"math/bits"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/purlane/custody/internal/account"
	"github.com/purlane/custody/internal/approval"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
)

// maxShownLength bounds the characters that a review shows of one field, so that none displaces the others.
const maxShownLength = 80

// Review describes exactly the payouts of Tree. A payout that occurs twice counts twice.
type Review struct {
	ClusterID protocol.Digest
	Tree      *approval.Tree

	largestCount int
	currencies   map[string]*currencyReview
	// keyIDs has the distinct keys.
	keyIDs           map[string]bool
	replacementCount int
}

type currencyReview struct {
	total
	// largest is sorted by descending amount, and then by position in the file.
	largest []receipt.Payout
	// payeeTotals is keyed by identifyPayee. payeeNames has one spelling of each that has several payouts.
	payeeTotals map[string]total
	payeeNames  map[string]string
}

// total has a sum of 128 bits, which approval.MaxPayouts amounts cannot overflow.
type total struct {
	count           int
	sumHigh, sumLow uint64
}

func (t total) addAmount(minorUnits uint64) total {
	low, carry := bits.Add64(t.sumLow, minorUnits, 0)
	return total{t.count + 1, t.sumHigh + carry, low}
}

func (t total) compareSums(other total) int {
	return cmp.Or(cmp.Compare(t.sumHigh, other.sumHigh), cmp.Compare(t.sumLow, other.sumLow))
}

func (t total) formatSum(code string) string {
	sum := new(big.Int).Lsh(new(big.Int).SetUint64(t.sumHigh), 64)
	return receipt.Currency([]byte(code)).FormatSum(sum.Add(sum, new(big.Int).SetUint64(t.sumLow)))
}

func newReview(largestCount int) *Review {
	return &Review{largestCount: largestCount, currencies: map[string]*currencyReview{}, keyIDs: map[string]bool{}}
}

func (r *Review) addPayout(payout *Payout) error {
	fields, err := payout.ParseFields()
	if err != nil {
		return err
	}
	code, minorUnits := fields.Amount.Currency.String(), fields.Amount.MinorUnits
	if r.currencies[code] == nil {
		r.currencies[code] = &currencyReview{payeeTotals: map[string]total{}, payeeNames: map[string]string{}}
	}
	currency, payee := r.currencies[code], identifyPayee(&fields)
	currency.total, currency.payeeTotals[payee] = currency.addAmount(minorUnits), currency.payeeTotals[payee].addAmount(minorUnits)
	if currency.payeeTotals[payee].count == 2 {
		currency.payeeNames[payee] = describePayee(new(removeRedundantBank(fields)))
	}
	currency.largest = insertLargest(currency.largest, fields, r.largestCount, func(other receipt.Payout) bool { return other.Amount.MinorUnits >= minorUnits })
	if !r.keyIDs[fields.KeyID] {
		r.keyIDs[strings.Clone(fields.KeyID)] = true
	}
	if fields.Replaces != "" {
		r.replacementCount++
	}
	return nil
}

// insertLargest adds element after the members of largest that precede it, and keeps at most limit.
func insertLargest[T any](largest []T, element T, limit int, isPreceding func(T) bool) []T {
	index := len(largest)
	for index > 0 && !isPreceding(largest[index-1]) {
		index--
	}
	if index == limit {
		return largest
	}
	return slices.Insert(largest[:min(len(largest), limit-1)], index, element)
}

// quoteText escapes every character that a terminal would interpret or hide.
func quoteText(text string) string {
	if utf8.RuneCountInString(text) > maxShownLength {
		return fmt.Sprintf("%.*q...", maxShownLength, text)
	}
	return strconv.Quote(text)
}

// describePayee names all that routes the money, or the beneficiary of a payout without an account.
func describePayee(payout *receipt.Payout) string {
	if payout.Account == "" {
		return "no account, " + quoteText(payout.Beneficiary)
	}
	text := quoteText(payout.Account)
	if bank := strings.Fields(payout.ClearingSystem + " " + payout.BankCode + " " + payout.BIC); len(bank) > 0 {
		text += " at " + quoteText(strings.Join(bank, " "))
	}
	return text
}

// removeRedundantBank clears the fields that the author of a request can vary for one destination.
func removeRedundantBank(payout receipt.Payout) receipt.Payout {
	const institutionLength = 8 // A BIC continues with its branch.
	switch {
	case account.IsIBAN(payout.Account):
		payout.ClearingSystem, payout.BankCode, payout.BIC = "", "", ""
	case payout.BankCode != "":
		payout.BIC = ""
	default:
		payout.BIC = payout.BIC[:min(len(payout.BIC), institutionLength)]
	}
	return payout
}

// identifyPayee is equal for the spellings of one destination, so that they do not divide its sum. It
// ignores letter case, separators and leading zeros: adding the sums of two payees hides nothing.
func identifyPayee(payout *receipt.Payout) string {
	reduced := removeRedundantBank(*payout)
	name := strings.Map(func(character rune) rune {
		if unicode.IsLetter(character) || unicode.IsDigit(character) {
			return unicode.ToUpper(character)
		}
		return -1
	}, cmp.Or(reduced.Account, reduced.Beneficiary))
	return reduced.ClearingSystem + reduced.BankCode + reduced.BIC + " " + strings.TrimLeft(name, "0")
}

// String puts the totals last, where no other text can scroll them out of view.
func (r *Review) String() string {
	var text strings.Builder
	codes := slices.Sorted(maps.Keys(r.currencies))
	text.WriteString("Largest payouts:\n")
	for _, code := range codes {
		for _, payout := range r.currencies[code].largest {
			fmt.Fprintf(&text, "%20s  to %s", payout.Amount, describePayee(&payout))
			if payout.Account != "" {
				fmt.Fprintf(&text, ", %s", quoteText(payout.Beneficiary))
			}
			fmt.Fprintf(&text, "\n%22srequest %s, key %s", "", quoteText(payout.RequestID), quoteText(payout.KeyID))
			if payout.DebtorAccount != "" {
				fmt.Fprintf(&text, ", from %s", quoteText(payout.DebtorAccount))
			}
			if payout.Replaces != "" {
				fmt.Fprintf(&text, ", replaces %s", quoteText(payout.Replaces))
			}
			text.WriteString("\n")
		}
	}
	heading := "\nLargest sums of several payouts to one payee:\n"
	for _, code := range codes {
		totals := r.currencies[code].payeeTotals
		for _, payee := range listRepeatedPayees(totals, r.largestCount) {
			fmt.Fprintf(&text, "%s%20s  in %d payouts to %s\n", heading, totals[payee].formatSum(code)+" "+code, totals[payee].count, r.currencies[code].payeeNames[payee])
			heading = ""
		}
	}
	fmt.Fprintf(&text, "\n%-8s %9s %9s %20s\n", "Currency", "Payouts", "Payees", "Sum")
	for _, code := range codes {
		currency := r.currencies[code]
		fmt.Fprintf(&text, "%-8s %9d %9d %20s\n", code, currency.count, len(currency.payeeTotals), currency.formatSum(code))
	}
	fmt.Fprintf(&text, "Payouts: %d, keys: %d, replacements: %d\nCluster: %x\n", r.Tree.GetSize(), len(r.keyIDs), r.replacementCount, r.ClusterID[:])
	return text.String()
}

// listRepeatedPayees reveals a large sum that is split into payouts too small to be listed.
func listRepeatedPayees(totals map[string]total, limit int) (largest []string) {
	for payee, sum := range totals {
		if sum.count > 1 {
			largest = insertLargest(largest, payee, limit, func(other string) bool {
				return cmp.Or(totals[other].compareSums(sum), strings.Compare(payee, other)) > 0
			})
		}
	}
	return largest
}
