package bank

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"sort"
	"sync"

	"github.com/purlane/custody/internal/platform/durable"
)

var runFormat = durable.Format{Magic: "CSTDBIDX", Version: 4}

// A run file is a header padded to one page, the pages of sorted entries, and the
// first key of each page with a checksum. A page is up to pageCapacity entries of
// key (16) and location (8), padding, the entry count (1) and a checksum.
const (
	pageSize        = 4096
	keySize         = 16
	entrySize       = keySize + 8
	pageCapacity    = 170
	pageCountOffset = pageSize - durable.ChecksumSize - 1
	// readAheadPages is the number of pages that a merge reads at a time.
	readAheadPages = 64
)

// runRange identifies the content of a run: the batches from first to last.
type runRange struct {
	first, last int
	// digest is that of the batches up to last.
	digest digest
}

func (r *runRange) formatName() string {
	return runNamePrefix + fmt.Sprintf(runNameFormat, r.first, r.last, r.digest[:16])
}

// getChecksumSeed binds a page to its run and its position.
func (r *runRange) getChecksumSeed(page int) int64 {
	return int64(binary.BigEndian.Uint64(r.digest[:])) + int64(r.first)<<32 + int64(page)
}

// run is an immutable file of distinct entries.
type run struct {
	runRange
	file      *os.File
	firstKeys []indexKey
}

func getPageOffset(page int) int64 { return int64(page+1) * pageSize }

func openRun(path string, content runRange) (*run, error) {
	file, err := durable.OpenFile(path, os.O_RDONLY, runFormat, 0)
	if err != nil {
		return nil, err
	}
	opened := &run{runRange: content, file: file}
	if err := opened.readFirstKeys(); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return opened, nil
}

func (r *run) readFirstKeys() error {
	info, err := r.file.Stat()
	if err != nil {
		return err
	}
	pageCount := max(int((info.Size()-pageSize)/(pageSize+keySize)), 0)
	data := make([]byte, pageCount*keySize+durable.ChecksumSize)
	if err := durable.ReadAt(r.file, data, getPageOffset(pageCount)); err != nil {
		return err
	}
	if _, ok := durable.VerifyChecksum(data, r.getChecksumSeed(-pageCount-1)); !ok {
		return durable.NewCorruptError("the page table of %s fails its checksum", r.file.Name())
	}
	r.firstKeys = make([]indexKey, pageCount)
	for page := range r.firstKeys {
		r.firstKeys[page] = decodeKey(data[page*keySize:])
	}
	return durable.DisableReadahead(r.file)
}

func closeRuns(runs []*run) {
	for _, opened := range runs {
		_ = opened.file.Close() // It was only read.
	}
}

// verifyPage returns the encoded entries of data, which was read from the given page.
func (r *run) verifyPage(data []byte, page int) ([]byte, error) {
	if _, ok := durable.VerifyChecksum(data, r.getChecksumSeed(page)); !ok || data[pageCountOffset] > pageCapacity {
		return nil, durable.NewCorruptError("page %d of %s fails its checksum", page, r.file.Name())
	}
	return data[:int(data[pageCountOffset])*entrySize], nil
}

func decodeEntry(data []byte) indexEntry {
	return indexEntry{decodeKey(data), location(binary.BigEndian.Uint64(data[keySize:]))}
}

var pagePool = sync.Pool{New: func() any { return new([pageSize]byte) }}

// visitLocations is index.visitLocations. It usually reads one page.
func (r *run) visitLocations(key indexKey, visit func(location) bool) (isStopped bool, err error) {
	buffer := pagePool.Get().(*[pageSize]byte)
	defer pagePool.Put(buffer)
	// If a page starts with key, the previous one can end with it.
	page := max(sort.Search(len(r.firstKeys), func(page int) bool { return compareKeys(r.firstKeys[page], key) >= 0 })-1, 0)
	for ; page < len(r.firstKeys) && compareKeys(r.firstKeys[page], key) <= 0; page++ {
		if err := durable.ReadAt(r.file, buffer[:], getPageOffset(page)); err != nil {
			return false, err
		}
		entries, err := r.verifyPage(buffer[:], page)
		if err != nil {
			return false, err
		}
		slot := sort.Search(len(entries)/entrySize, func(slot int) bool { return compareKeys(decodeKey(entries[slot*entrySize:]), key) >= 0 })
		for entries = entries[slot*entrySize:]; len(entries) > 0 && decodeKey(entries) == key; entries = entries[entrySize:] {
			if !visit(decodeEntry(entries).at) {
				return true, nil
			}
		}
	}
	return false, nil
}

// cursor yields the entries of a run, or of a slice, in order.
type cursor struct {
	// entries holds the next entries. If source is not nil, it continues at nextPage.
	entries  []indexEntry
	source   *run
	nextPage int
}

// newMemoryCursor sorts entries in place.
func newMemoryCursor(entries []indexEntry) *cursor {
	slices.SortFunc(entries, compareEntries)
	return &cursor{entries: entries}
}

// fillEntries leaves entries empty only at the end.
func (c *cursor) fillEntries() error {
	if len(c.entries) > 0 || c.source == nil {
		return nil
	}
	pages := make([]byte, min(readAheadPages, len(c.source.firstKeys)-c.nextPage)*pageSize)
	if err := durable.ReadAt(c.source.file, pages, getPageOffset(c.nextPage)); err != nil {
		return err
	}
	c.entries = make([]indexEntry, 0, len(pages)/entrySize)
	for page := range slices.Chunk(pages, pageSize) {
		encoded, err := c.source.verifyPage(page, c.nextPage)
		if err != nil {
			return err
		}
		for entry := range slices.Chunk(encoded, entrySize) {
			c.entries = append(c.entries, decodeEntry(entry))
		}
		c.nextPage++
	}
	return nil
}

// mergeCursors calls visit with each distinct entry, in order.
func mergeCursors(sources []*cursor, visit func(indexEntry) error) error {
	// waiting is sorted by each cursor's next entry.
	var waiting []*cursor
	enqueueCursor := func(next *cursor) error {
		if err := next.fillEntries(); err != nil || len(next.entries) == 0 {
			return err
		}
		position, _ := slices.BinarySearchFunc(waiting, next, func(a, b *cursor) int { return compareEntries(a.entries[0], b.entries[0]) })
		waiting = slices.Insert(waiting, position, next)
		return nil
	}
	for _, source := range sources {
		if err := enqueueCursor(source); err != nil {
			return err
		}
	}
	var previous indexEntry
	for isFirst := true; len(waiting) > 0; isFirst = false {
		least := waiting[0]
		if entry := least.entries[0]; isFirst || entry != previous {
			if err := visit(entry); err != nil {
				return err
			}
			previous = entry
		}
		least.entries, waiting = least.entries[1:], slices.Delete(waiting, 0, 1)
		if err := enqueueCursor(least); err != nil {
			return err
		}
	}
	return nil
}

// writeRun durably creates the file at path from the entries of sources, and opens it.
func writeRun(path string, content runRange, sources []*cursor) (*run, error) {
	file, err := durable.NewPendingFile(path, durable.FileMode)
	if err != nil {
		return nil, err
	}
	defer file.Discard()
	output := bufio.NewWriterSize(file, fileBufferSize)
	_, _ = output.Write(append(runFormat.EncodeHeader(0), make([]byte, pageSize-durable.HeaderSize)...)) // Flush repeats its error.
	var firstKeys []byte
	page := make([]byte, 0, pageSize)
	writePage := func() error {
		entryCount, number := len(page)/entrySize, len(firstKeys)/keySize
		firstKeys = append(firstKeys, page[:keySize]...)
		page = append(append(page, make([]byte, pageCountOffset-len(page))...), byte(entryCount))
		_, err := output.Write(durable.AppendChecksum(page, 0, content.getChecksumSeed(number)))
		page = page[:0]
		return err
	}
	err = mergeCursors(sources, func(entry indexEntry) error {
		page = binary.BigEndian.AppendUint64(entry.key.appendBytes(page), uint64(entry.at))
		if len(page) < pageCapacity*entrySize {
			return nil
		}
		return writePage()
	})
	if err == nil && len(page) > 0 {
		err = writePage()
	}
	if err != nil {
		return nil, err
	}
	_, _ = output.Write(durable.AppendChecksum(firstKeys, 0, content.getChecksumSeed(-len(firstKeys)/keySize-1)))
	if err := output.Flush(); err != nil {
		return nil, err
	}
	if err := file.Commit(); err != nil {
		return nil, err
	}
	return openRun(path, content)
}
