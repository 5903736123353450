package storage

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// exportAllRecords returns what a peer receives from source, after all pending responses.
func exportAllRecords(source *Store, requested RecordRange, byteLimit int) [][]byte {
	records := source.ExportRecords(requested, byteLimit)
	for isPending := len(records) == 0; isPending; {
		if records, isPending = source.ExportArchivedRecords(1, requested, byteLimit); isPending {
			time.Sleep(100 * time.Microsecond)
		}
	}
	return records
}

// A peer's requests are answered in order, so its request for an envelope would wait for all of these.
func TestSlowArchiveDelaysNoLaterRequestOfPeer(t *testing.T) {
	t.Parallel()
	const readDuration = 150 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		var exports archiveExports
		var readCount atomic.Int64
		requestChunk := func(number uint64) ([][]byte, bool) {
			return exports.exportRecords(RecordRange{Table: TableChunks, First: number, Count: 1}, 1, func() [][]byte {
				readCount.Add(1)
				time.Sleep(readDuration)
				return [][]byte{{byte(number)}}
			})
		}
		// The second batch exceeds maxExportWeight, so it starts only after the first was collected.
		for batch := range uint64(2) {
			start, first := time.Now(), batch*maxExportWeight
			for range 2 {
				for number := first; number < 2*maxExportWeight; number++ {
					if records, isPending := requestChunk(number); records != nil || !isPending {
						t.Fatalf("chunk %d has records %v and isPending %t, expected a pending response", number, records, isPending)
					}
				}
			}
			if delay := time.Since(start); delay > 0 {
				t.Fatalf("the requests for archived chunks delay the next request by %s, expected 0", delay)
			}
			time.Sleep(readDuration + time.Millisecond)
			requestChunk(2 * maxExportWeight) // It must not evict an uncollected result.
			synctest.Wait()
			if count := uint64(readCount.Load()); count != first+maxExportWeight {
				t.Fatalf("%d reads have started, expected %d", count, first+maxExportWeight)
			}
			for number := first; number < first+maxExportWeight; number++ {
				if records, isPending := requestChunk(number); len(records) != 1 || records[0][0] != byte(number) || isPending {
					t.Fatalf("chunk %d has records %v and isPending %t, expected its record", number, records, isPending)
				}
			}
		}
	})
}

func TestFailedExportIsReportedOnce(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var exports archiveExports
		for attempt, expected := range []bool{true, false, true, false} {
			if _, isPending := exports.exportRecords(RecordRange{Count: 1}, 1, func() [][]byte { return nil }); isPending != expected {
				t.Fatalf("attempt %d has isPending %t, expected %t", attempt, isPending, expected)
			}
			synctest.Wait()
		}
	})
}

func TestAbandonedExportsAreEvicted(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var exports archiveExports
		for height := range uint64(maxExportWeight) {
			requested, fetch := RecordRange{Table: TableBlocks, First: height, Count: 1}, func() [][]byte { return [][]byte{{1}} }
			exports.exportRecords(requested, 1, fetch)
			time.Sleep(exportEvictionDelay)
			if count := len(exports.reads); count > maxExportWeight/bulkExportWeight || exports.reads[count-1].requested.First != requested.First {
				t.Fatalf("%d results are cached, expected at most %d, including block %d", count, maxExportWeight/bulkExportWeight, height)
			}
		}
	})
}
