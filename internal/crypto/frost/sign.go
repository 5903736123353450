package frost

import (
	"errors"
	"fmt"

	"filippo.io/edwards25519"

	"github.com/purlane/custody/internal/crypto/curve"
	"github.com/purlane/custody/internal/protocol"
)

// PreparedShare holds the public factors of one signer's share of one signature.
// Preparing is most of the work of signing, and needs no secret.
type PreparedShare struct {
	bindingFactor edwards25519.Scalar // ρ
	keyFactor     edwards25519.Scalar // λ·c
}

// PrepareShares checks signers and signingPackage, which are untrusted, and
// returns a PreparedShare for each message under the public key at its index.
func PrepareShares(self protocol.PartyID, signers protocol.PartySet, signingPackage []byte, publicKeys [][32]byte, messages [][]byte) ([]PreparedShare, error) {
	if len(publicKeys) != len(messages) {
		return nil, fmt.Errorf("got %d public keys for %d messages", len(publicKeys), len(messages))
	}
	statements := make([]statement, len(messages))
	for i, message := range messages {
		statements[i] = statement{&publicKeys[i], message}
	}
	transcripts, err := verifyPackage(signers, signingPackage, statements)
	if err != nil {
		return nil, err
	}
	return prepareTranscripts(self, signers, transcripts)
}

// PrepareShareFromSums is PrepareShares for one message and a package without R,
// which a coordinator can send before it knows the message.
func PrepareShareFromSums(self protocol.PartyID, signers protocol.PartySet, commitmentSums []byte, publicKey *[32]byte, message []byte) (*PreparedShare, error) {
	t, err := deriveTranscript(signers, commitmentSums, statement{publicKey, message})
	if err != nil {
		return nil, err
	}
	prepared, err := prepareTranscripts(self, signers, []transcript{t})
	if err != nil {
		return nil, err
	}
	return &prepared[0], nil
}

func prepareTranscripts(self protocol.PartyID, signers protocol.PartySet, transcripts []transcript) ([]PreparedShare, error) {
	members, err := listSigners(signers)
	if err != nil {
		return nil, err
	}
	if !self.IsValid() || !signers.Contains(self) {
		return nil, fmt.Errorf("%v is not among the signers (%v)", self, signers)
	}
	lagrange := ComputeLagrangeCoefficient(members, self)
	prepared := make([]PreparedShare, len(transcripts))
	for i := range transcripts {
		prepared[i].bindingFactor = transcripts[i].bindingFactor
		prepared[i].keyFactor.Multiply(lagrange, &transcripts[i].challenge)
	}
	return prepared, nil
}

// AppendShare appends z = d + ρ·e + λ·c·s, of ShareSize bytes, to shares. secret
// is s, the key share. It zeroes nonce, on failure too.
func (p *PreparedShare) AppendShare(shares []byte, secret *[32]byte, nonce *Nonce) ([]byte, error) {
	if nonce.isZero() {
		return nil, errors.New("the nonce is used")
	}
	var z edwards25519.Scalar
	var err error
	curve.RunAndEraseStack(func() {
		var scalars [2]edwards25519.Scalar
		nonce.expandSeed(&scalars)
		*nonce = Nonce{}
		if _, err = z.SetCanonicalBytes(secret[:]); err == nil {
			z.MultiplyAdd(&z, &p.keyFactor, &scalars[hidingIndex])
			z.MultiplyAdd(&scalars[bindingIndex], &p.bindingFactor, &z)
		}
	})
	if err != nil {
		return nil, fmt.Errorf("key share: %w", err)
	}
	return append(shares, z.Bytes()...), nil
}
