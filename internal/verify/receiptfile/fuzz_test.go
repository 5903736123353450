package receiptfile

import (
	"bytes"
	"strings"
	"testing"
)

func FuzzScanLines(f *testing.F) {
	for _, text := range []string{"\ufeffa\r\n\r\n \t\nb", "\xff\xfea\x00\n\x00b\x00", "\xfe\xff\xd8"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		previousNumber := 0
		err := ScanLines(strings.NewReader(text), func(lineNumber int, line []byte) error {
			if lineNumber <= previousNumber || len(line) == 0 || bytes.ContainsRune(line, '\n') {
				t.Fatalf("got line %d, %q, after line %d", lineNumber, line, previousNumber)
			}
			previousNumber = lineNumber
			return nil
		})
		if err != nil && len(text) < maxLineSize/2 {
			t.Fatalf("input of %d bytes: %v", len(text), err)
		}
	})
}
