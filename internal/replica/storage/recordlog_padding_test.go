package storage

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/purlane/custody/test/assert"
)

func TestSmallRecordsRarelyExtendTheRecordLogFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "log")
	log := openTestLog(t, path, nil)
	var records [][]byte
	fileSizes := make(map[int64]bool)
	for index := range 150 {
		records = append(records, bytes.Repeat([]byte{byte(index)}, 1000))
		assert.RequireNoError(t, log.Append(records[index]))
		info, err := os.Stat(path)
		assert.RequireNoError(t, err)
		fileSizes[info.Size()] = true
	}
	if len(fileSizes) != 3 {
		t.Fatalf("the file had %d sizes, expected 3", len(fileSizes))
	}
	assert.RequireNoError(t, errors.Join(log.Sync(), log.Close()))
	openTestLog(t, path, records)
}
