package dkg

import (
	"crypto/ecdh"
	"crypto/hpke"
	"fmt"

	"github.com/purlane/custody/internal/protocol"
)

// The HPKE suite is DHKEM(X25519, HKDF-SHA256), HKDF-SHA256, AES-256-GCM, in
// base mode: the dealer's signature authenticates the ciphertexts.
const (
	hpkeOverhead = 32 + 16 // the encapsulated key and the tag

	sharesDomain = "custody/dkg-shares/v1"
	seedDomain   = "custody/dkg-seed/v1"
)

// EncryptShares returns the ciphertext of a dealing for recipient.
func (c *Ceremony) EncryptShares(genesis *protocol.Genesis, dealer, recipient protocol.PartyID, shares []byte) ([]byte, error) {
	return c.encryptForRecipient(genesis, sharesDomain, dealer, recipient, shares)
}

func (c *Ceremony) encryptForRecipient(genesis *protocol.Genesis, domain string, dealer, recipient protocol.PartyID, plaintext []byte) ([]byte, error) {
	publicKey, err := hpke.DHKEM(ecdh.X25519()).NewPublicKey(genesis.Party(recipient).EncryptionKey)
	if err != nil {
		return nil, fmt.Errorf("encryption key of %v: %w", recipient, err)
	}
	ciphertext, err := hpke.Seal(publicKey, hpke.HKDFSHA256(), hpke.AES256GCM(), c.buildInfo(domain, dealer, recipient), plaintext)
	if err != nil {
		return nil, fmt.Errorf("encrypt to %v: %w", recipient, err)
	}
	return ciphertext, nil
}

func (c *Ceremony) decryptAsRecipient(privateKey hpke.PrivateKey, domain string, dealer, recipient protocol.PartyID, ciphertext []byte) ([]byte, error) {
	plaintext, err := hpke.Open(privateKey, hpke.HKDFSHA256(), hpke.AES256GCM(), c.buildInfo(domain, dealer, recipient), ciphertext)
	if err != nil {
		return nil, fmt.Errorf("decrypt the ciphertext from %v: %w", dealer, err)
	}
	return plaintext, nil
}

func (c *Ceremony) buildInfo(domain string, dealer, recipient protocol.PartyID) []byte {
	return protocol.BuildSigningInput(domain, c.Context, []byte{byte(dealer), byte(recipient)})
}
