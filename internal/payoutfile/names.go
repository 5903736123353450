package payoutfile

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

const (
	vowels = "aeiouyæøœı"
	// minPhoneticCodeLength excludes codes of one consonant class, which unrelated words share.
	minPhoneticCodeLength = 2
)

var (
	// soundexReplacer maps each consonant to one of its class.
	soundexReplacer = strings.NewReplacer("f", "b", "p", "b", "v", "b", "w", "b", "c", "s", "g", "s", "j", "s", "k", "s", "q", "s", "x", "s", "z", "s", "t", "d", "n", "m", "h", "")
	// consonantReplacer transliterates the Latin consonants that have no decomposition.
	consonantReplacer = strings.NewReplacer("ß", "ss", "ł", "l", "đ", "d", "ð", "d", "þ", "th", "ħ", "h")
	legalForms        = []string{"gmbh", "ag", "kg", "ltd", "limited", "plc", "llc", "inc", "corp", "co", "sa", "sarl", "srl", "bv", "nv"}
)

// maySpellSameName is false only for names in one alphabet that have no similar word.
// Payment systems transliterate, abbreviate and reorder names, and users misspell them.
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
	// A period ends a word, or separates the letters of an acronym.
	return haveSimilarWords(a, b) || haveSimilarWords(strings.ReplaceAll(a, ".", ""), strings.ReplaceAll(b, ".", "")) ||
		haveSimilarWords(joinInitials(a), joinInitials(b))
}

// joinInitials makes one word of consecutive single letters.
func joinInitials(name string) string {
	var joined strings.Builder
	followsInitial := false
	for _, word := range splitParts(name) {
		isInitial := utf8.RuneCountInString(word) == 1
		if !isInitial || !followsInitial {
			joined.WriteByte(' ')
		}
		joined.WriteString(word)
		followsInitial = isInitial
	}
	return joined.String()
}

func haveSimilarWords(a, b string) bool {
	aWords, bWords := listNameWords(a), listNameWords(b)
	return isSimilarText(removeVowels(strings.Join(aWords, "")), removeVowels(strings.Join(bWords, ""))) ||
		slices.ContainsFunc(aWords, func(aWord string) bool {
			return slices.ContainsFunc(bWords, func(bWord string) bool { return maySpellSameWord(aWord, bWord) })
		})
}

// listNameWords returns the words of name, except legal forms, in lower case and without accents.
func listNameWords(name string) []string {
	words := splitParts(consonantReplacer.Replace(strings.ToLower(name)))
	words = slices.DeleteFunc(words, func(word string) bool { return slices.Contains(legalForms, word) })
	for i, word := range words {
		words[i] = foldName(norm.NFKD.String(word))
	}
	return words
}

// maySpellSameWord is true for words with the same consonants, the same phonetic code, or half of their bigrams in common.
func maySpellSameWord(a, b string) bool {
	code := computePhoneticCode(a)
	return removeVowels(a) == removeVowels(b) || len(code) >= minPhoneticCodeLength && code == computePhoneticCode(b) || hasSimilarBigrams(a, b)
}

func removeVowels(word string) string {
	return strings.Map(func(r rune) rune {
		if strings.ContainsRune(vowels, r) {
			return -1
		}
		return r
	}, word)
}

// computePhoneticCode is Soundex without its verbatim first letter and its limit of length.
func computePhoneticCode(word string) string {
	return removeVowels(string(slices.Compact([]rune(soundexReplacer.Replace(word)))))
}

// hasSimilarBigrams reports whether the Dice coefficient of the bigrams of a and b is at least 1/2.
func hasSimilarBigrams(a, b string) bool {
	aRunes, bRunes := []rune(" "+a+" "), []rune(" "+b+" ")
	unmatchedCounts, sharedCount := map[[2]rune]int{}, 0
	for i := range len(aRunes) - 1 {
		unmatchedCounts[[2]rune(aRunes[i:])]++
	}
	for i := range len(bRunes) - 1 {
		if bigram := [2]rune(bRunes[i:]); unmatchedCounts[bigram] > 0 {
			unmatchedCounts[bigram]--
			sharedCount++
		}
	}
	return 4*sharedCount >= len(aRunes)+len(bRunes)-2
}
