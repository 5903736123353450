package durable

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"sync"
)

var recordLogFormat = Format{Magic: "CSTDRLOG", Version: 1}

const (
	// syncMarkerTag takes the position of a record's length in a sync marker.
	syncMarkerTag    = math.MaxUint32
	markerPrefixSize = 4 + 8
	syncMarkerSize   = markerPrefixSize + 8 + ChecksumSize
)

// RecordLog is a checksummed append-only file of opaque records. It is safe for
// concurrent use. After a failed write or fsync, every write fails.
//
// Each fsync is followed by a marker with the length that it made durable.
// Damage below the length in any marker is corruption; any other damage is a
// torn tail. Markers start with a random prefix, fixed by the file's first
// marker, so that the content of a record cannot imitate one.
type RecordLog struct {
	path string
	// syncMutex serializes Sync, Replace and Close. It is acquired before mutex,
	// which is not held during the fsync of Sync.
	syncMutex sync.Mutex

	mutex        sync.Mutex
	file         *os.File
	markerPrefix []byte
	length       int64
	isDirty      bool
	buffer       []byte
	err          error
}

// OpenRecordLog opens the log at path, or durably creates it, and returns its
// records, all durable. It drops a torn tail. Damage to synced records is ErrCorrupt.
func OpenRecordLog(path string) (*RecordLog, [][]byte, error) {
	l := &RecordLog{path: path}
	var records [][]byte
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if errors.Is(err, fs.ErrNotExist) {
		if err = CreateDirectory(filepath.Dir(path)); err == nil {
			err = l.replaceFile(nil)
		}
	} else if err == nil {
		l.file = file
		if records, err = l.recoverRecords(); err != nil {
			err = errors.Join(err, file.Close())
		}
	}
	if err != nil {
		return nil, nil, fmt.Errorf("open record log: %w", err)
	}
	return l, records, nil
}

func (l *RecordLog) recoverRecords() ([][]byte, error) {
	if err := errors.Join(SyncData(l.file), DropCache(l.file, 0)); err != nil {
		return nil, err
	}
	info, err := l.file.Stat()
	if err != nil {
		return nil, err
	}
	data := make([]byte, info.Size())
	if _, err := io.ReadFull(l.file, data); err != nil {
		return nil, err
	}
	records, validLength, err := parseRecordLog(l.path, data)
	if err != nil {
		return nil, err
	}
	l.markerPrefix = bytes.Clone(data[HeaderSize:][:markerPrefixSize])
	l.length, l.isDirty = int64(validLength), true
	if err := errors.Join(l.file.Truncate(l.length), SyncDirectory(filepath.Dir(l.path))); err != nil {
		return nil, err
	}
	return records, l.Sync()
}

// parseRecordLog returns the records of a file and the length of its valid prefix.
func parseRecordLog(path string, data []byte) (records [][]byte, offset int, err error) {
	if err := recordLogFormat.CheckHeader(path, data, 0); err != nil {
		return nil, 0, err
	}
	offset = HeaderSize
	if _, ok := parseSyncMarker(data, offset); !ok {
		return nil, 0, NewCorruptError("%s has no initial sync marker", path)
	}
	markerPrefix := data[offset : offset+markerPrefixSize]
	for len(data)-offset >= 4 {
		if _, ok := parseSyncMarker(data, offset); ok {
			offset += syncMarkerSize
			continue
		}
		size := 4 + int64(binary.BigEndian.Uint32(data[offset:])) + ChecksumSize
		if size > int64(len(data)-offset) {
			break
		}
		content, ok := VerifyChecksum(data[offset:offset+int(size)], int64(offset))
		if !ok {
			break
		}
		records = append(records, content[4:len(content):len(content)])
		offset += int(size)
	}
	for start := offset; ; start++ {
		distance := bytes.Index(data[start:], markerPrefix)
		if distance < 0 {
			return records, offset, nil
		}
		start += distance
		if syncedLength, ok := parseSyncMarker(data, start); ok && syncedLength > uint64(offset) {
			return nil, 0, NewCorruptError("%s is damaged at offset %d, below its synced length %d", path, offset, syncedLength)
		}
	}
}

func parseSyncMarker(data []byte, offset int) (syncedLength uint64, ok bool) {
	if len(data)-offset < syncMarkerSize || binary.BigEndian.Uint32(data[offset:]) != syncMarkerTag {
		return 0, false
	}
	content, ok := VerifyChecksum(data[offset:offset+syncMarkerSize], int64(offset))
	return binary.BigEndian.Uint64(content[markerPrefixSize:]), ok
}

// appendSyncMarker and appendRecords extend buffer, which starts at file offset base.
func appendSyncMarker(buffer []byte, base int64, prefix []byte, syncedLength int64) []byte {
	start := len(buffer)
	buffer = binary.BigEndian.AppendUint64(append(buffer, prefix...), uint64(syncedLength))
	return AppendChecksum(buffer, start, base+int64(start))
}

func appendRecords(buffer []byte, base int64, records [][]byte) ([]byte, error) {
	for _, record := range records {
		if int64(len(record)) >= syncMarkerTag {
			return nil, fmt.Errorf("record has %d bytes, expected less than 4 GiB", len(record))
		}
		start := len(buffer)
		buffer = append(binary.BigEndian.AppendUint32(buffer, uint32(len(record))), record...)
		buffer = AppendChecksum(buffer, start, base+int64(start))
	}
	return buffer, nil
}

// Append writes records without syncing them.
func (l *RecordLog) Append(records ...[]byte) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.err != nil || len(records) == 0 {
		return l.err
	}
	var err error
	if l.buffer, err = appendRecords(l.buffer[:0], l.length, records); err != nil {
		return err
	}
	l.isDirty = true
	return l.writeBuffer()
}

func (l *RecordLog) writeBuffer() error {
	written, err := l.file.WriteAt(l.buffer, l.length)
	l.length += int64(written)
	return l.recordFailure(err)
}

// recordFailure keeps the first error and returns it. The caller holds mutex.
func (l *RecordLog) recordFailure(err error) error {
	if l.err == nil && err != nil {
		l.err = fmt.Errorf("record log stopped: %w", err)
	}
	return l.err
}

// Sync makes durable the records of every Append that returned before it.
func (l *RecordLog) Sync() error {
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	l.mutex.Lock()
	length, isDirty, err := l.length, l.isDirty, l.err
	l.isDirty = false
	l.mutex.Unlock()
	if err != nil || !isDirty {
		return err
	}
	err = SyncData(l.file)

	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err := l.recordFailure(err); err != nil {
		return err
	}
	l.buffer = appendSyncMarker(l.buffer[:0], l.length, l.markerPrefix, length)
	return l.writeBuffer()
}

// Replace atomically and durably makes records the whole content of the log.
func (l *RecordLog) Replace(records [][]byte) error {
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.err != nil {
		return l.err
	}
	return l.recordFailure(l.replaceFile(records))
}

func (l *RecordLog) replaceFile(records [][]byte) error {
	prefix := make([]byte, markerPrefixSize)
	binary.BigEndian.PutUint32(prefix, syncMarkerTag)
	rand.Read(prefix[4:])
	data, err := encodeRecordLog(prefix, records)
	if err != nil {
		return err
	}
	if err := ReplaceFile(l.path, data); err != nil {
		return err
	}
	file, err := os.OpenFile(l.path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	if l.file != nil {
		err = l.file.Close()
	}
	l.file, l.markerPrefix, l.length, l.isDirty = file, prefix, int64(len(data)), false
	return err
}

func encodeRecordLog(markerPrefix []byte, records [][]byte) ([]byte, error) {
	data, err := appendRecords(appendSyncMarker(recordLogFormat.EncodeHeader(0), 0, markerPrefix, HeaderSize), 0, records)
	if err != nil {
		return nil, err
	}
	return appendSyncMarker(data, 0, markerPrefix, int64(len(data))), nil
}

// Size returns the length of the file in bytes.
func (l *RecordLog) Size() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.length
}

// Close releases the file without syncing it. It also releases its cached pages,
// because OpenRecordLog reads from the device.
func (l *RecordLog) Close() error {
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	_ = l.recordFailure(os.ErrClosed)
	return errors.Join(DropCache(l.file, 0), l.file.Close())
}
