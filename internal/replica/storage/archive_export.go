package storage

import (
	"slices"
	"sync"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

const (
	// maxExportWeight bounds the running reads and the cached results of one requester. A read of
	// up to fanOut records of the log weighs 1, and any other read weighs bulkExportWeight.
	maxExportWeight  = 16
	bulkExportWeight = 4
	// exportEvictionDelay protects a result with unsent records from eviction. It exceeds the requester's polling interval.
	exportEvictionDelay = 250 * time.Millisecond
	// exportLifetime exceeds the longest backoff of a requester that ignores the pending flag.
	exportLifetime = time.Minute
	// failedExportLifetime keeps an uncollected failure from answering a much later request.
	failedExportLifetime = time.Second
)

// ExportArchivedRecords is ExportRecords for records that only the archive has. It never waits for the bucket,
// because a peer's requests are answered in order. If isPending is true, requester must repeat the request.
func (s *Store) ExportArchivedRecords(requester protocol.PartyID, requested RecordRange, byteLimit int) (records [][]byte, isPending bool) {
	if requested.Table == TableBlocks {
		if checkHeight(requested.First, s.GetHeight()) != nil {
			return nil, false
		}
		requested.Count = min(requested.Count, requested.First)
	}
	if requested.IsLocalOnly || requested.Count == 0 || requested.Table > TableBlocks || s.archive == nil || !s.archive.mayHaveRecord(requested) {
		return nil, false
	}
	return s.archive.exports[requester].exportRecords(requested, byteLimit, func() (records [][]byte) {
		reader := s.newLogReader(s.ctx, ReachArchive)
		if requested.Table != TableBlocks {
			records, _ = reader.ReadRange(requested, archiveReadBytes) // The peer has other sources.
			return records
		}
		// Like a local block, these have only passed their checksums. The peer has the child that authenticates them.
		records, _ = reader.fetchRange(requested, func([][]byte) error { return nil })
		return records
	})
}

// archiveExports has the background reads of one requester, which therefore cannot evict another's results.
type archiveExports struct {
	mutex sync.Mutex // guards reads and their fields
	reads []*exportRead
}

type exportRead struct {
	requested RecordRange
	isDone    bool
	// records is empty if the read is running or has failed.
	records [][]byte
	// evictableAt is valid once isDone is true.
	evictableAt time.Time
	expiry      *time.Timer
}

func getExportWeight(requested RecordRange) int {
	if requested.Table == TableBlocks || requested.Count > fanOut {
		return bulkExportWeight
	}
	return 1
}

// selectRecords returns the records of the result from requested.First onwards.
func (r *exportRead) selectRecords(requested RecordRange) [][]byte {
	offset := requested.First - r.requested.First
	if requested.Table == TableBlocks {
		offset = -offset
	}
	return r.records[min(offset, uint64(len(r.records))):]
}

// exportRecords returns a cached prefix of requested, or neither records nor isPending if its read has failed.
// Otherwise it starts fetch in the background, unless that read is running or would exceed maxExportWeight.
func (e *archiveExports) exportRecords(requested RecordRange, byteLimit int, fetch func() [][]byte) (records [][]byte, isPending bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, read := range e.reads {
		if read.requested.Table != requested.Table {
			continue
		}
		if cached := read.selectRecords(requested); len(cached) > 0 {
			records = limitRecords(cached[:min(requested.Count, uint64(len(cached)))], byteLimit)
			if read.evictableAt = time.Now(); len(records) < len(cached) {
				read.evictableAt = read.evictableAt.Add(exportEvictionDelay)
			}
			return records, false
		}
		if read.requested.First == requested.First {
			if read.isDone {
				e.removeRead(read)
			}
			return nil, !read.isDone
		}
	}
	if e.evictResults(maxExportWeight - getExportWeight(requested)) {
		read := &exportRead{requested: requested}
		e.reads = append(e.reads, read)
		go func() { e.finishRead(read, fetch()) }()
	}
	return nil, true
}

// evictResults removes the oldest evictable results until the weight is at most weightLimit, and reports whether it is.
// It requires the mutex.
func (e *archiveExports) evictResults(weightLimit int) bool {
	weight, now := 0, time.Now()
	for _, read := range e.reads {
		weight += getExportWeight(read.requested)
	}
	for weight > weightLimit {
		index := slices.IndexFunc(e.reads, func(read *exportRead) bool { return read.isDone && !now.Before(read.evictableAt) })
		if index < 0 {
			return false
		}
		weight -= getExportWeight(e.reads[index].requested)
		e.removeRead(e.reads[index])
	}
	return true
}

func (e *archiveExports) finishRead(read *exportRead, records [][]byte) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	read.isDone, read.records, read.evictableAt = true, records, time.Now().Add(exportEvictionDelay)
	lifetime := exportLifetime
	if len(records) == 0 {
		lifetime = failedExportLifetime
	}
	read.expiry = time.AfterFunc(lifetime, func() {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.removeRead(read)
	})
}

// removeRead requires the mutex and a finished read. It stops the timer, which would retain the records.
func (e *archiveExports) removeRead(read *exportRead) {
	read.expiry.Stop()
	e.reads = slices.DeleteFunc(e.reads, func(other *exportRead) bool { return other == read })
}
