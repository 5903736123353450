package payoutfile

import (
	"bytes"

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

// OmitsOnlyOptionalFields reports whether logged is the expected payout, except that it may lack
// optional fields. Earlier releases signed such a message for a row whose column they did not read.
// It names no other payee or amount, so a reissue under a fresh ID could pay the payee twice.
func OmitsOnlyOptionalFields(expected, logged []byte) bool {
	row, rowErr := receipt.ParsePayout(expected)
	signed, signedErr := receipt.ParsePayout(NormalizeMessage(logged))
	for signedField, rowField := range map[*string]string{
		&signed.Account: row.Account, &signed.ExecutingBank: row.ExecutingBank, &signed.PayBy: row.PayBy, &signed.Replaces: row.Replaces,
	} {
		if *signedField == "" {
			*signedField = rowField
		}
	}
	return rowErr == nil && signedErr == nil && signed == row
}
