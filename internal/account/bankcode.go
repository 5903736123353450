package account

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"

	"github.com/bojanz/currency"

	"github.com/purlane/custody/receipt"
)

// ClearingSystem is the kind of a bank code. The values of the national ones are ISO 20022's
// clearing system identification codes. The zero value is a code of an unknown kind.
type ClearingSystem string

// The kinds of bank code whose form is checked.
const (
	BIC           ClearingSystem = "BIC"
	RoutingNumber ClearingSystem = "USABA"
	SortCode      ClearingSystem = "GBDSC"
	BSB           ClearingSystem = "AUBSB"
	Bankleitzahl  ClearingSystem = "DEBLZ"
)

// bankBICLength is the length of a BIC without a branch code.
const bankBICLength = 8

var (
	numericCodes = map[ClearingSystem]struct {
		name       string
		digitCount int
	}{RoutingNumber: {"routing number", 9}, SortCode: {"sort code", 6}, BSB: {"BSB", 6}, Bankleitzahl: {"Bankleitzahl", 8}}
	domesticSystems = map[string]ClearingSystem{"USD": RoutingNumber, "GBP": SortCode, "AUD": BSB}
	nationalSystems = map[string]ClearingSystem{"US": RoutingNumber, "GB": SortCode, "AU": BSB, "DE": Bankleitzahl}

	bicSyntax = regexp.MustCompile(`^[A-Z]{4}([A-Z]{2})[A-Z\d]{2}([A-Z\d]{3})?$`)
	// cutBranchSyntax matches a BIC whose branch code has the wrong length.
	cutBranchSyntax = regexp.MustCompile(`^([A-Z\d]{8})([X\d]{1,2}|[X\d]{4})$`)
	// twoNumbersSyntax matches a bank code and an account number.
	twoNumbersSyntax = regexp.MustCompile(`^(\d+)[\s/:-]+(\d{5,})$`)
)

// GetDomesticSystem returns the kind of bank code that national accounts in code usually have.
func GetDomesticSystem(code receipt.Currency) ClearingSystem { return domesticSystems[string(code[:])] }

// FindNationalSystem returns the kind of bank code of a bank's country, or "" if that is unknown. country and bic may be empty.
func FindNationalSystem(country, bic string) ClearingSystem {
	if match := bicSyntax.FindStringSubmatch(bic); match != nil && country == "" {
		country = match[1]
	} else if match != nil && country != match[1] {
		return ""
	}
	return nationalSystems[country]
}

func isBIC(text string) bool {
	match := bicSyntax.FindStringSubmatch(text)
	if match == nil {
		return false
	}
	_, isCountry := currency.ForCountryCode(match[1])
	return isCountry
}

// CheckBankCode returns an error unless code can be a whole bank code of system. It may have separators.
func CheckBankCode(system ClearingSystem, code string) error {
	compact := strings.Join(splitGroups(code), "")
	numeric, isNumeric := numericCodes[system]
	switch {
	case strings.Trim(compact, "0") == "" || IsPlaceholder(code):
		return fmt.Errorf("the bank code %.40q is a marker of a missing value", code)
	case strings.ContainsAny(compact, maskCharacters) || isMaskedPart(compact) || reformattedSyntax.MatchString(code):
		return fmt.Errorf("the bank code %.40q is masked or damaged", code)
	case system == BIC && !isBIC(compact):
		return fmt.Errorf("%.40q is no BIC: expected 8 or 11 characters, with a country in the fifth and sixth", code)
	case !isNumeric:
	case strings.Trim(compact, digits) != "":
		return fmt.Errorf("the %s %.40q has other characters than digits", numeric.name, code)
	case len(compact) != numeric.digitCount:
		return fmt.Errorf("the %s %.40q has %d digits, expected %d; a spreadsheet drops leading zeros", numeric.name, code, len(compact), numeric.digitCount)
	case system == RoutingNumber && !hasRoutingCheckDigit(compact):
		return fmt.Errorf("the routing number %q has a wrong check digit", code)
	}
	return nil
}

// hasRoutingCheckDigit requires code to consist of digits.
func hasRoutingCheckDigit(code string) bool {
	sum := 0
	for i, digit := range code {
		sum += [...]int{3, 7, 1}[i%3] * int(digit-'0')
	}
	return sum%10 == 0
}

// checkLeadingBankCode refuses two numbers of which the first is one digit too short for the
// currency's bank code, unless the second is such a code.
func checkLeadingBankCode(account string, code receipt.Currency) error {
	system := GetDomesticSystem(code)
	if system == "" || strings.IndexFunc(account, isSeparator) != numericCodes[system].digitCount-1 {
		return nil
	}
	isValid := func(code string) bool { return CheckBankCode(system, code) == nil }
	match := twoNumbersSyntax.FindStringSubmatch(account)
	if match == nil || isValid(match[2]) && !isValid("0"+match[1]) {
		return nil
	}
	return CheckBankCode(system, match[1])
}

// HasBankCode reports whether account has code as whole parts, beside another part. Digits that
// no separator sets apart prove nothing: an account number can start with its bank's code by chance.
func HasBankCode(account, code string) bool {
	groups, compact := splitGroups(account), strings.Join(splitGroups(code), "")
	for start := range groups {
		rest, end := compact, start
		for ; end < len(groups) && strings.HasPrefix(rest, groups[end]); end++ {
			rest = rest[len(groups[end]):]
		}
		if rest == "" && end-start < len(groups) {
			return true
		}
	}
	return false
}

// minNumberLength is the fewest digits that count as an account number after a bank code.
const minNumberLength = 5

// CheckWithoutBankCode returns an error if number contains a bank code, where the bank has a field of its own.
// code and system may be empty. The currency then tells which kind of code number can start with.
func CheckWithoutBankCode(number, code, system string, currency receipt.Currency) error {
	if number == "" || IsInternational(number) {
		return nil
	}
	hasCode := code != "" && HasBankCode(number, code)
	if numeric, isNumeric := numericCodes[cmp.Or(ClearingSystem(system), GetDomesticSystem(currency))]; isNumeric {
		groups, length := splitGroups(number), 0
		compact := strings.Join(groups, "")
		startsWithCode := code != "" && strings.HasPrefix(compact, code)
		for _, group := range groups {
			length += len(group)
			startsWithCode = startsWithCode || length == numeric.digitCount
		}
		hasCode = hasCode || startsWithCode && len(compact) >= numeric.digitCount+minNumberLength && strings.Trim(compact, digits) == ""
	}
	if hasCode {
		return fmt.Errorf("%.64q contains a bank code, which the bank would take for a part of the account number; give only the number here, and the code in the field for it", number)
	}
	return nil
}

// CheckBankName returns an error if name, which may be any name of a bank, is a damaged BIC.
func CheckBankName(name string) error {
	upper := strings.ToUpper(name)
	compact := strings.Join(strings.FieldsFunc(upper, isSeparator), "")
	isWords := name != upper && strings.Contains(name, " ")
	if compact != upper && !isWords && isBIC(compact) {
		return fmt.Errorf("%.40q is a BIC with a stray character, so no bank would take it for its own; expected %s", name, compact)
	}
	if match := cutBranchSyntax.FindStringSubmatch(upper); match != nil && isBIC(match[1]) {
		return fmt.Errorf("%.40q is a BIC with %d characters, expected 8 or 11", name, len(name))
	}
	return nil
}
