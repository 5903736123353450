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
var keyTables = func() *lru.Cache[[CompressedSize]byte, *fixedBaseTable] {
	cache, err := lru.New[[CompressedSize]byte, *fixedBaseTable](maxKeyTables)
	if err != nil {
		panic(err) // It fails only for a size below 1.
	}
	return cache
}()

// VerifyWithTable returns what ed25519.Verify returns, for every input: it too
// compares R with the encoding of s·G − c·A. It is about three times as fast, but
// builds a table at the first use of publicKey. Pass only keys of the genesis,
// never a key that a peer chooses.
func VerifyWithTable(publicKey ed25519.PublicKey, message, signature []byte) bool {
	if len(publicKey) != ed25519.PublicKeySize || len(signature) != ed25519.SignatureSize {
		return false
	}
	negatedTable, found := keyTables.Get([CompressedSize]byte(publicKey))
	if !found {
		point, err := new(edwards25519.Point).SetBytes(publicKey)
		if err != nil {
			return false
		}
		negatedTable = newFixedBaseTable(point.Negate(point))
		keyTables.Add([CompressedSize]byte(publicKey), negatedTable)
	}
	encodedR := signature[:CompressedSize]
	var response edwards25519.Scalar
	if _, err := response.SetCanonicalBytes(signature[CompressedSize:]); err != nil {
		return false
	}
	challenge := HashToScalar(slices.Concat(encodedR, []byte(publicKey), message))
	sum := extendedIdentity
	getGeneratorTable().addPublicMultiple(&sum, &response)
	negatedTable.addPublicMultiple(&sum, &challenge)
	var expectedR edwards25519.Point
	sum.storePoint(&expectedR)
	return bytes.Equal(expectedR.Bytes(), encodedR)
}
