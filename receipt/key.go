package receipt

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
)

// Key is the proof that a key ID has a public key, for ever.
type Key struct {
	KeyID     string            `json:"key_id"`
	PublicKey ed25519.PublicKey `json:"public_key"`
	// Entry is the encoded ActivationEntry.
	Entry []byte `json:"entry"`
	Proof Proof  `json:"proof"`
}

// VerifyKey returns nil only if the checkpoint of k satisfies the policy and includes
// the entry, and the entry activates k.KeyID with k.PublicKey.
func (v *Verifier) VerifyKey(k *Key) error {
	if _, err := v.VerifyEntry(k.Entry, k.Proof); err != nil {
		return err
	}
	return k.CheckEntry()
}

// CheckEntry returns an error unless k.Entry activates k.KeyID with k.PublicKey. It does not verify the proof.
func (k *Key) CheckEntry() error {
	entry, err := ParseActivationEntry(k.Entry)
	switch {
	case err != nil:
		return err
	case string(entry.KeyID) != k.KeyID:
		return fmt.Errorf("key_id is %.64q, the entry has %q", k.KeyID, entry.KeyID)
	case !bytes.Equal(entry.PublicKey[:], k.PublicKey):
		return fmt.Errorf("public_key is %.32x, the entry has %x", []byte(k.PublicKey), entry.PublicKey)
	}
	return nil
}

// AppendJSON appends the key to dst as a JSON object on one line.
func (k *Key) AppendJSON(dst []byte) []byte {
	dst = appendEscaped(append(dst, `{"key_id":"`...), k.KeyID)
	dst = strictBase64.AppendEncode(append(dst, `","public_key":"`...), k.PublicKey)
	dst = strictBase64.AppendEncode(append(dst, `","entry":"`...), k.Entry)
	dst = k.Proof.appendPath(append(dst, `","proof":"`...), `\n`)
	return append(appendEscaped(dst, k.Proof.Checkpoint), `"}`...)
}
