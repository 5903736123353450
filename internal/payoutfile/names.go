package payoutfile

import (
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

var (
	// consonantReplacer transliterates the Latin consonants that have no decomposition.
	consonantReplacer = strings.NewReplacer("ß", "ss", "ł", "l", "đ", "d", "ð", "d", "þ", "th", "ħ", "h")
	legalForms        = []string{"gmbh", "ag", "kg", "ltd", "limited", "plc", "llc", "inc", "corp", "co", "sa", "sarl", "srl", "bv", "nv"}
)

// maySpellSameName is false only for names in one alphabet that share no word, whatever their accents
// and vowels. Payment systems transliterate, abbreviate and reorder names.
func maySpellSameName(a, b string) bool {
	isSharedAlphabet := func(alphabet *unicode.RangeTable) bool {
		return !strings.ContainsFunc(a+b, func(r rune) bool {
			// A symbol outside ASCII can be part of a letter that was decoded wrongly.
			return unicode.IsLetter(r) && !unicode.Is(alphabet, r) || r > unicode.MaxASCII && unicode.In(r, unicode.Symbol, unicode.No)
		})
	}
	if !slices.ContainsFunc([]*unicode.RangeTable{unicode.Latin, unicode.Cyrillic, unicode.Greek}, isSharedAlphabet) {
		return true
	}
	aWords, bWords := listConsonantWords(a), listConsonantWords(b)
	return isSimilarText(strings.Join(aWords, ""), strings.Join(bWords, "")) ||
		slices.ContainsFunc(aWords, func(word string) bool { return slices.Contains(bWords, word) })
}

// listConsonantWords returns the words of name, except legal forms, without their vowels and accents.
func listConsonantWords(name string) []string {
	words := splitParts(consonantReplacer.Replace(strings.ToLower(name)))
	words = slices.DeleteFunc(words, func(word string) bool { return slices.Contains(legalForms, word) })
	for i, word := range words {
		words[i] = strings.Map(func(r rune) rune {
			if unicode.IsMark(r) || strings.ContainsRune("aeiouyæøœı", r) {
				return -1
			}
			return r
		}, norm.NFKD.String(word))
	}
	return words
}
