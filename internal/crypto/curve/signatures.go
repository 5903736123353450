package curve

import (
	"crypto/ed25519"
	"sync/atomic"

	"filippo.io/edwards25519"
)

const (
	// maxTrackedKeys bounds the tables of VerifySignatures to about 160 MiB.
	maxTrackedKeys = 2048
	// tableUseCount is the use of a key at which its table is built. The table
	// costs about as much as it saves on that many signatures.
	tableUseCount = 32
)

// SignedMessage is one input of VerifySignatures.
type SignedMessage struct {
	PublicKey          [CompressedSize]byte
	Message, Signature []byte
}

type trackedKey struct {
	useCount     atomic.Int64
	negatedTable atomic.Pointer[fixedBaseTable]
}

var trackedKeys = newKeyCache[*trackedKey](maxTrackedKeys)

// VerifySignatures returns what ed25519.Verify returns for each element. It checks
// each equation by itself: a random linear combination would equal the cofactorless
// rule only after a subgroup check of each R, which costs as much as it saves.
func VerifySignatures(batch []SignedMessage) []bool {
	results := make([]bool, len(batch))
	indexes, commitments := make([]int, 0, len(batch)), make([]edwards25519.Point, len(batch))
	for i, signed := range batch {
		if table := countKeyUse(signed.PublicKey); table == nil {
			results[i] = ed25519.Verify(signed.PublicKey[:], signed.Message, signed.Signature)
		} else if table.recoverCommitment(&commitments[len(indexes)], signed.PublicKey[:], signed.Message, signed.Signature) {
			indexes = append(indexes, i)
		}
	}
	for j, encoding := range EncodeAll(commitments[:len(indexes)]) {
		results[indexes[j]] = encoding.Compress() == [CompressedSize]byte(batch[indexes[j]].Signature)
	}
	return results
}

// countKeyUse returns the table of a frequent key, and otherwise nil.
func countKeyUse(publicKey [CompressedSize]byte) *fixedBaseTable {
	key, found := trackedKeys.Get(publicKey)
	if !found {
		key = new(trackedKey)
		trackedKeys.Add(publicKey, key)
	}
	if key.useCount.Add(1) == tableUseCount {
		key.negatedTable.Store(newNegatedTable(publicKey[:]))
	}
	return key.negatedTable.Load()
}
