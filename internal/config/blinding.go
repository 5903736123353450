package config

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/receipt"
)

// BlindingFileName is the default of blinding_secret_file.
const BlindingFileName = "blinding.key"

const (
	blindingKeySize = 32
	// maxBlindingSecrets bounds the attempts for a payout whose request ID conflicts.
	maxBlindingSecrets = 32
)

// BlindingSecret derives the salts of instructions. No party has it, and it cannot move money.
type BlindingSecret struct {
	// ID is the blinding_id of its payouts. It is derived from Key, and so also detects damage.
	ID  string `json:"id"`
	Key []byte `json:"key"`
}

type blindingFile struct {
	Version int `json:"version"`
	// Secrets starts with the one for new payouts.
	Secrets []BlindingSecret `json:"blinding_secrets"`
}

func (s *BlindingSecret) computeMAC(parts ...[]byte) []byte {
	mac := hmac.New(sha256.New, s.Key)
	for _, part := range parts {
		mac.Write(part)
	}
	return mac.Sum(nil)
}

func (s *BlindingSecret) deriveID() string {
	return hex.EncodeToString(s.computeMAC([]byte("custody/blinding-id/v1"))[:4])
}

// DeriveSalt gives a retry the salt of its first attempt. It covers the instruction, so that
// the salt for one guess at a payee does not help to test another. requestID has no zero byte.
func (s *BlindingSecret) DeriveSalt(requestID string, instruction []byte) []byte {
	return s.computeMAC([]byte("custody/instruction-salt/v1\x00"+requestID+"\x00"), instruction)[:receipt.SaltSize]
}

func generateBlindingSecret() BlindingSecret {
	secret := BlindingSecret{Key: make([]byte, blindingKeySize)}
	rand.Read(secret.Key)
	secret.ID = secret.deriveID()
	return secret
}

// CreateBlindingSecret writes a file with one new secret, and returns that secret's ID. If path
// exists, the error matches fs.ErrExist.
func CreateBlindingSecret(path string) (id string, err error) {
	secret := generateBlindingSecret()
	return secret.ID, CreateFile(path, MarshalJSON(blindingFile{FormatVersion, []BlindingSecret{secret}}), SecretMode)
}

// RotateBlindingSecret puts a new secret before those of the file at path, and returns its ID.
func RotateBlindingSecret(path string) (id string, err error) {
	// A concurrent rotation would drop a secret that a gateway may have loaded.
	lock, err := durable.LockDirectory(filepath.Dir(path))
	if err != nil {
		return "", err
	}
	defer lock.Close()
	secrets, err := LoadBlindingSecrets(path)
	if err != nil {
		return "", err
	}
	if len(secrets) == maxBlindingSecrets {
		return "", fmt.Errorf("%s has %d secrets, which is the limit", path, maxBlindingSecrets)
	}
	secrets = slices.Insert(secrets, 0, generateBlindingSecret())
	return secrets[0].ID, replaceFile(path, MarshalJSON(blindingFile{FormatVersion, secrets}), SecretMode)
}

// LoadBlindingSecrets returns at least one secret. The first is that for new payouts.
func LoadBlindingSecrets(path string) ([]BlindingSecret, error) {
	return LoadFile(path, func(data []byte) ([]BlindingSecret, error) {
		file, err := ParseJSON[blindingFile](data)
		if err != nil {
			return nil, fmt.Errorf("invalid file of blinding secrets: %w", err)
		}
		if len(file.Secrets) == 0 || len(file.Secrets) > maxBlindingSecrets {
			return nil, fmt.Errorf("file has %d blinding secrets, expected 1 to %d", len(file.Secrets), maxBlindingSecrets)
		}
		if slices.ContainsFunc(file.Secrets, func(s BlindingSecret) bool { return len(s.Key) != blindingKeySize || s.ID != s.deriveID() }) {
			return nil, errors.New("a blinding secret does not match its ID, so the file is damaged; restore it from a backup")
		}
		return file.Secrets, checkSecretMode(path)
	})
}
