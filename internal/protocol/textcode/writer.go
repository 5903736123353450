// Package textcode packs short texts, such as names, accounts and references, with
// fixed prefix codes. The size of a text depends on that text alone, so it cannot
// reveal whether two texts have anything in common.
package textcode

import (
	"encoding/binary"
	"slices"
)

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
		if needsEscape(current, text[0]) {
			w.writeSymbol(current, symbolEscape[0])
			literal = code{uint16(text[0]), 8, afterEscape}
		} else if selected := selectRun(current, text); selected.length > 0 {
			w.writeRun(current, selected.symbol, text[:selected.length])
			text, current = text[selected.length:], afterDigit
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

func (w *Writer) writeSymbol(current context, symbol byte) {
	found := codes[current&7][symbol]
	w.WriteBits(uint64(found.bits), uint(found.length))
}

// writeRun writes text, which is a result of selectRun.
func (w *Writer) writeRun(current context, symbol byte, text []byte) {
	w.writeSymbol(current, symbol)
	if symbol == symbolDigits[0] {
		w.writeDigits(text)
		return
	}
	for digitOffsets := range slices.Chunk(patternDigitOffsets[symbol], 8) {
		value := uint64(0)
		for i, digitOffset := range digitOffsets {
			value |= uint64(hexValues[text[digitOffset]]) << (4 * i & 63)
		}
		w.WriteBits(value, 4*uint(len(digitOffsets)))
	}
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
