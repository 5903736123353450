// Package statedir keeps the state of a long-running check in a directory that
// one process uses at a time.
package statedir

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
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

// ReadJSON decodes the file at path, whose "version" field must be from 1 to latestVersion.
// If the file is missing, the error matches fs.ErrNotExist.
func ReadJSON[Document any](path string, latestVersion int) (*Document, error) {
	return readDocument[Document](path, latestVersion, false)
}

// ReadStrictJSON is ReadJSON, and also refuses an unknown name. A corrupt name would
// otherwise make its field look absent.
func ReadStrictJSON[Document any](path string, latestVersion int) (*Document, error) {
	return readDocument[Document](path, latestVersion, true)
}

func readDocument[Document any](path string, latestVersion int, isStrict bool) (*Document, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var header struct{ Version int }
	if err := json.Unmarshal(data, &header); err != nil {
		return nil, fmt.Errorf("%s is damaged: %w", path, err)
	}
	if header.Version < 1 || header.Version > latestVersion {
		return nil, fmt.Errorf("%s has version %d, but the latest known one is %d", path, header.Version, latestVersion)
	}
	document, decoder := new(Document), json.NewDecoder(bytes.NewReader(data))
	if isStrict {
		decoder.DisallowUnknownFields()
	}
	if err := decoder.Decode(document); err != nil {
		return nil, fmt.Errorf("%s is damaged: %w", path, err)
	}
	return document, nil
}

// ComputeChecksum returns the SHA-256 of the compact JSON of document, in hexadecimal. It
// does not depend on the layout of the file. A document that cannot be encoded has none.
func ComputeChecksum[Document any](document Document) string {
	hash := sha256.New()
	if json.NewEncoder(hash).Encode(&document) != nil {
		return ""
	}
	return hex.EncodeToString(hash.Sum(nil))
}
