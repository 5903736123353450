package durable

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
)

// PendingFile is a temporary file that Commit renames to its final path. It needs
// neither hard links nor chmod, so it works on FAT media.
type PendingFile struct {
	*os.File
	path        string
	isCommitted bool
}

// NewPendingFile creates a uniquely named temporary file beside path. The caller
// must call Discard.
func NewPendingFile(path string, mode fs.FileMode) (*PendingFile, error) {
	return openPendingFile(path, filepath.Join(filepath.Dir(path), ".tmp-"+rand.Text()), os.O_EXCL, mode)
}

func openPendingFile(path, temporaryPath string, flag int, mode fs.FileMode) (*PendingFile, error) {
	file, err := os.OpenFile(temporaryPath, os.O_WRONLY|os.O_CREATE|flag, mode)
	if err != nil {
		return nil, fmt.Errorf("create %s: %w", path, err)
	}
	return &PendingFile{File: file, path: path}, nil
}

// Commit durably replaces the final path. A crash leaves either its old or its
// new content.
func (f *PendingFile) Commit() error { return f.syncAndRename(os.Rename) }

func (f *PendingFile) syncAndRename(rename func(oldPath, newPath string) error) error {
	if err := f.syncAndRenameLazily(rename); err != nil {
		return err
	}
	return SyncDirectory(filepath.Dir(f.path))
}

// syncAndRenameLazily does not make the new name durable.
func (f *PendingFile) syncAndRenameLazily(rename func(oldPath, newPath string) error) error {
	if err := errors.Join(SyncData(f.File), f.Close()); err != nil {
		return err
	}
	if err := rename(f.Name(), f.path); err != nil {
		return err
	}
	f.isCommitted = true
	return nil
}

// Discard removes the temporary file, unless it was committed.
func (f *PendingFile) Discard() {
	if !f.isCommitted {
		_, _ = f.Close(), os.Remove(f.Name())
	}
}

func (f *PendingFile) writeAndRename(data []byte, rename func(oldPath, newPath string) error) error {
	defer f.Discard()
	if _, err := f.Write(data); err != nil {
		return err
	}
	return f.syncAndRename(rename)
}

// NewReplacement is NewPendingFile for a path with one writer at a time. The temporary
// name is always the same, so that crashes cannot accumulate files.
func NewReplacement(path string) (*PendingFile, error) {
	return openPendingFile(path, path+".tmp", os.O_TRUNC, FileMode)
}

// ReplaceFile durably and atomically sets the content of path. Calls for one path must not be concurrent.
func ReplaceFile(path string, data []byte) error {
	file, err := NewReplacement(path)
	if err != nil {
		return err
	}
	return file.writeAndRename(data, os.Rename)
}

// StageDocument is WriteDocument, except that the name is durable only after SyncDirectory.
// So many documents can share that sync.
func StageDocument(path string, format Format, body []byte) error {
	file, err := openPendingFile(path, path+".tmp", os.O_TRUNC, FileMode)
	if err != nil {
		return err
	}
	defer file.Discard()
	header := format.EncodeHeader(0)
	checksum := crc32.Update(ComputeChecksum(0, header), castagnoliTable, body)
	for _, part := range [][]byte{header, body, binary.BigEndian.AppendUint32(nil, checksum)} {
		if _, err := file.Write(part); err != nil {
			return err
		}
	}
	return file.syncAndRenameLazily(os.Rename)
}

// CreateFile durably writes a new file. If path exists, the error matches
// fs.ErrExist. A crash leaves path missing, empty or complete.
func CreateFile(path string, data []byte, mode fs.FileMode) error {
	file, err := NewPendingFile(path, mode)
	if err != nil {
		return err
	}
	return file.writeAndRename(data, renameExclusively)
}

// renameExclusively reserves newPath with an empty file, which it then replaces.
func renameExclusively(oldPath, newPath string) error {
	reserved, err := os.OpenFile(newPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, FileMode)
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("refusing to overwrite %s: %w", newPath, fs.ErrExist)
	} else if err != nil {
		return err
	}
	if err := errors.Join(reserved.Close(), os.Rename(oldPath, newPath)); err != nil {
		return errors.Join(err, os.Remove(newPath))
	}
	return nil
}
