package scheme

import (
	"strings"
	"unicode"
	"unicode/utf8"
)

// RemoveInvisible keeps a joiner or a variation selector only where it shapes
// the preceding character, as in Persian, Indic scripts and emoji.
func RemoveInvisible(text string) string {
	if isASCII(text) {
		return text
	}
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
