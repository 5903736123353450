package setup

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/protocol"
)

const possessionContext = "custody/possession/v1"

// publicKeys is the content of ROLE.pub. It has only the fields of its role.
type publicKeys struct {
	Version       int               `json:"version"`
	ReplicaKey    ed25519.PublicKey `json:"replica_key,omitempty"`
	CosignerKey   ed25519.PublicKey `json:"cosigner_key,omitempty"`
	SignerKey     ed25519.PublicKey `json:"signer_key,omitempty"`
	EncryptionKey []byte            `json:"encryption_key,omitempty"`
	// PublicKey is that of an operator, a submitter or an approver.
	PublicKey ed25519.PublicKey `json:"public_key,omitempty"`
	// Proof holds a signature of the role's two keys by each of them that can sign.
	Proof []byte `json:"proof,omitempty"`
}

func buildPublicKeys(secrets *config.Secrets) *publicKeys {
	keys := &publicKeys{Version: config.FormatVersion}
	switch secrets.Role {
	case config.RoleReplica:
		keys.ReplicaKey, keys.CosignerKey = secrets.GetPublicKey(), secrets.GetCosignerKey().Public().(ed25519.PublicKey)
		input := buildPossessionInput(keys.ReplicaKey, keys.CosignerKey)
		keys.Proof = slices.Concat(ed25519.Sign(secrets.GetPrivateKey(), input), ed25519.Sign(secrets.GetCosignerKey(), input))
	case config.RoleSigner:
		keys.SignerKey, keys.EncryptionKey = secrets.GetPublicKey(), secrets.GetEncryptionKey().PublicKey().Bytes()
		keys.Proof = ed25519.Sign(secrets.GetPrivateKey(), buildPossessionInput(keys.SignerKey, keys.EncryptionKey))
	default:
		keys.PublicKey = secrets.GetPublicKey()
	}
	return keys
}

// buildPossessionInput uses the zero cluster ID, since a secret can precede its cluster.
func buildPossessionInput(firstKey, secondKey []byte) []byte {
	return protocol.BuildSigningInput(possessionContext, protocol.Digest{}, slices.Concat(firstKey, secondKey))
}

// verifyPossession reports whether proof is a signature of input by each of signers.
func verifyPossession(proof, input []byte, signers ...ed25519.PublicKey) bool {
	isValid := len(proof) == len(signers)*ed25519.SignatureSize
	for i, key := range signers {
		isValid = isValid && ed25519.Verify(key, input, proof[i*ed25519.SignatureSize:][:ed25519.SignatureSize])
	}
	return isValid
}

// LoadPublicKeys returns the public keys of a secret file of any role or, if path ends
// in .pub, those in a public key file.
func LoadPublicKeys(path, passphraseFile string) ([][]byte, error) {
	if filepath.Ext(path) == ".pub" {
		return config.LoadFile(path, func(data []byte) ([][]byte, error) {
			keys, err := config.ParseJSON[publicKeys](data)
			if err != nil {
				return nil, err
			}
			return keys.listKeys()
		})
	}
	secrets, err := config.LoadSecrets(path, passphraseFile, config.RoleReplica, config.RoleSigner, config.RoleOperator, config.RoleSubmitter, config.RoleApprover)
	if err != nil {
		return nil, err
	}
	defer secrets.Clear()
	return buildPublicKeys(secrets).listKeys()
}

func (k *publicKeys) listKeys() (keys [][]byte, err error) {
	for _, key := range [][]byte{k.ReplicaKey, k.CosignerKey, k.SignerKey, k.EncryptionKey, k.PublicKey} {
		if len(key) == ed25519.PublicKeySize {
			keys = append(keys, key)
		} else if len(key) > 0 {
			return nil, fmt.Errorf("a key has %d bytes, expected %d", len(key), ed25519.PublicKeySize)
		}
	}
	if len(keys) == 0 {
		return nil, errors.New("the file has no public key")
	}
	return keys, nil
}
