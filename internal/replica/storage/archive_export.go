package storage

import (
	"slices"
	"sync"
	"time"
)

// A peer's requests are answered in order, so one that waits for the archive delays those behind it.
const (
	// exportTimeout is the longest wait of a request for up to fanOut records, which an envelope or a public
	// reader needs. bulkExportTimeout is that of a larger one, whose response occupies the lane anyway.
	exportTimeout     = 200 * time.Millisecond
	bulkExportTimeout = time.Second
	// exportPause follows a timeout. During it no request waits.
	exportPause = 5 * time.Second
	// cachedExportCount bounds the reads whose results are kept.
	cachedExportCount = 16
	// exportLifetime exceeds the longest backoff of a peer.
	exportLifetime = time.Minute
)

// archiveExports has the last reads for peers. A read outlasts a request that has
// stopped waiting for it, so that a slow archive can answer the peer's next attempt.
type archiveExports struct {
	mutex    sync.Mutex
	reads    []*exportRead
	pauseEnd time.Time
}

type exportRead struct {
	requested RecordRange
	// records is set before done is closed.
	records [][]byte
	done    chan struct{}
}

// selectRecords returns the prefix of requested that the read has supplied, and whether the read has ended.
func (r *exportRead) selectRecords(requested RecordRange) (records [][]byte, isDone bool) {
	select {
	case <-r.done:
	default:
		return nil, false
	}
	offset := requested.First - r.requested.First
	if requested.Table == TableBlocks {
		offset = -offset
	}
	if requested.Table != r.requested.Table || offset >= uint64(len(r.records)) {
		return nil, true
	}
	return r.records[offset:][:min(requested.Count, uint64(len(r.records))-offset)], true
}

// exportRecords returns a prefix of requested, or nil if fetch, which it runs in the background, fails or is slow.
func (e *archiveExports) exportRecords(requested RecordRange, fetch func() [][]byte) [][]byte {
	read, isPaused := e.findOrStartRead(requested, fetch)
	if !isPaused {
		timeout := exportTimeout
		if requested.Count > fanOut {
			timeout = bulkExportTimeout
		}
		select {
		case <-read.done:
		case <-time.After(timeout):
			e.mutex.Lock()
			e.pauseEnd = time.Now().Add(exportPause)
			e.mutex.Unlock()
		}
	}
	records, _ := read.selectRecords(requested)
	return records
}

// findOrStartRead relies on the permits of ReachArchive to bound the running reads.
func (e *archiveExports) findOrStartRead(requested RecordRange, fetch func() [][]byte) (read *exportRead, isPaused bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	isPaused = time.Now().Before(e.pauseEnd)
	for _, read := range e.reads {
		records, isDone := read.selectRecords(requested)
		if records != nil || !isDone && read.requested.Table == requested.Table && read.requested.First == requested.First {
			return read, isPaused
		}
	}
	read = &exportRead{requested: requested, done: make(chan struct{})}
	e.reads = append(e.reads, read)
	e.reads = slices.Delete(e.reads, 0, max(len(e.reads)-cachedExportCount, 0))
	go func() {
		read.records = fetch()
		close(read.done)
		lifetime := exportLifetime
		if read.records == nil {
			lifetime = 0
		}
		time.AfterFunc(lifetime, func() { e.removeRead(read) })
	}()
	return read, isPaused
}

func (e *archiveExports) removeRead(read *exportRead) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.reads = slices.DeleteFunc(e.reads, func(other *exportRead) bool { return other == read })
}
