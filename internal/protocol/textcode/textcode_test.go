package textcode

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"
)

func TestCodesAreCompleteAndUnchanged(t *testing.T) {
	for current, symbolsByLength := range symbolsByCodeLength {
		codeSpace := 0
		for length, symbols := range symbolsByLength {
			codeSpace += len(symbols) << (maxCodeLength - length)
		}
		if codeSpace != 1<<maxCodeLength {
			t.Errorf("context %d uses %d of %d bit sequences", current, codeSpace, 1<<maxCodeLength)
		}
		for digit := '1'; digit <= '9'; digit++ {
			if codes[current][digit].length != codes[current]['0'].length {
				t.Errorf("digit %c has another length than 0 in context %d", digit, current)
			}
		}
	}
	if digest := fmt.Sprintf("%.8x", sha256.Sum256(fmt.Append(nil, *codes, patterns))); digest != "425c5da581e1404b" {
		t.Errorf("the codes have digest %s; a stored format must not change", digest)
	}
}

func FuzzTextRoundTrip(f *testing.F) {
	for _, text := range []string{"", "Café & SØN 12", "a2027-01-15 2027-01-15", "550e8400-e29b-41d4-a716-446655440000", "0123456789abcdef0", "\x00\x01\x02\x05\xff", "1234567890123456789012345678901234567"} {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		writer := NewWriter(nil)
		writer.WriteText(text)
		writer.WriteBits(5, 3)
		encoded := writer.Flush()
		reader := NewReader(encoded)
		decoded := reader.AppendText(make([]byte, 0, len(text)))
		if !bytes.Equal(decoded, text) || reader.ReadBits(3) != 5 || !reader.IsValid() {
			t.Fatalf("%q decodes as %q", text, decoded)
		}
		reader = NewReader(encoded)
		if length := reader.SkipText(); length != len(text) || reader.ReadBits(3) != 5 {
			t.Fatalf("skipping %q gives the length %d, or ends at another bit", text, length)
		}
		if len(text) > 0 {
			reader = NewReader(encoded)
			reader.AppendText(make([]byte, 0, len(text)-1))
			if reader.IsValid() {
				t.Fatalf("%q fits in %d bytes", text, len(text)-1)
			}
		}
	})
}

// isAccepted reports whether a Reader accepts input, and requires that a Writer then produces it.
func isAccepted(t *testing.T, input []byte) bool {
	reader := NewReader(input)
	text := reader.AppendText(make([]byte, 0, 1000))
	if !reader.ReadEnd() {
		return false
	}
	writer := NewWriter(nil)
	writer.WriteText(text)
	if expected := writer.Flush(); !bytes.Equal(input, expected) {
		t.Fatalf("%x was accepted for %q, expected only %x", input, text, expected)
	}
	return true
}

// The inputs are well-formed sequences of symbols, without regard to the choices of a Writer.
func TestReaderAcceptsOnlyTheWritersChoices(t *testing.T) {
	const symbols, inputCount = "019af- Gx" + symbolEscape + symbolDigits + symbolUUID + symbolHex + symbolDate, 30_000
	random, acceptedCount := rand.New(rand.NewPCG(1, 2)), 0
	for range inputCount {
		writer, current := NewWriter(nil), afterBoundary
		for range random.IntN(6) {
			symbol := symbols[random.IntN(len(symbols))]
			if codes[current][symbol].length == 0 {
				continue
			}
			writer.writeSymbol(current, symbol)
			current = getNextContext(current, symbol)
			bitCount := uint(0)
			switch {
			case symbol == symbolEscape[0]:
				bitCount = 8
			case symbol == symbolDigits[0]:
				digitCount := minDigitRun + random.UintN(1<<digitRunLengthBits)
				writer.WriteBits(uint64(digitCount-minDigitRun), digitRunLengthBits)
				bitCount = digitCount/3*digitGroupBits[3] + digitGroupBits[digitCount%3]
			case symbol < ' ':
				bitCount = 4 * uint(len(patternDigitOffsets[symbol]))
			}
			for range bitCount {
				writer.WriteBits(random.Uint64N(3)/2, 1)
			}
		}
		writer.writeSymbol(current, symbolEnd[0])
		if isAccepted(t, writer.Flush()) {
			acceptedCount++
		}
	}
	if acceptedCount < inputCount/10 || acceptedCount > inputCount*9/10 {
		t.Errorf("%d of %d inputs were accepted, expected many of both verdicts", acceptedCount, inputCount)
	}
}

func FuzzTextIsCanonical(f *testing.F) {
	f.Add([]byte{0x55, 0x01})
	f.Fuzz(func(t *testing.T, input []byte) { isAccepted(t, input) })
}
