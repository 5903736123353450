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

	"github.com/purlane/custody/internal/config"
)

// Names of files in a party's or a gateway's directory.
const (
	GenesisFileName    = "genesis.json"
	PolicyFileName     = "policy.txt"
	DescriptorFileName = "descriptor.json"
	TokenFileName      = "token"
	DataDirectoryName  = "data"
)

const directoryMode = 0o700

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
	return config.CreateFile(GetPublicKeyPath(directory, role), config.MarshalJSON(buildPublicKeys(secrets)), config.PublicMode)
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

// CreateDirectory creates a directory that only its owner can read, unless it exists.
func CreateDirectory(path string) error { return os.MkdirAll(path, directoryMode) }
