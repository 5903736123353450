package curve

import "sync/atomic"

const (
	// narrowWindowBits gives a table of 51 rows, which takes 81 KiB.
	narrowWindowBits = 5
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
	negatedKey   *Point // nil if the key is not a point
	useCount     atomic.Int64
	negatedTable atomic.Pointer[fixedBaseTable]
}

var trackedKeys = newKeyCache[*trackedKey](maxTrackedKeys)

// signatureCheck is a well-formed input of VerifySignatures.
type signatureCheck struct {
	*SignedMessage
	key      *trackedKey
	response Scalar
	isValid  *bool
}

// VerifySignatures returns what ed25519.Verify returns for each element. It checks
// each equation by itself: a random linear combination would equal the cofactorless
// rule only after a subgroup check of each R, which costs as much as it saves.
func VerifySignatures(batch []SignedMessage) []bool {
	results := make([]bool, len(batch))
	// The checks with a table fill checks from its start, and the others from its end.
	checks, tableCount, otherStart := make([]signatureCheck, len(batch)), 0, len(batch)
	for i := range batch {
		response, isWellFormed := decodeResponse(batch[i].Signature)
		check := signatureCheck{response: response, SignedMessage: &batch[i], key: countKeyUse(batch[i].PublicKey), isValid: &results[i]}
		if check.key.negatedKey == nil || !isWellFormed {
			continue
		}
		if check.key.negatedTable.Load() != nil {
			checks[tableCount] = check
			tableCount++
		} else {
			otherStart--
			checks[otherStart] = check
		}
	}
	w := acquireWorkspace()
	defer releaseWorkspace(w)
	w.runChecks(checks[:tableCount], true)
	w.runChecks(checks[otherStart:], false)
	return results
}

// runChecks compares each R with the encoding of s·G − c·A.
func (w *workspace) runChecks(checks []signatureCheck, hasTables bool) {
	challenges, encodings := make([]Scalar, len(checks)), make([]Affine, len(checks))
	HashToScalars(challenges, func(buffer []byte, i int) []byte {
		return AppendChallengeInput(buffer, checks[i].Signature[:CompressedSize], checks[i].PublicKey[:], checks[i].Message)
	})
	w.encodePoints(len(checks), func(p *pointLanes, start, end int) {
		entryCount := 0
		for lane, check := range checks[start:end] {
			entryCount = w.copyEntries(entryCount, getWideGeneratorTable(), check.response)
			w.points[lane] = *check.key.negatedKey
			if hasTables {
				entryCount = w.copyEntries(entryCount, check.key.negatedTable.Load(), challenges[start+lane])
				w.points[lane] = identityPoint
			}
		}
		w.loadPoints(p, w.points[:end-start])
		if !hasTables {
			w.multiplyLanes(p, challenges[start:end])
		}
		w.addRuns(p, end-start, entryCount)
	}, LocateInSlice(encodings))
	for i, check := range checks {
		*check.isValid = encodings[i].Compress() == [CompressedSize]byte(check.Signature)
	}
}

// countKeyUse returns the state of publicKey, and builds its table once it is frequent.
func countKeyUse(publicKey [CompressedSize]byte) *trackedKey {
	key, found := trackedKeys.Get(publicKey)
	if !found {
		key = &trackedKey{negatedKey: decodeNegatedKey(publicKey[:])}
		trackedKeys.Add(publicKey, key)
	}
	if key.useCount.Add(1) == tableUseCount && key.negatedKey != nil {
		key.negatedTable.Store(newFixedBaseTable(key.negatedKey, narrowWindowBits))
	}
	return key
}
