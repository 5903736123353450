package durable

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"
)

// maxOpenSegments bounds the read descriptors of one stream.
const maxOpenSegments = 32

// Stream is an append-only byte sequence, stored in a directory as numbered
// segment files: a header, then segmentSize bytes. One goroutine may append
// while another syncs and any number read. It adds no checksums to the bytes.
type Stream struct {
	directory   string
	format      Format
	segmentSize int64
	length      atomic.Int64
	closed      atomic.Bool
	readers     *lru.Cache[int64, *os.File]

	// tail is the segment open for writing. It is nil at a segment boundary.
	// Only the appending goroutine changes it, holding mutex.
	tail  *os.File
	mutex sync.Mutex
	// filled holds the full segments that Sync has yet to sync and close.
	filled []*os.File
	// hasNewSegment is true if Sync must sync the directory too.
	hasNewSegment bool

	syncMutex    sync.Mutex
	syncedLength int64 // guarded by syncMutex
}

// OpenStream finds the longest prefix that has no missing or short segment.
// The caller may read it, and must call Truncate before the first Append.
func OpenStream(directory string, format Format, segmentSize int64) (*Stream, error) {
	if err := CreateDirectory(directory); err != nil {
		return nil, err
	}
	// Closing a file is safe during a read: os.File counts references.
	readers, err := lru.NewWithEvict(maxOpenSegments, func(_ int64, file *os.File) { _ = file.Close() })
	if err != nil {
		return nil, err
	}
	s := &Stream{directory: directory, format: format, segmentSize: segmentSize, readers: readers}
	for number := int64(0); s.GetLength() == number*segmentSize; number++ {
		info, err := os.Stat(s.getSegmentPath(number))
		if errors.Is(err, fs.ErrNotExist) {
			break
		} else if err != nil {
			return nil, err
		}
		s.length.Add(min(max(info.Size()-HeaderSize, 0), segmentSize))
	}
	return s, nil
}

func (s *Stream) getSegmentPath(number int64) string {
	return filepath.Join(s.directory, fmt.Sprintf("%08d.segment", number))
}

// GetLength returns the number of bytes in the stream.
func (s *Stream) GetLength() int64 { return s.length.Load() }

// SyncExisting makes the bytes from offset onwards, which an earlier process
// wrote and may not have synced, durable, and later reads come from the device.
func (s *Stream) SyncExisting(offset int64) error {
	for number := offset / s.segmentSize; number*s.segmentSize < s.GetLength(); number++ {
		file, err := os.Open(s.getSegmentPath(number))
		if err != nil {
			return err
		}
		if err := errors.Join(SyncData(file), DropCache(file, max(offset-number*s.segmentSize, 0)), file.Close()); err != nil {
			return err
		}
	}
	return nil
}

// Truncate durably removes everything after the first length bytes. It is for
// recovery: call it once, before any concurrent use.
func (s *Stream) Truncate(length int64) error {
	if length > s.GetLength() {
		return NewCorruptError("%s has %d bytes, expected at least %d", s.directory, s.GetLength(), length)
	}
	s.readers.Purge()
	if tailLength := length % s.segmentSize; tailLength > 0 {
		var err error
		if s.tail, err = OpenFile(s.getSegmentPath(length/s.segmentSize), os.O_RDWR, s.format, length/s.segmentSize); err != nil {
			return err
		}
		if err := errors.Join(s.tail.Truncate(HeaderSize+tailLength), SyncData(s.tail)); err != nil {
			return err
		}
	}
	files, err := os.ReadDir(s.directory)
	if err != nil {
		return err
	}
	for _, file := range files {
		var number int64
		if _, err := fmt.Sscanf(file.Name(), "%d.segment", &number); err == nil && number*s.segmentSize >= length {
			if err := os.Remove(filepath.Join(s.directory, file.Name())); err != nil {
				return err
			}
		}
	}
	s.length.Store(length)
	s.syncedLength = length
	return SyncDirectory(s.directory)
}

// Append writes data at the end. After an error the stream must not be written again.
func (s *Stream) Append(data []byte) error {
	length := s.GetLength()
	for len(data) > 0 {
		if s.tail == nil {
			if err := s.createSegment(length / s.segmentSize); err != nil {
				return err
			}
		}
		offset := length % s.segmentSize
		written, err := s.tail.WriteAt(data[:min(int64(len(data)), s.segmentSize-offset)], HeaderSize+offset)
		if err != nil {
			return err
		}
		data, length = data[written:], length+int64(written)
		if length%s.segmentSize == 0 {
			s.mutex.Lock()
			s.filled, s.tail = append(s.filled, s.tail), nil
			s.mutex.Unlock()
		}
	}
	s.length.Store(length)
	return nil
}

func (s *Stream) createSegment(number int64) error {
	file, err := os.OpenFile(s.getSegmentPath(number), os.O_WRONLY|os.O_CREATE|os.O_EXCL, FileMode)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	s.tail, s.hasNewSegment = file, true
	s.mutex.Unlock()
	_, err = file.Write(s.format.EncodeHeader(number))
	return err
}

// Sync makes durable every Append that returned before it. That takes one
// fdatasync, except across a segment boundary. After an error the durable state
// is unknown, and the result of a later call is meaningless.
func (s *Stream) Sync() error {
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	length := s.GetLength()
	if length == s.syncedLength {
		return nil
	}
	s.mutex.Lock()
	filled, tail, hasNewSegment := s.filled, s.tail, s.hasNewSegment
	s.filled, s.hasNewSegment = nil, false
	s.mutex.Unlock()

	var err error
	for _, file := range filled {
		err = errors.Join(err, SyncData(file), file.Close())
	}
	if tail != nil {
		err = errors.Join(err, SyncData(tail))
	}
	if hasNewSegment {
		err = errors.Join(err, SyncDirectory(s.directory))
	}
	if err == nil {
		s.syncedLength = length
	}
	return err
}

// Read returns size bytes at offset. A range outside the stream is ErrCorrupt.
func (s *Stream) Read(offset, size int64) ([]byte, error) {
	if length := s.GetLength(); offset < 0 || size < 0 || size > length-offset {
		return nil, NewCorruptError("%s has %d bytes, expected %d at offset %d", s.directory, length, size, offset)
	}
	data := make([]byte, size)
	for remaining := data; len(remaining) > 0; {
		file, err := s.getReader(offset / s.segmentSize)
		if err != nil {
			return nil, err
		}
		count := min(int64(len(remaining)), s.segmentSize-offset%s.segmentSize)
		if err := ReadAt(file, remaining[:count], HeaderSize+offset%s.segmentSize); errors.Is(err, os.ErrClosed) {
			continue // The descriptor was evicted after getReader returned it.
		} else if err != nil {
			return nil, err
		}
		remaining, offset = remaining[count:], offset+count
	}
	return data, nil
}

// ReadChecked reads size bytes that end with their checksum, seeded with
// offset, and returns them without it.
func (s *Stream) ReadChecked(offset, size int64) ([]byte, error) {
	data, err := s.Read(offset, size)
	if err != nil {
		return nil, err
	}
	content, ok := VerifyChecksum(data, offset)
	if !ok {
		return nil, NewCorruptError("%d bytes at offset %d of %s fail their checksum", size, offset, s.directory)
	}
	return content, nil
}

// AppendChecked appends content and its checksum, for ReadChecked. It may use
// the spare capacity of content.
func (s *Stream) AppendChecked(content []byte) error {
	return s.Append(AppendChecksum(content, 0, s.GetLength()))
}

func (s *Stream) getReader(number int64) (*os.File, error) {
	for !s.closed.Load() {
		if file, found := s.readers.Get(number); found {
			return file, nil
		}
		file, err := OpenFile(s.getSegmentPath(number), os.O_RDONLY, s.format, number)
		if err != nil {
			return nil, err
		}
		if found, _ := s.readers.ContainsOrAdd(number, file); found {
			_ = file.Close() // Another reader opened it first.
		}
	}
	s.readers.Purge()
	return nil, fmt.Errorf("read %s: %w", s.directory, os.ErrClosed)
}

// Close releases all descriptors without syncing. It must not be concurrent with Append.
func (s *Stream) Close() error {
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	s.closed.Store(true)
	s.readers.Purge()
	var err error
	for _, file := range append(s.filled, s.tail) {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	return err
}
