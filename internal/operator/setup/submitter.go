package setup

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/purlane/custody/internal/config"
)

// SwitchGateway makes the gateway in directory sign as submitterID, with the secret at secretPath. It replaces
// the bearer token and revokes every scoped token, because the log does not show which of them a thief has.
// All other settings stay. The result is the directory with the previous files, or "" if there was nothing to do.
//
// The configuration changes last. So a gateway never has the new submitter beside an old token, and a repetition completes an interrupted call.
func SwitchGateway(directory, submitterID, secretPath string) (retiredDirectory string, err error) {
	configPath := GetConfigPath(directory, "gateway")
	file, err := config.LoadFile(configPath, config.ParseTOML[config.GatewayFile])
	if err != nil {
		return "", err
	}
	paths, previousID := file.LocateCredentials(directory), file.SubmitterID
	file.SubmitterID = submitterID
	if err := file.Validate(); err != nil {
		return "", err
	}
	secret, err := config.ReadFile(secretPath)
	if err != nil {
		return "", err
	}
	defer clear(secret)
	if previousID == submitterID {
		installed, err := config.ReadFile(paths.Secret)
		if err == nil && !bytes.Equal(installed, secret) {
			err = fmt.Errorf("the gateway already signs as submitter %s, with another secret than %s; a replaced submitter needs a new ID", submitterID, secretPath)
		}
		return "", err
	}
	if filepath.Clean(secretPath) == paths.Secret {
		return "", fmt.Errorf("%s is the gateway's present secret, but a new submitter needs a new secret", secretPath)
	}
	secrets, err := config.LoadSecrets(secretPath, paths.Passphrase, config.RoleSubmitter)
	if err != nil {
		return "", err
	}
	publicKeys := config.MarshalJSON(buildPublicKeys(secrets))
	secrets.Clear()
	retiredDirectory = filepath.Join(directory, "retired-"+previousID)
	if err := CreateDirectory(retiredDirectory); err != nil {
		return "", err
	}
	for _, change := range []struct {
		path, retiredName string
		content           []byte
	}{
		{paths.ScopedTokens, config.ScopedTokensFileName, fmt.Appendf(nil, "version = %d\n", config.FormatVersion)},
		{paths.Token, TokenFileName, generateToken()},
		{paths.Secret, GetSecretPath("", config.RoleSubmitter), secret},
		// A stale public key file would make `custody setup check` call the new secret retired.
		{strings.TrimSuffix(paths.Secret, ".key") + ".pub", GetPublicKeyPath("", config.RoleSubmitter), publicKeys},
		{configPath, filepath.Base(configPath), config.MarshalTOML(file)},
	} {
		if err := replaceWithCopy(change.path, filepath.Join(retiredDirectory, change.retiredName), change.content); err != nil {
			return "", err
		}
	}
	return retiredDirectory, nil
}

// replaceWithCopy copies the file at path to copyPath unless an earlier call has, and sets its content. It skips an absent file.
func replaceWithCopy(path, copyPath string, content []byte) error {
	previous, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer clear(previous)
	if err := config.CreateFile(copyPath, previous, config.SecretMode); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return config.ReplaceSecretFile(path, content)
}

// generateToken returns the content of a token file, with 130 random bits.
func generateToken() []byte { return []byte(rand.Text() + "\n") }
