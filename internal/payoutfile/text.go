package payoutfile

import (
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"github.com/purlane/custody/internal/scheme"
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
	return norm.NFC.String(strings.TrimSpace(scheme.RemoveInvisible(text))), nil
}

// isPadding reports whether r is white space, or a character that normalizeText removes from
// the start of a value.
func isPadding(r rune) bool {
	return unicode.IsSpace(r) || r >= utf8.RuneSelf && r != rightToLeftOverride && scheme.RemoveInvisible(string(r)) == ""
}

// cleanText returns a name or a title as one line of printable text, which a message can quote and a user can type.
func cleanText(text string) string {
	words := strings.FieldsFunc(norm.NFC.String(scheme.RemoveInvisible(text)), func(r rune) bool { return unicode.IsSpace(r) || !unicode.IsGraphic(r) })
	return strings.Join(words, " ")
}
