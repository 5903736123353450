package signer

import (
	"bytes"
	"errors"
	"fmt"
	"sync"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/tlog/cosign"
	"github.com/purlane/custody/internal/tlog/multiproof"
	"github.com/purlane/custody/receipt"
)

// checkpointCacheSize is prime, so that sizes that grow in equal steps spread
// over all slots.
const checkpointCacheSize = 251

// logVerifier verifies checkpoints and inclusion against the genesis alone.
type logVerifier struct {
	genesis *protocol.Genesis
	// cache is direct-mapped by size. A slot stays locked during verification,
	// so that concurrent jobs under one checkpoint verify it once.
	cache [checkpointCacheSize]struct {
		mutex    sync.Mutex
		verified *receipt.Checkpoint
	}
}

// verifyCheckpoint returns the tree head if five distinct parties have cosigned
// it under this origin, as shown by checkpoint or by an earlier one.
func (v *logVerifier) verifyCheckpoint(checkpoint *wire.Checkpoint) (receipt.Checkpoint, error) {
	if checkpoint == nil {
		return receipt.Checkpoint{}, errors.New("checkpoint is missing")
	}
	slot := &v.cache[checkpoint.Size%checkpointCacheSize]
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	if head := slot.verified; head != nil && head.Size == checkpoint.Size && bytes.Equal(head.Root[:], checkpoint.Root) {
		return *head, nil
	}
	head, err := cosign.VerifyQuorum(v.genesis, checkpoint)
	if err != nil {
		return receipt.Checkpoint{}, fmt.Errorf("verify checkpoint of size %d: %w", checkpoint.Size, err)
	}
	slot.verified = &head
	return head, nil
}

// verifyInclusion checks that checkpoint has a quorum and that proven holds the
// log's entry, and an attachment that it does not check, for each index.
func (v *logVerifier) verifyInclusion(checkpoint *wire.Checkpoint, indexes []uint64, proven *wire.ProvenEntries) error {
	head, err := v.verifyCheckpoint(checkpoint)
	if err != nil {
		return err
	}
	entries, attachments := proven.GetEntries(), proven.GetAttachments()
	if len(entries) != len(indexes) || len(attachments) != len(indexes) {
		return fmt.Errorf("got %d entries and %d attachments for %d indexes", len(entries), len(attachments), len(indexes))
	}
	leafHashes := make([][32]byte, len(entries))
	for i, entry := range entries {
		leafHashes[i] = receipt.HashLeaf(entry)
	}
	if _, err := multiproof.Verify(indexes, leafHashes, head.Size, proven.GetProof(), head.Root); err != nil {
		return fmt.Errorf("verify inclusion at size %d: %w", head.Size, err)
	}
	return nil
}
