package receipt

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"time"
	"unicode/utf8"
)

var errStartsWithWhiteSpace = errors.New("starts with white space")

// countPlainASCII returns the length of a prefix of input that has only printable ASCII other
// than quotes and backslashes. That is the longest one, unless it reaches the last 7 bytes.
func countPlainASCII(input []byte) (count int) {
	for ; count+8 <= len(input); count += 8 {
		word := binary.LittleEndian.Uint64(input[count:])
		// The addition marks DEL. A carry can mark only bytes after a marked one.
		if marks := markEscapedBytes(word) | (word|(word+lowBits))&highBits; marks != 0 {
			return count + bits.TrailingZeros64(marks)/8
		}
	}
	return count
}

// cutCanonicalText returns the escaped content of a JSON string whose opening
// quote precedes input, and the input after its closing quote.
func cutCanonicalText(input []byte) (text, rest []byte, err error) {
	var character rune
	offset := countPlainASCII(input)
	if offset > 0 {
		if input[0] == ' ' {
			return nil, nil, errStartsWithWhiteSpace
		}
		character = rune(input[offset-1])
		if offset < len(input) && input[offset] == '"' && character != ' ' {
			return input[:offset], input[offset+1:], nil
		}
	}
	for size := 0; offset < len(input); offset += size {
		next := input[offset]
		if next == '"' {
			if isWhiteSpace(character) {
				return nil, nil, errors.New("ends with white space")
			}
			return input[:offset], input[offset+1:], nil
		}
		character, size = rune(next), 1
		switch {
		case next == '\\':
			character, size = decodeCanonicalEscape(input[offset:]), 2
			if character == 0 {
				return nil, nil, errors.New(`has an escape other than \", \\, \n and \t`)
			}
		case next < ' ' || next > '~':
			character, size = utf8.DecodeRune(input[offset:])
			if character == utf8.RuneError {
				return nil, nil, errors.New("has invalid UTF-8 or U+FFFD")
			} else if character < 0xa0 {
				return nil, nil, fmt.Errorf("has the control character %U", character)
			}
		}
		if offset == 0 && isWhiteSpace(character) {
			return nil, nil, errStartsWithWhiteSpace
		}
	}
	return nil, nil, errors.New("has no closing quote")
}

// decodeCanonicalEscape returns 0 unless input starts with a permitted escape.
func decodeCanonicalEscape(input []byte) rune {
	switch string(input[:min(2, len(input))]) {
	case `\"`, `\\`:
		return rune(input[1])
	case `\n`:
		return '\n'
	case `\t`:
		return '\t'
	}
	return 0
}

// isWhiteSpace is Unicode's White_Space property for the permitted characters.
func isWhiteSpace(character rune) bool {
	switch character {
	case '\t', '\n', ' ', 0xa0, 0x1680, 0x2028, 0x2029, 0x202f, 0x205f, 0x3000:
		return true
	}
	return 0x2000 <= character && character <= 0x200a
}

// isRequestID requires escaped to be a result of cutCanonicalText.
func isRequestID(escaped []byte) bool {
	size := 0
	for offset := 0; offset < len(escaped); offset++ {
		character := rune(escaped[offset])
		if character == '\\' {
			character = decodeCanonicalEscape(escaped[offset:])
			offset++
		}
		if character < ' ' || character > '~' {
			return false
		}
		size++
	}
	return size <= maxRequestIDSize
}

func isCalendarDate(text []byte) bool {
	if len(text) != len(time.DateOnly) || text[4] != '-' || text[7] != '-' {
		return false
	}
	digits := 0
	for _, offset := range [...]int{0, 1, 2, 3, 5, 6, 8, 9} {
		if !isDigit(text[offset]) {
			return false
		}
		digits = digits*10 + int(text[offset]-'0')
	}
	year, month, day := time.Date(digits/10000, time.Month(digits/100%100), digits%100, 0, 0, 0, 0, time.UTC).Date()
	return year*10000+int(month)*100+day == digits
}

const blindingIDSize = 8

func isBlindingID(text []byte) bool {
	for _, character := range text {
		if !isDigit(character) && (character < 'a' || character > 'f') {
			return false
		}
	}
	return len(text) == blindingIDSize
}

func isEncodedHash(text []byte) bool {
	var buffer [33]byte
	if len(text) != strictBase64.EncodedLen(32) {
		return false
	}
	size, err := strictBase64.Decode(buffer[:], text)
	return err == nil && size == 32
}

const minIBANSize, maxIBANSize = 15, 34

// compactIBAN returns account in upper case and without spaces, hyphens and
// points, if it then has the form of an IBAN, and otherwise nil.
func compactIBAN(buffer *[maxIBANSize]byte, account []byte) []byte {
	iban := buffer[:0]
	for _, character := range account {
		if 'a' <= character && character <= 'z' {
			character -= 'a' - 'A'
		}
		isCheckDigit := len(iban) == 2 || len(iban) == 3
		switch {
		case character == ' ' || character == '-' || character == '.':
		case len(iban) < maxIBANSize && (isUpper(character) && !isCheckDigit || isDigit(character) && len(iban) >= 2):
			iban = append(iban, character)
		default:
			return nil
		}
	}
	if len(iban) < minIBANSize {
		return nil
	}
	return iban
}

// NormalizeIBAN returns account as a payout must have it, if it has the form of
// an IBAN: two letters, two digits and 11 to 30 letters or digits. It does not
// verify the check digits.
func NormalizeIBAN(account string) (iban string, isIBAN bool) {
	iban = string(compactIBAN(new([maxIBANSize]byte), []byte(account)))
	return iban, iban != ""
}

// CheckAccount returns an error if account has the form of an IBAN, but is not
// normalized or has wrong check digits (ISO 13616).
func CheckAccount(account string) error { return checkAccount([]byte(account)) }

func checkAccount(account []byte) error {
	iban := compactIBAN(new([maxIBANSize]byte), account)
	if iban == nil {
		return nil
	}
	if string(iban) != string(account) {
		return fmt.Errorf("account is %.64q, expected the IBAN as %q", string(account), string(iban))
	}
	remainder := uint64(0)
	for _, part := range [...][]byte{iban[4:], iban[:4]} {
		for _, character := range part {
			if isDigit(character) {
				remainder = remainder*10 + uint64(character-'0')
			} else {
				remainder = remainder*100 + uint64(character-'A') + 10
			}
			if remainder >= 1<<56 { // The next step could overflow.
				remainder %= 97
			}
		}
	}
	if checkDigits := string(iban[2:4]); remainder%97 != 1 || checkDigits < "02" || checkDigits > "98" {
		return fmt.Errorf("account %q is an IBAN with wrong check digits", string(iban))
	}
	return nil
}
