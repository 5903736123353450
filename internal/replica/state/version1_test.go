package state_test

import (
	"bytes"
	"encoding/json"
	"os"
	"testing"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/assert"
)

// Commit 0bf4ecd wrote testdata/version1.json. Its blocks log payouts that are
// negative or name another request, and create more than governance.MaxKeys keys.
func TestVersion1BlocksYieldTheirEntries(t *testing.T) {
	var stored struct {
		Blocks []struct {
			Block     []byte
			Envelopes [][]byte
		}
		Root []byte
	}
	assert.RequireNoError(t, json.Unmarshal(assert.RequireValue(os.ReadFile("testdata/version1.json")), &stored))
	n := newNode(t)
	for _, encoded := range stored.Blocks {
		block := assert.RequireValue(protocol.ParseBlock(encoded.Block))
		assert.RequireNoError(t, n.store.AppendBlock(protocol.FinalizedBlock{Block: block}, encoded.Envelopes))
		assert.RequireValue(n.Apply(block, n.prepareAll(encoded.Envelopes)))
		n.timestampMS = block.TimestampMS
	}
	if _, root := n.store.GetTreeHead(); !bytes.Equal(root[:], stored.Root) {
		t.Fatalf("root is %x, expected %x", root, stored.Root)
	}
	index, _, err := n.store.FindRequest([]byte("other-key"))
	assert.RequireNoError(t, err)
	checkOutcome(t, n.submitRequests(
		request{"other-key", "a", formatPayout("other-key", "c", "1.00 EUR")}, request{"new", "a", formatPayout("new", "c", "1.00 EUR")},
	), index, "0 invalid_request")
}
