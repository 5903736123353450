// Package lint holds the word lists and patterns with which the reader of payout files recognizes
// a value, a title or a column that is probably not what its author meant. The gateway shares ListObjections.
//
// No such list is complete, so none decides how a file is read, and none changes a value. A match
// only refuses, and the user can override it with --accept-value. The lists are frozen: a new
// kind of file gets a profile, not a new word.
package lint

import (
	"regexp"
	"strings"
	"sync"
	"unicode"
)

// lazySyntax returns a regular expression that is compiled at its first use. Compiling
// all of them would delay the start of every server and command by some milliseconds.
type lazySyntax func() *regexp.Regexp

func compileLazily(pattern string) lazySyntax {
	return sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(pattern) })
}

func splitParts(text string) []string {
	return strings.FieldsFunc(text, func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) })
}

// splitWords returns the words of text in lower case, separated by one space.
func splitWords(text string) string { return strings.Join(splitParts(strings.ToLower(text)), " ") }

// FoldName removes letter case, word separators and symbols, as in "Request ID".
func FoldName(name string) string { return strings.Join(splitParts(strings.ToLower(name)), "") }
