// Package config reads and writes the files that configure a custody process:
// the genesis file, key files and the TOML configuration of each role.
//
// Every parser rejects unknown fields and versions. A relative path in a
// configuration file is relative to the directory of that file.
package config

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/purlane/custody/internal/platform/durable"
)

// FormatVersion is the version of every file format in this package.
const FormatVersion = 1

// Permissions of the files that CreateFile writes.
const (
	SecretMode fs.FileMode = 0o600
	PublicMode fs.FileMode = 0o644
)

// maxFileSize leaves room in a genesis file for the proofs of 20,000 epochs, of about 3 kB each.
const maxFileSize = 64 << 20

// ReadFile returns the content of path, which must be at most maxFileSize bytes.
func ReadFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, maxFileSize+1))
	if err != nil {
		return nil, err
	}
	if len(data) > maxFileSize {
		return nil, fmt.Errorf("%s is larger than %d bytes", path, maxFileSize)
	}
	return data, nil
}

// CreateFile writes data to path durably. It never overwrites:
// if path exists, the error matches fs.ErrExist.
func CreateFile(path string, data []byte, mode fs.FileMode) error {
	return durable.CreateFile(path, data, mode)
}

// ReplacePublicFile sets the content of the existing file at path, or of the target of a link there,
// atomically and durably. It keeps the permissions, or says on standard error which it cannot keep.
func ReplacePublicFile(path string, data []byte) error { return replaceFile(path, data, PublicMode) }

// ReplaceSecretFile is ReplacePublicFile for content that other users must not be able to read at any time.
func ReplaceSecretFile(path string, data []byte) error { return replaceFile(path, data, SecretMode) }

// replaceFile gives the new file initialMode until it has the permissions of the old one.
func replaceFile(path string, data []byte, initialMode fs.FileMode) error {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	old, err := os.Open(path)
	if err != nil {
		return err
	}
	defer old.Close()
	file, err := durable.NewPendingFile(path, initialMode)
	if err != nil {
		return err
	}
	defer file.Discard()
	if _, err := file.Write(data); err != nil {
		return err
	}
	if err := durable.CopyPermissions(file.File, old, os.Stderr); err != nil {
		return err
	}
	return file.Commit()
}

// MarshalJSON returns document as indented JSON with a final newline.
func MarshalJSON[T any](document T) []byte {
	data, err := json.MarshalIndent(document, "", "  ")
	if err != nil {
		panic(fmt.Sprintf("marshal %T: %v", document, err))
	}
	return append(data, '\n')
}

// ParseJSON decodes one JSON object whose "version" is FormatVersion and that
// has no unknown field.
func ParseJSON[T any](data []byte) (*T, error) {
	data = trimByteOrderMark(data)
	var header struct{ Version int }
	if err := json.Unmarshal(data, &header); err != nil {
		return nil, fmt.Errorf("invalid JSON: %w", err)
	}
	if err := checkVersion(header.Version); err != nil {
		return nil, err
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	document := new(T)
	if err := decoder.Decode(document); err != nil {
		return nil, err
	}
	return document, nil
}

// MarshalTOML returns the text of a configuration file.
func MarshalTOML[T ReplicaFile | SignerFile | GatewayFile](file *T) []byte {
	data, err := toml.Marshal(file)
	if err != nil {
		panic(fmt.Sprintf("marshal %T: %v", file, err))
	}
	return data
}

// ParseTOML decodes a configuration file without reading the files that it names.
func ParseTOML[T ReplicaFile | SignerFile | GatewayFile | S3CredentialsFile | ScopedTokensFile | ApproverFile](data []byte) (*T, error) {
	file := new(T)
	err := toml.NewDecoder(bytes.NewReader(trimByteOrderMark(data))).DisallowUnknownFields().Decode(file)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, _ := unknown.Errors[0].Position()
		return nil, fmt.Errorf("line %d: unknown field %q", line, strings.Join(unknown.Errors[0].Key(), "."))
	}
	if invalid, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := invalid.Position()
		if key := invalid.Key(); len(key) > 0 {
			return nil, fmt.Errorf("line %d: field %q: %w", line, strings.Join(key, "."), err)
		}
		return nil, fmt.Errorf("line %d: %w", line, err)
	}
	if err != nil {
		return nil, err
	}
	return file, nil
}

// loadTOML parses the file at path and passes it to resolve, with its directory.
func loadTOML[T ReplicaFile | SignerFile | GatewayFile | ApproverFile, R any](path string, resolve func(*T, baseDirectory) (*R, error)) (*R, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	return LoadFile(path, func(data []byte) (*R, error) {
		file, err := ParseTOML[T](data)
		if err != nil {
			return nil, err
		}
		return resolve(file, baseDirectory(filepath.Dir(path)))
	})
}

// LoadFile reads path and parses it. An error names path.
func LoadFile[T any](path string, parse func([]byte) (T, error)) (T, error) {
	data, err := ReadFile(path)
	if err != nil {
		var zero T
		return zero, err
	}
	value, err := parse(data)
	return value, prefixError(path, err)
}

// baseDirectory is the directory of a configuration file.
type baseDirectory string

// resolvePath makes path absolute. An empty path stays empty.
func (b baseDirectory) resolvePath(path string) string {
	if path == "" || filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(string(b), path)
}

func checkVersion(version int) error {
	if version != FormatVersion {
		return fmt.Errorf("version is %d, expected %d", version, FormatVersion)
	}
	return nil
}

func requireField(field, value string) error {
	if value == "" {
		return fmt.Errorf("%s is required", field)
	}
	return nil
}

// prefixError returns nil if err is nil.
func prefixError(prefix string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", prefix, err)
}

func trimByteOrderMark(data []byte) []byte { return bytes.TrimPrefix(data, []byte("\ufeff")) }
