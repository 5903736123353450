// Package keyexport writes a payout key in the formats that other software reads,
// together with the proof that the log activated it.
package keyexport

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"slices"

	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/receipt"
)

// MarshalPEM returns the key as a SubjectPublicKeyInfo block (RFC 8410), then the
// activation entry and its tlog-proof in blocks that other software skips.
func MarshalPEM(key logclient.KeyProof) ([]byte, error) {
	der, err := x509.MarshalPKIXPublicKey(ed25519.PublicKey(key.PublicKey[:]))
	if err != nil {
		return nil, fmt.Errorf("encode key %q: %w", key.KeyID, err)
	}
	return slices.Concat(
		pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: der}),
		pem.EncodeToMemory(&pem.Block{Type: "CUSTODY ACTIVATION ENTRY", Bytes: key.Entry}),
		pem.EncodeToMemory(&pem.Block{Type: "CUSTODY ACTIVATION PROOF", Bytes: key.Proof.Append(nil)}),
	), nil
}

// jsonWebKey is an RFC 8037 key with two private members, in the form that a
// receipt has them.
type jsonWebKey struct {
	KeyType   string        `json:"kty"`
	Curve     string        `json:"crv"`
	Use       string        `json:"use"`
	KeyID     string        `json:"kid"`
	PublicKey string        `json:"x"`
	Entry     []byte        `json:"custody_entry"`
	Proof     receipt.Proof `json:"custody_proof"`
}

// MarshalJWK returns the key as a JSON Web Key.
func MarshalJWK(key logclient.KeyProof) ([]byte, error) {
	publicKey := base64.RawURLEncoding.EncodeToString(key.PublicKey[:])
	text, err := json.MarshalIndent(jsonWebKey{"OKP", "Ed25519", "sig", key.KeyID, publicKey, key.Entry, key.Proof}, "", "  ")
	if err != nil {
		return nil, fmt.Errorf("encode key %q: %w", key.KeyID, err)
	}
	return append(text, '\n'), nil
}
