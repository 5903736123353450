package frost

import (
	"errors"
	"fmt"
	"slices"

	"github.com/purlane/custody/internal/crypto/curve"
	"github.com/purlane/custody/internal/protocol"
)

// PreparedShare holds the public factors of one signer's share of one signature.
// Preparing is most of the work of signing, and needs no secret.
type PreparedShare struct {
	bindingFactor curve.Scalar // ρ
	keyFactor     curve.Scalar // λ·c
}

// Package is one session's signing package, with a public key and a message for each item. All of it is untrusted.
type Package struct {
	Signers    protocol.PartySet
	Points     []byte
	PublicKeys [][32]byte
	Messages   [][]byte
}

// PrepareShares checks packages, and returns a PreparedShare for each item of each. It fails
// if any is invalid. Small packages cost far less together than one at a time.
func PrepareShares(self protocol.PartyID, packages ...Package) ([][]PreparedShare, error) {
	return preparePackages(self, packages, packageItemSize, verifyPackage)
}

// PrepareSharesFromSums is PrepareShares for packages without R, which a coordinator can send before it knows the message.
func PrepareSharesFromSums(self protocol.PartyID, packages ...Package) ([][]PreparedShare, error) {
	return preparePackages(self, packages, CommitmentSumsSize, deriveTranscripts)
}

// preparePackages takes packages with itemSize bytes for each item.
func preparePackages(self protocol.PartyID, packages []Package, itemSize int, obtainTranscripts func([]byte, []statement) ([]transcript, error)) ([][]PreparedShare, error) {
	points, statements, err := joinPackages(packages, itemSize)
	if err != nil {
		return nil, err
	}
	transcripts, err := obtainTranscripts(points, statements)
	if err != nil {
		return nil, err
	}
	prepared := make([][]PreparedShare, len(packages))
	for i, p := range packages {
		if prepared[i], err = prepareTranscripts(self, p.Signers, transcripts[:len(p.Messages)]); err != nil {
			return nil, err
		}
		transcripts = transcripts[len(p.Messages):]
	}
	return prepared, nil
}

// joinPackages returns the items of all packages, each with packageItemSize bytes of points.
func joinPackages(packages []Package, itemSize int) (points []byte, statements []statement, err error) {
	itemCount := 0
	for _, p := range packages {
		if len(p.PublicKeys) != len(p.Messages) {
			return nil, nil, fmt.Errorf("got %d public keys for %d messages", len(p.PublicKeys), len(p.Messages))
		}
		if len(p.Points) != len(p.Messages)*itemSize {
			return nil, nil, fmt.Errorf("signing package has %d bytes, expected %d for %d items", len(p.Points), len(p.Messages)*itemSize, len(p.Messages))
		}
		itemCount += len(p.Messages)
	}
	statements = make([]statement, 0, itemCount)
	for _, p := range packages {
		for i, message := range p.Messages {
			statements = append(statements, statement{p.Signers, &p.PublicKeys[i], message})
		}
	}
	if len(packages) == 1 && itemSize == packageItemSize {
		return packages[0].Points, statements, nil
	}
	points = make([]byte, itemCount*packageItemSize)
	unfilled := points
	for _, p := range packages {
		for item := range slices.Chunk(p.Points, itemSize) {
			copy(unfilled, item)
			unfilled = unfilled[packageItemSize:]
		}
	}
	return points, statements, nil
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
