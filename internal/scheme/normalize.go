package scheme

import (
	"strings"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"github.com/purlane/custody/receipt"
)

// Normalize gives the instruction of payout its usual spelling. It leaves what it does not
// recognize to Check. A retry must have the bytes of its first attempt, so the result for a given
// input must never change, and depends on no table of countries.
func Normalize(payout *receipt.Payout) {
	details, isSEPA := payout.ListDetails(), strings.EqualFold(strings.TrimSpace(payout.Scheme), SEPA)
	for _, texts := range [][]*string{details[:], {&payout.Beneficiary, &payout.Reference, &payout.Account, &payout.ExecutingBank}} {
		for _, text := range texts {
			*text = strings.TrimSpace(*text)
			if isASCII(*text) {
				continue
			}
			*text = norm.NFC.String(*text)
			if isSEPA {
				*text = strings.Map(simplifyPunctuation, *text)
			}
		}
	}
	payout.Scheme = strings.ToLower(payout.Scheme)
	for _, code := range [...]*string{&payout.BIC, &payout.ClearingSystem, &payout.DebtorClearingSystem, &payout.Purpose, &payout.CategoryPurpose, &payout.ServiceLevel,
		&payout.ChargeBearer, &payout.BeneficiaryAddress.Country, &payout.DebtorAddress.Country} {
		*code = strings.ToUpper(*code)
	}
	payout.Account, payout.DebtorAccount = NormalizeAccount(payout.Account), NormalizeAccount(payout.DebtorAccount)
	for _, code := range [...]*string{&payout.BankCode, &payout.DebtorBankCode} {
		*code = strings.ReplaceAll(strings.ReplaceAll(*code, " ", ""), "-", "")
	}
	if reference := strings.ToUpper(strings.ReplaceAll(payout.CreditorReference, " ", "")); reference != "" && isoReferenceSyntax.MatchString(reference) {
		payout.CreditorReference = reference
	}
}

// simplifyPunctuation replaces the typographic forms of a space, an apostrophe and a hyphen, which
// editors and phones insert and SEPA's character set lacks.
func simplifyPunctuation(character rune) rune {
	switch character {
	case '\u00a0', '\u2009', '\u202f':
		return ' '
	case '\u2018', '\u2019':
		return '\''
	case '\u2010', '\u2011', '\u2013', '\u2014':
		return '-'
	}
	return character
}

// NormalizeAccount returns an IBAN with valid check digits in its electronic form, and any other account as it is.
func NormalizeAccount(text string) string {
	if iban, hasForm := receipt.NormalizeIBAN(text); hasForm && !receipt.IsUUID(text) && receipt.CheckAccount(iban) == nil {
		return iban
	}
	return text
}

func isASCII(text string) bool {
	var union byte
	for i := range len(text) {
		union |= text[i]
	}
	return union < utf8.RuneSelf
}
