package durable

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/purlane/custody/test/assert"
)

func inspectLog(t *testing.T, path string) Inspection {
	t.Helper()
	log, _, err := OpenRecordLog(path)
	assert.RequireNoError(t, err)
	assert.RequireNoError(t, log.Close())
	return log.GetInspection()
}

func TestRecordLogRecognizesCopy(t *testing.T) {
	directory := t.TempDir()
	path, otherPath := filepath.Join(directory, "log"), filepath.Join(directory, "other")
	log := openTestLog(t, path, nil)
	assert.RequireNoError(t, errors.Join(log.Append(testRecords...), log.Sync(), log.Close()))
	backup := assert.RequireValue(os.ReadFile(path))
	expectUncertain := func(description, path string, expected bool) {
		t.Helper()
		if actual := inspectLog(t, path).IsUncertain; actual != expected {
			t.Errorf("IsUncertain is %t for %s, expected %t", actual, description, expected)
		}
	}

	assert.RequireNoError(t, errors.Join(os.Rename(path, otherPath), os.Chmod(otherPath, 0o640)))
	expectUncertain("a renamed log with another mode", otherPath, false)
	assert.RequireNoError(t, os.WriteFile(path, backup, FileMode))
	expectUncertain("a copy", path, true)
	expectUncertain("a copy that was opened before", path, true)

	log = openTestLog(t, path, testRecords)
	assert.RequireNoError(t, errors.Join(log.Replace(testRecords), log.Close()))
	expectUncertain("a replaced copy", path, false)
	assert.RequireNoError(t, os.WriteFile(path, backup, FileMode))
	expectUncertain("a backup that was written into the file", path, true)

	// Earlier versions wrote a random prefix.
	assert.RequireNoError(t, os.WriteFile(path, assert.RequireValue(encodeRecordLog([]byte("\xff\xff\xff\xff12345678"), testRecords)), FileMode))
	expectUncertain("a log of an earlier version", path, true)
}

// buildUnmarkedLog returns a file whose last records are synced, without their marker.
func buildUnmarkedLog(t *testing.T, path string) (data []byte, markedLength int) {
	log := openTestLog(t, path, nil)
	assert.RequireNoError(t, log.Append(testRecords...))
	markedLength = int(log.Size())
	assert.RequireNoError(t, errors.Join(log.Sync(), log.Append(bytes.Repeat([]byte("block"), 250), []byte("vote")), log.Close()))
	return assert.RequireValue(os.ReadFile(path)), markedLength
}

func TestFlippedBitInUnmarkedRecordsIsNoTornTail(t *testing.T) {
	data, markedLength := buildUnmarkedLog(t, filepath.Join(t.TempDir(), "log"))
	isCorrupt := func(content []byte) bool {
		_, validLength, err := parseRecordLog("log", content)
		assert.RequireNoError(t, err)
		return isTailCorrupt(content, validLength)
	}
	for offset := markedLength; offset < len(data); offset++ {
		for bit := range 8 {
			flipped := bytes.Clone(data)
			flipped[offset] ^= 1 << bit
			if !isCorrupt(flipped) {
				t.Fatalf("flipping bit %d at offset %d passes for a torn tail", bit, offset)
			}
		}
		if isCorrupt(data[:offset]) {
			t.Fatalf("a file that is cut at offset %d counts as damaged", offset)
		}
	}
	for _, start := range []int{markedLength, markedLength + syncMarkerSize, 512, 1024} {
		torn := bytes.Clone(data)
		clear(torn[start:min(start-start%512+512, len(torn))])
		if isCorrupt(torn) {
			t.Errorf("a sector that is unwritten from offset %d counts as damaged", start)
		}
	}
}

func TestCorruptTailStaysUncertainUntilReplace(t *testing.T) {
	path := filepath.Join(t.TempDir(), "log")
	data, _ := buildUnmarkedLog(t, path)
	assert.RequireNoError(t, os.WriteFile(path, data[:len(data)-1], FileMode))
	if inspection := inspectLog(t, path); inspection != (Inspection{DroppedByteCount: 11}) {
		t.Errorf("a torn tail gives %+v, expected only 11 dropped bytes", inspection)
	}
	assert.RequireNoError(t, os.WriteFile(path, bytes.Replace(data, []byte("vote"), []byte("vota"), 1), FileMode))
	for _, expected := range []Inspection{{DroppedByteCount: 12, IsUncertain: true}, {IsUncertain: true}} {
		if inspection := inspectLog(t, path); inspection != expected {
			t.Errorf("a damaged tail gives %+v, expected %+v", inspection, expected)
		}
	}
}
