package main

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/purlane/custody/test/assert"
)

const expectedHeader = "request_id,key_id,amount,currency,beneficiary,reference\n"

func listExpectedIDs(t *testing.T, text string) (requestIDs []string, err error) {
	err = new(monitorCommand).readExpected(t.Context(), strings.NewReader(text), func(requestID string, _ []byte) { requestIDs = append(requestIDs, requestID) })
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
		"unlisted error": {expectedHeader + first + strings.Repeat(withoutAmount, 1000) + conflicting, []string{"first"}},
		"invalid column": {strings.Replace(expectedHeader, "\n", ",amount_unit\n", 1) + strings.Replace(first, "\n", ",cents\n", 1), nil},
	} {
		if requestIDs, err := listExpectedIDs(t, test.text); err == nil || !slices.Equal(requestIDs, test.expectedIDs) {
			t.Errorf("%s: got request IDs %q and error %v, expected %q and an error", name, requestIDs, err, test.expectedIDs)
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
