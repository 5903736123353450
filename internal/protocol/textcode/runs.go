package textcode

import (
	"encoding/binary"
	"math/bits"
)

// A run is a pattern or a sequence of digits, which one symbol introduces. The zero value is none.
type run struct{ symbol, length uint8 }

// selectRun returns the run that starts text, among those for which the context has a symbol.
func selectRun(current context, text []byte) run {
	digitCount := countDigits(text)
	// A pattern that is longer than the digits continues with a hyphen or a hexadecimal letter.
	if digitCount < len(text) && (text[digitCount] == '-' || hexValues[text[digitCount]] < 16) {
		for symbol := symbolUUID[0]; symbol <= symbolDate[0]; symbol++ {
			if length := len(patterns[symbol]); digitCount < length && codes[current&7][symbol].length > 0 && matchesPattern(text, symbol) {
				return run{symbol, uint8(length)}
			}
		}
	}
	if digitCount < minDigitRun {
		return run{}
	}
	return run{symbolDigits[0], uint8(digitCount)}
}

// countDigits returns the number of leading decimal digits of text, up to maxDigitRun.
func countDigits(text []byte) (count int) {
	text = text[:min(len(text), maxDigitRun)]
	for ; count+8 <= len(text); count += 8 {
		// A carry can reach only the bytes after the first that is no digit.
		values := binary.LittleEndian.Uint64(text[count:]) ^ 0x3030303030303030
		if others := (values | (values + 0x7676767676767676)) & 0x8080808080808080; others != 0 {
			return count + bits.TrailingZeros64(others)/8
		}
	}
	for count < len(text) && isDigit(text[count]) {
		count++
	}
	return count
}

// hexValues maps a lowercase hexadecimal digit to its value, and other bytes to 16.
var hexValues = func() (values [256]uint8) {
	for character := range values {
		values[character] = 16
	}
	for value, digit := range hexDigits {
		values[digit] = uint8(value)
	}
	return values
}()

// These hold the offsets of each x of a pattern, and of its other characters.
var patternDigitOffsets, patternLiteralOffsets = func() (digits, literals [len(patterns)][]uint8) {
	for symbol, pattern := range patterns {
		for offset, character := range pattern {
			if character == 'x' {
				digits[symbol] = append(digits[symbol], uint8(offset))
			} else {
				literals[symbol] = append(literals[symbol], uint8(offset))
			}
		}
	}
	return digits, literals
}()

func matchesPattern(text []byte, symbol byte) bool {
	pattern := patterns[symbol]
	if len(text) < len(pattern) {
		return false
	}
	for _, offset := range patternLiteralOffsets[symbol] {
		if text[offset] != pattern[offset] {
			return false
		}
	}
	for _, offset := range patternDigitOffsets[symbol] {
		if hexValues[text[offset]] == 16 {
			return false
		}
	}
	return true
}

// TrimUUID returns text without the lowercase UUID that ends it, if one does.
func TrimUUID(text []byte) []byte {
	if start := len(text) - len(patterns[symbolUUID[0]]); start >= 0 && matchesPattern(text[start:], symbolUUID[0]) {
		return text[:start]
	}
	return text
}
