package account

import (
	"fmt"
	"regexp"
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
		15: "NO", 16: "BE", 18: "DK FI FK FO GL NL SD", 19: "MK SI", 20: "AT BA EE KZ LT LU MN XK", 21: "CH HR LI LV",
		22: "BG BH CR DE GB GE IE ME RS VA", 23: "AE GI IL IQ OM SO TL", 24: "AD CZ ES MD PK RO SA SE SK TN VG", 25: "AO CV GW LY MZ PT ST",
		26: "DZ IR IS TR", 27: "BI CF CG CM DJ FR GA GQ GR IT KM MC MG MR SM TD", 28: "AL AZ BF BJ BY CI CY DO GT HN HU LB MA ML NE NI PL SN SV TG",
		29: "BR EG PS QA UA", 30: "JO KW MU YE", 31: "MT SC", 32: "LC", 33: "RU",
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
	maskCharacters       = "*•#?"
)

var (
	// damagedIBANSyntax admits a mask, and the look-alikes of 0 and 1 in one check digit.
	damagedIBANSyntax = regexp.MustCompile(`^\pL{2}(\p{Nd}[\p{Nd}OIL*•#?]|[OIL]\p{Nd}|[*•#?]{2})`)
	// ibanStartSyntax admits only the check digits that an IBAN can have, 02 to 98.
	ibanStartSyntax = regexp.MustCompile(`^[A-Z]{2}([1-8]\d|0[2-9]|9[0-8]|\d$)`)
	// singleCheckDigitSyntax matches the first group of an IBAN that has only one of its check digits.
	singleCheckDigitSyntax = regexp.MustCompile(`^[A-Z]{2}(\d([A-Z]|$)|[A-Z]\d)`)
)

// IsIBAN reports whether account is a valid IBAN in its electronic form.
func IsIBAN(account string) bool {
	if len(account) < minIBANLength || ibanLengths[account[:2]] != len(account) {
		return false
	}
	_, hasForm := receipt.NormalizeIBAN(account)
	return hasForm && receipt.CheckAccount(account) == nil
}

// CheckCountry returns an error if a normalized account has the form and the check digits of an IBAN, but no country has such IBANs.
// One random identifier in 5,400 does by chance, and has then lost its letter case, which a UUID does not need.
func CheckCountry(account string) error {
	if IsIBAN(account) || receipt.IsUUID(account) {
		return nil
	}
	if _, hasForm := receipt.NormalizeIBAN(account); hasForm {
		return fmt.Errorf("%.64q would be signed in upper case and paid as an IBAN, since it has an IBAN's check digits, but no such IBAN of the country %s is known", account, account[:2])
	}
	return nil
}

// Normalize returns the electronic form of an account that is meant as an IBAN, and any other
// account as it is. The error concerns only IBANs, so the result must still pass Check.
func Normalize(account string) (string, error) {
	if IsIBAN(account) || strings.Contains(account, "@") {
		return account, nil
	}
	if uuidSyntax.MatchString(account) {
		// One UUID in 2,500 has valid check digits. Payouts have been signed with its form as an IBAN, and keep it.
		if compact, hasForm := receipt.NormalizeIBAN(account); hasForm && ibanLengths[compact[:2]] == 0 && receipt.CheckAccount(compact) == nil {
			return compact, nil
		}
		return account, nil
	}
	groups := splitGroups(account)
	if isMeantAsIBAN(groups) {
		compact := strings.Join(groups, "")
		return compact, checkIBAN(compact)
	}
	if start := slices.IndexFunc(groups, hasDigit); start > 0 && isMeantAsIBAN(groups[start:]) {
		return "", fmt.Errorf("%.80q has text before an IBAN; keep only the IBAN", account)
	}
	// Replicas check the digits of any account that has the form of an IBAN.
	unlabelled := strings.TrimPrefix(strings.TrimPrefix(strings.ToUpper(strings.Join(strings.Fields(account), "")), "IBAN"), ":")
	if normalized, hasForm := receipt.NormalizeIBAN(unlabelled); hasForm {
		account = normalized
	}
	return account, receipt.CheckAccount(account)
}

// splitGroups returns the groups of letters, digits and mask characters of text,
// in upper case. It drops the label IBAN.
func splitGroups(text string) []string {
	groups := strings.FieldsFunc(strings.ToUpper(norm.NFKC.String(text)), func(r rune) bool {
		return isSeparator(r) && !strings.ContainsRune(maskCharacters, r)
	})
	if len(groups) > 0 {
		groups[0] = strings.TrimPrefix(groups[0], "IBAN")
	}
	return slices.DeleteFunc(groups, func(group string) bool { return group == "" })
}

// isMeantAsIBAN reports whether groups start as an IBAN does, and are too long for
// an account number that only happens to.
func isMeantAsIBAN(groups []string) bool {
	compact := strings.Join(groups, "")
	if !damagedIBANSyntax.MatchString(compact) {
		return false
	}
	if compact[0] > unicode.MaxASCII || compact[1] > unicode.MaxASCII {
		return len(compact) >= minIBANLength // The country has a look-alike of another script.
	}
	expected := ibanLengths[compact[:2]]
	isPrintedForm := len(groups) > 2 && len(groups[0]) == ibanGroupLength && len(groups[1]) == ibanGroupLength
	return expected > 0 && (isPrintedForm || len(compact) >= min(minIBANLength, max(minDamagedIBANLength, expected*2/3)))
}

// checkIBAN requires compact to start with two letters and two further characters.
func checkIBAN(compact string) error {
	isLetter := func(r rune) bool { return 'A' <= r && r <= 'Z' }
	isOther := func(r rune) bool { return !isLetter(r) && (r < '0' || r > '9') }
	if strings.ContainsFunc(compact, isOther) || strings.ContainsFunc(compact[2:4], isLetter) {
		return fmt.Errorf("%+.64q is a damaged IBAN: expected two letters A-Z, two check digits, and then only such letters and digits", compact)
	}
	if expected := ibanLengths[compact[:2]]; len(compact) != expected {
		return fmt.Errorf("%.64q has %d characters, but an IBAN of %s has %d", compact, len(compact), compact[:2], expected)
	}
	return receipt.CheckAccount(compact)
}

// checkPartOfIBAN refuses an account that is the start of an IBAN, or an IBAN without one check digit.
func checkPartOfIBAN(account string) error {
	groups := splitGroups(account)
	compact := strings.Join(groups, "")
	expected := ibanLengths[compact[:min(2, len(compact))]]
	switch {
	case ibanStartSyntax.MatchString(compact) && len(compact) < expected:
		return fmt.Errorf("%.80q starts like an IBAN, but an IBAN of %s has %d characters", account, compact[:2], expected)
	case expected > 0 && singleCheckDigitSyntax.MatchString(groups[0]) && (expected == len(compact) || expected == len(compact)+1):
		return fmt.Errorf("%.80q looks like an IBAN of %s that lacks a check digit", account, compact[:2])
	}
	return nil
}
