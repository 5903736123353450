package receipt

import (
	"bytes"
	"strings"
)

// hasPayoutType reports whether a JSON parser, however lenient, could find a
// member "type" in message whose value starts with payoutTypePrefix. It accepts
// any depth and letter case, escapes, UTF-16 and UTF-32, comments, single quotes
// and surrounding text. Its time is linear in len(message).
func hasPayoutType(message []byte) bool {
	if len(message) > 4 && bytes.HasSuffix(message[:len(message)-len(`v1"}`)], []byte(`"type":"`+payoutTypePrefix)) {
		return true
	}
	for rest, found := findLenient(message, "type"); found; rest, found = findLenient(rest, "type") {
		hasQuote := false
		for ; len(rest) > 0 && (!isVisible(int(rest[0])) || strings.IndexByte(`"':=>`, rest[0]) >= 0); rest = rest[1:] {
			hasQuote = hasQuote || rest[0] == '"' || rest[0] == '\''
		}
		// A comment, or a name that a C parser ends at an escaped NUL, may hide any
		// text between the name and the value.
		if len(rest) > 0 && strings.IndexByte(`/#\`, rest[0]) >= 0 && !bytes.HasPrefix(rest, []byte(`\"`)) {
			_, found := findLenient(rest, payoutTypePrefix)
			return found
		}
		if _, found := cutLenient(rest, payoutTypePrefix); found && hasQuote {
			return true
		}
	}
	return false
}

// findLenient returns the input after the first match of cutLenient.
func findLenient(input []byte, expected string) (rest []byte, found bool) {
	for offset, character := range input {
		if character|0x20 == expected[0] || character == '\\' {
			if rest, found := cutLenient(input[offset:], expected); found {
				return rest, true
			}
		}
	}
	return nil, false
}

// cutLenient removes the lower-case prefix expected from input. It decodes
// escapes, and ignores letter case and all bytes that are not visible ASCII.
func cutLenient(input []byte, expected string) (rest []byte, found bool) {
	readVisible := func() int {
		for len(input) > 0 {
			character := int(input[0])
			input = input[1:]
			if isVisible(character) {
				return foldCase(character)
			}
		}
		return 0
	}
	for i := range len(expected) {
		character := readVisible()
		if character == '\\' {
			character = readVisible()
			if character == 'u' || character == 'x' {
				digitCount := 4
				if character == 'x' {
					digitCount = 2
				}
				character = 0
				for range digitCount {
					character = character<<4 | strings.IndexByte("0123456789abcdef", byte(readVisible()))
				}
			}
		}
		if foldCase(character) != int(expected[i]) {
			return nil, false
		}
	}
	return input, true
}

func isVisible(character int) bool { return '!' <= character && character <= '~' }

func foldCase(character int) int {
	if 'A' <= character && character <= 'Z' {
		return character + 'a' - 'A'
	}
	return character
}
