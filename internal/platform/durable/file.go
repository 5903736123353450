package durable

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// Permissions of everything stored: blocks contain salts and messages.
const (
	FileMode      = 0o600
	directoryMode = 0o700
)

// CreateDirectory durably creates path and any missing parents.
func CreateDirectory(path string) error {
	path = filepath.Clean(path)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := CreateDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	if err := os.Mkdir(path, directoryMode); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return SyncDirectory(filepath.Dir(path))
}

// WriteDocument replaces path with a header, body and a checksum of both.
func WriteDocument(path string, format Format, body []byte) error {
	return ReplaceFile(path, EncodeDocument(format, body))
}

// EncodeDocument returns the content that WriteDocument writes.
func EncodeDocument(format Format, body []byte) []byte {
	return AppendChecksum(append(format.EncodeHeader(0), body...), 0, 0)
}

// ReadDocument returns the body that WriteDocument stored. The error for a
// missing file matches both ErrCorrupt and fs.ErrNotExist.
func ReadDocument(path string, format Format) ([]byte, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, classifyReadError(path, err)
	}
	return DecodeDocument(path, format, data)
}

// DecodeDocument reverses EncodeDocument. Its errors name path.
func DecodeDocument(path string, format Format, data []byte) ([]byte, error) {
	if err := format.CheckHeader(path, data, 0); err != nil {
		return nil, err
	}
	content, ok := VerifyChecksum(data, 0)
	if !ok || len(content) < HeaderSize {
		return nil, NewCorruptError("%s fails its checksum", path)
	}
	return content[HeaderSize:], nil
}

// OpenFile opens an existing file and checks its header.
func OpenFile(path string, flag int, format Format, fileNumber int64) (*os.File, error) {
	file, err := os.OpenFile(path, flag, 0)
	if err != nil {
		return nil, classifyReadError(path, err)
	}
	header := make([]byte, HeaderSize)
	if err = ReadAt(file, header, 0); err == nil {
		err = format.CheckHeader(path, header, fileNumber)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// CheckLinked returns an ErrCorrupt if the path of file has been deleted, or names another file.
func CheckLinked(file *os.File) error {
	opened, err := file.Stat()
	if err != nil {
		return err
	}
	linked, err := os.Stat(file.Name())
	if err != nil {
		return classifyReadError(file.Name(), err)
	}
	if !os.SameFile(opened, linked) {
		return NewCorruptError("%s was replaced while it was open", file.Name())
	}
	return nil
}

// IsUnchanged reports whether before and after describe one file, with the same size and
// modification time. It reports false if either is nil.
func IsUnchanged(before, after fs.FileInfo) bool {
	return os.SameFile(before, after) && before.Size() == after.Size() && before.ModTime().Equal(after.ModTime())
}

// ReadAt fills buffer with bytes that file is known to have had at offset.
func ReadAt(file *os.File, buffer []byte, offset int64) error {
	if _, err := file.ReadAt(buffer, offset); err != nil {
		return classifyReadError(file.Name(), err)
	}
	return nil
}

// classifyReadError separates lost data from transient errors such as EMFILE.
func classifyReadError(path string, err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EIO) {
		return NewCorruptError("read %s: %w", path, err)
	}
	return err
}

// LockDirectory takes an exclusive lock that lasts until the result is closed
// or the process exits.
func LockDirectory(path string) (io.Closer, error) {
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(directory.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s, which another process may be using: %w", path, err), directory.Close())
	}
	return directoryLock{directory}, nil
}

type directoryLock struct{ directory *os.File }

// Close unlocks first, because a concurrent fork holds a copy of the descriptor until its exec.
func (l directoryLock) Close() error {
	return errors.Join(syscall.Flock(int(l.directory.Fd()), syscall.LOCK_UN), l.directory.Close())
}
