package frost

import (
	"fmt"

	"filippo.io/edwards25519"

	"github.com/purlane/custody/internal/protocol"
)

// SignItem is one message and the key share to sign it with.
type SignItem struct {
	Share   *KeyShare
	Message []byte
}

// Sign returns one signature share of ShareSize bytes for each item, using
// nonces[i] for items[i]. It treats signers and signingPackage as untrusted, and
// returns either all shares or none. It zeroes nonces, on failure too.
func Sign(self protocol.PartyID, signers protocol.PartySet, signingPackage []byte, items []SignItem, nonces []Nonce) (shares []byte, err error) {
	defer clear(nonces)
	members, err := listSigners(signers)
	if err != nil {
		return nil, err
	}
	if !self.IsValid() || !signers.Contains(self) {
		return nil, fmt.Errorf("%v is not among the signers (%v)", self, signers)
	}
	if len(nonces) != len(items) {
		return nil, fmt.Errorf("got %d nonces for %d items", len(nonces), len(items))
	}
	statements := make([]statement, len(items))
	for i, item := range items {
		if nonces[i].isZero() {
			return nil, fmt.Errorf("item %d: the nonce is used", i)
		}
		statements[i] = statement{&item.Share.PublicKey, item.Message}
	}
	transcripts, err := verifyPackage(signers, signingPackage, statements)
	if err != nil {
		return nil, err
	}

	lagrange := computeLagrangeCoefficient(members, self)
	shares = make([]byte, len(items)*ShareSize)
	for i := range transcripts {
		share, err := computeShare(&transcripts[i], lagrange, items[i].Share, &nonces[i])
		if err != nil {
			clear(shares)
			return nil, fmt.Errorf("item %d: %w", i, err)
		}
		copy(shares[i*ShareSize:], share.Bytes())
	}
	return shares, nil
}

// computeShare returns z = d + e·ρ + λ·s·c.
func computeShare(t *transcript, lagrange *edwards25519.Scalar, key *KeyShare, nonce *Nonce) (z edwards25519.Scalar, err error) {
	if _, err := z.SetCanonicalBytes(key.Secret[:]); err != nil {
		return z, fmt.Errorf("share of key %x: %w", key.PublicKey, err)
	}
	var scalars [2]edwards25519.Scalar
	defer clear(scalars[:])
	nonce.expandSeed(&scalars)
	z.Multiply(&z, lagrange)
	z.MultiplyAdd(&z, &t.challenge, &scalars[0])
	z.MultiplyAdd(&scalars[1], &t.bindingFactor, &z)
	return z, nil
}
