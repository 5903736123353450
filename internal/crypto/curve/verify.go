package curve

import (
	"bytes"
	"crypto/ed25519"
	"slices"

	"filippo.io/edwards25519"
	lru "github.com/hashicorp/golang-lru/v2"
)

// maxKeyTables bounds keyTables to about 5 MiB.
const maxKeyTables = 64

// keyTables holds a table of −A for each recent public key A.
var keyTables = newKeyCache[*fixedBaseTable](maxKeyTables)

func newKeyCache[Value any](size int) *lru.Cache[[CompressedSize]byte, Value] {
	cache, err := lru.New[[CompressedSize]byte, Value](size)
	if err != nil {
		panic(err) // It fails only for a size below 1.
	}
	return cache
}

// VerifyWithTable returns what ed25519.Verify returns, for every input: it too
// compares R with the encoding of s·G − c·A. It is about three times as fast, but
// builds a table at the first use of publicKey. Pass only keys of the genesis,
// never a key that a peer chooses.
func VerifyWithTable(publicKey ed25519.PublicKey, message, signature []byte) bool {
	if len(publicKey) != ed25519.PublicKeySize {
		return false
	}
	negatedTable, found := keyTables.Get([CompressedSize]byte(publicKey))
	if !found {
		if negatedTable = newNegatedTable(publicKey); negatedTable == nil {
			return false
		}
		keyTables.Add([CompressedSize]byte(publicKey), negatedTable)
	}
	var expectedR edwards25519.Point
	return negatedTable.recoverCommitment(&expectedR, publicKey, message, signature) && bytes.Equal(expectedR.Bytes(), signature[:CompressedSize])
}

// newNegatedTable returns the table of −A, or nil if publicKey encodes no point A.
func newNegatedTable(publicKey []byte) *fixedBaseTable {
	point, err := new(edwards25519.Point).SetBytes(publicKey)
	if err != nil {
		return nil
	}
	return newFixedBaseTable(point.Negate(point))
}

// recoverCommitment sets expectedR to s·G − c·A, where t is the table of −A. It
// returns false if signature is malformed.
func (t *fixedBaseTable) recoverCommitment(expectedR *edwards25519.Point, publicKey, message, signature []byte) bool {
	if len(signature) != ed25519.SignatureSize {
		return false
	}
	var response edwards25519.Scalar
	if _, err := response.SetCanonicalBytes(signature[CompressedSize:]); err != nil {
		return false
	}
	challenge := HashToScalar(slices.Concat(signature[:CompressedSize], publicKey, message))
	sum := extendedIdentity
	getGeneratorTable().addPublicMultiple(&sum, &response)
	t.addPublicMultiple(&sum, &challenge)
	sum.storePoint(expectedR)
	return true
}
