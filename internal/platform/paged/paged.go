// Package paged holds large state in immutable pages. A snapshot lists pages by
// their digests, so taking one copies nothing, and storing one writes only the new pages.
package paged

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
)

// MaxPageSize bounds a page, and so a record of a Stream.
const MaxPageSize = 512 << 10

// Page is immutable and safe for concurrent use.
type Page struct {
	Data []byte

	hashOnce sync.Once
	digest   [sha256.Size]byte
}

// GetDigest returns the SHA-256 hash of Data, which the first call computes.
func (p *Page) GetDigest() [sha256.Size]byte {
	p.hashOnce.Do(func() { p.digest = sha256.Sum256(p.Data) })
	return p.digest
}

// Snapshot is state whose large parts are in pages. Root refers to them by position.
type Snapshot struct {
	Root  []byte
	Pages []*Page
}

// Equal reports whether both snapshots have the same bytes.
func (s *Snapshot) Equal(other *Snapshot) bool {
	return bytes.Equal(s.Root, other.Root) && slices.EqualFunc(s.Pages, other.Pages, func(a, b *Page) bool { return bytes.Equal(a.Data, b.Data) })
}

// Split returns data, which it retains, as full pages and a remainder.
func Split(data []byte) (pages []*Page) {
	for piece := range slices.Chunk(data, MaxPageSize) {
		pages = append(pages, &Page{Data: piece})
	}
	return pages
}

// Join returns a copy of the data that Split was given.
func Join(pages []*Page) []byte {
	data := make([]byte, 0, len(pages)*MaxPageSize)
	for _, page := range pages {
		data = append(data, page.Data...)
	}
	return data
}

// Location addresses a record of a Stream. Later records have greater locations.
type Location uint64

// GetLocation returns the location of offset in the page with pageNumber.
func GetLocation(pageNumber uint64, offset int) Location {
	return Location(pageNumber*MaxPageSize + uint64(offset))
}

// GetPageNumber returns the number of the page that contains l.
func (l Location) GetPageNumber() uint64 { return uint64(l / MaxPageSize) }

// Stream is an append-only sequence of records, of which none spans two pages.
// Read may run on any goroutine. The other methods belong to one writer.
type Stream struct {
	directory atomic.Pointer[directory]
	fullPages []*Page
	// tail is the written part of the last page, or nil. Its capacity is MaxPageSize.
	tail []byte
	// tailPage is the latest result of captureTail. Reusing it spares a hash.
	tailPage *Page
}

// directory is immutable. The last buffer extends beyond the written bytes.
type directory struct {
	firstPageNumber uint64
	buffers         [][]byte
}

// NewStream continues pages, which ListPages returned when firstPageNumber was the first.
func NewStream(firstPageNumber uint64, pages []*Page) *Stream {
	s := new(Stream)
	restored := &directory{firstPageNumber: firstPageNumber}
	if last := len(pages) - 1; last >= 0 {
		s.fullPages, s.tailPage = slices.Clone(pages[:last]), pages[last]
		for _, page := range s.fullPages {
			restored.buffers = append(restored.buffers, page.Data)
		}
		s.tail = append(make([]byte, 0, MaxPageSize), s.tailPage.Data...)
		restored.buffers = append(restored.buffers, s.tail[:MaxPageSize])
	}
	s.directory.Store(restored)
	return s
}

// Append copies record, which must not be empty, to the end of the stream.
func (s *Stream) Append(record []byte) Location {
	if len(record) == 0 || len(record) > MaxPageSize {
		panic(fmt.Sprintf("paged: record has %d bytes, expected 1 to %d", len(record), MaxPageSize))
	}
	if len(s.tail)+len(record) > cap(s.tail) {
		s.startPage()
	}
	location := GetLocation(s.GetFirstPageNumber()+uint64(len(s.fullPages)), len(s.tail))
	s.tail = append(s.tail, record...)
	return location
}

func (s *Stream) startPage() {
	if s.tail != nil {
		s.fullPages = append(s.fullPages, s.captureTail())
	}
	s.tail, s.tailPage = make([]byte, 0, MaxPageSize), nil
	current := s.directory.Load()
	s.directory.Store(&directory{current.firstPageNumber, append(current.buffers, s.tail[:MaxPageSize])})
}

func (s *Stream) captureTail() *Page {
	if s.tailPage == nil || len(s.tailPage.Data) != len(s.tail) {
		s.tailPage = &Page{Data: slices.Clip(s.tail)}
	}
	return s.tailPage
}

// Read returns bytes that start with the record at location. The caller must know
// where that record ends, and must have learned of it after Append returned.
func (s *Stream) Read(location Location) []byte {
	current := s.directory.Load()
	return current.buffers[location.GetPageNumber()-current.firstPageNumber][location%MaxPageSize:]
}

// ListPages returns the current content. Later calls of Append do not change it.
func (s *Stream) ListPages() []*Page {
	if s.tail == nil {
		return nil
	}
	return append(slices.Clip(s.fullPages), s.captureTail())
}

// GetFirstPageNumber returns the number of the first page of ListPages.
func (s *Stream) GetFirstPageNumber() uint64 { return s.directory.Load().firstPageNumber }

// CountFullPages returns the number of pages before the last.
func (s *Stream) CountFullPages() int { return len(s.fullPages) }

// DropFirstPage releases the first page, which must be full.
func (s *Stream) DropFirstPage() {
	current := s.directory.Load()
	s.fullPages = slices.Delete(s.fullPages, 0, 1)
	s.directory.Store(&directory{current.firstPageNumber + 1, slices.Clone(current.buffers[1:])})
}
