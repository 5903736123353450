// Package setup implements the set-up ceremony. Each party generates its own
// secrets and publishes a descriptor; seven descriptors make the genesis; each
// party confirms the genesis fingerprint and writes its configuration; and the
// running cluster yields the trust policy. No step overwrites a file.
package setup

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/platform/durable"
)

// Names of files in a party's or a gateway's directory.
const (
	GenesisFileName    = "genesis.json"
	PolicyFileName     = "policy.txt"
	DescriptorFileName = "descriptor.json"
	TokenFileName      = "token"
	DataDirectoryName  = "data"
)

const (
	groupReadMode = 0o040
	// nextDirectoryName is where a party keeps the secrets that will replace those beside it.
	nextDirectoryName = "next"
)

// PartyRoles are the roles whose secrets make up a party.
var PartyRoles = []config.Role{config.RoleReplica, config.RoleSigner, config.RoleOperator}

// GetSecretPath returns the path of role's secret file in directory.
func GetSecretPath(directory string, role config.Role) string {
	return filepath.Join(directory, string(role)+".key")
}

// GetPublicKeyPath returns the path of role's public key file in directory.
func GetPublicKeyPath(directory string, role config.Role) string {
	return filepath.Join(directory, string(role)+".pub")
}

// CreateSecrets generates a secret file and a public key file in directory for
// each of roles. Unless passphrase is empty, it encrypts the secret files. If
// one of the files exists, it writes none.
func CreateSecrets(directory string, roles []config.Role, passphrase string) error {
	for _, role := range roles {
		if err := checkAbsent(GetSecretPath(directory, role), GetPublicKeyPath(directory, role)); err != nil {
			return err
		}
	}
	if err := CreateDirectory(directory); err != nil {
		return err
	}
	for _, role := range roles {
		if err := createRoleSecrets(directory, role, passphrase); err != nil {
			return err
		}
	}
	return nil
}

func createRoleSecrets(directory string, role config.Role, passphrase string) error {
	secrets := config.GenerateSecrets(role)
	defer secrets.Clear()
	if err := secrets.Create(GetSecretPath(directory, role), passphrase); err != nil {
		return err
	}
	if err := config.CreateFile(GetPublicKeyPath(directory, role), config.MarshalJSON(buildPublicKeys(secrets)), config.PublicMode); err != nil {
		return err
	}
	return inheritGroupAccess(directory, role)
}

// inheritGroupAccess lets the group that reads role's secret in the parent of a directory
// named next also read its successor, which a procedure later moves over it.
func inheritGroupAccess(directory string, role config.Role) error {
	if filepath.Base(directory) != nextDirectoryName {
		return nil
	}
	predecessor, err := os.Stat(GetSecretPath(filepath.Join(directory, ".."), role))
	if errors.Is(err, fs.ErrNotExist) || err == nil && predecessor.Mode()&groupReadMode == 0 {
		return nil
	} else if err != nil {
		return err
	}
	path := GetSecretPath(directory, role)
	if err := os.Chown(path, -1, int(predecessor.Sys().(*syscall.Stat_t).Gid)); err != nil {
		return fmt.Errorf("give the new secret the group of the one that it replaces: %w", err)
	}
	return os.Chmod(path, config.SecretMode|groupReadMode)
}

// checkAbsent returns an error that matches fs.ErrExist if one of paths exists.
func checkAbsent(paths ...string) error {
	for _, path := range paths {
		if _, err := os.Lstat(path); err == nil {
			return fmt.Errorf("refusing to overwrite %s: %w", path, fs.ErrExist)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// CreatePublicFile creates path, unless it already has exactly this content.
func CreatePublicFile(path string, data []byte) error {
	if existing, err := config.ReadFile(path); err == nil && bytes.Equal(existing, data) {
		return nil
	}
	return config.CreateFile(path, data, config.PublicMode)
}

// CreateDirectory durably creates a directory that only its owner can read, unless it exists.
func CreateDirectory(path string) error { return durable.CreateDirectory(path) }
