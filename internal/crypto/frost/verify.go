package frost

import (
	"filippo.io/edwards25519"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/purlane/custody/internal/crypto/curve"
)

// keyCacheSize bounds a Verifier's cache to about 40 MiB.
const keyCacheSize = 1 << 17

// SignedMessage is one input of VerifyBatch. Signature has SignatureSize bytes.
type SignedMessage struct {
	PublicKey          [32]byte
	Message, Signature []byte
}

// Verifier checks batches of signatures. It is safe for concurrent use.
type Verifier struct {
	// publicKeys holds keys that passed the subgroup check.
	publicKeys *lru.Cache[[32]byte, *edwards25519.Point]
}

// NewVerifier returns a Verifier with an empty key cache.
func NewVerifier() *Verifier {
	publicKeys, err := lru.New[[32]byte, *edwards25519.Point](keyCacheSize)
	if err != nil {
		panic(err) // It fails only for a size below 1.
	}
	return &Verifier{publicKeys}
}

// VerifyBatch returns true only if strict, cofactorless Ed25519 verification
// accepts every signature, except with probability 2⁻¹²⁸. It also requires a
// valid witness and a public key of prime order, as Session.Aggregate does:
// small-order components could cancel in a batch.
func (v *Verifier) VerifyBatch(batch []SignedMessage) bool {
	groupCommitments := make([]edwards25519.Point, len(batch))
	var witness edwards25519.Point
	for i := range batch {
		signature := batch[i].Signature
		if len(signature) != SignatureSize || curve.DecodeAffineWitness(&witness, &groupCommitments[i], (*curve.Affine)(signature[ed25519SignatureSize:])) != nil {
			return false
		}
	}
	equations := newSignatureBatch(len(batch))
	var hashes hasher
	var response edwards25519.Scalar
	for i, encoding := range curve.EncodeAll(groupCommitments) {
		signed := &batch[i]
		encodedR := signed.Signature[:curve.CompressedSize]
		if encoding.Compress() != [curve.CompressedSize]byte(encodedR) {
			return false
		}
		if _, err := response.SetCanonicalBytes(signed.Signature[curve.CompressedSize:ed25519SignatureSize]); err != nil {
			return false
		}
		publicKey, err := v.decodePublicKey(&signed.PublicKey)
		if err != nil {
			return false
		}
		challenge := hashes.computeChallenge(encodedR, statement{&signed.PublicKey, signed.Message})
		equations.addSignature(&response, &groupCommitments[i], &challenge, publicKey)
	}
	return equations.verifySignatures()
}

func (v *Verifier) decodePublicKey(encoding *[32]byte) (*edwards25519.Point, error) {
	if publicKey, found := v.publicKeys.Peek(*encoding); found {
		return publicKey, nil
	}
	publicKey, err := curve.DecodeElement(encoding[:])
	if err != nil {
		return nil, err
	}
	v.publicKeys.Add(*encoding, publicKey)
	return publicKey, nil
}

// signatureBatch checks equations z·G = R + c·PK between points of prime order.
// Signatures that pass the same pointer for PK share one term.
type signatureBatch struct {
	equations  *curve.Batch
	keyScalars map[*edwards25519.Point]edwards25519.Scalar
}

func newSignatureBatch(signatureCount int) signatureBatch {
	return signatureBatch{curve.NewBatch(), make(map[*edwards25519.Point]edwards25519.Scalar, signatureCount)}
}

func (b signatureBatch) addSignature(response *edwards25519.Scalar, groupCommitment *edwards25519.Point, challenge *edwards25519.Scalar, publicKey *edwards25519.Point) {
	weight := b.equations.AddEquation(response)
	b.equations.AddTerm(&weight, groupCommitment)
	keyScalar := b.keyScalars[publicKey]
	b.keyScalars[publicKey] = *keyScalar.MultiplyAdd(&weight, challenge, &keyScalar)
}

func (b signatureBatch) verifySignatures() bool {
	for publicKey, scalar := range b.keyScalars {
		b.equations.AddTerm(&scalar, publicKey)
	}
	return b.equations.Verify()
}
