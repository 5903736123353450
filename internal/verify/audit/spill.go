package audit

import (
	"bufio"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"

	"github.com/purlane/custody/internal/platform/durable"
)

const spillBufferSize = 64 << 10

// extent describes the valid prefix of a spillFile.
type extent struct {
	Length   int64  `json:"length"`
	Checksum uint32 `json:"crc32"`
}

// spillFile is an append-only file that is open only during a read or write.
// Bytes beyond its extent are left over from a crash, and get overwritten.
type spillFile struct {
	path       string
	written    extent
	buffer     []byte
	isUnsynced bool
}

func (f *spillFile) appendData(data []byte) error {
	f.buffer = append(f.buffer, data...)
	if len(f.buffer) < spillBufferSize {
		return nil
	}
	return f.flushBuffer(false)
}

func (f *spillFile) flushBuffer(shouldSync bool) error {
	if len(f.buffer) == 0 && (!shouldSync || !f.isUnsynced) {
		return nil
	}
	file, err := os.OpenFile(f.path, os.O_WRONLY|os.O_CREATE, durable.FileMode)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(f.buffer, f.written.Length); err == nil && shouldSync {
		err = durable.SyncData(file)
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	f.written = extent{f.written.Length + int64(len(f.buffer)), crc32.Update(f.written.Checksum, crc32.IEEETable, f.buffer)}
	f.buffer, f.isUnsynced = f.buffer[:0], !shouldSync
	return nil
}

// readWritten passes the written bytes to read, and then verifies all of them
// against the checksum, whose failure takes precedence over read's error.
func (f *spillFile) readWritten(read func(*bufio.Reader) error) error {
	if f.written.Length == 0 {
		return nil
	}
	file, err := os.Open(f.path)
	if err != nil {
		return err
	}
	defer file.Close()
	checksum := crc32.NewIEEE()
	input := bufio.NewReaderSize(io.TeeReader(io.LimitReader(file, f.written.Length), checksum), spillBufferSize)
	readErr := read(input)
	if _, err := io.Copy(io.Discard, input); err != nil {
		return err
	}
	if checksum.Sum32() != f.written.Checksum {
		return fmt.Errorf("%s fails its checksum; remove the state directory to audit from the start", f.path)
	}
	return readErr
}
