package scheme

import (
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/purlane/custody/receipt"
)

// Normalize gives the instruction of payout its usual spelling. It leaves what it does not
// recognize to Check. A retry must have the bytes of its first attempt, so the result for a given
// input must never change, and depends on no table of countries.
func Normalize(payout *receipt.Payout) {
	details := payout.ListDetails()
	for _, texts := range [][]*string{details[:], {&payout.Beneficiary, &payout.Reference, &payout.Account, &payout.ExecutingBank}} {
		for _, text := range texts {
			if *text != "" {
				*text = norm.NFC.String(strings.TrimSpace(*text))
			}
		}
	}
	payout.Scheme = strings.ToLower(payout.Scheme)
	for _, code := range [...]*string{&payout.BIC, &payout.ClearingSystem, &payout.Purpose, &payout.CategoryPurpose, &payout.ServiceLevel,
		&payout.ChargeBearer, &payout.BeneficiaryAddress.Country, &payout.DebtorAddress.Country} {
		*code = strings.ToUpper(*code)
	}
	payout.Account, payout.DebtorAccount = NormalizeAccount(payout.Account), NormalizeAccount(payout.DebtorAccount)
	payout.BankCode = strings.ReplaceAll(strings.ReplaceAll(payout.BankCode, " ", ""), "-", "")
	if reference := strings.ToUpper(strings.ReplaceAll(payout.CreditorReference, " ", "")); reference != "" && isoReferenceSyntax.MatchString(reference) {
		payout.CreditorReference = reference
	}
}

// NormalizeAccount returns an IBAN with valid check digits in its electronic form, and any other account as it is.
func NormalizeAccount(text string) string {
	if iban, hasForm := receipt.NormalizeIBAN(text); hasForm && !receipt.IsUUID(text) && receipt.CheckAccount(iban) == nil {
		return iban
	}
	return text
}
