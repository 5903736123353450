package mempool

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/ordering/consensus"
)

var honestParties = []protocol.PartyID{1, 2, 3, 4, 5}

func TestEnvelopeIsReadyAtFiveAcknowledgements(t *testing.T) {
	runNetworkTest(t, honestParties[:4], func(t *testing.T, network *testNetwork) {
		envelope := newEnvelope(t, "a", 0)
		if err := network.pools[1].Broadcast(envelope); err != nil {
			t.Fatal(err)
		}
		if ready := network.listReady(); len(ready) > 0 {
			t.Fatalf("parties %v would propose with four acknowledgements", ready)
		}
		network.deliverEnvelope(7, envelope, 2)
		if ready := network.listReady(); !slices.Equal(ready, []protocol.PartyID{2}) {
			t.Fatalf("parties %v would propose, expected only party 2", ready)
		}
	})
}

func TestWithheldEnvelopeIsReadyEverywhereOrNowhere(t *testing.T) {
	for receiverCount, expected := range map[int][]protocol.PartyID{1: nil, 2: nil, 3: honestParties} {
		runNetworkTest(t, honestParties, func(t *testing.T, network *testNetwork) {
			envelope := newEnvelope(t, "a", 0)
			network.deliverEnvelope(6, envelope, honestParties[:receiverCount]...)
			network.deliverEnvelope(7, envelope, 1)
			time.Sleep(time.Second)
			if ready := network.listReady(); !slices.Equal(ready, expected) {
				t.Errorf("with %d receivers parties %v would propose, expected %v", receiverCount, ready, expected)
			}
		})
	}
}

func TestTwoPartiesCannotGetAnUnadmittedEnvelopeVotedFor(t *testing.T) {
	runNetworkTest(t, honestParties, func(t *testing.T, network *testNetwork) {
		envelope := newEnvelope(t, "!forged", 0)
		for range 5 {
			network.deliverEnvelope(6, envelope, honestParties...)
			network.deliverEnvelope(7, envelope, honestParties...)
			for _, party := range honestParties {
				if verdict := network.pools[party].CheckPayload(nil, newBlock(1, envelope)); verdict == consensus.Valid {
					t.Fatalf("party %d would vote for the envelope", party)
				}
			}
			time.Sleep(time.Second)
		}
		if _, err := network.pools[1].Submit(t.Context(), newEnvelope(t, "!local", 0)); !errors.Is(err, ErrNotAdmitted) {
			t.Errorf("Submit returned %v, expected %v", err, ErrNotAdmitted)
		}
	})
}

func TestCheckPayload(t *testing.T) {
	runNetworkTest(t, honestParties, func(t *testing.T, network *testNetwork) {
		pool := network.pools[1]
		held, applied, missing := newEnvelope(t, "held", 0), newEnvelope(t, "applied", 0), newEnvelope(t, "missing", 0)
		network.deliverEnvelope(7, held, 1)
		network.deliverEnvelope(7, applied, 1)
		network.deliverEnvelope(7, missing, 2)
		applyBlock(t, pool, newBlock(1, applied))
		expired, resized := newBlock(2, held), newBlock(2, held)
		expired.TimestampMS = held.NotAfterMS + 1
		resized.Envelopes[0].Size--
		for name, test := range map[string]struct {
			ancestors []*protocol.Block
			block     *protocol.Block
			expected  consensus.Verdict
		}{
			"held":           {nil, newBlock(2, held), consensus.Valid},
			"missing":        {nil, newBlock(2, held, missing), consensus.Pending},
			"repeated":       {nil, newBlock(2, held, held), consensus.Invalid},
			"in an ancestor": {[]*protocol.Block{newBlock(2, held)}, newBlock(3, held), consensus.Invalid},
			"applied":        {nil, newBlock(2, applied), consensus.Invalid},
			"expired":        {nil, expired, consensus.Invalid},
			"false size":     {nil, resized, consensus.Invalid},
		} {
			if verdict := pool.CheckPayload(test.ancestors, test.block); verdict != test.expected {
				t.Errorf("%s: verdict is %v, expected %v", name, verdict, test.expected)
			}
		}
		pool.CheckPayload(nil, newBlock(2, missing))
		time.Sleep(time.Second)
		if verdict := pool.CheckPayload(nil, newBlock(2, missing)); verdict != consensus.Valid {
			t.Errorf("after the fetch the verdict is %v", verdict)
		}
	})
}

func TestOutcomeReachesEarlyAndLateSubmitters(t *testing.T) {
	runNetworkTest(t, honestParties, func(t *testing.T, network *testNetwork) {
		pool, envelope := network.pools[1], newEnvelope(t, "a", 0)
		submit := func() {
			if outcome, err := pool.Submit(t.Context(), envelope); err != nil || outcome.Indexes[0] != 1 {
				t.Errorf("got outcome %+v and error %v, expected index 1", outcome, err)
			}
		}
		go submit()
		synctest.Wait()
		applyBlock(t, pool, newBlock(1, envelope))
		submit()
		network.deliverEnvelope(7, envelope, 1)
		if pool.HasWork(nil) || pool.sumBytes() != 0 {
			t.Errorf("the pool holds %.0f bytes after the envelope was applied and replayed", pool.sumBytes())
		}
	})
}

func TestFinalizedEnvelopesAreFetchedPastSilentPeers(t *testing.T) {
	runNetworkTest(t, honestParties[:2], func(t *testing.T, network *testNetwork) {
		envelopes := []*protocol.Envelope{newEnvelope(t, "!no longer admitted", 0), newEnvelope(t, "b", 0)}
		block := newBlock(1, envelopes...)
		network.blocks = fakeBlocks{[]*protocol.Block{block}, [][]*protocol.Envelope{envelopes}}
		applyBlock(t, network.pools[1], block)
	})
}

func TestSpoolSurvivesRestartAndIsPruned(t *testing.T) {
	runNetworkTest(t, nil, func(t *testing.T, network *testNetwork) {
		directory, pending := t.TempDir(), newEnvelope(t, "pending", 0)
		stop := network.startPool(1, directory)
		network.deliverEnvelope(7, pending, 1)
		for height := uint64(1); height <= 5*segmentSize>>20; height++ {
			envelope := newEnvelope(t, fmt.Sprint(height), 1<<20)
			network.deliverEnvelope(7, envelope, 1)
			applyBlock(t, network.pools[1], newBlock(height, envelope))
		}
		if files, _ := os.ReadDir(directory); len(files) > 3 {
			t.Errorf("the spool has %d segments, expected the pending envelope's and the last two", len(files))
		}
		stop()
		network.startPool(1, directory)
		if verdict := network.pools[1].CheckPayload(nil, newBlock(1, pending)); verdict != consensus.Valid {
			t.Errorf("after a restart the verdict is %v", verdict)
		}
	})
}

func TestFloodFillsOnlyItsOwnQuota(t *testing.T) {
	runNetworkTest(t, honestParties[:1], func(t *testing.T, network *testNetwork) {
		pool := network.pools[1]
		for i := range 2 * maxBytesPerOrigin >> 20 {
			network.deliverEnvelope(7, newEnvelope(t, fmt.Sprint("!", i), 1<<20), 1)
		}
		for i := range 2 * maxPlaceholdersPerParty {
			if err := pool.HandleControl(7, &wire.Control{Acknowledged: fmt.Appendf(nil, "%032d", i)}); err != nil {
				t.Fatal(err)
			}
		}
		if pool.sumBytes() > maxBytesPerOrigin || len(pool.entries) > maxPlaceholdersPerParty+maxBytesPerOrigin>>20 {
			t.Errorf("the pool holds %.0f bytes in %d entries", pool.sumBytes(), len(pool.entries))
		}
		honest := newEnvelope(t, "honest", 1<<20)
		network.deliverEnvelope(2, honest, 1)
		if verdict := pool.CheckPayload(nil, newBlock(1, honest)); verdict != consensus.Valid {
			t.Errorf("another party's envelope has the verdict %v", verdict)
		}
		time.Sleep(placeholderLifetime + time.Second)
		synctest.Wait()
		if len(pool.entries) != 1 {
			t.Errorf("%d entries remain after the flood expired, expected 1", len(pool.entries))
		}
	})
}
