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
	syncMarkerTag = math.MaxUint32
	// A marker's prefix is the tag (4), a nonce (4) and the first bytes (4) of the SHA-256
	// hash of both and the file's identity.
	markerNonceEnd   = 4 + 4
	markerPrefixSize = markerNonceEnd + 4
	syncMarkerSize   = markerPrefixSize + 8 + ChecksumSize
)

// MaxConcurrentSyncs is the number of a RecordLog's fsyncs that can run at once.
const MaxConcurrentSyncs = 2

// RecordLog is a checksummed append-only file of opaque records. It is safe for
// concurrent use. After a failed write or fsync, every write fails.
//
// Each fsync is followed by a marker with the length that it made durable.
// An invalid record below the length in any marker is corrupt; any other is a
// torn tail. Markers start with a random prefix, fixed by the file's first
// marker, so that the content of a record cannot imitate one. The prefix also
// identifies the file that it was written to, which a copy is not.
type RecordLog struct {
	path       string
	inspection Inspection
	// syncMutex is shared during an fsync, and exclusive while file changes. It is acquired
	// before mutex, which is not held during the fsync of Sync.
	syncMutex sync.RWMutex
	// syncFiles has the idle ones of MaxConcurrentSyncs further descriptors of file. Linux reports
	// a failed write once for each, so two fsyncs of one descriptor could hide it from each other.
	syncFiles chan *os.File

	mutex        sync.Mutex
	file         *os.File
	markerPrefix []byte
	length       int64
	// recordsEnd is the end of the last record, and syncedLength the highest length that an fsync has covered.
	recordsEnd, syncedLength int64
	buffer                   []byte
	err                      error
}

// OpenRecordLog opens the log at path, or durably creates it, and returns its
// records, all durable. It drops a torn tail. Corruption to synced records, and a
// sector that cannot be read, are ErrCorrupt.
func OpenRecordLog(path string) (*RecordLog, [][]byte, error) {
	l := &RecordLog{path: path, syncFiles: make(chan *os.File, MaxConcurrentSyncs)}
	var records [][]byte
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if errors.Is(err, fs.ErrNotExist) {
		err = l.replaceFile(nil, readFileIdentity)
	} else if err == nil {
		if err = l.setFile(file); err == nil {
			records, err = l.recoverRecords()
		}
	} else {
		err = classifyReadError(path, err)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("open record log: %w", errors.Join(err, l.closeFiles()))
	}
	return l, records, nil
}

// setFile replaces all descriptors. file must be the one at the log's path.
func (l *RecordLog) setFile(file *os.File) error {
	closeErr := l.closeFiles()
	l.file = file
	for range MaxConcurrentSyncs {
		syncFile, err := os.OpenFile(l.path, os.O_RDWR, 0)
		if err != nil {
			return err
		}
		l.syncFiles <- syncFile
	}
	return closeErr
}

func (l *RecordLog) closeFiles() (err error) {
	for range len(l.syncFiles) {
		err = errors.Join(err, (<-l.syncFiles).Close())
	}
	if l.file != nil {
		err = errors.Join(err, l.file.Close())
	}
	return err
}

func (l *RecordLog) recoverRecords() ([][]byte, error) {
	if err := syncExistingFile(l.file); err != nil {
		return nil, err
	}
	info, err := l.file.Stat()
	if err != nil {
		return nil, err
	}
	data := make([]byte, info.Size())
	records, validLength, err := readRecordLog(l.path, l.file, data)
	if err != nil {
		return nil, err
	}
	l.inspection.DroppedByteCount = len(data) - validLength
	if isTailCorrupt(data, validLength) {
		// A file without an identity stays uncertain if the caller crashes before its Replace.
		l.inspection.IsUncertain = true
		return records, l.replaceFile(records, func(*os.File) ([]byte, error) { return nil, nil })
	}
	identity, err := readFileIdentity(l.file)
	if err != nil {
		return nil, err
	}
	l.markerPrefix = bytes.Clone(data[HeaderSize:][:markerPrefixSize])
	l.inspection.IsUncertain = !bytes.Equal(l.markerPrefix, bindMarkerPrefix(l.markerPrefix[:markerNonceEnd], identity))
	l.length, l.recordsEnd = int64(validLength), int64(validLength)
	if validLength == len(data) {
		// The first fsync has covered all that was read.
		return records, l.markSynced(l.length)
	}
	if err := l.file.Truncate(l.length); err != nil {
		return nil, err
	}
	return records, l.Sync()
}

// readRecordLog fills data from the start of file, and parses it.
func readRecordLog(path string, file io.ReaderAt, data []byte) (records [][]byte, validLength int, err error) {
	if _, err := file.ReadAt(data, 0); err != nil {
		return nil, 0, classifyReadError(path, err)
	}
	return parseRecordLog(path, data)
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
	l.recordsEnd = l.length + int64(len(l.buffer))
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

// Sync makes durable the records of every Append that returned before it. It does not wait for
// a running Sync, unless MaxConcurrentSyncs are running. If the file has been deleted or
// replaced meanwhile, it writes all records to its path again.
func (l *RecordLog) Sync() error {
	isUnlinked, err := l.syncRecords()
	if !isUnlinked {
		return err
	}
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.err != nil {
		return l.err
	}
	return l.recordFailure(l.restoreFile())
}

func (l *RecordLog) syncRecords() (isUnlinked bool, err error) {
	l.syncMutex.RLock()
	defer l.syncMutex.RUnlock()
	l.mutex.Lock()
	length, isSynced, err := l.length, l.recordsEnd <= l.syncedLength, l.err
	l.mutex.Unlock()
	if err != nil || isSynced {
		return false, err
	}
	if err := l.syncData(); err != nil {
		return false, err
	}
	linkErr := CheckLinked(l.file)
	if errors.Is(linkErr, ErrCorrupt) {
		return true, nil
	}

	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err := l.recordFailure(linkErr); err != nil {
		return false, err
	}
	return false, l.markSynced(length)
}

// markSynced appends the marker of an fsync that has covered length bytes. The caller holds mutex, or is opening the log.
func (l *RecordLog) markSynced(length int64) error {
	l.syncedLength = max(l.syncedLength, length)
	l.buffer = appendSyncMarker(l.buffer[:0], l.length, l.markerPrefix, length)
	return l.writeBuffer()
}

// syncData records a failure before another fsync can use the descriptor that has reported it.
// The caller shares syncMutex, and has checked since then that the log has not failed.
func (l *RecordLog) syncData() error {
	file := <-l.syncFiles
	defer func() { l.syncFiles <- file }()
	err := SyncData(file)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.recordFailure(err)
}

// restoreFile gives the records of the open file a new one at its path. The caller holds both mutexes.
func (l *RecordLog) restoreFile() error {
	data := make([]byte, l.length)
	records, validLength, err := readRecordLog(l.path, l.file, data)
	if err != nil {
		return err
	}
	if validLength < len(data) {
		return NewCorruptError("%s is unlinked, and damaged at offset %d", l.path, validLength)
	}
	return l.replaceFile(records, readFileIdentity)
}

// SyncMarker makes the marker of the last Sync durable, which the next Sync would also do.
// Until then a power loss can erase it, and with it the proof that the last records were synced.
func (l *RecordLog) SyncMarker() error {
	l.syncMutex.RLock()
	defer l.syncMutex.RUnlock()
	l.mutex.Lock()
	err := l.err
	l.mutex.Unlock()
	if err != nil {
		return err
	}
	return l.syncData()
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
	return l.recordFailure(l.replaceFile(records, readFileIdentity))
}

func (l *RecordLog) replaceFile(records [][]byte, readIdentity func(*os.File) ([]byte, error)) error {
	if err := CreateDirectory(filepath.Dir(l.path)); err != nil {
		return err
	}
	pending, err := openPendingFile(l.path, l.path+".tmp", os.O_TRUNC, FileMode)
	if err != nil {
		return err
	}
	defer pending.Discard()
	identity, err := readIdentity(pending.File)
	if err != nil {
		return err
	}
	tagAndNonce := make([]byte, markerNonceEnd)
	binary.BigEndian.PutUint32(tagAndNonce, syncMarkerTag)
	rand.Read(tagAndNonce[4:])
	prefix := bindMarkerPrefix(tagAndNonce, identity)
	data, err := encodeRecordLog(prefix, records)
	if err != nil {
		return err
	}
	if err := pending.writeAndRename(data, os.Rename); err != nil {
		return err
	}
	file, err := os.OpenFile(l.path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	l.markerPrefix, l.length, l.recordsEnd, l.syncedLength = prefix, int64(len(data)), 0, 0
	return l.setFile(file)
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
// because OpenRecordLog reads from the device. It returns any earlier failure again, so that
// a caller that was stopping for another cause does not open the file anew.
func (l *RecordLog) Close() error {
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	failure := l.err
	_ = l.recordFailure(os.ErrClosed)
	return errors.Join(failure, DropCache(l.file, 0), l.closeFiles())
}
