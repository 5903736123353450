package config

import (
	"bytes"
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"filippo.io/age"
	"filippo.io/age/armor"
)

// Role names the holder of a secret file.
type Role string

// The roles. A replica's and a signer's file hold two keys, the others one.
const (
	RoleReplica   Role = "replica"
	RoleSigner    Role = "signer"
	RoleOperator  Role = "operator"
	RoleSubmitter Role = "submitter"
	RoleApprover  Role = "approver"
)

const seedSize = ed25519.SeedSize

// Secrets is the content of a secret file.
type Secrets struct {
	Version int  `json:"version"`
	Role    Role `json:"role"`
	// Seed is the seed of the role's Ed25519 identity key.
	Seed []byte `json:"private_key"`
	// CosignerSeed is set only for RoleReplica.
	CosignerSeed []byte `json:"cosigner_private_key,omitempty"`
	// EncryptionSeed, an X25519 private key, is set only for RoleSigner.
	EncryptionSeed []byte `json:"encryption_private_key,omitempty"`
}

// GenerateSecrets returns new random keys for role.
func GenerateSecrets(role Role) *Secrets {
	generateSeed := func() []byte {
		seed := make([]byte, seedSize)
		rand.Read(seed)
		return seed
	}
	secrets := &Secrets{Version: FormatVersion, Role: role, Seed: generateSeed()}
	switch role {
	case RoleReplica:
		secrets.CosignerSeed = generateSeed()
	case RoleSigner:
		secrets.EncryptionSeed = generateSeed()
	}
	return secrets
}

// GetPrivateKey returns the role's identity key.
func (s *Secrets) GetPrivateKey() ed25519.PrivateKey { return ed25519.NewKeyFromSeed(s.Seed) }

// GetPublicKey returns the public half of the role's identity key.
func (s *Secrets) GetPublicKey() ed25519.PublicKey {
	return s.GetPrivateKey().Public().(ed25519.PublicKey)
}

// GetCosignerKey returns a replica's checkpoint key.
func (s *Secrets) GetCosignerKey() ed25519.PrivateKey { return ed25519.NewKeyFromSeed(s.CosignerSeed) }

// GetEncryptionKey returns a signer's share decryption key.
func (s *Secrets) GetEncryptionKey() *ecdh.PrivateKey {
	key, err := ecdh.X25519().NewPrivateKey(s.EncryptionSeed)
	if err != nil {
		panic(fmt.Sprintf("secrets of role %q have no encryption key: %v", s.Role, err))
	}
	return key
}

// Clear overwrites the seeds. Keys that were derived from them stay valid.
func (s *Secrets) Clear() {
	clear(s.Seed)
	clear(s.CosignerSeed)
	clear(s.EncryptionSeed)
}

// Create writes a new secret file with mode 0600. Unless passphrase is empty,
// the file is an armored age file, which the age command can also decrypt.
func (s *Secrets) Create(path, passphrase string) error {
	data := MarshalJSON(s)
	defer clear(data)
	if passphrase == "" {
		return CreateFile(path, data, SecretMode)
	}
	ciphertext, err := encryptSecrets(data, passphrase)
	if err != nil {
		return fmt.Errorf("encrypt %s: %w", path, err)
	}
	return CreateFile(path, ciphertext, SecretMode)
}

// LoadSecrets reads a secret file of one of the given roles. If the file is
// encrypted, the passphrase comes from ReadPassphrase(passphraseFile).
func LoadSecrets(path, passphraseFile string, roles ...Role) (*Secrets, error) {
	return LoadFile(path, func(data []byte) (*Secrets, error) {
		defer clear(data)
		if bytes.HasPrefix(data, []byte(armor.Header)) {
			plaintext, err := decryptSecrets(data, passphraseFile, "Passphrase for "+path)
			if err != nil {
				return nil, err
			}
			defer clear(plaintext)
			data = plaintext
		}
		secrets, err := parseSecrets(data, roles)
		if err != nil {
			return nil, err
		}
		return secrets, checkSecretMode(path)
	})
}

func parseSecrets(data []byte, roles []Role) (*Secrets, error) {
	secrets, err := ParseJSON[Secrets](data)
	if err != nil {
		return nil, fmt.Errorf("invalid secret file: %w", err)
	}
	if !slices.Contains(roles, secrets.Role) {
		return nil, fmt.Errorf("role is %q, expected one of %q", secrets.Role, roles)
	}
	checkSeed := func(field string, seed []byte, isRequired bool) error {
		switch {
		case isRequired && len(seed) != seedSize:
			return fmt.Errorf("%s has %d bytes, expected %d", field, len(seed), seedSize)
		case !isRequired && len(seed) != 0:
			return fmt.Errorf("%s is not a field of role %q", field, secrets.Role)
		}
		return nil
	}
	if err := errors.Join(
		checkSeed("private_key", secrets.Seed, true),
		checkSeed("cosigner_private_key", secrets.CosignerSeed, secrets.Role == RoleReplica),
		checkSeed("encryption_private_key", secrets.EncryptionSeed, secrets.Role == RoleSigner),
	); err != nil {
		return nil, err
	}
	return secrets, nil
}

// checkSecretMode rejects a file that every user can access. It permits group
// access, which systemd credentials and Kubernetes secrets use.
func checkSecretMode(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	if mode := info.Mode().Perm(); mode&0o007 != 0 {
		return fmt.Errorf("mode %04o gives every user access to a secret; run chmod 600 %s", mode, path)
	}
	return nil
}

func encryptSecrets(plaintext []byte, passphrase string) ([]byte, error) {
	recipient, err := age.NewScryptRecipient(passphrase)
	if err != nil {
		return nil, err
	}
	var ciphertext bytes.Buffer
	armored := armor.NewWriter(&ciphertext)
	writer, err := age.Encrypt(armored, recipient)
	if err != nil {
		return nil, err
	}
	_, err = writer.Write(plaintext)
	if err = errors.Join(err, writer.Close(), armored.Close()); err != nil {
		return nil, err
	}
	return ciphertext.Bytes(), nil
}

func decryptSecrets(ciphertext []byte, passphraseFile, prompt string) ([]byte, error) {
	passphrase, err := ReadPassphrase(passphraseFile, prompt)
	if err != nil {
		return nil, fmt.Errorf("file is encrypted: %w", err)
	}
	identity, err := age.NewScryptIdentity(passphrase)
	if err != nil {
		return nil, err
	}
	reader, err := age.Decrypt(armor.NewReader(bytes.NewReader(ciphertext)), identity)
	if err != nil {
		return nil, fmt.Errorf("decrypt: %w", err)
	}
	return io.ReadAll(reader)
}

// LoadPrivateKey reads an operator's or a submitter's secret file, which may be
// encrypted; see ReadPassphrase.
func LoadPrivateKey(path string) (ed25519.PrivateKey, error) {
	secrets, err := LoadSecrets(path, "", RoleOperator, RoleSubmitter)
	if err != nil {
		return nil, err
	}
	defer secrets.Clear()
	return secrets.GetPrivateKey(), nil
}

type publicKeyFile struct {
	Version   int               `json:"version"`
	PublicKey ed25519.PublicKey `json:"public_key"`
}

// LoadPublicKey reads a public key file.
func LoadPublicKey(path string) (ed25519.PublicKey, error) { return LoadFile(path, parsePublicKey) }

func parsePublicKey(data []byte) (ed25519.PublicKey, error) {
	file, err := ParseJSON[publicKeyFile](data)
	if err != nil {
		return nil, fmt.Errorf("invalid public key file: %w", err)
	}
	if err := validatePublicKey("public_key", file.PublicKey); err != nil {
		return nil, err
	}
	return file.PublicKey, nil
}
