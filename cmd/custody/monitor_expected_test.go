package main

import (
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/purlane/custody/internal/payoutfile"
	"github.com/purlane/custody/internal/verify/monitor"
	"github.com/purlane/custody/test/assert"
)

const expectedHeader = "request_id,key_id,amount,currency,beneficiary,reference\n"

func listExpectedIDs(t *testing.T, text string) (requestIDs []string, err error) {
	err = newExpectedReader(payoutfile.ReadOptions{}, nil)(t.Context(), strings.NewReader(text), func(requestID string, _ [sha256.Size]byte, _ monitor.RowDetails) {
		requestIDs = append(requestIDs, requestID)
	})
	return requestIDs, err
}

func TestMonitorReadsPayoutFileWithoutTemporaryDirectory(t *testing.T) {
	const rows = expectedHeader + "own-1,key-0,10.00,EUR,Example Ltd,a\nown-2,key-0,20.00,EUR,Example Ltd,b\n"
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "missing"))
	if requestIDs, err := listExpectedIDs(t, rows); err != nil || !slices.Equal(requestIDs, []string{"own-1", "own-2"}) {
		t.Fatalf("got request IDs %q and error %v, expected own-1 and own-2", requestIDs, err)
	}
	_, err := listExpectedIDs(t, rows+"own-2,key-0,30.00,EUR,Example Ltd,b\n")
	assert.CheckErrorText(t, err, "own-2")
}

func TestMonitorReadsOnlyValidRowsOfInvalidPayoutFile(t *testing.T) {
	const first, last = "first,key-0,10.00,EUR,Example Ltd,\n", "last,key-0,20.00,EUR,Example Ltd,\n"
	const withoutAmount, conflicting = "invalid,key-0,,EUR,Example Ltd,\n", "first,key-0,30.00,EUR,Example Ltd,\n"
	for name, test := range map[string]struct {
		text        string
		expectedIDs []string
	}{
		"invalid rows":   {expectedHeader + first + withoutAmount + conflicting + last, []string{"first", "last"}},
		"unlisted error": {expectedHeader + first + strings.Repeat(withoutAmount, 1000) + conflicting + last, []string{"first", "last"}},
		"invalid column": {strings.Replace(expectedHeader, "\n", ",amount_unit\n", 1) + strings.Replace(first, "\n", ",cents\n", 1), nil},
	} {
		if requestIDs, err := listExpectedIDs(t, test.text); err == nil || !slices.Equal(requestIDs, test.expectedIDs) {
			t.Errorf("%s: got request IDs %q and error %.200v, expected %q and an error", name, requestIDs, err, test.expectedIDs)
		}
	}
}

func TestMonitorReadsJSONLinesWithoutRows(t *testing.T) {
	for _, text := range []string{"", "\ufeff\r\n"} {
		if requestIDs, err := listExpectedIDs(t, text); err != nil || requestIDs != nil {
			t.Errorf("%q: got request IDs %q and error %v, expected neither", text, requestIDs, err)
		}
	}
}

func TestMonitorKeepsNoMessagesOfPayoutFile(t *testing.T) {
	const rowCount, referenceSize = 4000, 8 << 10
	var text strings.Builder
	text.WriteString(expectedHeader)
	for i := range rowCount {
		fmt.Fprintf(&text, "own-%d,key-0,10.00,EUR,Example Ltd,%s\n", i, strings.Repeat("a", referenceSize))
	}
	measureHeap := func() int64 {
		runtime.GC()
		var statistics runtime.MemStats
		runtime.ReadMemStats(&statistics)
		return int64(statistics.HeapAlloc)
	}
	before, visitCount := measureHeap(), 0
	assert.RequireNoError(t, newExpectedReader(payoutfile.ReadOptions{}, nil)(t.Context(), strings.NewReader(text.String()), func(string, [sha256.Size]byte, monitor.RowDetails) {
		if visitCount++; visitCount != 1 {
			return
		}
		if byteCount := measureHeap() - before; byteCount > rowCount*referenceSize/2 {
			t.Errorf("the rows take %d bytes, expected at most half the size of their references", byteCount)
		}
	}))
	runtime.KeepAlive(&text)
	if visitCount != rowCount {
		t.Errorf("visited %d rows, expected %d", visitCount, rowCount)
	}
}
