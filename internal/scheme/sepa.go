package scheme

import (
	"fmt"
	"slices"
	"strings"
	"unicode"

	"github.com/purlane/custody/internal/account"
	"github.com/purlane/custody/receipt"
)

// This file has what the European Payments Council's customer-to-PSP guidelines add to the XML schema.

// The only codes that the scheme sepa permits, which a payout may therefore omit.
const (
	SEPAServiceLevel  = "SEPA"
	SEPAChargeBearer  = "SLEV"
	SEPAReferenceType = "SCOR"
)

const (
	maxSEPANameLength = 70
	maxSEPACents      = 999_999_999_99

	// basicSymbols completes the Latin set that every bank supports. Banks convert convertedSymbols.
	basicSymbols     = "/-?:().,'+"
	convertedSymbols = "&*$%"
)

// sepaCountries holds the IBAN country codes of the scheme's area.
var sepaCountries = strings.Fields("AD AL AT BE BG CH CY CZ DE DK EE ES FI FR GB GI GR HR HU IE IS IT LI LT LU LV MC MD ME MK MT NL NO PL PT RO RS SE SI SK SM VA")

// nonEEACountries holds those of sepaCountries that are outside the European Economic Area.
var nonEEACountries = strings.Fields("AD AL CH GB GI MC MD ME MK RS SM VA")

// CheckDebtorAddress returns an error if a SEPA payout needs the debtor's address, and lacks it. Check
// does not apply this rule, because the debtor's bank may add the address from its own records.
func CheckDebtorAddress(payout *receipt.Payout) error {
	for _, iban := range [...]string{payout.DebtorAccount, payout.Account} {
		if country := iban[:min(2, len(iban))]; payout.DebtorAddress == (receipt.Address{}) && slices.Contains(nonEEACountries, country) {
			return fmt.Errorf("an IBAN of %s is outside the EEA, so SEPA needs the debtor's address; give debtor_town and debtor_country, unless the bank adds the address of %s", country, payout.DebtorAccount)
		}
	}
	return nil
}

func isBasicCharacter(character rune) bool {
	return 'a' <= character && character <= 'z' || 'A' <= character && character <= 'Z' || '0' <= character && character <= '9' ||
		character == ' ' || strings.ContainsRune(basicSymbols, character)
}

// isSEPACharacter admits the letters of the area's languages, which a bank converts to the basic set where it must.
func isSEPACharacter(character rune) bool {
	if isBasicCharacter(character) {
		return true
	}
	isInAlphabet := 0xc0 <= character && character <= 0x17f || 0x218 <= character && character <= 0x21b || 0x386 <= character && character <= 0x3ce || 0x400 <= character && character <= 0x45f
	return isInAlphabet && unicode.IsLetter(character) || strings.ContainsRune(convertedSymbols, character)
}

func (c *checker) checkSEPA() {
	if c.Amount.Currency != (receipt.Currency{'E', 'U', 'R'}) {
		c.addErrorf("currency", "value is %s, but the scheme sepa pays only EUR", c.Amount.Currency)
	}
	if c.Amount.MinorUnits > maxSEPACents {
		c.addErrorf("amount", "value is %s, but the scheme sepa permits at most 999999999.99", c.Amount.FormatDecimal())
	}
	c.checkSEPAAccount("debtor_account", c.DebtorAccount)
	c.checkSEPAAccount("account", c.Account)
	if c.Reference != "" && c.CreditorReference != "" {
		c.addErrorf("creditor_reference", "the scheme sepa permits either reference or creditor_reference, not both")
	}
	for _, field := range [...][3]string{{"service_level", c.ServiceLevel, SEPAServiceLevel}, {"charge_bearer", c.ChargeBearer, SEPAChargeBearer}, {"creditor_reference_type", c.CreditorReferenceType, SEPAReferenceType}} {
		if field[1] != "" && field[1] != field[2] {
			c.addErrorf(field[0], "value is %.40q, but the scheme sepa permits only %s", field[1], field[2])
		}
	}
	for _, field := range [...][2]string{{"bank_code", c.BankCode}, {"clearing_system", c.ClearingSystem}, {"debtor_bank_code", c.DebtorBankCode}, {"debtor_clearing_system", c.DebtorClearingSystem}} {
		if field[1] != "" {
			c.addErrorf(field[0], "the scheme sepa identifies a bank only by the IBAN and by bic")
		}
	}
}

func (c *checker) checkSEPAAccount(field, value string) {
	if !account.IsIBAN(value) {
		_, err := account.Normalize(value)
		c.addError(field, err)
		c.addErrorf(field, "%.64q is no IBAN in its electronic form, which the scheme sepa needs", value)
	} else if !slices.Contains(sepaCountries, value[:2]) {
		c.addErrorf(field, "the IBAN's country %s is outside the SEPA area; use the scheme general", value[:2])
	}
}
