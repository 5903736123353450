package payoutfile

import (
	"bytes"

	"github.com/purlane/custody/internal/account"
	"github.com/purlane/custody/internal/scheme"
	"github.com/purlane/custody/receipt"
)

// NormalizeMessage returns the record that a payout file gives for a row with the fields of
// message, which is a record too. A backend may sign text that the reader of payout files normalizes, such as a
// decomposed accent, so a logged message must pass through here before it is compared with a
// row. A field that no row could have stays as it is, and so does an opaque message.
func NormalizeMessage(message []byte) []byte {
	payout, err := receipt.ParseRecord(message)
	if err != nil {
		return message
	}
	texts := []*string{&payout.Beneficiary, &payout.Reference, &payout.Account, &payout.ExecutingBank}
	if details := payout.ListDetails(); payout.Scheme != "" {
		texts = append(texts, details[:]...)
	}
	for _, text := range texts {
		if normalized, err := normalizeText(*text); err == nil {
			*text = normalized
		}
	}
	if normalized, err := account.Normalize(payout.Account); err == nil {
		payout.Account = normalized
	}
	if payout.Scheme != "" {
		scheme.Normalize(&payout)
	}
	normalized, err := payout.BuildRecord()
	if err != nil {
		return message
	}
	return normalized
}

// Relation is what a logged message means for the row that has its request ID.
type Relation int

const (
	// RelationUndecided means that the message may pay the row's payee, but is not the row's payout.
	// A new ID could pay twice, and so could a replacement, which may be in another family or at another bank.
	RelationUndecided Relation = iota
	// RelationSame means that the message has the row's fields.
	RelationSame
	// RelationEquivalent means that the message is the row's payout in the row's family, but has another
	// pay_by, lacks the account or the bank, or has another form of the bank's name. A replacement is safe.
	RelationEquivalent
	// RelationOtherPayout means that the message has another amount, or that the accounts are two valid and different
	// IBANs. No other account and no name proves another payee, since each has several spellings.
	// A message that has only the hash of its instruction never has this relation, since nobody can read its payee.
	RelationOtherPayout
)

// ComparePayouts takes the message of a row and the logged message with its request ID.
func ComparePayouts(expected, logged []byte) Relation {
	normalized := NormalizeMessage(logged)
	if bytes.Equal(expected, logged) || bytes.Equal(expected, normalized) {
		return RelationSame
	}
	row, rowErr := receipt.ParseRecord(expected)
	signed, signedErr := receipt.ParseRecord(normalized)
	if rowErr != nil || signedErr != nil {
		return RelationUndecided
	}
	if signed.LacksInstruction() {
		return RelationUndecided
	}
	if signed.Amount != row.Amount || signed.Account != row.Account && account.IsIBAN(signed.Account) && account.IsIBAN(row.Account) {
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
