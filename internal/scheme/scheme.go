// Package scheme decides whether a bank can execute the instruction of a version 4 payout. The gateway,
// the reader of payout files and the bank's ledger share it.
//
// The scheme sepa is a SEPA credit transfer. The scheme general is any other credit transfer that
// ISO 20022's pain.001 can express. Their rules change with the years, so no replica and no verifier
// applies them, and a payout that is already logged gets its receipt in spite of them.
package scheme

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/bojanz/currency"

	"github.com/purlane/custody/internal/account"
	"github.com/purlane/custody/receipt"
)

// The values of the field scheme.
const (
	SEPA    = "sepa"
	General = "general"
)

// The sizes of ISO 20022's types, in characters.
const (
	maxAccountLength   = 34
	maxIDLength        = 35
	maxNameLength      = 140
	maxReferenceLength = 140
)

// FieldError names a field of a payout, and the rule that it breaks.
type FieldError struct {
	Field string
	Cause error
}

func (e *FieldError) Error() string { return e.Field + ": " + e.Cause.Error() }

// checker keeps the first broken rule of a payout.
type checker struct {
	*receipt.Payout
	err *FieldError
}

func (c *checker) addError(field string, cause error) {
	if c.err == nil && cause != nil {
		c.err = &FieldError{field, cause}
	}
}

func (c *checker) addErrorf(field, format string, operands ...any) {
	c.addError(field, fmt.Errorf(format, operands...))
}

// Check returns the first rule of its scheme that payout breaks, or nil. It does not normalize.
func Check(payout *receipt.Payout) *FieldError {
	c := &checker{Payout: payout}
	for _, field := range [...][2]string{{"scheme", c.Scheme}, {"executing_bank", c.ExecutingBank}, {"debtor_name", c.DebtorName},
		{"debtor_account", c.DebtorAccount}, {"beneficiary", c.Beneficiary}, {"account", c.Account}} {
		if field[1] == "" {
			return &FieldError{field[0], errors.New("value is missing or empty")}
		}
	}
	switch c.Scheme {
	case SEPA:
		c.checkSEPA()
	case General:
		c.checkGeneral()
	default:
		c.addErrorf("scheme", "value is %.40q, expected %s or %s", c.Scheme, SEPA, General)
	}
	c.checkCommonFields()
	return c.err
}

var (
	purposeSyntax        = regexp.MustCompile(`^[A-Z\d]{4}$`)
	clearingSystemSyntax = regexp.MustCompile(`^[A-Z]{5}$`)
	chargeBearerSyntax   = regexp.MustCompile(`^(DEBT|CRED|SHAR|SLEV)$`)
	bicSyntax            = regexp.MustCompile(`^[A-Z\d]{8}([A-Z\d]{3})?$`)
	// isoReferenceSyntax is the form of ISO 11649.
	isoReferenceSyntax = regexp.MustCompile(`^RF\d\d[A-Z\d]{1,21}$`)
)

func (c *checker) checkCode(field, value string, syntax *regexp.Regexp, expected string) {
	if value != "" && !syntax.MatchString(value) {
		c.addErrorf(field, "value is %.40q, expected %s", value, expected)
	}
}

func (c *checker) checkCommonFields() {
	c.addError("executing_bank", account.CheckBankName(c.ExecutingBank))
	c.checkVisible("executing_bank", c.ExecutingBank)
	for _, name := range [...][2]string{{"debtor_name", c.DebtorName}, {"beneficiary", c.Beneficiary}, {"debtor_ultimate_name", c.UltimateDebtor}, {"beneficiary_ultimate_name", c.UltimateBeneficiary}} {
		c.checkName(name[0], name[1])
	}
	c.checkText("reference", c.Reference, maxReferenceLength)
	c.checkAddress("beneficiary_", &c.BeneficiaryAddress)
	c.checkAddress("debtor_", &c.DebtorAddress)
	c.checkID("end_to_end_id", c.EndToEndID)
	c.checkID("local_instrument", c.LocalInstrument)
	c.checkCreditorReference()
	c.checkCode("purpose", c.Purpose, purposeSyntax, "an ISO 20022 purpose code of four characters, such as SALA")
	c.checkCode("category_purpose", c.CategoryPurpose, purposeSyntax, "an ISO 20022 category purpose code of four characters, such as SUPP")
	c.checkCode("service_level", c.ServiceLevel, purposeSyntax, "an ISO 20022 service level code of four characters, such as NURG")
	c.checkCode("charge_bearer", c.ChargeBearer, chargeBearerSyntax, "DEBT, CRED, SHAR or SLEV")
	c.checkCode("bic", c.BIC, bicSyntax, "8 or 11 upper-case letters or digits")
	if c.BIC != "" {
		c.addError("bic", account.CheckBankCode(account.BIC, c.BIC))
	}
	if c.ExecutionDate == "" {
		return
	}
	// An XML date has no year 0.
	if date, err := time.Parse(time.DateOnly, c.ExecutionDate); err != nil || date.Year() == 0 {
		c.addErrorf("execution_date", "value is %.40q, expected a date as YYYY-MM-DD", c.ExecutionDate)
	} else if c.PayBy != "" && c.ExecutionDate > c.PayBy {
		c.addErrorf("execution_date", "%s is after the pay_by date %s", c.ExecutionDate, c.PayBy)
	}
}

func (c *checker) checkText(field, value string, maxLength int) {
	if length := utf8.RuneCountInString(value); length > maxLength {
		c.addErrorf(field, "value has %d characters, but the scheme %s permits %d", length, c.Scheme, maxLength)
	}
	for _, character := range value {
		if c.Scheme == SEPA && !isSEPACharacter(character) {
			c.addErrorf(field, "%+q is not in the SEPA character set, which has Latin, Greek and Cyrillic letters, digits, the space and %s", character, basicSymbols+convertedSymbols)
			return
		}
		if character < ' ' || character > '~' && unicode.In(character, unicode.Bidi_Control, unicode.Zl, unicode.Zp, unicode.Noncharacter_Code_Point) {
			c.addErrorf(field, "value has the line break or control character %U", character)
			return
		}
	}
	c.checkVisible(field, value)
}

// checkVisible refuses what the reader of payout files removes, so that a row and a call with the same fields are one payout.
func (c *checker) checkVisible(field, value string) {
	if RemoveInvisible(value) != value {
		c.addErrorf(field, "%+.200q has an invisible character", value)
	}
}

func (c *checker) checkName(field, value string) {
	if c.Scheme == SEPA {
		c.checkText(field, value, maxSEPANameLength)
	} else {
		c.checkText(field, value, maxNameLength)
	}
	if value != "" && !strings.ContainsFunc(value, func(character rune) bool { return unicode.IsLetter(character) || unicode.IsDigit(character) }) {
		c.addErrorf(field, "%.40q has no letter or digit, so it is no name", value)
	}
}

// checkID applies SEPA's rule for references to both schemes, since SWIFT has the same.
func (c *checker) checkID(field, value string) {
	c.checkText(field, value, maxIDLength)
	if strings.ContainsFunc(value, func(character rune) bool { return !isBasicCharacter(character) }) {
		c.addErrorf(field, "%.40q has another character than A-Z, a-z, 0-9, the space and %s", value, basicSymbols)
	}
	if strings.HasPrefix(value, "/") || strings.HasSuffix(value, "/") || strings.Contains(value, "//") {
		c.addErrorf(field, "%.40q starts or ends with a slash, or has two in a row", value)
	}
}

func (c *checker) checkAddress(prefix string, address *receipt.Address) {
	if *address == (receipt.Address{}) {
		return
	}
	for _, part := range [...]struct {
		name, value string
		maxLength   int
	}{
		{"street", address.Street, 70}, {"building_number", address.BuildingNumber, 16}, {"postal_code", address.PostalCode, 16}, {"town", address.Town, 35},
		{"region", address.Region, 35}, {"address_line_1", address.Line1, 70}, {"address_line_2", address.Line2, 70},
	} {
		if part.value != "" {
			c.checkText(prefix+part.name, part.value, part.maxLength)
		}
	}
	if address.Town == "" {
		c.addErrorf(prefix+"town", "value is empty, but an address needs its town and its country")
	}
	if _, isCountry := currency.ForCountryCode(address.Country); !isCountry {
		c.addErrorf(prefix+"country", "value is %.40q, but an address needs a country code of two letters, such as DE", address.Country)
	}
}

func (c *checker) checkCreditorReference() {
	reference := c.CreditorReference
	c.checkID("creditor_reference", reference)
	c.checkID("creditor_reference_type", c.CreditorReferenceType)
	if reference == "" && c.CreditorReferenceType != "" {
		c.addErrorf("creditor_reference", "value is empty, but creditor_reference_type is set")
	}
	if !strings.HasPrefix(reference, "RF") {
		return
	}
	remainder := 0
	for i := range reference {
		if character := reference[(i+4)%len(reference)]; character <= '9' {
			remainder = (remainder*10 + int(character-'0')) % 97
		} else {
			remainder = (remainder*100 + int(character-'A') + 10) % 97
		}
	}
	if !isoReferenceSyntax.MatchString(reference) || remainder != 1 {
		c.addErrorf("creditor_reference", "%.40q starts with RF, but lacks the form or the check digits of ISO 11649", reference)
	}
}

// CheckDebtorAccount returns an error unless a line of a bank's key list can name debtorAccount.
func CheckDebtorAccount(debtorAccount string) error {
	if strings.ContainsAny(debtorAccount, ",;#") || strings.ContainsFunc(debtorAccount, unicode.IsSpace) {
		return fmt.Errorf("%.80q has a space, a comma, a semicolon or #, which an account in a bank's key list cannot have", debtorAccount)
	}
	return nil
}

func (c *checker) checkGeneral() {
	if code := c.Amount.Currency.String(); !currency.IsValid(code) {
		c.addErrorf("currency", "%q is not a current ISO 4217 code", code)
	}
	for _, field := range [...][2]string{{"debtor_account", c.DebtorAccount}, {"account", c.Account}} {
		c.addError(field[0], account.Check(field[1], c.Amount.Currency))
		c.checkText(field[0], field[1], maxAccountLength)
		if normalized, err := account.Normalize(field[1]); err == nil && normalized != field[1] && !receipt.IsUUID(field[1]) {
			c.addErrorf(field[0], "value is %+.64q, expected the IBAN as %q", field[1], normalized)
		}
	}
	c.addError("debtor_account", CheckDebtorAccount(c.DebtorAccount))
	c.addError("debtor_bank_code", CheckDebtorAccount(c.DebtorBankCode))
	c.checkBankCode("", c.BankCode, c.ClearingSystem)
	c.checkBankCode("debtor_", c.DebtorBankCode, c.DebtorClearingSystem)
	if c.BankCode == "" && c.BIC == "" && !account.IsIBAN(c.Account) {
		c.addErrorf("bank_code", "value is empty, but an account that is no IBAN needs bank_code or bic, and account must then hold only the number")
	}
	if c.DebtorBankCode != "" && account.IsIBAN(c.DebtorAccount) {
		c.addErrorf("debtor_bank_code", "debtor_account is an IBAN, which needs no bank code")
	}
	if c.ServiceLevel == SEPAServiceLevel {
		c.addErrorf("service_level", "the value SEPA needs the scheme sepa")
	}
}

func (c *checker) checkBankCode(prefix, code, system string) {
	if code == "" && system == "" {
		return
	}
	codeField, systemField := prefix+"bank_code", prefix+"clearing_system"
	c.checkID(codeField, code)
	c.checkCode(systemField, system, clearingSystemSyntax, "an ISO 20022 clearing system code of five letters, such as USABA or GBDSC")
	switch {
	case code == "":
		c.addErrorf(codeField, "value is empty, but %s is set", systemField)
	case system == "":
		c.addErrorf(systemField, "value is empty, but %s needs its kind, such as %s", codeField, cmp.Or(account.GetDomesticSystem(c.Amount.Currency), account.RoutingNumber))
	default:
		c.addError(codeField, account.CheckBankCode(account.ClearingSystem(system), code))
	}
}

// FormatDebtorAccount returns the debtor's account as a bank's key list names it. A national
// account number is unique only together with its bank code.
func FormatDebtorAccount(payout *receipt.Payout) string {
	if payout.DebtorBankCode == "" {
		return payout.DebtorAccount
	}
	return payout.DebtorBankCode + "/" + payout.DebtorAccount
}

// IsIdentifier reports whether both schemes permit value as an end-to-end ID.
func IsIdentifier(value string) bool {
	c := checker{Payout: new(receipt.Payout)}
	c.checkID("", value)
	return c.err == nil
}
