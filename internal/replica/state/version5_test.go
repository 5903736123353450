package state_test

import (
	"compress/gzip"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/state"
	"github.com/purlane/custody/test/assert"
)

// releasedBlock is a block with the result that a release has computed for it.
type releasedBlock struct {
	Version     uint8
	TimestampMS uint64
	Envelopes   [][]byte
	Result      string
}

// The only permitted difference: the release cannot parse copy-grants, so it cannot name the rules that this needs.
const (
	unknownKindRefusal  = `cause 0, logged ID "": operation 1: kind 23 is unknown`
	inactiveKindRefusal = `cause 1, logged ID "": operation 1 (copy-grants) needs block version 6, which the cluster has not reached`
)

// describeResult covers the outcomes of the last block, all entries and the snapshot.
func (n *node) describeResult(outcomes []*state.Outcome) string {
	var text strings.Builder
	for _, outcome := range outcomes {
		fmt.Fprintf(&text, "applied %t at %d\n", outcome.Applied, outcome.Indexes)
		for _, r := range outcome.Refusals {
			fmt.Fprintf(&text, "refused %d: code %d, cause %d, logged ID %q: %s\n", r.Position, r.Code, r.Cause, r.LoggedRequestId, r.Detail)
		}
	}
	snapshot := n.MarshalSnapshot()
	hash := sha256.New()
	hash.Write(snapshot.Root)
	for _, page := range snapshot.Pages {
		fmt.Fprint(hash, page.GetDigest())
	}
	size, root := n.store.GetTreeHead()
	fmt.Fprintf(&text, "size %d, root %x, snapshot %x, due %t", size, root[:8], hash.Sum(nil)[:8], n.IsSnapshotDue())
	return text.String()
}

func (n *node) applyReleasedBlock(block releasedBlock) string {
	n.blockVersion, n.timestampMS = block.Version, block.TimestampMS
	return n.describeResult(n.applyPrepared(n.prepareAll(block.Envelopes)...))
}

// Release de5420b3 wrote testdata/version5.json.gz. It has one log for each rule that block version 6 changes, and logs
// with the features of version 5 and with random envelopes. A cluster of both programs needs equal results.
func TestVersion5BlocksHaveTheResultsOfTheRelease(t *testing.T) {
	file := assert.RequireValue(os.Open("testdata/version5.json.gz"))
	defer file.Close()
	var logs map[string][]releasedBlock
	assert.RequireNoError(t, json.NewDecoder(assert.RequireValue(gzip.NewReader(file))).Decode(&logs))
	for name, blocks := range logs {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			original, restored := newNode(t), newNode(t)
			for position, block := range blocks {
				expected := strings.Replace(block.Result, unknownKindRefusal, inactiveKindRefusal, 1)
				for _, n := range []*node{original, restored} {
					if actual := n.applyReleasedBlock(block); actual != expected {
						t.Fatalf("block %d (restored: %t) has the result\n%s\nexpected\n%s", position+1, n == restored, actual, expected)
					}
				}
				restored.restoreFromSnapshot()
			}
			if version := original.GetRulesVersion(); version != protocol.BlockVersion5 {
				t.Errorf("the log ends under the rules of version %d, expected 5", version)
			}
			// Version 6 must not reveal which earlier snapshots a party has restored.
			original.blockVersion = protocol.BlockVersion6
			original.applyEnvelopes()
			restored.applyReleasedBlock(releasedBlock{Version: protocol.BlockVersion6, TimestampMS: original.timestampMS, Envelopes: original.history[len(blocks)].envelopes})
			if !original.MarshalSnapshot().Equal(restored.MarshalSnapshot()) {
				t.Error("the first snapshots of version 6 differ")
			}
		})
	}
}
