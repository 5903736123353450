package durabletest

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/test/assert"
)

func TestOnlySyncedContentAndNamesSurvive(t *testing.T) {
	disk := NewDisk(t, 0)
	writeFile := func(name string, isSynced bool) {
		file := assert.RequireValue(os.Create(filepath.Join(disk.Directory, name)))
		defer file.Close()
		assert.RequireValue(file.WriteString("first"))
		if isSynced {
			assert.RequireNoError(t, durable.SyncData(file))
		}
		assert.RequireValue(file.WriteString("second"))
	}
	writeFile("synced", true)
	writeFile("unsynced", false)
	writeFile("removed", true)
	assert.RequireNoError(t, durable.SyncDirectory(disk.Directory))
	assert.RequireNoError(t, os.Remove(filepath.Join(disk.Directory, "removed")))
	writeFile("unlisted", true)
	disk.CutPower()
	if err := durable.SyncDirectory(disk.Directory); !errors.Is(err, ErrPowerLost) {
		t.Errorf("a sync without power returned %v, expected ErrPowerLost", err)
	}
	copied := disk.CopySynced()
	disk.Restart(LoseAllWrites)
	for _, directory := range []string{copied, disk.Directory} {
		for name, expected := range map[string]string{"synced": "first", "unsynced": "", "removed": "first"} {
			if content, err := os.ReadFile(filepath.Join(directory, name)); err != nil || string(content) != expected {
				t.Errorf("file %s has content %q and error %v, expected %q", name, content, err, expected)
			}
		}
		if _, err := os.Stat(filepath.Join(directory, "unlisted")); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("a file without a synced name has error %v, expected fs.ErrNotExist", err)
		}
	}
}

func TestRandomLossTearsAndReordersWrites(t *testing.T) {
	var isTruncated, isReordered bool
	for seed := range uint64(20) {
		disk := NewDisk(t, seed)
		path, synced := filepath.Join(disk.Directory, "file"), bytes.Repeat([]byte{1}, 700)
		assert.RequireNoError(t, durable.ReplaceFile(path, synced))
		assert.RequireNoError(t, os.WriteFile(path, bytes.Repeat([]byte{1}, 10_000), durable.FileMode))
		disk.Restart(LoseRandomWrites)
		content := assert.RequireValue(os.ReadFile(path))
		if !bytes.HasPrefix(content, synced) {
			t.Fatalf("seed %d lost synced bytes", seed)
		}
		isTruncated = isTruncated || len(content) > len(synced) && len(content) < 10_000
		isReordered = isReordered || bytes.Contains(content, []byte{0, 1})
	}
	if !isTruncated || !isReordered {
		t.Errorf("truncated: %t, reordered: %t, expected both", isTruncated, isReordered)
	}
}

// runAtEverySync cuts the power during each sync of write in turn. It calls check
// after each restart, with the number of steps that write has reported as durable.
func runAtEverySync(t *testing.T, write func(directory string) (stepCount int), check func(directory string, stepCount int)) {
	for syncCount, isComplete := 0, false; !isComplete; syncCount++ {
		for seed := range uint64(8) {
			disk := NewDisk(t, seed)
			disk.CutPowerAfter(syncCount)
			stepCount := write(disk.Directory)
			isComplete = !disk.IsPowerLost()
			disk.Restart(min(Loss(seed), LoseRandomWrites))
			check(disk.Directory, stepCount)
		}
	}
}

func getStepData(step int) []byte { return bytes.Repeat(fmt.Append(nil, step), 1500) }

func TestReplaceFileIsAtomicAndDurable(t *testing.T) {
	runAtEverySync(t, func(directory string) (stepCount int) {
		if durable.CreateDirectory(filepath.Join(directory, "a/b")) != nil {
			return 0
		}
		for stepCount < 3 && durable.ReplaceFile(filepath.Join(directory, "a/b/file"), getStepData(stepCount+1)) == nil {
			stepCount++
		}
		return stepCount
	}, func(directory string, stepCount int) {
		content, err := os.ReadFile(filepath.Join(directory, "a/b/file"))
		isAbsent := stepCount == 0 && errors.Is(err, fs.ErrNotExist)
		if !isAbsent && !bytes.Equal(content, getStepData(stepCount)) && !bytes.Equal(content, getStepData(stepCount+1)) {
			t.Fatalf("after %d steps the file has %d bytes %.8q and error %v", stepCount, len(content), content, err)
		}
	})
}

func TestRecordLogKeepsSyncedRecords(t *testing.T) {
	expected := [][]byte{getStepData(0), getStepData(1), getStepData(2), getStepData(3)}
	runAtEverySync(t, func(directory string) (stepCount int) {
		log, _, err := durable.OpenRecordLog(filepath.Join(directory, "votes/log"))
		if err != nil {
			return 0
		}
		defer log.Close()
		for stepCount < len(expected) && errors.Join(log.Append(expected[stepCount]), log.Sync()) == nil {
			stepCount++
		}
		return stepCount
	}, func(directory string, stepCount int) {
		log, records, err := durable.OpenRecordLog(filepath.Join(directory, "votes/log"))
		assert.RequireNoError(t, err)
		defer log.Close()
		if len(records) < stepCount || !slices.EqualFunc(records, expected[:len(records)], bytes.Equal) {
			t.Fatalf("the log has %d records, expected a prefix of at least %d", len(records), stepCount)
		}
	})
}

// The first process is killed before it has synced its record or the file's name.
func TestOpenedRecordLogIsDurableAfterOneSyncInSeries(t *testing.T) {
	source := filepath.Join(t.TempDir(), "log")
	log, _, err := durable.OpenRecordLog(source)
	assert.RequireNoError(t, errors.Join(err, log.Append(getStepData(0)), log.Close()))
	disk := NewDisk(t, 0)
	path := filepath.Join(disk.Directory, "log")
	assert.RequireNoError(t, os.WriteFile(path, assert.RequireValue(os.ReadFile(source)), durable.FileMode))
	count := CountSerialSyncs(t, disk.Directory, func(t *testing.T, stopCounting func()) {
		log, _, err := durable.OpenRecordLog(path)
		stopCounting()
		assert.RequireNoError(t, errors.Join(err, log.Close()))
	})
	if count != 1 {
		t.Errorf("OpenRecordLog waited for %d syncs in series, expected 1", count)
	}
	log, records, err := durable.OpenRecordLog(filepath.Join(disk.CopySynced(), "log"))
	assert.RequireNoError(t, err)
	defer log.Close()
	if len(records) != 1 {
		t.Errorf("a power loss leaves %d records, expected the one that was opened", len(records))
	}
	// The marker of that sync makes a damaged record corrupt instead of a torn tail.
	data := assert.RequireValue(os.ReadFile(path))
	data[len(data)/2] ^= 1
	assert.RequireNoError(t, os.WriteFile(path, data, durable.FileMode))
	if _, _, err := durable.OpenRecordLog(path); !errors.Is(err, durable.ErrCorrupt) {
		t.Errorf("the damaged log has error %v, expected ErrCorrupt", err)
	}
}

func TestTableKeepsSyncedRecords(t *testing.T) {
	const segmentSize, first = 1 << 10, 1<<10 - 2
	format := durable.Format{Magic: "TESTTEST", Version: 1}
	runAtEverySync(t, func(directory string) (stepCount int) {
		table := durable.NewTable(filepath.Join(directory, "table"), format, segmentSize)
		defer table.Close()
		for stepCount < 3 && errors.Join(table.Put(first+uint64(stepCount), getStepData(stepCount)), table.Sync()) == nil {
			stepCount++
		}
		return stepCount
	}, func(directory string, stepCount int) {
		for step := range 3 {
			record, err := durable.NewTable(filepath.Join(directory, "table"), format, segmentSize).Read(first + uint64(step))
			isLost := step >= stepCount && errors.Is(err, durable.ErrCorrupt)
			if !isLost && !bytes.Equal(record, getStepData(step)) {
				t.Fatalf("after %d steps, record %d has %d bytes and error %v", stepCount, step, len(record), err)
			}
		}
	})
}

// The second Sync starts during the fsync that covers record 1, and record 2 follows both.
func TestTableSyncWaitsForARunningSyncButNotForLaterRecords(t *testing.T) {
	disk := NewDisk(t, 0)
	table := durable.NewTable(filepath.Join(disk.Directory, "table"), durable.Format{Magic: "TESTTEST", Version: 1}, 16)
	defer table.Close()
	assert.RequireNoError(t, errors.Join(table.Put(0, []byte("zero")), table.Sync(), table.Put(1, []byte("one"))))
	var syncCount atomic.Int64
	secondResult := make(chan error, 1)
	SetSyncHook(t, disk.Directory, func(*os.File) error {
		if syncCount.Add(1) > 1 {
			return nil
		}
		go func() { secondResult <- table.Sync() }()
		waitUntilSyncIsBlocked(t, secondResult)
		return table.Put(2, []byte("two"))
	})
	assert.RequireNoError(t, errors.Join(table.Sync(), <-secondResult))
	if count := syncCount.Load(); count != 1 {
		t.Errorf("two calls of Sync made %d fsyncs, expected 1", count)
	}
	assert.RequireNoError(t, table.Sync())
	if !bytes.Contains(disk.ReadSynced(table.GetSegmentPath(0)), []byte("two")) {
		t.Error("record 2 is not durable after the next Sync")
	}
}

// waitUntilSyncIsBlocked returns once a goroutine waits for a mutex in Table.Sync.
func waitUntilSyncIsBlocked(t *testing.T, result chan error) {
	blocked, stacks := regexp.MustCompile(`\[sync\.Mutex\.Lock\]:\n(.+\n)*.*\(\*Table\)\.Sync\(`), make([]byte, 1<<20)
	for ; !blocked.Match(stacks[:runtime.Stack(stacks, true)]); time.Sleep(time.Millisecond) {
		if len(result) > 0 {
			t.Error("Sync returned during the fsync of its records")
			return
		}
	}
}
