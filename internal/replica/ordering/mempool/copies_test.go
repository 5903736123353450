package mempool

import (
	"fmt"
	"testing"
	"time"
)

// A faulty party can wrap one admissible ceremony message in any number of envelopes.
func TestCopiesOfOneMessageAreNotAllOrdered(t *testing.T) {
	runNetworkTest(t, honestParties, func(t *testing.T, network *testNetwork) {
		pool := network.pools[1]
		for i := range 100 {
			network.deliverEnvelope(7, newEnvelope(t, fmt.Sprint("=", i), 0), honestParties...)
		}
		time.Sleep(time.Second)
		if count := len(pool.BuildPayload(nil, getNowMS())); count != 1 {
			t.Fatalf("the payload has %d copies, expected 1", count)
		}

		// The faulty party's copy must not displace that of an honest party.
		if err := network.pools[2].Broadcast(newEnvelope(t, "=honest", 0)); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second)
		if count := len(pool.BuildPayload(nil, getNowMS())); count != 2 {
			t.Errorf("the payload has %d copies, expected 2", count)
		}
	})
}
