package textcode

// These extend the contexts to the states of SkipText.
const (
	beforeRunLength = contextCount
	afterEnd        = contextCount + 1
)

// A skipStep covers the symbols whose codes are within maxCodeLength bits, with the bits that follow the last of them.
type skipStep struct {
	next      context
	bitCount  uint8
	byteCount uint16
}

// measureSymbol returns the step of the first symbol in peeked, or of the length of a run, and the number of bits that determine it.
func measureSymbol(current context, peeked int) (step skipStep, codeLength uint8) {
	if current == beforeRunLength {
		count := uint(peeked%(1<<digitRunLengthBits) + minDigitRun)
		return skipStep{afterDigit, uint8(digitRunLengthBits + count/3*digitGroupBits[3] + digitGroupBits[count%3]), uint16(count)}, digitRunLengthBits
	}
	found := decodings[current][peeked]
	step = skipStep{found.next, found.length, 1}
	switch {
	case found.symbol >= ' ':
	case found.symbol == symbolEnd[0]:
		step.next, step.byteCount = afterEnd, 0
	case found.symbol == symbolEscape[0]:
		step.bitCount += 8
	case found.symbol == symbolDigits[0]:
		step.next, step.byteCount = beforeRunLength, 0
	default:
		step.bitCount += uint8(4 * len(patternDigitOffsets[found.symbol]))
		step.byteCount = uint16(len(patterns[found.symbol]))
	}
	return step, found.length
}

var skipSteps = func() *[8][1 << maxCodeLength]skipStep {
	steps := new([8][1 << maxCodeLength]skipStep)
	for first := range afterEnd {
		for peeked := range steps[first] {
			sum := skipStep{next: first}
			for sum.next != afterEnd && sum.bitCount < maxCodeLength {
				step, codeLength := measureSymbol(sum.next, peeked>>sum.bitCount)
				if sum.bitCount+codeLength > maxCodeLength {
					break
				}
				sum = skipStep{step.next, sum.bitCount + step.bitCount, sum.byteCount + step.byteCount}
			}
			steps[first][peeked] = sum
		}
	}
	return steps
}()

// SkipText returns the length of the next text. It is for input that AppendText has accepted before.
func (r *Reader) SkipText() (length int) {
	for current := afterBoundary; current != afterEnd && r.IsValid(); {
		peeked, usedCount := r.peekBits(), uint(0)
		for current != afterEnd && usedCount <= peekedBitCount-maxCodeLength {
			step := &skipSteps[current&7][peeked%(1<<maxCodeLength)]
			current, usedCount, length = step.next, usedCount+uint(step.bitCount), length+int(step.byteCount)
			peeked >>= step.bitCount & 63
		}
		r.position += usedCount
	}
	return length
}
