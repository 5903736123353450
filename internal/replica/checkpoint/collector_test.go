package checkpoint

import (
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/tlog/cosign"
)

const roundTrip = 30 * time.Millisecond

var cluster = protocoltest.NewCluster("example.org/log")

type recordingSender struct{ frames [][]byte }

func (s *recordingSender) Send(_ protocol.PartySet, frame []byte) { s.frames = append(s.frames, frame) }

// takeTimestamps returns the timestamps sent since the last call, by tree size.
func (s *recordingSender) takeTimestamps(t *testing.T) map[uint64]int64 {
	timestamps := make(map[uint64]int64)
	var message wire.Control
	if err := proto.Unmarshal(slices.Concat(s.frames...), &message); err != nil {
		t.Fatal(err)
	}
	for _, sized := range message.Cosignatures {
		timestamps[sized.Size] = int64(sized.Cosignature.Timestamp)
	}
	s.frames = nil
	return timestamps
}

func newTestCollector(t *testing.T) (*Collector, *recordingSender) {
	return openTestCollector(t, t.TempDir())
}

func openTestCollector(t *testing.T, dataDirectory string) (*Collector, *recordingSender) {
	bound, err := OpenTimestampBound(dataDirectory)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = bound.Close() })
	sender := new(recordingSender)
	return NewCollector(Config{
		Membership: cluster.Genesis, Self: 1, CosignerKey: cluster.Secrets(1).CosignerKey, Sender: sender, TimestampBound: bound,
		GetRoundTrip: func() time.Duration { return roundTrip }, IsCaughtUp: func() bool { return true },
	}), sender
}

func cosignHead(collector *Collector, size uint64) {
	collector.AddHead(size, getRoot(size))
	collector.Cosign(size)
}

func getRoot(size uint64) [32]byte { return [32]byte{byte(size)} }

func signHead(party protocol.PartyID, size uint64, root [32]byte, at time.Time) *wire.SizedCosignature {
	return &wire.SizedCosignature{Size: size, Cosignature: cosign.Sign(cluster.Genesis, party, cluster.Secrets(party).CosignerKey, size, root, uint64(at.Unix()))}
}

func receiveFrom(collector *Collector, size uint64, parties ...protocol.PartyID) {
	for _, party := range parties {
		collector.Receive(party, signHead(party, size, getRoot(size), time.Now()))
	}
}

func expectCosignedSize(t *testing.T, collector *Collector, expected uint64) {
	t.Helper()
	cosigned, _ := collector.GetCosigned()
	if cosigned.GetSize() != expected {
		t.Fatalf("the cosigned size is %d, expected %d", cosigned.GetSize(), expected)
	}
	if cosigned != nil {
		if _, err := cosign.VerifyQuorum(cluster.Genesis, cosigned); err != nil {
			t.Fatal(err)
		}
	}
}

func TestQuorumNeedsFiveDistinctValidCosignatures(t *testing.T) {
	collector, _ := newTestCollector(t)
	cosignHead(collector, 5)
	receiveFrom(collector, 5, 2, 3, 4, 4)
	collector.Receive(5, signHead(5, 5, getRoot(6), time.Now()))
	collector.Receive(6, signHead(2, 5, getRoot(5), time.Now()))
	collector.Receive(7, signHead(7, 5, getRoot(5), time.Now().Add(time.Hour)))
	collector.Receive(7, &wire.SizedCosignature{Size: 5})
	expectCosignedSize(t, collector, 0)
	receiveFrom(collector, 5, 6)
	expectCosignedSize(t, collector, 5)
}

func TestCosignaturesAheadOfTheLocalTreeAreKept(t *testing.T) {
	collector, _ := newTestCollector(t)
	receiveFrom(collector, 5, 2, 3, 4, 5, 6)
	receiveFrom(collector, 9, 2, 3, 4, 5)
	expectCosignedSize(t, collector, 0)
	cosignHead(collector, 5)
	expectCosignedSize(t, collector, 5)
	cosignHead(collector, 9)
	expectCosignedSize(t, collector, 9)
}

func TestLateQuorumDoesNotShrinkTheCheckpoint(t *testing.T) {
	collector, _ := newTestCollector(t)
	cosignHead(collector, 5)
	cosignHead(collector, 9)
	receiveFrom(collector, 9, 2, 3, 4, 5)
	receiveFrom(collector, 5, 2, 3, 4, 5)
	expectCosignedSize(t, collector, 9)
}

func TestResendCoversEveryHeadWithoutQuorum(t *testing.T) {
	collector, sender := newTestCollector(t)
	cosignHead(collector, 5)
	cosignHead(collector, 9)
	sender.takeTimestamps(t)
	collector.Resend(2)
	if sent := sender.takeTimestamps(t); len(sent) != 2 {
		t.Fatalf("resent cosignatures %v, expected 2", sent)
	}
}

// A verifier may reject a cosignature from the future, and with it the whole note.
// A bank rejects one that is old.
func TestFutureAndBackdatedCosignaturesAreNotPublished(t *testing.T) {
	collector, _ := newTestCollector(t)
	cosignHead(collector, 5)
	collector.Receive(7, signHead(7, 5, getRoot(5), time.Now().Add(4*time.Minute)))
	collector.Receive(6, signHead(6, 5, getRoot(5), time.Now().Add(-time.Minute)))
	receiveFrom(collector, 5, 2, 3, 4)
	expectCosignedSize(t, collector, 0)
	receiveFrom(collector, 5, 5)
	expectCosignedSize(t, collector, 5)
}

func TestSupersededHeadIsCosignedWithTheTimeAtWhichItWasLargest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		collector, sender := newTestCollector(t)
		go collector.Run(t.Context())
		start := time.Now().Unix()
		collector.AddHead(1, getRoot(1))
		cosignHead(collector, 3)
		if sent, expected := sender.takeTimestamps(t), map[uint64]int64{3: start}; !maps.Equal(sent, expected) {
			t.Errorf("sent timestamps %v by size after a start, expected %v", sent, expected)
		}
		for _, size := range []uint64{5, 7, 7, 9} {
			collector.AddHead(size, getRoot(size))
			time.Sleep(2 * time.Second)
		}
		synctest.Wait()
		if len(sender.frames) != 0 {
			t.Fatal("a head was cosigned before it was durable")
		}
		collector.Cosign(7)
		time.Sleep(2 * time.Second)
		synctest.Wait()
		if sent, expected := sender.takeTimestamps(t), map[uint64]int64{5: start + 2, 7: start + 6}; !maps.Equal(sent, expected) {
			t.Errorf("sent timestamps %v by size, expected %v", sent, expected)
		}
		collector.Cosign(9)
		if sent, expected := sender.takeTimestamps(t), map[uint64]int64{9: start + 10}; !maps.Equal(sent, expected) {
			t.Errorf("sent timestamps %v by size, expected %v", sent, expected)
		}
	})
}

func TestSelectiveCosignersDoNotChangeTheCheckpointOfABlock(t *testing.T) {
	for lastCosignatureDelay, expectedSize := range map[time.Duration]uint64{roundTrip: 5, 2 * roundTrip: 7} {
		synctest.Test(t, func(t *testing.T) {
			collector, _ := newTestCollector(t)
			cosignHead(collector, 5)
			receiveFrom(collector, 5, 2, 3, 4)
			for _, size := range []uint64{7, 9} {
				cosignHead(collector, size)
				receiveFrom(collector, size, 2, 3, 6, 7)
			}
			time.AfterFunc(lastCosignatureDelay, func() { receiveFrom(collector, 5, 5) })
			if checkpoint, err := collector.WaitForHead(t.Context(), 5); checkpoint.GetSize() != expectedSize {
				t.Errorf("got size %d and error %v with a cosignature after %v, expected size %d", checkpoint.GetSize(), err, lastCosignatureDelay, expectedSize)
			}
		})
	}
}

func TestPeerCausesOneVerificationForEachHead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		collector, _ := newTestCollector(t)
		cosignHead(collector, 5)
		// Every cosignature is valid and newer, so the stored one is the last that was verified.
		checkOnlyFirstIsVerified := func(first time.Time) {
			for age := range 3 {
				collector.Receive(7, signHead(7, 5, getRoot(5), first.Add(time.Duration(age)*time.Second)))
			}
			if timestamp := collector.heads[0].cosignatures[7].Timestamp; timestamp != uint64(first.Unix()) {
				t.Errorf("the stored timestamp is %d, expected %d", timestamp, first.Unix())
			}
		}
		checkOnlyFirstIsVerified(time.Now().Add(-10 * time.Second))
		receiveFrom(collector, 5, 2, 3, 4)
		time.Sleep(idleAge)
		checkOnlyFirstIsVerified(time.Now().Add(-5 * time.Second))
	})
}

func TestRestartedReplicaFormsNoQuorumOnAnOldHead(t *testing.T) {
	collector, _ := newTestCollector(t)
	collector.AddHead(5, getRoot(5))
	for party := protocol.PartyID(2); party.IsValid(); party++ {
		peer, sender := newTestCollector(t)
		peer.config.Self, peer.config.CosignerKey = party, cluster.Secrets(party).CosignerKey
		cosignHead(peer, 5)
		cosignHead(peer, 9)
		peer.Resend(1)
		var resent wire.Control
		if err := proto.Unmarshal(sender.frames[len(sender.frames)-1], &resent); err != nil {
			t.Fatal(err)
		}
		for _, sized := range resent.Cosignatures {
			collector.Receive(party, sized)
		}
	}
	expectCosignedSize(t, collector, 0)
	collector.AddHead(9, getRoot(9))
	expectCosignedSize(t, collector, 9)
}

func TestQuorumIsAheadUntilTheTreeReachesItsFifthCosignature(t *testing.T) {
	collector, _ := newTestCollector(t)
	expectAhead := func(expected bool) {
		t.Helper()
		if actual := collector.IsQuorumAhead(); actual != expected {
			t.Fatalf("IsQuorumAhead returned %t, expected %t", actual, expected)
		}
	}
	receiveFrom(collector, 2, 2, 3, 4, 5)
	receiveFrom(collector, 3, 2, 3, 4, 5)
	expectAhead(false)
	receiveFrom(collector, 2, 6)
	cosignHead(collector, 1)
	expectAhead(true)
	cosignHead(collector, 2)
	expectAhead(false)
}

func TestCosignaturesFromBeforeAClockCorrectionAreReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		collector, sender := newTestCollector(t)
		cosignHead(collector, 5)
		// The clocks of parties 1, 2 and 3 were an hour ahead.
		for _, party := range []protocol.PartyID{1, 2, 3} {
			collector.heads[0].cosignatures[party] = signHead(party, 5, getRoot(5), time.Now().Add(time.Hour)).Cosignature
		}
		sender.takeTimestamps(t)
		go collector.Run(t.Context())
		time.Sleep(refreshInterval)
		synctest.Wait()
		if timestamp := sender.takeTimestamps(t)[5]; timestamp != time.Now().Unix() {
			t.Errorf("the refreshed cosignature has timestamp %d, expected %d", timestamp, time.Now().Unix())
		}
		receiveFrom(collector, 5, 2, 4, 5)
		expectCosignedSize(t, collector, 0)
		receiveFrom(collector, 5, 6)
		expectCosignedSize(t, collector, 5)
		cosigned, _ := collector.GetCosigned()
		for _, cosignature := range cosigned.Cosignatures {
			if cosignature.Timestamp > uint64(time.Now().Unix()) {
				t.Errorf("the checkpoint has the future cosignature of party %d", cosignature.Party)
			}
		}
	})
}

func TestCosignatureFromASlowClockEntersNoCheckpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		collector, _ := newTestCollector(t)
		cosignHead(collector, 5)
		// This party's clock was an hour behind when it cosigned.
		collector.heads[0].cosignatures[1] = signHead(1, 5, getRoot(5), time.Now().Add(-time.Hour)).Cosignature
		receiveFrom(collector, 5, 2, 3, 4, 5)
		expectCosignedSize(t, collector, 0)
		receiveFrom(collector, 5, 6)
		expectCosignedSize(t, collector, 5)
		if cosigned, _ := collector.GetCosigned(); cosigned.Cosignatures[0].Party != 2 {
			t.Errorf("the checkpoint starts with the cosignature of party %d, expected 2", cosigned.Cosignatures[0].Party)
		}
	})
}

// A party whose clock steps ahead by an hour is in the same state as one that has waited for an hour.
func TestOldCosignaturesAreReplacedBeforeTheyFormAQuorum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		collector, _ := newTestCollector(t)
		collector.AddHead(5, getRoot(5))
		receiveFrom(collector, 5, 2, 3, 4, 5)
		time.Sleep(time.Hour)
		collector.Cosign(5)
		expectCosignedSize(t, collector, 0)
		receiveFrom(collector, 5, 2, 3, 4, 5)
		expectCosignedSize(t, collector, 5)
	})
}

func TestLargerTreeGetsNoEarlierTimeAfterAClockStep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for step, expectedLead := range map[time.Duration]time.Duration{2 * time.Second: 2 * time.Second, time.Hour: 0} {
			collector, sender := newTestCollector(t)
			cosignHead(collector, 5)
			collector.lastTimestamp += uint64(step.Seconds()) // The clock was ahead by step.
			cosignHead(collector, 9)
			if actual, expected := sender.takeTimestamps(t)[9], time.Now().Add(expectedLead).Unix(); actual != expected {
				t.Errorf("the timestamp after a step of %s is %d, expected %d", step, actual, expected)
			}
		}
	})
}

func TestHeadWithoutAQuorumTakesCosignaturesAfterAClockCorrection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		collector, _ := newTestCollector(t)
		cosignHead(collector, 5)
		receiveFrom(collector, 5, 2)
		// The clocks of parties 1 and 2 were an hour ahead when that cosignature was verified.
		collector.heads[0].cosignatures[2] = signHead(2, 5, getRoot(5), time.Now().Add(time.Hour)).Cosignature
		time.Sleep(refreshInterval)
		receiveFrom(collector, 5, 2, 3, 4, 5)
		expectCosignedSize(t, collector, 5)
	})
}

func TestQuorumWakesOnlyTheWaitersThatItCovers(t *testing.T) {
	collector, _ := newTestCollector(t)
	var signals []<-chan struct{}
	for size := uint64(1); size <= 3; size++ {
		cosignHead(collector, size)
		_, _, changed := collector.findCheckpoint(size)
		signals = append(signals, changed)
	}
	receiveFrom(collector, 2, 2, 3, 4, 5)
	for i, expected := range []bool{true, true, false} {
		if actual := isClosed(signals[i]); actual != expected {
			t.Errorf("after a quorum on size 2, the waiter for size %d is woken: %t, expected %t", i+1, actual, expected)
		}
	}
}

func TestWaiterOfADiscardedHeadGetsALaterCheckpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		collector, _ := newTestCollector(t)
		cosignHead(collector, 1)
		sizes := make(chan uint64)
		go func() {
			checkpoint, _ := collector.WaitForHead(t.Context(), 1)
			sizes <- checkpoint.GetSize()
		}()
		synctest.Wait()
		const lastSize = maxHeads + 1
		for size := uint64(2); size <= lastSize; size++ {
			collector.AddHead(size, getRoot(size))
		}
		receiveFrom(collector, lastSize, 2, 3, 4, 5, 6)
		if size := <-sizes; size != lastSize {
			t.Errorf("WaitForHead returned size %d, expected %d", size, lastSize)
		}
	})
}

func isClosed(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}

func TestReturningPartySkipsOutdatedHeads(t *testing.T) {
	const lastSize = 3 * recentHeadCount
	for name, test := range map[string]struct {
		isCaughtUp    bool
		peers         []protocol.PartyID
		expectedCount int
	}{
		"behind three peers":        {false, []protocol.PartyID{2, 3, 4}, recentHeadCount},
		"behind two possible liars": {false, []protocol.PartyID{2, 3}, lastSize - 1},
		"caught up":                 {true, []protocol.PartyID{2, 3, 4}, lastSize - 1},
	} {
		t.Run(name, func(t *testing.T) {
			collector, sender := newTestCollector(t)
			cosignHead(collector, 1)
			sender.takeTimestamps(t)
			collector.config.IsCaughtUp = func() bool { return test.isCaughtUp }
			for size := uint64(2); size <= lastSize; size++ {
				receiveFrom(collector, size, test.peers...)
			}
			for size := uint64(2); size <= lastSize; size++ {
				collector.AddHead(size, getRoot(size))
			}
			collector.Cosign(lastSize)
			if count := len(sender.takeTimestamps(t)); count != test.expectedCount {
				t.Errorf("the party cosigned %d heads, expected %d", count, test.expectedCount)
			}
			receiveFrom(collector, lastSize, 5, 6)
			expectCosignedSize(t, collector, lastSize)
		})
	}
}

func TestResendOmitsOlderHeadsWithQuorum(t *testing.T) {
	const lastSize = 2 * recentHeadCount
	collector, sender := newTestCollector(t)
	for size := uint64(1); size <= lastSize; size++ {
		cosignHead(collector, size)
		if size > 1 {
			receiveFrom(collector, size, 2, 3, 4, 5)
		}
	}
	sender.takeTimestamps(t)
	collector.Resend(6)
	resent := sender.takeTimestamps(t)
	if len(resent) != recentHeadCount+1 || resent[1] == 0 || resent[lastSize] == 0 {
		t.Errorf("the resent sizes are %v, expected 1 and the last %d", slices.Sorted(maps.Keys(resent)), recentHeadCount)
	}
}
