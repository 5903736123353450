package curve

import (
	"crypto/ed25519"
	"crypto/sha512"
	"sync"

	"filippo.io/edwards25519"
	lru "github.com/hashicorp/golang-lru/v2"
)

const (
	// wideWindowBits gives a table of 32 rows, which takes 387 KiB.
	wideWindowBits = 8
	// maxKeyTables bounds keyTables to about 24 MiB. One cluster needs 15 tables.
	maxKeyTables = 64
)

var (
	getWideGeneratorTable = sync.OnceValue(func() *fixedBaseTable { return newFixedBaseTable(&generatorPoint, wideWindowBits) })
	// keyTables holds a table of −A for each recent public key A.
	keyTables = newKeyCache[*fixedBaseTable](maxKeyTables)
)

func newKeyCache[Value any](size int) *lru.Cache[[CompressedSize]byte, Value] {
	cache, err := lru.New[[CompressedSize]byte, Value](size)
	if err != nil {
		panic(err) // It fails only for a size below 1.
	}
	return cache
}

// VerifyWithTable returns what ed25519.Verify returns, for every input: it too
// compares R with the encoding of s·G − c·A. It is several times as fast, but
// builds a table at the first use of publicKey. Pass only keys of a membership,
// never a key that a peer chooses.
func VerifyWithTable(publicKey ed25519.PublicKey, message, signature []byte) bool {
	response, isWellFormed := decodeResponse(signature)
	if len(publicKey) != ed25519.PublicKeySize || !isWellFormed {
		return false
	}
	negatedTable := obtainKeyTable(publicKey)
	if negatedTable == nil {
		return false
	}
	w := acquireWorkspace()
	defer releaseWorkspace(w)
	entryCount := w.copyEntries(0, getWideGeneratorTable(), response)
	w.hashInput = AppendChallengeInput(w.hashInput[:0], signature[:CompressedSize], publicKey, message)
	digest := sha512.Sum512(w.hashInput)
	sum := w.sumEntries(w.copyEntries(entryCount, negatedTable, ReduceDigest(&digest)))
	w.encodePoints(1, w.newPointLoader([]Point{sum}), func(int) *Affine { return &w.expectedR })
	return w.expectedR.Compress() == [CompressedSize]byte(signature)
}

// PrepareTable builds the tables that VerifyWithTable needs for publicKey, which has 32 bytes.
func PrepareTable(publicKey ed25519.PublicKey) {
	getWideGeneratorTable()
	obtainKeyTable(publicKey)
}

// obtainKeyTable returns the table of −A, or nil if publicKey encodes no point A.
func obtainKeyTable(publicKey ed25519.PublicKey) *fixedBaseTable {
	negatedTable, found := keyTables.Get([CompressedSize]byte(publicKey))
	if found {
		return negatedTable
	}
	negatedKey := decodeNegatedKey(publicKey)
	if negatedKey == nil {
		return nil
	}
	negatedTable = newFixedBaseTable(negatedKey, wideWindowBits)
	keyTables.Add([CompressedSize]byte(publicKey), negatedTable)
	return negatedTable
}

// decodeNegatedKey returns −A, or nil if publicKey encodes no point A.
func decodeNegatedKey(publicKey []byte) *Point {
	point, err := new(edwards25519.Point).SetBytes(publicKey)
	if err != nil {
		return nil
	}
	return newPoint(point.Negate(point))
}

// decodeResponse returns the s of signature, unless that is malformed.
func decodeResponse(signature []byte) (response Scalar, isWellFormed bool) {
	if len(signature) != ed25519.SignatureSize {
		return Scalar{}, false
	}
	return DecodeScalar((*[ScalarSize]byte)(signature[CompressedSize:]))
}
