package payoutfile

import (
	"bytes"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"github.com/purlane/custody/receipt"
)

// NormalizeMessage returns the message that a payout file gives for a row with the fields of
// message. A backend may sign text that the reader of payout files normalizes, such as a
// decomposed accent, so a logged message must pass through here before it is compared with a
// row. A field that no row could have stays as it is, and so does an opaque message.
func NormalizeMessage(message []byte) []byte {
	payout, err := receipt.ParsePayout(message)
	if err != nil {
		return message
	}
	for _, text := range []*string{&payout.Beneficiary, &payout.Reference, &payout.Account, &payout.ExecutingBank} {
		if normalized, err := normalizeText(*text); err == nil {
			*text = normalized
		}
	}
	if account, err := parseAccount(payout.Account); err == nil {
		payout.Account = account
	}
	normalized, err := payout.BuildMessage()
	if err != nil {
		return message
	}
	return normalized
}

// IsSamePayout reports whether logged has the fields of the row whose message is expected.
func IsSamePayout(expected, logged []byte) bool {
	return bytes.Equal(expected, logged) || bytes.Equal(expected, NormalizeMessage(logged))
}

// Relation is what a logged message means for the row that has its request ID.
type Relation int

const (
	// RelationUndecided means that the message may pay the row's payee, but is not the row's payout.
	// A fresh ID could pay twice, and so could a replacement, which may be in another family or at another bank.
	RelationUndecided Relation = iota
	// RelationSame means that the message has the row's fields.
	RelationSame
	// RelationEquivalent means that the message is the row's payout in the row's family, but has another
	// pay_by, lacks the account or the bank, or has another form of the bank's name. A replacement is safe.
	RelationEquivalent
	// RelationOtherPayout means that the message has another amount, or cannot pay the row's payee.
	RelationOtherPayout
)

const (
	// minContainedLength is the least length at which an account or a name counts as part of another.
	minContainedLength = 4
	// accountSuffixLength is the number of final digits that identify an account, whatever pads its start.
	accountSuffixLength = 5
)

var bicSyntax = compileLazily(`\b[A-Za-z]{6}[A-Za-z\d]{2}([A-Za-z\d]{3})?\b`)

// ComparePayouts takes the message of a row and the logged message with its request ID.
func ComparePayouts(expected, logged []byte) Relation {
	if IsSamePayout(expected, logged) {
		return RelationSame
	}
	row, err := receipt.ParsePayout(expected)
	if err != nil {
		return RelationUndecided
	}
	signed, err := receipt.ParsePayout(NormalizeMessage(logged))
	if err != nil {
		signed = receipt.Payout{Beneficiary: string(logged)} // An opaque message can name a payee anywhere.
	}
	if !mayHaveSamePayee(&row, &signed) || err == nil && signed.Amount != row.Amount {
		return RelationOtherPayout
	}
	signed.PayBy = row.PayBy
	if signed.Account == "" {
		signed.Account = row.Account
	}
	if signed.ExecutingBank == "" || signed.NamesBank(row.ExecutingBank) {
		signed.ExecutingBank = row.ExecutingBank
	}
	if signed == row {
		return RelationEquivalent
	}
	return RelationUndecided
}

// mayHaveSamePayee compares the accounts. If a payout has none, its beneficiary identifies the payee.
func mayHaveSamePayee(a, b *receipt.Payout) bool {
	if a.Account != "" && b.Account != "" {
		return mayContainAccount(a.Account, b.Account) || mayContainAccount(b.Account, a.Account)
	}
	return isSimilarText(a.Beneficiary, b.Beneficiary) || maySpellSameName(a.Beneficiary, b.Beneficiary) ||
		isSimilarText(a.Account, b.Beneficiary) || isSimilarText(a.Beneficiary, b.Account)
}

// mayContainAccount reports whether other can be a form of account. Any other can if it is
// damaged, or has the digits of another script.
func mayContainAccount(account, other string) bool {
	if _, err := parseField(fieldAccount, other); err != nil || checkNewAccount(other) != nil || isSimilarText(account, other) {
		return true
	}
	account, other = norm.NFKC.String(account), bicSyntax().ReplaceAllString(norm.NFKC.String(other), "")
	numbers := strings.FieldsFunc(other, func(r rune) bool { return !unicode.IsDigit(r) })
	number := strings.Join(numbers, "")
	return strings.Trim(number, digits) != "" || containsAllParts(account, other) || isSimilarText(findLastPart(account), findLastPart(other)) ||
		len(number) >= accountSuffixLength && strings.Contains(foldName(account), number[len(number)-accountSuffixLength:])
}

// containsAllParts reports whether account has the numbers of other, such as its bank code and its
// account number, in any order. Parts without a digit are labels or names of banks.
func containsAllParts(account, other string) bool {
	isMissing := func(part string) bool {
		return hasDigit(part) && !strings.Contains(foldName(account), strings.TrimLeft(foldName(part), "0"))
	}
	return hasDigit(other) && !slices.ContainsFunc(splitParts(other), isMissing)
}

// findLastPart returns the account number of a national account, whose bank can have several codes.
// It is empty for an address, whose last part is a domain.
func findLastPart(account string) string {
	parts := splitParts(account)
	if len(parts) == 0 || strings.Contains(account, "@") {
		return ""
	}
	return parts[len(parts)-1]
}

// isSimilarText ignores letter case, symbols and leading zeros, and lets one text contain the other,
// as an IBAN contains a national account number.
func isSimilarText(a, b string) bool {
	a, b = strings.TrimLeft(foldName(a), "0"), strings.TrimLeft(foldName(b), "0")
	if len(a) > len(b) {
		a, b = b, a
	}
	return a != "" && a == b || len(a) >= minContainedLength && strings.Contains(b, a)
}
