package frost

import (
	"errors"
	"fmt"

	"github.com/purlane/custody/internal/crypto/curve"
	"github.com/purlane/custody/internal/protocol"
)

// PreparedShare holds the public factors of one signer's share of one signature.
// Preparing is most of the work of signing, and needs no secret.
type PreparedShare struct {
	bindingFactor curve.Scalar // ρ
	keyFactor     curve.Scalar // λ·c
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
	lagrange := curve.ConvertScalar(ComputeLagrangeCoefficient(members, self))
	prepared := make([]PreparedShare, len(transcripts))
	for i := range transcripts {
		prepared[i].bindingFactor = transcripts[i].bindingFactor
		prepared[i].keyFactor = lagrange.Multiply(transcripts[i].challenge)
	}
	return prepared, nil
}

// ShareInput holds the inputs of one signature share.
type ShareInput struct {
	Prepared *PreparedShare
	// Secret is the key share, or for a derived key the share of its root.
	Secret *[32]byte
	// Tweak is nil unless the key is derived.
	Tweak *curve.Scalar
	Nonce *Nonce
}

// AppendShares appends z = d + ρ·e + λ·c·(s + t), of ShareSize bytes, for each input, where s
// is the secret and t the tweak. It returns all shares or none, and zeroes every nonce in both cases.
func AppendShares(shares []byte, inputs []ShareInput) ([]byte, error) {
	offset := len(shares)
	shares = append(shares, make([]byte, len(inputs)*ShareSize)...)
	var err error
	curve.RunAndEraseStack(func() {
		expandNonces(len(inputs), func(input []byte, i int) []byte {
			nonce := inputs[i].Nonce
			if nonce.isZero() {
				err = errors.New("a nonce is used")
			}
			input = append(input, nonce.seed[:]...)
			*nonce = Nonce{}
			return input
		}, func(i int, expanded *[expandedNonceSize]byte) {
			// Every seed is read before its digest arrives, so a used nonce meets no secret.
			if err == nil {
				err = inputs[i].computeShare(shares[offset+i*ShareSize:], expanded)
			}
		})
	})
	if err != nil {
		clear(shares[offset:])
		return nil, err
	}
	return shares, nil
}

func (input *ShareInput) computeShare(share []byte, expandedNonce *[expandedNonceSize]byte) error {
	secret, isCanonical := curve.DecodeScalar(input.Secret)
	if !isCanonical {
		return errors.New("key share is not below the group order")
	}
	if input.Tweak != nil {
		secret = secret.Add(*input.Tweak)
	}
	hiding, binding := splitNonce(expandedNonce)
	binding.MultiplyAdd(input.Prepared.bindingFactor, secret.MultiplyAdd(input.Prepared.keyFactor, hiding)).StoreBytes((*[ShareSize]byte)(share))
	return nil
}

// AppendShare is AppendShares for one key that is not derived.
func (p *PreparedShare) AppendShare(shares []byte, secret *[32]byte, nonce *Nonce) ([]byte, error) {
	return AppendShares(shares, []ShareInput{{Prepared: p, Secret: secret, Nonce: nonce}})
}
