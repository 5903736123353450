package mempool

import (
	"fmt"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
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
