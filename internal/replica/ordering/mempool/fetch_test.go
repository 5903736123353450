package mempool

import (
	"fmt"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/ordering/consensus"
)

// A faulty leader's proposals name envelopes that nobody holds. The queries for
// them must not displace those for a finalized block.
func TestAbandonedProposalsDoNotDelayFetches(t *testing.T) {
	runNetworkTest(t, honestParties, func(t *testing.T, network *testNetwork) {
		pool := network.pools[1]
		for view := range 50 {
			var envelopes []*protocol.Envelope
			for i := range protocol.MaxBlockEnvelopes {
				envelopes = append(envelopes, newEnvelope(t, fmt.Sprint(view, " ", i), 0))
			}
			pool.CheckPayload(nil, newBlock(1, envelopes...))
			time.Sleep(50 * time.Millisecond)
			pool.CheckPayload(nil, newBlock(1))
			time.Sleep(50 * time.Millisecond)
		}
		withheld := newEnvelope(t, "withheld", 0)
		block := newBlock(1, withheld)
		network.blocks = fakeBlocks{[]*protocol.Block{block}, [][]*protocol.Envelope{{withheld}}}
		start := time.Now()
		applyBlock(t, pool, block)
		if elapsed := time.Since(start); elapsed > fetchSilenceTimeout {
			t.Errorf("the fetch took %s of simulated time, expected at most %s", elapsed, fetchSilenceTimeout)
		}
	})
}

// Faulty parties answer the queries for their own proposals with envelopes that
// the state does not admit. These must not fill the quota of fetched envelopes.
func TestUnadmittedAnswersDoNotStopFetches(t *testing.T) {
	runNetworkTest(t, honestParties, func(t *testing.T, network *testNetwork) {
		pool := network.pools[1]
		var forged []*protocol.Envelope
		for i := range maxFetchedBytes / (1 << 20) {
			forged = append(forged, newEnvelope(t, fmt.Sprint("!", i), 1<<20))
		}
		pool.CheckPayload(nil, newBlock(1, forged...))
		time.Sleep(2 * sweepInterval)
		for i, envelope := range forged {
			network.deliverEnvelope(protocol.PartyID(6+i%2), envelope, 1)
		}
		withheld := newEnvelope(t, "withheld", 0)
		network.deliverEnvelope(7, withheld, 3, 4, 5)
		block := newBlock(1, withheld)
		pool.CheckPayload(nil, block)
		time.Sleep(fetchSilenceTimeout)
		if verdict := pool.CheckPayload(nil, block); verdict != consensus.Valid {
			t.Errorf("verdict is %v, expected %v", verdict, consensus.Valid)
		}
	})
}

func TestNewEnvelopesAreNotHeldWhileCatchingUp(t *testing.T) {
	runNetworkTest(t, honestParties[:2], func(t *testing.T, network *testNetwork) {
		pool, old := network.pools[1], newEnvelope(t, "old", 0)
		oldBlock := newBlock(1, old)
		network.blocks = fakeBlocks{[]*protocol.Block{oldBlock}, [][]*protocol.Envelope{{old}}}
		time.Sleep(catchUpLag)
		live := newEnvelope(t, "live", 0)
		pool.AddFinalized([]protocol.FinalizedBlock{{Block: oldBlock}})
		if network.deliverEnvelope(7, live, 1); pool.sumBytes() != 0 {
			t.Fatalf("the pool holds %.0f bytes while it is %s behind", pool.sumBytes(), catchUpLag)
		}
		applyBlock(t, pool, oldBlock)
		if network.deliverEnvelope(7, live, 1); pool.sumBytes() == 0 {
			t.Error("the pool drops a new envelope although no block waits, as after a stall of the whole cluster")
		}
	})
}
