package receiptfile

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/purlane/custody/internal/verify/logclient/logtest"
)

func TestVerifyFile(t *testing.T) {
	cluster := logtest.NewCluster(t)
	valid := string(cluster.NewLog().ExtendTo(100, "a").Publish().CreateReceipt(99).AppendJSON(nil))
	forged := strings.Replace(valid, "a-99", "a-98", 1)
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(valid + "\r\n")
	if err != nil {
		t.Fatal(err)
	}
	manyLines := strings.Repeat(valid+"\n", 999)
	for name, test := range map[string]struct {
		content       string
		validCount    int
		failedLines   []int
		expectedError string
	}{
		"byte-order mark, CRLF, blank lines": {"\ufeff" + valid + "\r\n\r\n \t\n" + valid, 2, nil, ""},
		"UTF-16":                             {utf16, 1, nil, ""},
		"empty":                              {"\ufeff\n\n", 0, nil, "no receipt"},
		"truncated":                          {valid + "\n\n" + valid[:200], 1, []int{3}, "1 of 2 receipts are invalid"},
		"failures in many batches":           {forged + "\n" + manyLines + "null\n" + manyLines + forged, 1998, []int{1, 1001, 2001}, "3 of 2001"},
		"oversized line":                     {valid + "\n" + strings.Repeat("x", maxLineSize+1), 1, nil, "line 2 exceeds"},
	} {
		path := filepath.Join(t.TempDir(), "receipts.jsonl")
		if err := os.WriteFile(path, []byte(test.content), 0o600); err != nil {
			t.Fatal(err)
		}
		var failures strings.Builder
		counts, err := VerifyFile(t.Context(), cluster.Policy, path, Options{Failures: &failures})
		validCount := counts.ReceiptCount
		if validCount != test.validCount || (err == nil) != (test.expectedError == "") || !strings.Contains(fmt.Sprint(err), test.expectedError) {
			t.Errorf("%s: got %d valid receipts and error %v, expected %d and %q", name, validCount, err, test.validCount, test.expectedError)
		}
		lines := strings.Split(failures.String(), "\n")
		if len(lines)-1 != len(test.failedLines) {
			t.Fatalf("%s: got failures %q, expected lines %v", name, lines, test.failedLines)
		}
		for i, number := range test.failedLines {
			if !strings.HasPrefix(lines[i], fmt.Sprintf("%s: line %d: ", path, number)) {
				t.Errorf("%s: got failure %q, expected line %d", name, lines[i], number)
			}
		}
	}
}
