package textcode

import (
	"encoding/binary"
	"slices"
)

// peekedBitCount is the least number of valid bits in the result of peekBits.
const peekedBitCount = 57

// Reader reads what a Writer wrote, and accepts nothing else: a text has one encoding,
// and padding bits are zero. After any failure IsValid is false, and the results of all
// reads are meaningless.
type Reader struct {
	data []byte
	// position counts bits. A value beyond the end of data means failure.
	position uint
	// escapeCount is the number of escaped bytes in all texts so far.
	escapeCount int
	// choices is the scratch space of AppendText.
	choices []choice
}

// A choice is a symbol at which a Writer may start a run or a pattern. Whether it is the
// right one depends on the rest of the text.
type choice struct {
	offset  int
	context context
	run     run
}

// NewReader returns a reader of data.
func NewReader(data []byte) *Reader { return &Reader{data: data} }

// IsValid reports whether all reads so far have succeeded.
func (r *Reader) IsValid() bool { return r.position <= 8*uint(len(r.data)) }

// Invalidate makes the reader fail.
func (r *Reader) Invalidate() { r.position = 8*uint(len(r.data)) + 1 }

// GetPosition returns the number of bits before the next read.
func (r *Reader) GetPosition() uint { return r.position }

// SetPosition continues after bitCount bits of the input. It also ends a failure.
func (r *Reader) SetPosition(bitCount uint) { r.position = bitCount }

// CountEscapes returns the number of escaped bytes in all texts so far. Quotes and
// backslashes are always escaped.
func (r *Reader) CountEscapes() int { return r.escapeCount }

// peekBits returns the next bits, with zeros for those beyond the end.
func (r *Reader) peekBits() uint64 {
	if offset := r.position / 8; offset+8 <= uint(len(r.data)) {
		return binary.LittleEndian.Uint64(r.data[offset:]) >> (r.position % 8)
	}
	return r.peekLastBits()
}

func (r *Reader) peekLastBits() uint64 {
	var padded [8]byte
	copy(padded[:], r.data[min(r.position/8, uint(len(r.data))):])
	return binary.LittleEndian.Uint64(padded[:]) >> (r.position % 8)
}

// ReadBits reads a value of up to 32 bits.
func (r *Reader) ReadBits(count uint) uint64 {
	value := r.peekBits() & (1<<(count&63) - 1)
	r.position += count
	return value
}

// ReadBytes skips the padding of the current byte, and returns a slice of the input.
func (r *Reader) ReadBytes(count uint) []byte {
	if r.ReadBits(-r.position%8) != 0 {
		r.Invalidate()
	}
	start := r.position / 8
	r.position += 8 * count
	if !r.IsValid() {
		return nil
	}
	return r.data[start : start+count]
}

// ReadEnd skips the padding of the current byte, and reports whether the input is valid and ends there.
func (r *Reader) ReadEnd() bool {
	r.ReadBytes(0)
	return r.position == 8*uint(len(r.data))
}

// AppendText appends the next text to output. It fails if output would outgrow its
// capacity, by which time it has appended at most one more pattern or run.
func (r *Reader) AppendText(output []byte) []byte {
	limit, current := cap(output), afterBoundary
	r.choices = r.choices[:0]
	for r.IsValid() && len(output) <= limit {
		peeked, usedCount := r.peekBits(), uint(0)
		for usedCount <= peekedBitCount-2*maxCodeLength && len(output)+2 <= cap(output) {
			pair := plainPairs[current&7][peeked%(1<<maxCodeLength)]
			if pair.getCount() == 0 {
				break
			}
			binary.LittleEndian.PutUint16(output[len(output):len(output)+2], pair.getCharacters())
			output = output[:len(output)+pair.getCount()]
			usedCount += pair.getLength()
			peeked >>= pair.getLength()
			current = pair.getNextContext()
		}
		found, offset := decodings[current&7][peeked%(1<<maxCodeLength)], len(output)
		r.position += usedCount + uint(found.length)
		switch {
		case found.symbol >= ' ':
			output = append(output, found.symbol)
			if plainCodes[current&7][found.symbol].length == 0 {
				r.choices = append(r.choices, choice{offset: offset, context: current})
			}
		case found.symbol == symbolEnd[0]:
			if len(output) > limit || !r.hasWritersChoices(output) {
				r.Invalidate()
			}
			return output
		case found.symbol == symbolEscape[0]:
			output = append(output, byte(r.ReadBits(8)))
			r.escapeCount++
			if !needsEscape(current, output[offset]) {
				r.Invalidate()
			}
		default:
			if found.symbol == symbolDigits[0] {
				output = r.appendDigits(output)
			} else {
				output = r.appendPattern(output, found.symbol)
			}
			r.choices = append(r.choices, choice{offset, current, run{found.symbol, uint8(len(output) - offset)}})
		}
		current = found.next
	}
	r.Invalidate()
	return output
}

// hasWritersChoices reports whether a Writer makes the choices of the text that ends output.
func (r *Reader) hasWritersChoices(output []byte) bool {
	for _, made := range r.choices {
		if selectRun(made.context, output[made.offset:]) != made.run {
			return false
		}
	}
	return true
}

// digitGroups holds the three digits of each value below 1000, with the first one lowest.
// It has no digit for a larger value, so hasWritersChoices refuses that.
var digitGroups = func() (groups [1024]uint32) {
	for value := range uint32(1000) {
		groups[value] = 0x303030 + value/100 + value/10%10<<8 + value%10<<16
	}
	return groups
}()

func (r *Reader) appendDigits(output []byte) []byte {
	count := r.ReadBits(digitRunLengthBits) + minDigitRun
	for count >= 3 {
		peeked := r.peekBits()
		for range min(count/3, peekedBitCount/10) {
			output = binary.LittleEndian.AppendUint32(output, digitGroups[peeked%1024])
			output = output[:len(output)-1]
			peeked >>= 10
			r.position += 10
			count -= 3
		}
	}
	value := r.ReadBits(digitGroupBits[count])
	if value >= [...]uint64{1, 10, 100}[count] {
		r.Invalidate()
	}
	return binary.LittleEndian.AppendUint16(output, uint16(digitGroups[value%1024]>>(24-8*count)))[:len(output)+int(count)]
}

func (r *Reader) appendPattern(output []byte, symbol byte) []byte {
	offset := len(output)
	output = append(output, patterns[symbol]...)
	text := output[offset:]
	for digitOffsets := range slices.Chunk(patternDigitOffsets[symbol], 8) {
		value := r.ReadBits(4 * uint(len(digitOffsets)))
		for _, digitOffset := range digitOffsets {
			text[digitOffset] = hexDigits[value%16]
			value >>= 4
		}
	}
	return output
}
