package textcode

import "encoding/binary"

// peekedBitCount is the least number of valid bits in the result of peekBits.
const peekedBitCount = 57

// Reader reads what a Writer wrote. After any failure IsValid is false, and the
// results of all reads are meaningless. It accepts some inputs that no Writer
// produces: a caller that needs a canonical input encodes the result again.
type Reader struct {
	data []byte
	// position counts bits. A value beyond the end of data means failure.
	position uint
}

// NewReader returns a reader of data.
func NewReader(data []byte) *Reader { return &Reader{data: data} }

// IsValid reports whether all reads so far have succeeded.
func (r *Reader) IsValid() bool { return r.position <= 8*uint(len(r.data)) }

// Invalidate makes the reader fail.
func (r *Reader) Invalidate() { r.position = 8*uint(len(r.data)) + 1 }

// peekBits returns the next bits, with zeros for those beyond the end.
func (r *Reader) peekBits() uint64 {
	rest := r.data[min(r.position/8, uint(len(r.data))):]
	if len(rest) < 8 {
		var padded [8]byte
		copy(padded[:], rest)
		rest = padded[:]
	}
	return binary.LittleEndian.Uint64(rest) >> (r.position % 8)
}

// ReadBits reads a value of up to 32 bits.
func (r *Reader) ReadBits(count uint) uint64 {
	value := r.peekBits() & (1<<(count&63) - 1)
	r.position += count
	return value
}

// ReadBytes skips the rest of the current byte, and returns a slice of the input.
func (r *Reader) ReadBytes(count uint) []byte {
	start := (r.position + 7) / 8
	r.position = 8 * (start + count)
	if !r.IsValid() {
		return nil
	}
	return r.data[start : start+count]
}

// AppendText appends the next text to output. It fails if output would outgrow its
// capacity, by which time it has appended at most one more pattern or run.
func (r *Reader) AppendText(output []byte) []byte {
	limit := cap(output)
	current := afterBoundary
	for r.IsValid() && len(output) <= limit {
		peeked, usedCount := r.peekBits(), uint(0)
		found := decodings[current&7][peeked%(1<<maxCodeLength)]
		for found.isLiteral && usedCount+uint(found.length)+maxCodeLength <= peekedBitCount {
			output = append(output, found.symbol)
			usedCount += uint(found.length)
			peeked >>= found.length & 63
			found = decodings[found.next&7][peeked%(1<<maxCodeLength)]
		}
		r.position += usedCount + uint(found.length)
		current = found.next
		switch {
		case found.isLiteral:
			output = append(output, found.symbol)
		case found.symbol == symbolEnd[0]:
			if len(output) > limit {
				r.Invalidate()
			}
			return output
		case found.symbol == symbolEscape[0]:
			output = append(output, byte(r.ReadBits(8)))
		case found.symbol == symbolDigits[0]:
			output = r.appendDigits(output)
		default:
			output = r.appendPattern(output, patterns[found.symbol])
		}
	}
	r.Invalidate()
	return output
}

func (r *Reader) appendDigits(output []byte) []byte {
	count := r.ReadBits(digitRunLengthBits) + minDigitRun
	for ; count >= 3; count -= 3 {
		value := r.ReadBits(digitGroupBits[3])
		output = append(output, '0'+byte(value/100), '0'+byte(value/10%10), '0'+byte(value%10))
	}
	value := r.ReadBits(digitGroupBits[count])
	if count == 2 {
		output = append(output, '0'+byte(value/10))
	}
	if count > 0 {
		output = append(output, '0'+byte(value%10))
	}
	return output
}

func (r *Reader) appendPattern(output []byte, pattern string) []byte {
	output = append(output, pattern...)
	text := output[len(output)-len(pattern):]
	var peeked uint64
	peekedCount := 0
	for i, character := range text {
		if character != 'x' {
			continue
		}
		if peekedCount < 4 {
			peeked, peekedCount = r.peekBits(), peekedBitCount
		}
		text[i] = hexDigits[peeked%16]
		peeked >>= 4
		peekedCount -= 4
		r.position += 4
	}
	return output
}
