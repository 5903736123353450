package payoutfile

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"io"
	"iter"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/receipt"
)

// spoolHeaderSize covers line (8), the lengths of request ID (1), key ID (1) and
// message (2), which follow the header, and unsignedHash (8).
const spoolHeaderSize = 20

var hashSeed = maphash.MakeSeed()

// Row is a validated row. Its Message is its record, which no party may see if the row has a scheme.
type Row struct {
	client.Request
	Line int
	// Offset is the position in the spool, which identifies the row.
	Offset int64
	// unsignedHash covers the cells that are not signed.
	unsignedHash uint64
}

// HasContent reports whether the row has keyID and message.
func (r *Row) HasContent(keyID string, message []byte) bool {
	return r.KeyID == keyID && bytes.Equal(r.Message, message)
}

// spool keeps the validated rows in an unlinked temporary file. So memory does
// not grow with their size, and a change to the input file after validation
// cannot change what is signed.
type spool struct {
	file   spoolStorage
	writer *bufio.Writer
	size   int64
	// offsets maps the hash of a canonical request ID to the first row with that ID. After
	// a collision, an ID takes the next free hash value.
	offsets map[uint64]int64
	// laterSpellings maps each further spelling of a UUID to its first row.
	laterSpellings map[string]int64
	// selectedOffsets maps an ID whose conflict the log has resolved to the Offset of its row, or to noOffset.
	selectedOffsets map[string]int64
}

func newSpool(file spoolStorage) *spool {
	return &spool{file: file, writer: bufio.NewWriterSize(file, 256<<10), offsets: map[uint64]int64{}, laterSpellings: map[string]int64{}, selectedOffsets: map[string]int64{}}
}

type spoolStorage interface {
	io.WriteCloser
	io.ReaderAt
}

// memoryStorage replaces the temporary file for a caller that must not depend on disk space.
type memoryStorage struct{ bytes.Buffer }

func (m *memoryStorage) ReadAt(target []byte, offset int64) (int, error) {
	return bytes.NewReader(m.Bytes()).ReadAt(target, offset)
}

func (*memoryStorage) Close() error { return nil }

// Close releases the temporary file.
func (s *spool) Close() { _ = s.file.Close() }

// addRow appends a row, and returns the first earlier row with its request ID. Failing
// that, it returns the first with another spelling of that ID, or nil.
func (s *spool) addRow(request Row) (*Row, error) {
	earlier, hash, err := s.findSlot(request.RequestID)
	if err != nil {
		return nil, err
	}
	if earlier == nil {
		s.offsets[hash] = s.size
	} else if earlier.RequestID != request.RequestID {
		s.laterSpellings[request.RequestID] = s.size
	}
	record := binary.BigEndian.AppendUint64(s.writer.AvailableBuffer(), uint64(request.Line))
	record = append(record, byte(len(request.RequestID)), byte(len(request.KeyID)))
	record = binary.BigEndian.AppendUint16(record, uint16(len(request.Message)))
	record = binary.BigEndian.AppendUint64(record, request.unsignedHash)
	record = append(append(append(record, request.RequestID...), request.KeyID...), request.Message...)
	s.size += int64(len(record))
	_, err = s.writer.Write(record)
	return earlier, err
}

// findSlot returns the row that addRow returns for requestID, or else a free hash value.
func (s *spool) findSlot(requestID string) (*Row, uint64, error) {
	canonicalID := receipt.CanonicalizeRequestID(requestID)
	for hash := maphash.String(hashSeed, canonicalID); ; hash++ {
		offset, isUsed := s.laterSpellings[requestID]
		if !isUsed {
			offset, isUsed = s.offsets[hash]
		}
		if !isUsed {
			return nil, hash, nil
		}
		if err := s.writer.Flush(); err != nil {
			return nil, 0, err
		}
		row, _, err := readRow(io.NewSectionReader(s.file, offset, s.size-offset), offset)
		if err != nil || receipt.CanonicalizeRequestID(row.RequestID) == canonicalID {
			return &row, hash, err
		}
	}
}

// ReadRows yields all rows in input order, or ends with an error.
func (s *spool) ReadRows() iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		if err := s.writer.Flush(); err != nil {
			yield(Row{}, err)
			return
		}
		reader := bufio.NewReaderSize(io.NewSectionReader(s.file, 0, s.size), 256<<10)
		for offset := int64(0); offset < s.size; {
			row, size, err := readRow(reader, offset)
			if !yield(row, err) || err != nil {
				return
			}
			offset += size
		}
	}
}

func readRow(reader io.Reader, offset int64) (row Row, size int64, err error) {
	var header [spoolHeaderSize]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return row, 0, fmt.Errorf("read temporary file: %w", err)
	}
	keyStart := int(header[8])
	messageStart := keyStart + int(header[9])
	body := make([]byte, messageStart+int(binary.BigEndian.Uint16(header[10:])))
	if _, err := io.ReadFull(reader, body); err != nil {
		return row, 0, fmt.Errorf("read temporary file: %w", err)
	}
	request := client.Request{RequestID: string(body[:keyStart]), KeyID: string(body[keyStart:messageStart]), Message: body[messageStart:]}
	return Row{request, int(binary.BigEndian.Uint64(header[:])), offset, binary.BigEndian.Uint64(header[12:])}, int64(spoolHeaderSize + len(body)), nil
}
