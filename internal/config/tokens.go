package config

import (
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/pelletier/go-toml/v2"
)

// ScopedTokensFileName is the default of a gateway's scoped_tokens_file.
const ScopedTokensFileName = "tokens.toml"

// ScopedTokensFile lists a gateway's named tokens. Package tokens gives the fields their meaning.
type ScopedTokensFile struct {
	Version int           `toml:"version,omitempty"`
	Tokens  []ScopedToken `toml:"tokens"`
}

// ScopedToken has the hash of a token, never the token.
type ScopedToken struct {
	Name            string    `toml:"name"`
	SHA256          string    `toml:"sha256"`
	Routes          []string  `toml:"routes"`
	Keys            []string  `toml:"keys"`
	RequestIDPrefix string    `toml:"request_id_prefix,omitempty"`
	ExpiresAt       time.Time `toml:"expires_at"`
}

// ParseScopedTokens checks only the syntax and the version.
func ParseScopedTokens(data []byte) ([]ScopedToken, error) {
	file, err := ParseTOML[ScopedTokensFile](data)
	if err != nil {
		return nil, err
	}
	return file.Tokens, checkVersion(file.Version)
}

// AppendScopedToken adds token to the file at path, which it creates if necessary, and keeps
// the comments. It writes only if checkContent accepts the new content.
func AppendScopedToken(path string, token ScopedToken, checkContent func([]byte) error) error {
	content, err := ReadFile(path)
	writeFile := replaceFile
	if errors.Is(err, fs.ErrNotExist) {
		content, writeFile = fmt.Appendf(nil, "version = %d\n", FormatVersion), CreateFile
	} else if err != nil {
		return err
	}
	table, err := toml.Marshal(ScopedTokensFile{Tokens: []ScopedToken{token}})
	if err != nil {
		return err
	}
	content = append(append(content, '\n'), table...)
	if err := checkContent(content); err != nil {
		return err
	}
	return writeFile(path, content, SecretMode)
}
