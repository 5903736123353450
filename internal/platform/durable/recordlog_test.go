package durable

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"

	"github.com/purlane/custody/test/assert"
)

var testRecords = [][]byte{[]byte("first"), {}, []byte("third"), []byte("fourth"), []byte("fifth")}

func openTestLog(t *testing.T, path string, expected [][]byte) *RecordLog {
	t.Helper()
	log, records, err := OpenRecordLog(path)
	assert.RequireNoError(t, err)
	t.Cleanup(func() { _ = log.Close() })
	if !slices.EqualFunc(records, expected, bytes.Equal) {
		t.Fatalf("records are %q, expected %q", records, expected)
	}
	return log
}

// buildTestLog returns a file with three synced records and two unsynced ones.
func buildTestLog(t *testing.T) (data []byte, syncedLength int) {
	path := filepath.Join(t.TempDir(), "votes", "log")
	log := openTestLog(t, path, nil)
	assert.RequireNoError(t, log.Append(testRecords[:3]...))
	syncedLength = int(log.Size())
	assert.RequireNoError(t, log.Sync())
	assert.RequireNoError(t, log.Append(testRecords[3:]...))
	data, err := os.ReadFile(path)
	assert.RequireNoError(t, err)
	return data, syncedLength
}

func TestRecordLogSeparatesTornTailFromCorruption(t *testing.T) {
	data, syncedLength := buildTestLog(t)
	for offset := range data {
		flipped := bytes.Clone(data)
		flipped[offset] ^= 1 << (offset % 8)
		if offset < syncedLength {
			if _, _, err := parseRecordLog("log", flipped); !errors.Is(err, ErrCorrupt) {
				t.Fatalf("a flipped bit at synced offset %d gave %v, expected ErrCorrupt", offset, err)
			}
			continue
		}
		for _, torn := range [][]byte{flipped, data[:offset], append(data[:offset:offset], make([]byte, 100)...)} {
			records, _, err := parseRecordLog("log", torn)
			if err != nil || len(records) < 3 || !slices.EqualFunc(records, testRecords[:len(records)], bytes.Equal) {
				t.Fatalf("a tail torn at offset %d gave records %q and error %v", offset, records, err)
			}
		}
	}
}

func TestRecordLogContinuesAfterTornTail(t *testing.T) {
	data, _ := buildTestLog(t)
	path := filepath.Join(t.TempDir(), "log")
	assert.RequireNoError(t, os.WriteFile(path, data[:len(data)-1], 0o600))
	log := openTestLog(t, path, testRecords[:4])
	assert.RequireNoError(t, log.Append(testRecords[4]))
	assert.RequireNoError(t, log.Close())
	assert.RequireNoError(t, openTestLog(t, path, testRecords).Close())

	// Open returned the last record as durable, so corruption to it is no longer a torn tail.
	corrupt := bytes.Replace(assert.RequireValue(os.ReadFile(path)), testRecords[4], []byte("fifty"), 1)
	assert.RequireNoError(t, os.WriteFile(path, corrupt, FileMode))
	if _, _, err := OpenRecordLog(path); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("OpenRecordLog returned %v, expected ErrCorrupt", err)
	}
}

func TestRecordCannotImitateSyncMarker(t *testing.T) {
	path := filepath.Join(t.TempDir(), "log")
	log := openTestLog(t, path, nil)
	guessedPrefix := append([]byte{0xff, 0xff, 0xff, 0xff}, make([]byte, 8)...)
	assert.RequireNoError(t, log.Append(appendSyncMarker(nil, log.Size()+4, guessedPrefix, 1<<40)))
	assert.RequireNoError(t, os.Truncate(path, log.Size()-1))
	openTestLog(t, path, nil)
}

func TestRecordLogReplace(t *testing.T) {
	path := filepath.Join(t.TempDir(), "log")
	log := openTestLog(t, path, nil)
	assert.RequireNoError(t, log.Append([]byte("old")))
	assert.RequireNoError(t, log.Replace(testRecords[:2]))
	assert.RequireNoError(t, log.Append(testRecords[2:]...))
	assert.RequireNoError(t, errors.Join(log.Sync(), log.Close()))
	openTestLog(t, path, testRecords)
}

func TestRecordLogStopsAfterFailedSync(t *testing.T) {
	log := openTestLog(t, filepath.Join(t.TempDir(), "log"), nil)
	assert.RequireNoError(t, log.Append(testRecords...))
	reader, writer, err := os.Pipe() // A pipe cannot be synced.
	assert.RequireNoError(t, err)
	defer reader.Close()
	assert.RequireNoError(t, (<-log.syncFiles).Close())
	working := <-log.syncFiles
	log.syncFiles <- writer
	log.syncFiles <- working
	cause := log.Sync()
	for i, err := range []error{cause, log.Sync(), log.Append(testRecords...), log.Replace(nil), log.SyncMarker(), log.Close()} {
		if err == nil {
			t.Errorf("call %d succeeded after a failed fsync", i)
		}
	}
}

func TestRecordLogSyncsDuringAppends(t *testing.T) {
	path := filepath.Join(t.TempDir(), "log")
	log := openTestLog(t, path, nil)
	var syncers sync.WaitGroup
	var expected [][]byte
	for i := range 200 {
		expected = append(expected, fmt.Append(nil, i))
		assert.RequireNoError(t, log.Append(expected[i]))
		syncers.Go(func() {
			if err := log.Sync(); err != nil {
				t.Error(err)
			}
		})
	}
	syncers.Wait()
	openTestLog(t, path, expected)
}

// A change of the digest is a change of the stored format, which needs a new version.
func TestRecordLogFormatIsUnchanged(t *testing.T) {
	data := assert.RequireValue(encodeRecordLog([]byte("\xff\xff\xff\xff12345678"), testRecords))
	if digest, expected := fmt.Sprintf("%.8x", sha256.Sum256(data)), "f984253609810154"; digest != expected {
		t.Errorf("digest is %s, expected %s", digest, expected)
	}
}

func FuzzParseRecordLog(f *testing.F) {
	data, err := encodeRecordLog([]byte("\xff\xff\xff\xff12345678"), testRecords)
	assert.RequireNoError(f, err)
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		records, length, err := parseRecordLog("log", data)
		if err != nil {
			return
		}
		if again, _, err := parseRecordLog("log", data[:length]); err != nil || !slices.EqualFunc(records, again, bytes.Equal) {
			t.Fatalf("the valid prefix has records %q and error %v, expected %q", again, err, records)
		}
	})
}

func TestRecordLogIsWrittenAgainAfterItsFileIsLost(t *testing.T) {
	for name, loseFile := range map[string]func(path string) error{
		"DeletedFile":      os.Remove,
		"DeletedDirectory": func(path string) error { return os.RemoveAll(filepath.Dir(path)) },
		"ReplacedFile":     func(path string) error { return ReplaceFile(path, []byte("another file")) },
	} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "spool", "log")
			log := openTestLog(t, path, nil)
			assert.RequireNoError(t, errors.Join(log.Append(testRecords[:2]...), log.Sync(), loseFile(path)))
			assert.RequireNoError(t, errors.Join(log.Append(testRecords[2:4]...), log.Sync()))
			assert.RequireNoError(t, errors.Join(log.Append(testRecords[4]), log.Sync(), log.Close()))
			openTestLog(t, path, testRecords)
		})
	}
}

type failingReader struct{ err error }

func (r failingReader) ReadAt([]byte, int64) (int, error) { return 0, r.err }

func TestUnreadableRecordLogIsCorrupt(t *testing.T) {
	for cause, isCorrupt := range map[syscall.Errno]bool{syscall.EIO: true, syscall.ENOMEM: false} {
		if _, _, err := readRecordLog("log", failingReader{cause}, make([]byte, 100)); !errors.Is(err, cause) || errors.Is(err, ErrCorrupt) != isCorrupt {
			t.Errorf("a read that fails with %q gives %v, expected ErrCorrupt: %t", cause, err, isCorrupt)
		}
	}
}
