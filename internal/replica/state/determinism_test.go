package state_test

import (
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/replica/state"
)

// workload draws envelopes from few IDs, so that retries, conflicts and every
// kind of refusal are frequent.
type workload struct {
	*node
	random *rand.Rand
	sent   [][]byte
}

func (w *workload) drawName(names ...string) string { return names[w.random.IntN(len(names))] }

// drawSubmitterKey moves to later keys as the log grows, as rotations do.
func (w *workload) drawSubmitterKey(submitterID string) ed25519.PrivateKey {
	return protocoltest.DeriveKey(fmt.Sprint(submitterID, len(w.history)/40+w.random.IntN(2)))
}

func (w *workload) drawOperation() governance.Operation {
	submitterID, keyIDs := w.drawName("s", "t", "u"), []string{w.drawName("a", "b", "c", "d")}
	publicKey := protocoltest.GetPublicKey(w.drawSubmitterKey(submitterID))
	if w.random.IntN(40) == 0 {
		return governance.RevokeSubmitter(submitterID)
	}
	if w.random.IntN(8) == 0 {
		return governance.SetLimits("", keyIDs, newEuroLimit(100+w.random.Uint64N(200), w.random.Uint64N(600)))
	}
	operations := []governance.Operation{
		governance.AddSubmitter(submitterID, publicKey), governance.RotateSubmitter(submitterID, publicKey),
		governance.GrantKeys(submitterID, keyIDs), governance.GrantKeys(submitterID, []string{"a", "b"}),
		governance.FreezeKeys(keyIDs), governance.UnfreezeKeys(keyIDs), governance.CreateKeys(keyIDs),
	}
	return operations[w.random.IntN(len(operations))]
}

func (w *workload) drawEnvelope() []byte {
	switch draw := w.random.IntN(10); {
	case draw == 0 && len(w.sent) > 0:
		return w.sent[max(0, len(w.sent)-1-w.random.IntN(30))]
	case draw <= 3:
		return w.wrapProposal(w.createProposal(w.drawOperation()), 4+w.random.IntN(4))
	}
	requests := make([]request, 1+w.random.IntN(6))
	for i := range requests {
		requests[i] = newPayout(fmt.Sprint(len(w.sent)/4+w.random.IntN(8)), w.drawName("a", "a", "a", "b", "c", "d"), w.drawName("1.00 EUR", "1.00 EUR", "2.00 EUR"))
	}
	submitterID := w.drawName("s", "t", "u")
	return w.signRequests(submitterID, w.drawSubmitterKey(submitterID), requests...)
}

// The reference prepares each envelope just before its block and never restores
// a snapshot. The follower must give the same outcomes, entries and snapshots.
func TestResultsDependOnBlocksAlone(t *testing.T) {
	detailCounts := map[string]int{}
	for seed := range uint64(8) {
		w := &workload{node: newReadyNode(t), random: rand.New(rand.NewPCG(seed, 0))}
		for blockNumber := range 120 {
			var envelopes [][]byte
			for range w.random.IntN(6) {
				w.sent = append(w.sent, w.drawEnvelope())
				envelopes = append(envelopes, w.sent[len(w.sent)-1])
			}
			w.timestampMS += w.random.Uint64N(3000)
			w.applyEnvelopes(envelopes...)
			if blockNumber == 80 {
				w.runCeremonies(protocol.AllParties)
			}
		}
		w.auditLog()
		compareReplays(t, w.history, w.random, detailCounts)
	}
	for _, detail := range []string{
		governance.ErrFrozen.Error(), governance.ErrNotGranted.Error(), governance.ErrRevoked.Error(), governance.ErrUnknownKey.Error(),
		"request_id is logged with another key_id or message", "envelope is not signed by the current key of a known submitter", "spending limit of key a",
	} {
		if detailCounts[detail] == 0 {
			t.Errorf("workload never caused the refusal %q", detail)
		}
	}
}

func compareReplays(t *testing.T, history []recordedBlock, random *rand.Rand, detailCounts map[string]int) {
	reference, follower := newNode(t), newNode(t)
	early := make([][]*state.Prepared, len(history))
	for height, block := range history {
		if random.IntN(4) == 0 {
			follower.restoreFromSnapshot()
		}
		// One later block is prepared concurrently with this one's application.
		var preparation sync.WaitGroup
		if later := height + 1 + random.IntN(40); later < len(history) {
			preparation.Go(func() {
				early[later] = follower.prepareAll(history[later].envelopes)
				for _, prepared := range early[later] {
					_ = follower.Admit(prepared)
				}
				follower.ListKeys(0, 10)
			})
		}
		if early[height] == nil {
			early[height] = follower.prepareAll(block.envelopes)
		}
		reference.timestampMS, follower.timestampMS = block.timestampMS, block.timestampMS
		expected := reference.applyPrepared(reference.prepareAll(block.envelopes)...)
		actual := follower.applyPrepared(early[height]...)
		preparation.Wait()
		for position, outcome := range expected {
			if fmt.Sprint(actual[position]) != fmt.Sprint(outcome) {
				t.Fatalf("block %d, envelope %d: outcome is %v, expected %v", height+1, position, actual[position], outcome)
			}
			for _, refusal := range outcome.Refusals {
				cause, _, _ := strings.Cut(refusal.Detail, ":")
				detailCounts[cause]++
			}
		}
		_, expectedRoot := reference.store.GetTreeHead()
		if _, root := follower.store.GetTreeHead(); root != expectedRoot || !follower.MarshalSnapshot().Equal(reference.MarshalSnapshotAfresh()) {
			t.Fatalf("block %d: roots or snapshots differ", height+1)
		}
	}
}
