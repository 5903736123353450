package dkg

import (
	"bytes"
	"crypto/hpke"
	"fmt"

	circlhpke "github.com/cloudflare/circl/hpke"

	"github.com/purlane/custody/internal/crypto/entropy"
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
func (c *Ceremony) EncryptShares(membership *protocol.Membership, dealer, recipient protocol.PartyID, shares []byte) ([]byte, error) {
	return c.encryptForRecipient(membership, sharesDomain, dealer, recipient, shares)
}

// encryptForRecipient hashes the secret plaintext into the ephemeral key, so that
// a predictable crypto/rand does not reveal it. Package crypto/hpke takes no
// randomness from its caller, hence CIRCL's sender.
func (c *Ceremony) encryptForRecipient(membership *protocol.Membership, domain string, dealer, recipient protocol.PartyID, plaintext []byte) ([]byte, error) {
	const kem = circlhpke.KEM_X25519_HKDF_SHA256
	publicKey, err := kem.Scheme().UnmarshalBinaryPublicKey(membership.GetParty(recipient).EncryptionKey)
	if err != nil {
		return nil, fmt.Errorf("encryption key of %v: %w", recipient, err)
	}
	sender, err := circlhpke.NewSuite(kem, circlhpke.KDF_HKDF_SHA256, circlhpke.AEAD_AES256GCM).NewSender(publicKey, c.buildInfo(domain, dealer, recipient))
	if err != nil {
		return nil, err
	}
	var entropyState, ephemeralSeed [32]byte
	defer clear(ephemeralSeed[:])
	entropy.InitializeState(&entropyState, plaintext)
	entropy.DrawSecret(&entropyState, &ephemeralSeed)
	encapsulatedKey, sealer, err := sender.Setup(bytes.NewReader(ephemeralSeed[:]))
	if err != nil {
		return nil, fmt.Errorf("encrypt to %v: %w", recipient, err)
	}
	ciphertext, err := sealer.Seal(plaintext, nil)
	return append(encapsulatedKey, ciphertext...), err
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
