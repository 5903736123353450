package payoutfile

import (
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// rightToLeftOverride displays digits in reverse, so neither keeping nor removing
// it gives the value that the user saw.
const rightToLeftOverride = '\u202e'

// normalizeText removes the differences that a reader cannot see: invisible
// characters, surrounding white space, the form of line ends, and the Unicode
// composition of accents.
func normalizeText(text string) (string, error) {
	if !strings.ContainsFunc(text, func(r rune) bool { return r < ' ' || r > '~' }) {
		return strings.TrimSpace(text), nil
	}
	if strings.ContainsRune(text, utf8.RuneError) {
		return "", fmt.Errorf("%.80q is not valid UTF-8 or contains U+FFFD; save the file as UTF-8", text)
	}
	text = strings.ReplaceAll(strings.TrimSpace(text), "\r\n", "\n")
	for _, r := range text {
		if unicode.IsControl(r) && r != '\n' && r != '\t' || r == rightToLeftOverride {
			return "", fmt.Errorf("%.80q contains the control character %U", text, r)
		}
	}
	return norm.NFC.String(strings.TrimSpace(removeInvisible(text))), nil
}

// isPadding reports whether r is white space, or a character that normalizeText removes from
// the start of a value.
func isPadding(r rune) bool {
	return unicode.IsSpace(r) || r >= utf8.RuneSelf && r != rightToLeftOverride && removeInvisible(string(r)) == ""
}

// removeInvisible keeps a joiner or a variation selector only where it shapes
// the preceding character, as in Persian, Indic scripts and emoji.
func removeInvisible(text string) string {
	var previous rune
	return strings.Map(func(r rune) rune {
		switch {
		case r < utf8.RuneSelf, unicode.Is(unicode.Prepended_Concatenation_Mark, r):
		case r == '\u180e' || unicode.In(r, unicode.Join_Control, unicode.Variation_Selector):
			if unicode.In(previous, unicode.L, unicode.M, unicode.So) && !unicode.In(previous, unicode.Latin, unicode.Greek, unicode.Cyrillic) {
				return r
			}
			return -1
		case r == '\u2800' || unicode.In(r, unicode.Cf, unicode.Other_Default_Ignorable_Code_Point):
			return -1
		case unicode.Is(unicode.Inherited, r):
			return r
		}
		previous = r
		return r
	}, text)
}

var (
	// errorValueSyntax covers the translations of values such as #N/A and #REF!.
	errorValueSyntax = compileLazily(`^(#[¡¿]?[\p{Lu}/0_]+[!?]|#N/[ABD]|#NV|#Н/Д|#{3,}|Err:\d{3})$`)
	scientificSyntax = compileLazily(`^\d([.,]\d+[Ee]\+?|[Ee]\+)\d+$`)
	floatSyntax      = compileLazily(`^\d{5,}[.,]00?$`)
	textGuardSyntax  = compileLazily(`^('[-+=@]?\d[\d .,/-]*|'[A-Z]{2}\d{2}[A-Z\d ]+|=".*")$`)
)

// checkSpreadsheetDamage refuses a value that a spreadsheet has replaced or
// wrapped. It repairs none: a changed request ID would be paid a second time.
func checkSpreadsheetDamage(f field, value string) error {
	isIdentifier := f == fieldRequestID || f == fieldReplaces || f == fieldAccount
	switch first := value[0]; {
	case (first == '#' || strings.HasPrefix(value, "Err:")) && errorValueSyntax().MatchString(value):
		return fmt.Errorf("%.40q is a spreadsheet error value; correct the cell and export the file again", value)
	case first == '\'' && isIdentifier, (first == '\'' || first == '=') && textGuardSyntax().MatchString(value):
		return fmt.Errorf(`%.80q has a spreadsheet's text marker, ' or ="…"; export the value without it`, value)
	case f == fieldAmount && scientificSyntax().MatchString(value):
		return fmt.Errorf("%.40q is in scientific notation, to which a spreadsheet rounds; export the amount with all its digits", value)
	case f == fieldAmount || first < '0' || first > '9':
	case scientificSyntax().MatchString(value), isIdentifier && floatSyntax().MatchString(value):
		return fmt.Errorf("%.40q is an identifier that a spreadsheet has rounded or reformatted as a number; use the original file, or import the column as text", value)
	}
	return nil
}

// nullMarkers are what databases, data frames and languages print for a missing
// value, in lower case.
var nullMarkers = []string{"null", `\n`, "nan", "nat", "na", "n/a", "none", "nil", "undefined", "-", "--", "–", "—", ".", "?"}

// checkNullMarker refuses a value that consists of such markers, as NULL does, or
// "None None" from two missing parts of a name.
func checkNullMarker(f field, value string) error {
	isName := f == fieldBeneficiary && slices.Contains([]string{"Na", "Nan", "Nat", "Nil"}, value)
	isTyped := f == fieldReference && (value == "none" || !strings.ContainsFunc(value, unicode.IsLetter) || strings.EqualFold(value, "n/a"))
	if isName || isTyped {
		return nil
	}
	for word := range strings.FieldsSeq(strings.ReplaceAll(value, "[object Object]", "undefined")) {
		word = strings.Trim(word, "<>()[],")
		if !slices.ContainsFunc(nullMarkers, func(marker string) bool { return len(marker) == len(word) && strings.EqualFold(marker, word) }) {
			return nil
		}
	}
	return fmt.Errorf("%.40q is a program's marker of a missing value; fill in the value, or leave an optional one empty", value)
}
