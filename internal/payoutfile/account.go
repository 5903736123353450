package payoutfile

import (
	"fmt"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"github.com/purlane/custody/receipt"
)

// ibanLengths holds the length of each country's IBAN: those of the ISO 13616
// registry, and the national formats that follow it. The registry changes, so
// replicas do not apply this table.
var ibanLengths = func() map[string]int {
	lengths := map[string]int{}
	for length, countries := range map[int]string{
		15: "NO",
		16: "BE",
		18: "DK FI FK FO GL NL SD",
		19: "MK SI",
		20: "AT BA EE KZ LT LU MN XK",
		21: "CH HR LI LV",
		22: "BG BH CR DE GB GE IE ME RS VA",
		23: "AE GI IL IQ OM SO TL",
		24: "AD CZ ES MD PK RO SA SE SK TN VG",
		25: "AO CV GW LY MZ PT ST",
		26: "DZ IR IS TR",
		27: "BI CF CG CM DJ FR GA GQ GR IT KM MC MG MR SM TD",
		28: "AL AZ BF BJ BY CI CY DO GT HN HU LB MA ML NE NI PL SN SV TG",
		29: "BR EG PS QA UA",
		30: "JO KW MU YE",
		31: "MT SC",
		32: "LC",
		33: "RU",
	} {
		for country := range strings.FieldsSeq(countries) {
			lengths[country] = length
		}
	}
	return lengths
}()

const (
	minIBANLength = 15
	// ibanGroupLength is the size of a group in the printed form.
	ibanGroupLength = 4
	// minDamagedIBANLength leaves out short account numbers that start with two letters.
	minDamagedIBANLength = 12
	// minAccountNumberLength is the least length of a national account number that follows
	// its bank code without a separator.
	minAccountNumberLength = 7
	maskCharacters         = "*•#?"
)

var (
	// damagedIBANSyntax admits the look-alikes of 0 and 1 in one check digit.
	damagedIBANSyntax = compileLazily(`^\pL{2}(\p{Nd}[\p{Nd}OIL*•#?]|[OIL]\p{Nd}|[*•#?]{2})`)
	// maskedAccountSyntax matches an account that shows only its last digits.
	maskedAccountSyntax = compileLazily(`([*•]{2}|[Xx]{4}|\.{3}|…)[ -]?\d{2,6}$`)
)

// splitAccount returns the groups of letters, digits and mask characters of text,
// in upper case. It drops the label IBAN.
func splitAccount(text string) []string {
	text = strings.ToUpper(norm.NFKC.String(text))
	groups := strings.FieldsFunc(text, func(r rune) bool {
		return !unicode.IsLetter(r) && !unicode.IsDigit(r) && !strings.ContainsRune(maskCharacters, r)
	})
	if len(groups) > 0 {
		groups[0] = strings.TrimPrefix(groups[0], "IBAN")
	}
	return slices.DeleteFunc(groups, func(group string) bool { return group == "" })
}

func hasDigit(text string) bool { return strings.ContainsFunc(text, unicode.IsDigit) }

// checkIBAN requires compact to have at least four bytes.
func checkIBAN(compact string) error {
	isLetter := func(r rune) bool { return 'A' <= r && r <= 'Z' }
	isOther := func(r rune) bool { return !isLetter(r) && (r < '0' || r > '9') }
	if strings.ContainsFunc(compact, isOther) || strings.ContainsFunc(compact[2:4], isLetter) {
		return fmt.Errorf("%+.64q is a damaged IBAN: expected two letters A-Z, two check digits, and then only such letters and digits", compact)
	}
	switch expected := ibanLengths[compact[:2]]; {
	case expected == 0:
		return fmt.Errorf("%.64q starts with %s, which is no country that has IBANs", compact, compact[:2])
	case len(compact) != expected:
		return fmt.Errorf("%.64q has %d characters, but an IBAN of %s has %d", compact, len(compact), compact[:2], expected)
	}
	return receipt.CheckAccount(compact)
}

// isIBAN reports whether account is a valid IBAN in its electronic form.
func isIBAN(account string) bool {
	return len(account) >= minIBANLength && ibanLengths[account[:2]] == len(account) && checkIBAN(account) == nil
}

// isMeantAsIBAN reports whether groups start as an IBAN does, and are too long for
// an account number that only happens to.
func isMeantAsIBAN(groups []string) bool {
	compact := strings.Join(groups, "")
	if !damagedIBANSyntax().MatchString(compact) {
		return false
	}
	if compact[0] > unicode.MaxASCII || compact[1] > unicode.MaxASCII {
		return len(compact) >= minIBANLength // The country has a look-alike of another script.
	}
	expected := ibanLengths[compact[:2]]
	isPrintedForm := len(groups) > 2 && len(groups[0]) == ibanGroupLength && len(groups[1]) == ibanGroupLength
	return expected > 0 && (isPrintedForm || len(compact) >= min(minIBANLength, max(minDamagedIBANLength, expected*2/3)))
}

// parseAccount returns the electronic form of an IBAN, and any other account as it is.
func parseAccount(value string) (string, error) {
	if isIBAN(value) || strings.Contains(value, "@") {
		return value, nil
	}
	groups := splitAccount(value)
	if isMeantAsIBAN(groups) {
		compact := strings.Join(groups, "")
		return compact, checkIBAN(compact)
	}
	if start := slices.IndexFunc(groups, hasDigit); start > 0 && isMeantAsIBAN(groups[start:]) {
		return "", fmt.Errorf("%.80q has text before an IBAN; keep only the IBAN", value)
	}
	if maskedAccountSyntax().MatchString(value) {
		return "", fmt.Errorf("%.80q is masked; export the whole account number", value)
	}
	// Replicas check the digits of any account that has the form of an IBAN.
	if normalized, hasForm := receipt.NormalizeIBAN(strings.TrimPrefix(strings.TrimPrefix(strings.ToUpper(strings.Join(strings.Fields(value), "")), "IBAN"), ":")); hasForm {
		value = normalized
	}
	return value, receipt.CheckAccount(value)
}

// hasBankCode reports whether account has code as whole groups, or starts with code and
// continues with a whole account number. Any other occurrence of its digits is chance.
func hasBankCode(account, code string) bool {
	var compact strings.Builder
	isBoundary := map[int]bool{0: true}
	for _, group := range splitAccount(account) {
		compact.WriteString(group)
		isBoundary[compact.Len()] = true
	}
	code = strings.Join(splitAccount(code), "")
	numberLength := compact.Len() - len(code)
	for start := range isBoundary {
		isSeparate := isBoundary[start+len(code)] || start == 0 && numberLength >= minAccountNumberLength
		if numberLength > 0 && isSeparate && strings.HasPrefix(compact.String()[start:], code) {
			return true
		}
	}
	return false
}

// findIBANs returns the IBANs of text: all of it with any separators and check digits,
// or a valid part of it in the electronic or the printed form.
func findIBANs(text string) (ibans []string) {
	if len(text) < minIBANLength {
		return nil
	}
	groups := splitAccount(text)
	whole := strings.Join(groups, "")
	if damagedIBANSyntax().MatchString(whole) && ibanLengths[whole[:2]] == len(whole) {
		return []string{whole}
	}
	for start, candidate := range groups {
		if len(candidate) == ibanGroupLength {
			expected := ibanLengths[candidate[:2]]
			for _, group := range groups[start+1:] {
				if len(candidate) >= expected || len(group) != min(ibanGroupLength, expected-len(candidate)) {
					break
				}
				candidate += group
			}
		}
		if isIBAN(candidate) {
			ibans = append(ibans, candidate)
		}
	}
	return ibans
}
