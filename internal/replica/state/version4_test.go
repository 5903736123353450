package state_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"os"
	"testing"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/assert"
)

// Release 9c60989 wrote testdata/version4.json. Its blocks span several days, in which payouts in two currencies
// meet limits that are set, replaced and removed. Parties of both versions must offer the same snapshots.
func TestVersion4SnapshotsHaveTheBytesOfTheRelease(t *testing.T) {
	var blocks []struct {
		TimestampMS    uint64
		Envelopes      [][]byte
		SnapshotDigest []byte
	}
	assert.RequireNoError(t, json.Unmarshal(assert.RequireValue(os.ReadFile("testdata/version4.json")), &blocks))
	original, restored := newNode(t), newNode(t)
	for _, n := range []*node{original, restored} {
		n.blockVersion = protocol.BlockVersion4
		for position, block := range blocks {
			n.timestampMS = block.TimestampMS
			n.applyPrepared(n.prepareAll(block.Envelopes)...)
			if digest := sha256.Sum256(n.MarshalSnapshot().Root); !bytes.HasPrefix(digest[:], block.SnapshotDigest) {
				t.Fatalf("the snapshot after block %d has digest %x, expected the prefix %x", position+1, digest, block.SnapshotDigest)
			}
			if n == restored && position%7 == 0 {
				n.restoreFromSnapshot()
			}
		}
	}
	// Version 5 must not reveal which earlier snapshots a party has restored.
	original.blockVersion, restored.blockVersion = 0, 0
	original.applyEnvelopes()
	restored.timestampMS = original.timestampMS
	restored.applyPrepared(restored.prepareAll(original.history[len(blocks)].envelopes)...)
	if !original.MarshalSnapshot().Equal(restored.MarshalSnapshot()) {
		t.Error("the first snapshots of version 5 differ")
	}
}
