package checkpoint

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/tlog/cosign"
)

var cluster = protocoltest.NewCluster("example.org/log")

type recordingSender struct{ frames [][]byte }

func (s *recordingSender) Send(_ protocol.PartySet, frame []byte) { s.frames = append(s.frames, frame) }

func newTestCollector() (*Collector, *recordingSender) {
	sender := new(recordingSender)
	return NewCollector(cluster.Genesis, 1, cluster.Secrets(1).CosignerKey, sender), sender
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
	collector, _ := newTestCollector()
	collector.Cosign(5, getRoot(5))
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
	collector, _ := newTestCollector()
	receiveFrom(collector, 5, 2, 3, 4, 5, 6)
	receiveFrom(collector, 9, 2, 3, 4, 5)
	expectCosignedSize(t, collector, 0)
	collector.Cosign(5, getRoot(5))
	expectCosignedSize(t, collector, 5)
	collector.Cosign(9, getRoot(9))
	expectCosignedSize(t, collector, 9)
}

func TestLateQuorumDoesNotShrinkTheCheckpoint(t *testing.T) {
	collector, _ := newTestCollector()
	collector.Cosign(5, getRoot(5))
	collector.Cosign(9, getRoot(9))
	receiveFrom(collector, 9, 2, 3, 4, 5)
	receiveFrom(collector, 5, 2, 3, 4, 5)
	expectCosignedSize(t, collector, 9)
}

func TestResendCoversEveryHeadWithoutQuorum(t *testing.T) {
	collector, sender := newTestCollector()
	collector.Cosign(5, getRoot(5))
	collector.Cosign(9, getRoot(9))
	collector.Resend(2)
	var message wire.Control
	if err := proto.Unmarshal(sender.frames[len(sender.frames)-1], &message); err != nil || len(message.Cosignatures) != 2 {
		t.Fatalf("resent %d cosignatures with error %v, expected 2", len(message.Cosignatures), err)
	}
}

func TestIdleCheckpointIsRefreshedWithoutANewLogSignature(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		collector, _ := newTestCollector()
		signCount := 0
		publisher := NewPublisher(collector, func(_ context.Context, cosigned *wire.Checkpoint) (*wire.Checkpoint, error) {
			signCount++
			return cosigned, nil
		}, func(published *wire.Checkpoint) []byte {
			return []byte(time.Unix(int64(published.Cosignatures[4].Timestamp), 0).String())
		})
		go publisher.Run(t.Context())
		for range 3 {
			collector.Cosign(5, getRoot(5))
			receiveFrom(collector, 5, 2, 3, 4, 5)
			synctest.Wait()
			if note, size := publisher.GetPublished(); size != 5 || string(note) != time.Now().String() || signCount != 1 {
				t.Fatalf("published size %d cosigned at %s after %d log signatures, at %s", size, note, signCount, time.Now())
			}
			time.Sleep(time.Second)
		}
	})
}

// A verifier may reject a cosignature from the future, and with it the whole note.
func TestFutureCosignatureIsNotPublished(t *testing.T) {
	collector, _ := newTestCollector()
	collector.Cosign(5, getRoot(5))
	collector.Receive(7, signHead(7, 5, getRoot(5), time.Now().Add(4*time.Minute)))
	receiveFrom(collector, 5, 2, 3, 4)
	expectCosignedSize(t, collector, 0)
	receiveFrom(collector, 5, 5)
	expectCosignedSize(t, collector, 5)
}
