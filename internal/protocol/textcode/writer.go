// Package textcode packs short texts, such as names, accounts and references, with
// fixed prefix codes. The size of a text depends on that text alone, so it cannot
// reveal whether two texts have anything in common.
package textcode

import "encoding/binary"

const (
	minDigitRun        = 3
	digitRunLengthBits = 5
	maxDigitRun        = minDigitRun + 1<<digitRunLengthBits - 1
	hexDigits          = "0123456789abcdef"
)

// digitGroupBits is the size of a group of up to three digits, by their number.
var digitGroupBits = [4]uint{0, 4, 7, 10}

// Writer appends bits to a byte slice, and fills each byte from its lowest bit.
type Writer struct {
	data []byte
	// pending holds the last pendingCount bits, which are fewer than 32.
	pending      uint64
	pendingCount uint
}

// NewWriter returns a writer that appends to data.
func NewWriter(data []byte) *Writer { return &Writer{data: data} }

// WriteBits appends value, which must be below 2^count. count is at most 32.
func (w *Writer) WriteBits(value uint64, count uint) {
	w.pending |= value << (w.pendingCount & 63)
	w.pendingCount += count
	if w.pendingCount >= 32 {
		w.data = binary.LittleEndian.AppendUint32(w.data, uint32(w.pending))
		w.pending >>= 32
		w.pendingCount -= 32
	}
}

// WriteBytes fills the current byte with zeros, and appends data.
func (w *Writer) WriteBytes(data []byte) { w.data = append(w.Flush(), data...) }

// Flush fills the current byte with zeros, and returns everything written.
func (w *Writer) Flush() []byte {
	for range (w.pendingCount + 7) / 8 {
		w.data = append(w.data, byte(w.pending))
		w.pending >>= 8
	}
	w.pendingCount = 0
	return w.data
}

// WriteText appends any bytes in a form that Reader.AppendText can delimit.
func (w *Writer) WriteText(text []byte) {
	current := afterBoundary
	for {
		text, current = w.writeLiterals(text, current)
		if len(text) == 0 {
			w.writeSymbol(current, symbolEnd[0])
			return
		}
		literal := codes[current&7][text[0]]
		if literal.length == 0 || text[0] < ' ' {
			w.writeSymbol(current, symbolEscape[0])
			literal = code{uint16(text[0]), 8, afterEscape}
		} else if length := w.writeRun(current, text); length > 0 {
			text, current = text[length:], afterDigit
			continue
		}
		w.WriteBits(uint64(literal.bits), uint(literal.length))
		text, current = text[1:], literal.next
	}
}

// writeLiterals writes the leading characters that have a code and cannot start a run.
// It is the inner loop, and keeps the pending bits in registers.
func (w *Writer) writeLiterals(text []byte, current context) (rest []byte, next context) {
	pending, pendingCount, offset := w.pending, w.pendingCount, 0
	for ; offset < len(text); offset++ {
		literal := plainCodes[current&7][text[offset]]
		if literal.length == 0 {
			break
		}
		pending |= uint64(literal.bits) << (pendingCount & 63)
		pendingCount += uint(literal.length)
		if pendingCount >= 32 {
			w.data = binary.LittleEndian.AppendUint32(w.data, uint32(pending))
			pending >>= 32
			pendingCount -= 32
		}
		current = literal.next
	}
	w.pending, w.pendingCount = pending, pendingCount
	return text[offset:], current
}

// plainCodes is codes without the bytes that may start a run or a pattern: a digit,
// and a hexadecimal letter that follows no letter.
var plainCodes = func() *[8][256]code {
	plain := *codes
	for current := range contextCount {
		clear(plain[current][:' '])
		for _, digit := range []byte(hexDigits) {
			if isDigit(digit) || current == afterBoundary || current == afterDigit {
				plain[current][digit] = code{}
			}
		}
	}
	return &plain
}()

func (w *Writer) writeSymbol(current context, symbol byte) {
	found := codes[current&7][symbol]
	w.WriteBits(uint64(found.bits), uint(found.length))
}

// writeRun writes the pattern or the run of digits that starts text, and returns its
// length. It returns 0 if there is none for which the context has a symbol.
func (w *Writer) writeRun(current context, text []byte) int {
	digitCount := 0
	for digitCount < min(len(text), maxDigitRun) && isDigit(text[digitCount]) {
		digitCount++
	}
	for symbol := symbolUUID[0]; symbol <= symbolDate[0]; symbol++ {
		pattern := patterns[symbol]
		if digitCount < len(pattern) && codes[current&7][symbol].length > 0 && matchesPattern(text, pattern) {
			w.writeSymbol(current, symbol)
			w.writePattern(text, pattern)
			return len(pattern)
		}
	}
	if digitCount < minDigitRun {
		return 0
	}
	w.writeSymbol(current, symbolDigits[0])
	w.writeDigits(text[:digitCount])
	return digitCount
}

func (w *Writer) writePattern(text []byte, pattern string) {
	value, bitCount := uint64(0), uint(0)
	for i := range len(pattern) {
		if pattern[i] != 'x' {
			continue
		}
		value |= uint64(hexValues[text[i]]) << (bitCount & 63)
		bitCount += 4
		if bitCount == 32 {
			w.WriteBits(value, bitCount)
			value, bitCount = 0, 0
		}
	}
	w.WriteBits(value, bitCount)
}

func (w *Writer) writeDigits(digits []byte) {
	w.WriteBits(uint64(len(digits)-minDigitRun), digitRunLengthBits)
	for ; len(digits) >= 3; digits = digits[3:] {
		w.WriteBits(uint64(digits[0]-'0')*100+uint64(digits[1]-'0')*10+uint64(digits[2]-'0'), digitGroupBits[3])
	}
	value := uint64(0)
	for _, digit := range digits {
		value = value*10 + uint64(digit-'0')
	}
	w.WriteBits(value, digitGroupBits[len(digits)])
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

func matchesPattern(text []byte, pattern string) bool {
	if len(text) < len(pattern) {
		return false
	}
	for i := range len(pattern) {
		if pattern[i] == 'x' {
			if hexValues[text[i]] == 16 {
				return false
			}
		} else if pattern[i] != text[i] {
			return false
		}
	}
	return true
}

// TrimUUID returns text without the lowercase UUID that ends it, if one does.
func TrimUUID(text []byte) []byte {
	pattern := patterns[symbolUUID[0]]
	if start := len(text) - len(pattern); start >= 0 && matchesPattern(text[start:], pattern) {
		return text[:start]
	}
	return text
}
