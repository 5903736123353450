package durable

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"testing"

	"github.com/purlane/custody/test/assert"
)

const segmentSize = 1 << 10

func newTestTable(t *testing.T) *Table {
	table := NewTable(t.TempDir(), Format{Magic: "TESTTEST", Version: 1}, segmentSize)
	t.Cleanup(func() { _ = table.Close() })
	return table
}

func TestConcurrentWritesInAnyOrder(t *testing.T) {
	table := newTestTable(t)
	formatRecord := func(number uint64) []byte { return fmt.Appendf(nil, "record %d", number) }
	var writers sync.WaitGroup
	for seed := range uint64(4) {
		writers.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for round := range 100 {
				first := (1+random.Uint64N(5))*segmentSize - random.Uint64N(20)
				err := table.Put(first, formatRecord(first), formatRecord(first+1), formatRecord(first+2))
				if round%20 == 0 {
					err = errors.Join(err, table.Sync())
				}
				if actual, readErr := table.Read(first + 2); errors.Join(err, readErr) != nil || !bytes.Equal(actual, formatRecord(first+2)) {
					t.Errorf("record %d is %q with error %v", first+2, actual, errors.Join(err, readErr))
				}
			}
		})
	}
	writers.Wait()
	assert.RequireNoError(t, errors.Join(table.Sync(), table.Sync()))
	if len(table.writers) != 1 {
		t.Errorf("%d idle segments are open, expected 1", len(table.writers))
	}
}

func TestMisplacedDataIsCorrupt(t *testing.T) {
	table := newTestTable(t)
	assert.RequireNoError(t, table.Put(0, []byte("zero"), []byte("one")))
	data := assert.RequireValue(os.ReadFile(table.GetSegmentPath(0)))
	copy(data[table.getLayout(0).getSlotOffset(1):], data[table.getLayout(0).getSlotOffset(0):table.getLayout(0).getSlotOffset(1)])
	for segment := range uint64(2) {
		assert.RequireNoError(t, os.WriteFile(table.GetSegmentPath(segment), data, FileMode))
	}
	for _, number := range []uint64{1, 2, segmentSize, 2 * segmentSize} {
		if record, err := table.Read(number); !errors.Is(err, ErrCorrupt) {
			t.Errorf("record %d is %q with error %v, expected ErrCorrupt", number, record, err)
		}
	}
}

func TestRecordsSurviveReplacementOfOpenSegment(t *testing.T) {
	for name, unlink := range map[string]func(path, copyPath string) error{
		"rename":  func(path, copyPath string) error { return os.Rename(copyPath, path) },
		"removal": func(path, _ string) error { return os.Remove(path) },
	} {
		for _, usesRepair := range []bool{false, true} {
			table := newTestTable(t)
			path, copyPath := table.GetSegmentPath(0), table.GetSegmentPath(9)
			assert.RequireNoError(t, table.Put(0, []byte("0")))
			assert.RequireNoError(t, os.WriteFile(copyPath, assert.RequireValue(os.ReadFile(path)), FileMode))
			assert.RequireNoError(t, errors.Join(table.Put(1, []byte("1")), table.Sync(), unlink(path, copyPath), table.Put(2, []byte("2"))))
			if usesRepair {
				assert.RequireNoError(t, table.Repair(1, []byte("1")))
			} else {
				assert.RequireNoError(t, table.Sync())
			}
			for number := range uint64(3) {
				if record, err := table.Read(number); string(record) != fmt.Sprint(number) {
					t.Errorf("after a %s with usesRepair %t, record %d is %q with error %v", name, usesRepair, number, record, err)
				}
			}
		}
	}
}

// Another process archives a segment directly after its repair.
func TestSyncedSegmentStaysRemoved(t *testing.T) {
	table := newTestTable(t)
	assert.RequireNoError(t, errors.Join(table.Put(0, []byte("old")), table.Sync(), os.Remove(table.GetSegmentPath(0))))
	assert.RequireNoError(t, errors.Join(table.Repair(segmentSize, []byte("new")), table.Sync()))
	if record, err := table.Read(0); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("the removed segment has record %q and error %v", record, err)
	}
}

func TestMismatchedSegmentIsCorruptAndIsEmptiedByWrite(t *testing.T) {
	own := TableIdentity{ClusterID: [32]byte{1}, Table: 1}
	writeSegment := func(identity TableIdentity, firstSegment uint64) *Table {
		table := newTestTable(t)
		table.IdentifySegments(identity, firstSegment)
		assert.RequireNoError(t, errors.Join(table.Put(segmentSize, []byte("first"), []byte("second")), table.Close()))
		return table
	}
	for name, test := range map[string]struct {
		written      *Table
		firstSegment uint64
	}{
		"other cluster":   {writeSegment(TableIdentity{ClusterID: [32]byte{2}, Table: 1}, 1), 1},
		"other table":     {writeSegment(TableIdentity{ClusterID: own.ClusterID, Table: 2}, 1), 1},
		"earlier version": {writeSegment(own, 2), 1},
		"later version":   {writeSegment(own, 1), 2},
	} {
		table := NewTable(test.written.directory, test.written.format, segmentSize)
		table.IdentifySegments(own, test.firstSegment)
		if _, err := table.Read(segmentSize); !errors.Is(err, ErrCorrupt) {
			t.Errorf("%s: the error is %v, expected ErrCorrupt", name, err)
		}
		assert.RequireNoError(t, errors.Join(table.Repair(segmentSize, []byte("own")), table.Close()))
		if isStored := assert.RequireValue(table.ReadOccupancy(1)); !isStored[0] || isStored[1] {
			t.Errorf("%s: the first two slots are %v after a repair, expected only the first", name, isStored[:2])
		}
	}
}

func TestCorruptIdentityKeepsRecordsAndMismatchedRecordFailsChecksum(t *testing.T) {
	tables := []*Table{newTestTable(t), newTestTable(t)}
	for i, table := range tables {
		table.IdentifySegments(TableIdentity{ClusterID: [32]byte{byte(i)}}, 0)
		assert.RequireNoError(t, table.Put(0, []byte("record")))
	}
	own, path := assert.RequireValue(os.ReadFile(tables[0].GetSegmentPath(0))), tables[0].GetSegmentPath(0)
	own[HeaderSize+3] ^= 1
	assert.RequireNoError(t, errors.Join(os.WriteFile(path, own, FileMode), tables[0].RestoreSegment(0)))
	assert.RequireValue(tables[0].Read(0))

	mismatched := assert.RequireValue(os.ReadFile(tables[1].GetSegmentPath(0)))
	copy(mismatched, tables[0].encodeHeader(0))
	assert.RequireNoError(t, os.WriteFile(path, mismatched, FileMode))
	_, err := tables[0].Read(0)
	assert.CheckErrorText(t, err, "fails its checksum")
}
