package frost

import (
	"fmt"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/purlane/custody/internal/crypto/curve"
	"github.com/purlane/custody/internal/crypto/curve/freelist"
)

// keyCacheSize bounds a Verifier's cache to about 40 MiB.
const keyCacheSize = 1 << 17

// Verifier checks the signatures of Session.Aggregate. It is safe for concurrent use.
type Verifier struct {
	// publicKeys holds keys that passed the subgroup check.
	publicKeys *lru.Cache[[32]byte, *curve.Affine]
}

// NewVerifier returns a Verifier with an empty key cache.
func NewVerifier() *Verifier {
	publicKeys, err := lru.New[[32]byte, *curve.Affine](keyCacheSize)
	if err != nil {
		panic(err) // It fails only for a size below 1.
	}
	return &Verifier{publicKeys}
}

// PrepareKey does the subgroup check of key ahead of its first signature.
func (v *Verifier) PrepareKey(key *GroupKey) {
	_, _ = v.decodePublicKey(key) // Aggregate reports an invalid key.
}

// decodePublicKey returns the root of a derived key.
func (v *Verifier) decodePublicKey(key *GroupKey) (*curve.Affine, error) {
	if key.root != nil {
		return key.root.GetPoint(), nil
	}
	encoding := &key.PublicKey
	if publicKey, found := v.publicKeys.Peek(*encoding); found {
		return publicKey, nil
	}
	element, err := curve.DecodeElement(encoding[:])
	if err != nil {
		return nil, fmt.Errorf("key %x: %w", *encoding, err)
	}
	publicKey := new(curve.Encode(element))
	v.publicKeys.Add(*encoding, publicKey)
	return publicKey, nil
}

// keyTerms holds the scalar of each public key, so that signatures under one key share a term.
type keyTerms struct {
	scalars map[*curve.Affine]curve.Scalar
}

var idleKeyTerms freelist.List[keyTerms]

// verifyResponses checks z·G = R + c·PK for each item, as one batch. R and PK have
// prime order, so the result is that of strict, cofactorless Ed25519 verification.
func (v *Verifier) verifyResponses(s *Session, responses []curve.Scalar) (bool, error) {
	terms := idleKeyTerms.Get()
	defer idleKeyTerms.Put(terms)
	clear(terms.scalars)
	if terms.scalars == nil {
		terms.scalars = make(map[*curve.Affine]curve.Scalar)
	}
	equations := curve.NewBatch()
	for i, item := range s.items {
		publicKey, err := v.decodePublicKey(item.Key)
		if err != nil {
			return false, err
		}
		response := responses[i]
		if item.Key.root != nil {
			// z·G = R + c·(Y + t·G) is (z − c·t)·G = R + c·Y, so all keys of a root share a term.
			response = response.Subtract(s.transcripts[i].challenge.Multiply(item.Key.tweak))
		}
		weight := equations.AddPublicEquation(response)
		equations.AddTerm(weight, &s.groupCommitments[i])
		terms.scalars[publicKey] = weight.MultiplyAdd(s.transcripts[i].challenge, terms.scalars[publicKey])
	}
	for publicKey, scalar := range terms.scalars {
		equations.AddTerm(scalar, publicKey)
	}
	return equations.Verify(), nil
}
