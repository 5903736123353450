package gate

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/tlog/cosign"
	"github.com/purlane/custody/internal/tlog/multiproof"
	"github.com/purlane/custody/internal/tlog/treehash"
	"github.com/purlane/custody/receipt"
)

// checkpointCacheSize is prime, so that sizes that grow in equal steps spread
// over all slots.
const checkpointCacheSize = 251

// LogVerifier verifies checkpoints and inclusion against one proven membership.
type LogVerifier struct {
	membership *protocol.Membership
	// cache is direct-mapped by size. A slot stays locked during verification,
	// so that concurrent jobs under one checkpoint verify it once.
	cache [checkpointCacheSize]struct {
		mutex    sync.Mutex
		verified *receipt.Checkpoint
	}
}

// NewLogVerifier returns a verifier for the log of membership.
func NewLogVerifier(membership *protocol.Membership) *LogVerifier {
	return &LogVerifier{membership: membership}
}

// verifyCheckpoint returns the tree head if five distinct parties have cosigned
// it under this origin, as shown by checkpoint or by an earlier one.
func (v *LogVerifier) verifyCheckpoint(checkpoint *wire.Checkpoint) (receipt.Checkpoint, error) {
	if checkpoint == nil {
		return receipt.Checkpoint{}, errors.New("checkpoint is missing")
	}
	slot := &v.cache[checkpoint.Size%checkpointCacheSize]
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	if head := slot.verified; head != nil && head.Size == checkpoint.Size && bytes.Equal(head.Root[:], checkpoint.Root) {
		return *head, nil
	}
	head, err := cosign.VerifyQuorum(v.membership, checkpoint)
	if err != nil {
		return receipt.Checkpoint{}, fmt.Errorf("verify checkpoint of size %d: %w", checkpoint.Size, err)
	}
	slot.verified = &head
	return head, nil
}

// VerifyInclusion checks that checkpoint has a quorum, and that entries[i] is at
// indexes[i] in its tree. The indexes may be unordered and repeated.
func (v *LogVerifier) VerifyInclusion(checkpoint *wire.Checkpoint, indexes []uint64, entries [][]byte, proof []byte) error {
	head, err := v.verifyCheckpoint(checkpoint)
	if err != nil {
		return err
	}
	if len(entries) != len(indexes) {
		return fmt.Errorf("got %d entries for %d indexes", len(entries), len(indexes))
	}
	type leaf struct {
		index uint64
		hash  [32]byte
	}
	leaves, leafHashes := make([]leaf, len(entries)), make([][32]byte, len(entries))
	treehash.HashLeaves(leafHashes, func(i int) []byte { return entries[i] })
	for i, hash := range leafHashes {
		leaves[i] = leaf{indexes[i], hash}
	}
	slices.SortFunc(leaves, func(a, b leaf) int { return cmp.Compare(a.index, b.index) })
	// Different entries for one index both remain, and Verify rejects the repeated index.
	leaves = slices.Compact(leaves)
	distinctIndexes, leafHashes := make([]uint64, len(leaves)), leafHashes[:len(leaves)]
	for i := range leaves {
		distinctIndexes[i], leafHashes[i] = leaves[i].index, leaves[i].hash
	}
	if _, err := multiproof.Verify(distinctIndexes, leafHashes, head.Size, proof, head.Root); err != nil {
		return fmt.Errorf("verify inclusion at size %d: %w", head.Size, err)
	}
	return nil
}
