package lint

import (
	"math"
	"slices"
	"strings"
	"sync"
	"unicode"
)

// This file tells a prefix, which a person has written as a template, from a random token that ends in a separator. The cost of a text is the number of bits that
// describe it as words, numbers and separators. A template costs far fewer bits than a random token of its length has, and
// few random tokens can. journal/random-request-ids.md has the measured rates.
const (
	// A text of maxShortLength is no random token, since those would repeat within about 300,000 IDs.
	maxShortLength = 6
	// maxTokenLength is that of a request ID, and bounds the time for a text.
	maxTokenLength = 128
	// Below minDecisiveLength, a prefix of rare words costs as many bits as a random token.
	minDecisiveLength = 16

	// These are the costs of a separator, of a word's letter case and length, and of what templates seldom have.
	separatorBits = 1
	wordBits      = 3
	unusualBits   = 6
	// A word that is not in templateWords is unusual below minWordLength.
	minWordLength = 3
	// A longer word counts as several.
	maxWordLength = 16
	// templateWordBits selects one of templateWords.
	templateWordBits = 6.25

	vowels          = "aeiouy"
	digits          = "0123456789"
	lowerLetters    = "abcdefghijklmnopqrstuvwxyz"
	upperLetters    = "ABCDEFGHIJKLMNOPQRSTUVWXYZ"
	tokenSeparators = "-_+/"
	// tokenAlphabet has both alphabets of base64.
	tokenAlphabet = digits + lowerLetters + upperLetters + tokenSeparators
)

// templateWords are usual in the prefix of an ID. Each may have a plural s, and may be capitalized or in upper case.
var templateWords = strings.Fields(`pay payout payment payroll payable out run id ref inv invoice order bill batch transfer transaction txn
	refund withdrawal withdraw settlement disbursement remittance reimbursement commission royalty royalties dividend expense
	salary wage earning bonus claim deposit credit cash back charge fee rent loan sepa ach wire bank account vendor merchant
	seller supplier customer client partner tenant user request daily weekly monthly eur usd gbp prod
	total PayOut payOut PayRun payRun`)

// letterFrequencies has the occurrences of a to z in 1,000 letters of English text.
var letterFrequencies = [26]float64{82, 15, 28, 43, 127, 22, 20, 61, 70, 2, 8, 40, 24, 67, 75, 19, 1, 60, 63, 91, 28, 10, 24, 2, 20, 1}

// codeKinds are the parts of a template besides words and separators. partBits is the cost of the kind and the length.
var codeKinds = []struct {
	alphabet                string
	partBits, characterBits float64
}{{digits, 3, 3.32}, {digits + "abcdef", 4, 4}, {digits + lowerLetters, 8, 5.17}, {digits + upperLetters, 8, 5.17}}

// isBarePrefix reports whether id ends in a separator, and not by chance. PHP, Ruby and the shell format a missing value as nothing,
// which leaves only the prefix. A signature for it loses a debt, so a short ID must also have the letter case of a random token.
func isBarePrefix(id string) bool {
	if strings.TrimRight(id, "-_:/") == id {
		return false
	}
	hasRandomCase := isRandomToken(id) || hasIrregularPart(id) && strings.ContainsFunc(id, unicode.IsDigit)
	return !endsInRandomToken(id) || len(id) < minDecisiveLength && !hasRandomCase
}

// endsInRandomToken looks for a token that starts the text, or follows a separator or a first word of templateWords.
func endsInRandomToken(text string) bool {
	run := text[len(strings.TrimRight(text, tokenAlphabet)):]
	if len(run) > maxTokenLength {
		return false
	}
	costs := computeSuffixCosts(run)
	for i := 0; len(run)-i > maxShortLength; i++ {
		if i > 0 && !isTokenSeparator(run[i-1]) && !slices.Contains(listSpellings()[run[0]], run[:i]) {
			continue
		}
		token, characterBits := run[i:], 6
		if strings.Trim(token, digits+lowerLetters) == "" || strings.Trim(token, digits+upperLetters) == "" {
			characterBits = 5
		}
		if float64(len(token)*characterBits)-costs[i] < computeRequiredSaving(len(token)) {
			return true
		}
	}
	return false
}

// computeRequiredSaving returns the bits that a template of length characters saves at least. Each further bit about halves
// the share of random tokens that pass for templates. A short text cannot save many.
func computeRequiredSaving(length int) float64 {
	return min(4*float64(length-maxShortLength), 11+float64(length))
}

// computeSuffixCosts returns, for each index of run, the fewest bits that describe run[index:] as a template. It takes linear time.
func computeSuffixCosts(run string) []float64 {
	// followingCosts also has the cost of the boundary before each index.
	costs, followingCosts := make([]float64, len(run)+1), make([]float64, len(run)+1)
	// codeCosts has, for each kind, the cost of the suffix if it continues such a code.
	codeCosts := slices.Repeat([]float64{math.Inf(1)}, len(codeKinds))
	lowerRun := strings.ToLower(run)
	for i := len(run) - 1; i >= 0; i-- {
		cost := math.Inf(1)
		if isTokenSeparator(run[i]) {
			cost = separatorBits + followingCosts[i+1]
		}
		for k, kind := range codeKinds {
			if strings.IndexByte(kind.alphabet, run[i]) < 0 {
				codeCosts[k] = math.Inf(1)
				continue
			}
			codeCosts[k] = kind.characterBits + min(codeCosts[k], followingCosts[i+1])
			cost = min(cost, kind.partBits+codeCosts[k])
		}
		spellingBits, consonantCount, wordLength := 0.0, 1, measureWord(run[i:])
		for length := 1; length <= wordLength; length++ {
			var letterBits float64
			letterBits, consonantCount = getLetterCost(lowerRun[i+length-1], consonantCount)
			spellingBits += letterBits
			cost = min(cost, wordBits+spellingBits+float64(max(minWordLength-length, 0))*unusualBits/2+followingCosts[i+length])
		}
		for _, word := range listSpellings()[run[i]] {
			if strings.HasPrefix(run[i:], word) {
				cost = min(cost, wordBits+templateWordBits+followingCosts[i+len(word)])
			}
		}
		if costs[i], followingCosts[i] = cost, cost; i > 0 && !isUsualBoundary(run[i-1], run[i:]) {
			followingCosts[i] += unusualBits
		}
	}
	return costs
}

// listSpellings returns the spellings of templateWords by their first byte.
var listSpellings = sync.OnceValue(func() (spellings *[256][]string) {
	spellings = new([256][]string)
	for _, singular := range templateWords {
		for _, word := range []string{singular, singular + "s"} {
			for _, spelling := range []string{word, strings.ToUpper(word[:1]) + word[1:], strings.ToUpper(word)} {
				spellings[spelling[0]] = append(spellings[spelling[0]], spelling)
			}
		}
	}
	return spellings
})

func isTokenSeparator(character byte) bool { return strings.IndexByte(tokenSeparators, character) >= 0 }

func isUpper(character byte) bool { return 'A' <= character && character <= 'Z' }

// isUsualBoundary is true beside a single separator, and before a capitalized word.
func isUsualBoundary(previous byte, rest string) bool {
	if isTokenSeparator(previous) || isTokenSeparator(rest[0]) {
		return isTokenSeparator(previous) != isTokenSeparator(rest[0])
	}
	return measureWord(rest) >= minWordLength && isUpper(rest[0]) && !isUpper(rest[1])
}

// measureWord returns the length of the longest prefix of text that is in lower case, in upper case or capitalized, up to maxWordLength.
func measureWord(text string) (length int) {
	for ; length < min(len(text), maxWordLength); length++ {
		isUpperWord := length > 1 && isUpper(text[1])
		isLowerLetter := 'a' <= text[length] && text[length] <= 'z' && !isUpperWord
		if !isLowerLetter && (!isUpper(text[length]) || length > 0 && !isUpper(text[length-1])) {
			break
		}
	}
	return length
}

// letterCosts has the bits of each letter after a vowel, after one consonant, and after more.
var letterCosts = func() (costs [3][26]float64) {
	const vowelFrequency = 402
	for consonantCount, vowelProbability := range [...]float64{0.2, 0.55, 0.7} {
		for index, frequency := range letterFrequencies {
			probability := (1 - vowelProbability) * frequency / (1000 - vowelFrequency)
			if strings.IndexByte(vowels, lowerLetters[index]) >= 0 {
				probability = vowelProbability * frequency / vowelFrequency
			}
			costs[consonantCount][index] = -math.Log2(probability)
		}
	}
	return costs
}()

// getLetterCost returns the bits of a letter in lower case that follows consonantCount consonants, and the count after it.
func getLetterCost(letter byte, consonantCount int) (bits float64, nextCount int) {
	if strings.IndexByte(vowels, letter) < 0 {
		nextCount = consonantCount + 1
	}
	return letterCosts[min(consonantCount, len(letterCosts)-1)][letter-'a'], nextCount
}
