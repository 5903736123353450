package main

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/purlane/custody/test/assert"
)

func TestMonitorReadsPayoutFileWithoutTemporaryDirectory(t *testing.T) {
	const rows = "request_id,key_id,amount,currency,beneficiary,reference\nown-1,key-0,10.00,EUR,Example Ltd,a\nown-2,key-0,20.00,EUR,Example Ltd,b\n"
	directory := t.TempDir()
	command := monitorCommand{Expected: filepath.Join(directory, "payouts.csv")}
	t.Setenv("TMPDIR", filepath.Join(directory, "missing"))
	var requestIDs []string
	readRows := func(text string) error {
		assert.RequireNoError(t, os.WriteFile(command.Expected, []byte(text), 0o600))
		return command.readExpected(t.Context(), func(requestID string, _ []byte) { requestIDs = append(requestIDs, requestID) })
	}
	if err := readRows(rows); err != nil || !slices.Equal(requestIDs, []string{"own-1", "own-2"}) {
		t.Fatalf("got request IDs %q and error %v, expected own-1 and own-2", requestIDs, err)
	}
	assert.CheckErrorText(t, readRows(rows+"own-2,key-0,30.00,EUR,Example Ltd,b\n"), "own-2")
}
