package mempool

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
)

func TestUnadmittedEnvelopesAreBounded(t *testing.T) {
	runNetworkTest(t, honestParties, func(t *testing.T, network *testNetwork) {
		const envelopeSize = 256 << 10
		pool := network.pools[1]
		for i := range 100 {
			network.deliverEnvelope(2, newEnvelope(t, fmt.Sprint("!", i), envelopeSize), 1)
		}
		if size, limit := int(pool.sumBytes()), unadmittedBurstBytes+2*envelopeSize; size > limit {
			t.Errorf("the pool holds %d bytes, expected at most %d", size, limit)
		}

		// Party 2 is over its budget at party 1, whose acknowledgement it needs.
		if err := network.pools[2].Broadcast(newEnvelope(t, "valid", 0)); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second)
		if ready := network.listReady(); !slices.Equal(ready, honestParties) {
			t.Errorf("the envelope is ready at %v, expected %v", ready, honestParties)
		}
	})
}

func TestFalseAcknowledgementsAreNotWatchedAndExpire(t *testing.T) {
	runNetworkTest(t, []protocol.PartyID{1}, func(t *testing.T, network *testNetwork) {
		pool := network.pools[1]
		checkCounts := func(expectedEntryCount int) {
			pool.mutex.Lock()
			defer pool.mutex.Unlock()
			if len(pool.entries) != expectedEntryCount || len(pool.watched) != 0 {
				t.Errorf("the pool has %d entries and watches %d, expected %d and 0", len(pool.entries), len(pool.watched), expectedEntryCount)
			}
		}
		var digests []byte
		for i := range 100 {
			digests = fmt.Appendf(digests, "%032d", i)
		}
		for _, peer := range []protocol.PartyID{6, 7} {
			if err := pool.HandleControl(peer, &wire.Control{Acknowledged: digests}); err != nil {
				t.Fatal(err)
			}
		}
		checkCounts(100)
		time.Sleep(placeholderLifetime + 2*placeholderSweepInterval)
		checkCounts(0)
	})
}
