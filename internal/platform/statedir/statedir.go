// Package statedir keeps the state of a long-running check in a directory that
// one process uses at a time.
package statedir

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/purlane/custody/internal/platform/durable"
)

// Directory is a locked state directory. Close releases the lock.
type Directory struct {
	io.Closer
	path string
}

// Open creates the directory at path if it is missing, and locks it.
func Open(path string) (*Directory, error) {
	if err := durable.CreateDirectory(path); err != nil {
		return nil, fmt.Errorf("create state directory: %w", err)
	}
	lock, err := durable.LockDirectory(path)
	if err != nil {
		return nil, fmt.Errorf("open state directory: %w", err)
	}
	return &Directory{lock, path}, nil
}

// GetPath returns the path of the file with the given name.
func (d *Directory) GetPath(name string) string { return filepath.Join(d.path, name) }

// WriteJSON replaces the named file with document, atomically and durably.
func WriteJSON[Document any](directory *Directory, name string, document *Document) error {
	data, err := json.MarshalIndent(document, "", "  ")
	if err != nil {
		return fmt.Errorf("encode %s: %w", name, err)
	}
	if err := durable.ReplaceFile(directory.GetPath(name), append(data, '\n')); err != nil {
		return fmt.Errorf("write %s: %w", directory.GetPath(name), err)
	}
	return nil
}

// ReadJSON decodes the file at path, whose "version" field must equal version.
// If the file is missing, the error matches fs.ErrNotExist.
func ReadJSON[Document any](path string, version int) (*Document, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var header struct{ Version int }
	if err := json.Unmarshal(data, &header); err != nil {
		return nil, fmt.Errorf("decode %s: %w", path, err)
	}
	if header.Version != version {
		return nil, fmt.Errorf("%s has version %d, expected %d", path, header.Version, version)
	}
	document := new(Document)
	if err := json.Unmarshal(data, document); err != nil {
		return nil, fmt.Errorf("decode %s: %w", path, err)
	}
	return document, nil
}
