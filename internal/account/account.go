// Package account decides whether a text can be a whole account or bank code. The reader
// of payout files and the bank's ledger share it, so the ledger rejects only an account for
// which a file needs an override. Each of them has its own, since a correct account can look damaged.
//
// An account is an IBAN, a UUID, an address with "@", or a sequence of parts, such as a bank
// code and a number. Only an IBAN has check digits. The other forms are refused only for
// what no account has: a placeholder, a mask, a missing part, or a number that a program
// has reformatted.
//
// Replicas do not apply these rules, since the IBAN registry and the rules change.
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

const digits = "0123456789"

var (
	uuidSyntax = regexp.MustCompile(`(?i)^(urn:uuid:|\{)?[\da-f]{8}(-?[\da-f]{4}){3}-?[\da-f]{12}\}?$`)
	// tokenSyntax matches a provider's random identifier, in which any letters can occur by chance.
	tokenSyntax = regexp.MustCompile(`^([A-Za-z]{2,10}_)?[A-Za-z\d]{14,}$`)
	// mixedCaseSyntax matches the changes of letter case that a word or a masked number lacks.
	mixedCaseSyntax = regexp.MustCompile(`[a-wyz].*[A-WYZ].*[a-wyz].*[A-WYZ]|[a-wyz]\d+[a-wyz]|[A-WYZ]\d+[a-wyz]|[a-wyz]\d+[A-WYZ]`)

	reformattedSyntax = regexp.MustCompile(`\d[.,]\d+[Ee]\+?\d+\b|\b\d[Ee]\+\d\d\b|#[¡¿]?[\p{Lu}/0_]+[!?]|#N/A|\bErr:\d{3}|` +
		`(^|[\s/:-])(\d+[.,]00?|\d{1,3}(,\d{3})+(\.\d+)?)($|[\s/:-])|"|(^|\s)'|'$`)
	// missingPartSyntax matches a separator at either end, and zeros in place of a bank code or a number.
	missingPartSyntax = regexp.MustCompile(`[/.:,;_–—@-]$|^[/:,;_–—-]|^[\d-]+\s+0{6,}$|^(\d{3,11}|\d\d-\d\d-\d\d|\d{3}-\d{3})[\s/:_]+0+$|^0+[\s/:_]+\d+$|\\N\b|^(?i:n[/.]?a\b)|(?i:\bn[/.]?a)$|\bN/A\b`)
	// maskSyntax matches any symbol but a single separator, and the words for a mask.
	maskSyntax = regexp.MustCompile(`[^\pL\pM\d\s\p{Pd}/.·:,;+()_#&'’・=|]|[.·_\p{Pd}]{2}|#($|\D|\d{1,4}\b)|(^|\s)[Xx][ -]\d{2,6}$|(?i)\b(ending|ends|last ?4)\b`)
	// maskedPartSyntax matches one part of an account. A single final X is a check digit.
	maskedPartSyntax = regexp.MustCompile(`XXXX|xxxx|(?i)^([a-z]{0,4}\d*x{3}[\dx]*|\d*x{2}[\dx]*|x\d{2,6}|[1-9]\d*x\d[\dx]*)$`)
)

// placeholders holds what programs, payment formats and people write for a missing value, in
// lower case and without separators.
var placeholders = strings.Fields(`null nan nat na none nil false undefined objectobject blank empty missing unknown tbd tba tbc todo placeholder
	notprovided notavail notavailable notapplicable notspecified notset unspecified nonref noref masked redacted hidden`)

func isSeparator(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) }

func hasDigit(text string) bool { return strings.ContainsFunc(text, unicode.IsDigit) }

// IsPlaceholder reports whether the letters of text spell a marker of a missing value, such as
// NULL, N/A or NOTPROVIDED, and text has no digit.
func IsPlaceholder(text string) bool {
	var buffer [32]byte
	letters := buffer[:0]
	for _, r := range text {
		switch r = unicode.ToLower(r); {
		case 'a' <= r && r <= 'z' && len(letters) < len(buffer):
			letters = append(letters, byte(r))
		case !isSeparator(r):
			return false
		}
	}
	return slices.Contains(placeholders, string(letters))
}

// hasPlaceholder reports whether a word of text is a placeholder. NA also ends the names of banks.
func hasPlaceholder(text string) bool {
	words := strings.FieldsFunc(text, func(r rune) bool { return !unicode.IsLetter(r) })
	return IsPlaceholder(strings.Join(words, "")) || slices.ContainsFunc(words, func(word string) bool { return len(word) > len("NA") && IsPlaceholder(word) })
}

// isRandomIdentifier is true for a UUID other than the nil UUID, and for a provider's unmasked token.
func isRandomIdentifier(text string) bool {
	if uuidSyntax.MatchString(text) {
		return strings.Trim(text, "{0-}") != ""
	}
	return tokenSyntax.MatchString(text) && mixedCaseSyntax.MatchString(text) && !strings.Contains(strings.ToLower(text), "xxxxx")
}

// IsInternational reports whether account means the same in every country, which a national account number does not.
func IsInternational(account string) bool {
	return IsIBAN(account) || strings.Contains(account, "@") || isRandomIdentifier(account)
}

func isMaskedPart(part string) bool {
	return maskedPartSyntax.MatchString(part) && (!isBIC(part) || strings.Contains(part[:bankBICLength], "XXX"))
}

// Check returns an error unless account can be a whole account for a payout in currency. The
// currency tells which kind of bank code precedes a national account number.
func Check(account string, currency receipt.Currency) error {
	if IsIBAN(account) {
		return nil
	}
	if err := checkLeadingBankCode(account, currency); err != nil {
		return err
	}
	if isPlainNumber(account) {
		return nil
	}
	normalized, err := Normalize(account)
	if err != nil || IsIBAN(normalized) {
		return err
	}
	// Full-width and Cyrillic letters mask digits as well as X does.
	text := strings.NewReplacer("х", "x", "Х", "X").Replace(norm.NFKC.String(account))
	localPart, domain, isAddress := strings.Cut(text, "@")
	switch {
	case isRandomIdentifier(text):
		return nil
	case isAddress && (strings.ContainsAny(text, maskCharacters+"●…") || strings.Contains(text, "..") || strings.Contains(strings.ToLower(text), "xxxx")):
		return fmt.Errorf("%.80q is masked; export the whole account", account)
	case isAddress && domain != "" && (len(localPart) <= len("nat") || !IsPlaceholder(localPart)):
		return nil
	case reformattedSyntax.MatchString(text):
		return fmt.Errorf("%.80q has a part that a spreadsheet has rounded, reformatted or replaced; use the original file, or import the column as text", account)
	case missingPartSyntax.MatchString(text), hasPlaceholder(text):
		return fmt.Errorf("%.80q lacks a part, or has a marker of a missing value in its place; export the whole account", account)
	case maskSyntax.MatchString(text), slices.ContainsFunc(strings.FieldsFunc(text, isSeparator), isMaskedPart):
		return fmt.Errorf("%.80q is masked or damaged; export the whole account", account)
	case !strings.ContainsFunc(text, func(r rune) bool { return unicode.IsDigit(r) && r != '0' }):
		return fmt.Errorf("%.80q has no digit other than 0, so it is no account number", account)
	}
	return checkPartOfIBAN(text)
}

// isPlainNumber spares the usual national account the regular expressions. It is true for one or
// two numbers, of which none is zero.
func isPlainNumber(account string) bool {
	isPositive := func(number string) bool { return strings.Trim(number, digits) == "" && strings.Trim(number, "0") != "" }
	first, second, hasTwo := strings.Cut(account, " ")
	return isPositive(first) && (!hasTwo || isPositive(second))
}
