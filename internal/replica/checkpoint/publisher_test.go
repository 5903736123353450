package checkpoint

import (
	"context"
	"crypto/ed25519"
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/tlog/cosign"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

var logPrivateKey = protocoltest.DeriveKey("log")

// testLogKey takes one round trip for a session.
type testLogKey struct{ sessionCount atomic.Int32 }

func (*testLogKey) GetPublicKey() ed25519.PublicKey { return protocoltest.GetPublicKey(logPrivateKey) }

func (k *testLogKey) SignCheckpoint(ctx context.Context, cosigned *wire.Checkpoint) ([]byte, error) {
	k.sessionCount.Add(1)
	return signTree(cosigned.Size), wait.SleepFor(ctx, roundTrip)
}

func signTree(size uint64) []byte {
	return ed25519.Sign(logPrivateKey, receipt.Checkpoint{Origin: cluster.Genesis.Origin, Size: size, Root: getRoot(size)}.Body())
}

type senderFunc func(frame []byte)

func (f senderFunc) Send(_ protocol.PartySet, frame []byte) { f(frame) }

// startPublishers runs one publisher for each of parties, which get each other's log
// signatures after half of a round trip.
func startPublishers(t *testing.T, parties protocol.PartySet) (publishers []*Publisher) {
	for _, party := range parties.ListMembers() {
		collector, _ := newTestCollector(t)
		collector.config.Self, collector.config.CosignerKey = party, cluster.Secrets(party).CosignerKey
		collector.config.Sender = senderFunc(func(frame []byte) {
			var message wire.Control
			assert.RequireNoError(t, transport.Unmarshal(frame, &message))
			if message.LogSignature == nil {
				return
			}
			for _, publisher := range publishers {
				time.AfterFunc(roundTrip/2, func() { publisher.Receive(party, message.LogSignature) })
			}
		})
		publishers = append(publishers, NewPublisher(collector, new(Published), new(testLogKey)))
	}
	for _, publisher := range publishers {
		go publisher.Run(t.Context())
	}
	return publishers
}

func countSessions(publisher *Publisher) int {
	return int(publisher.logKey.(*testLogKey).sessionCount.Load())
}

func addCosignedHead(publisher *Publisher, size uint64) {
	publisher.collector.AddHead(size, getRoot(size))
	receiveFrom(publisher.collector, size, 1, 2, 3, 4, 5)
}

func verifyNote(t *testing.T, publisher *Publisher) *receipt.SignedCheckpoint {
	policy := assert.RequireValue(receipt.ParsePolicy(cosign.FormatPolicy(cluster.Genesis, publisher.logKey.GetPublicKey())))
	note, _ := publisher.output.GetNote()
	verified, err := policy.VerifyCheckpoint(note)
	assert.RequireNoError(t, err)
	return verified
}

// runThreeCycles checks each published checkpoint against maxGap, and returns each party's number of sessions.
func runThreeCycles(t *testing.T, parties protocol.PartySet, maxGap time.Duration) map[protocol.PartyID]int {
	const blockInterval, blockCount = 25 * time.Millisecond, 84
	sessionCounts := make(map[protocol.PartyID]int)
	synctest.Test(t, func(t *testing.T) {
		publishers := startPublishers(t, parties)
		for size := uint64(1); size <= blockCount; size++ {
			for _, publisher := range publishers {
				addCosignedHead(publisher, size)
			}
			time.Sleep(blockInterval)
			synctest.Wait()
			for _, publisher := range publishers {
				if _, published := publisher.output.GetNote(); time.Duration(size-published)*blockInterval > maxGap+roundTrip*3/2 {
					t.Fatalf("with %s, size %d is published when size %d is cosigned", parties, published, size)
				}
			}
		}
		for _, publisher := range publishers {
			sessionCounts[publisher.collector.config.Self] = countSessions(publisher)
		}
		verifyNote(t, publishers[0])
	})
	return sessionCounts
}

func TestPublishersShareSessionsAndEachSufficesAlone(t *testing.T) {
	// Each party runs one session at its start, and one in each of three cycles for its own slot
	// and for the slot of each stopped predecessor.
	for _, limits := range []map[protocol.PartyID]int{
		{1: 4, 2: 4, 3: 4, 4: 4, 5: 4, 6: 4, 7: 4},
		{1: 4 + 2*3, 2: 4, 3: 4, 4: 4, 5: 4},
		{4: 4 + 6*3},
	} {
		parties := protocol.NewPartySet(slices.Collect(maps.Keys(limits))...)
		for party, actual := range runThreeCycles(t, parties, 100*time.Millisecond) {
			if actual > limits[party] {
				t.Errorf("with %s, %s ran %d sessions, expected at most %d", parties, party, actual, limits[party])
			}
		}
	}
}

func TestPublisherKeepsItsDeadlineWithFewSessions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const blockInterval, blockCount = 5 * time.Millisecond, 200
		publisher := startPublishers(t, protocol.NewPartySet(1))[0]
		for size := uint64(1); size <= blockCount; size++ {
			addCosignedHead(publisher, size)
			time.Sleep(blockInterval)
			synctest.Wait()
			// The cosignatures take half of a round trip after finality.
			if _, published := publisher.output.GetNote(); time.Duration(size-published)*blockInterval > 100*time.Millisecond+roundTrip*3/2 {
				t.Fatalf("size %d is published when size %d is cosigned", published, size)
			}
		}
		if sessionCount := countSessions(publisher); sessionCount > 12 {
			t.Errorf("the publisher ran %d sessions in one second, expected at most 12", sessionCount)
		}
	})
}

func TestSlotsOfStoppedPartiesAreTakenOverAfterOneCycle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const blockInterval, stopSize, cycleSize = 25 * time.Millisecond, 40, 32
		publishers := startPublishers(t, protocol.AllParties)
		for size := uint64(1); size <= stopSize+3*cycleSize; size++ {
			if size == stopSize {
				publishers = publishers[:protocol.Quorum]
			}
			for _, publisher := range publishers {
				addCosignedHead(publisher, size)
			}
			time.Sleep(blockInterval)
			synctest.Wait()
			maxGap := slotDuration
			if size >= stopSize && size < stopSize+cycleSize+cycleSize/2 {
				maxGap *= 1 + protocol.MaxFaulty
			}
			if _, published := publishers[0].output.GetNote(); time.Duration(size-published)*blockInterval > maxGap+roundTrip*3/2 {
				t.Fatalf("size %d is published when size %d is cosigned", published, size)
			}
		}
	})
}

func TestOnlyValidSignatureOnOwnCheckpointIsAdopted(t *testing.T) {
	collector, _ := newTestCollector(t)
	publisher := NewPublisher(collector, new(Published), new(testLogKey))
	addCosignedHead(publisher, 5)
	addCosignedHead(publisher, 7)
	collector.AddHead(9, getRoot(9))
	for step, test := range []struct {
		peer                           protocol.PartyID
		size, signedSize, expectedSize uint64
	}{
		{2, 5, 7, 0}, // invalid
		{2, 5, 5, 0}, // a second attempt for one head
		{3, 6, 6, 0}, // not a head
		{3, 9, 9, 0}, // no quorum
		{3, 7, 7, 7},
		{4, 5, 5, 7}, // smaller
	} {
		publisher.Receive(test.peer, &wire.LogSignature{Size: test.size, Signature: signTree(test.signedSize)})
		if _, size := publisher.output.GetNote(); size != test.expectedSize {
			t.Fatalf("step %d: the published size is %d, expected %d", step, size, test.expectedSize)
		}
	}
	verifyNote(t, publisher)
}

func TestIdleCheckpointIsRefreshedWithoutANewLogSignature(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		publisher := startPublishers(t, protocol.NewPartySet(1))[0]
		for range 3 {
			addCosignedHead(publisher, 5)
			time.Sleep(roundTrip)
			synctest.Wait()
			for _, cosignature := range verifyNote(t, publisher).Cosignatures {
				if cosignature.Timestamp != uint64(time.Now().Unix()) || countSessions(publisher) != 1 {
					t.Fatalf("a cosignature has time %d after %d sessions, expected %d and 1", cosignature.Timestamp, countSessions(publisher), time.Now().Unix())
				}
			}
			time.Sleep(time.Second)
		}
	})
}
