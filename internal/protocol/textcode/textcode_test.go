package textcode

import (
	"bytes"
	"crypto/sha256"
	"fmt"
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
		if len(text) > 0 {
			reader = NewReader(encoded)
			reader.AppendText(make([]byte, 0, len(text)-1))
			if reader.IsValid() {
				t.Fatalf("%q fits in %d bytes", text, len(text)-1)
			}
		}
	})
}
