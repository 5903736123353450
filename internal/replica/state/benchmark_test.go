package state_test

import (
	"flag"
	"fmt"
	"testing"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/state"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/test/assert"
)

var benchmarkKeyCount = flag.Int("keys", 2000, "number of keys that the benchmarks generate")

// discardingLog isolates the machine's own work from that of storage.
type discardingLog struct {
	*storage.Store
	size uint64
}

func (l *discardingLog) GetSize() uint64 { return l.size }

func (l *discardingLog) AppendEntries(_ uint64, _ int, entries []storage.Entry) error {
	l.size += uint64(len(entries))
	return nil
}

func (l *discardingLog) ResolveProbe(*storage.Probe) ([]storage.Match, error) { return nil, nil }

// newBenchmarkNode has the keys that the flag asks for, all granted to "backend".
func newBenchmarkNode(b *testing.B) (n *node, keyIDs []string) {
	n = newNode(b)
	keyIDs = make([]string, *benchmarkKeyCount)
	for i := range keyIDs {
		keyIDs[i] = fmt.Sprint("key-", i)
	}
	n.applyOperations(governance.CreateKeys(keyIDs), backendAdded, governance.GrantKeys("backend", keyIDs))
	n.runCeremonies(protocol.AllParties)
	return n, keyIDs
}

func BenchmarkMachine(b *testing.B) {
	n, keyIDs := newBenchmarkNode(b)
	reportPerRequest := func(b *testing.B) {
		b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*protocol.MaxEnvelopeRequests), "ns/request")
	}

	// Only the first stops sequencing at each snapshot. A proposal or ceremony message can wait for the second.
	b.Run("CaptureSnapshot", func(b *testing.B) {
		for b.Loop() {
			n.CaptureSnapshot()
		}
	})
	b.Run("MarshalSnapshotAfresh", func(b *testing.B) {
		for b.Loop() {
			n.MarshalSnapshotAfresh()
		}
	})
	b.Run("Prepare", func(b *testing.B) {
		envelope := buildFullEnvelope(n, 0, keyIDs).Envelope
		for b.Loop() {
			n.Prepare(envelope)
		}
		reportPerRequest(b)
	})
	buildEnvelope := buildFullEnvelope
	measureApply := func(b *testing.B, keyIDs []string) {
		machine := assert.RequireValue(state.New(identities.Genesis, &discardingLog{n.store, n.store.GetSize()}, n.MarshalSnapshot()))
		batchNumber := 0
		for b.Loop() {
			b.StopTimer()
			batchNumber++
			prepared := []*state.Prepared{buildEnvelope(n, batchNumber, keyIDs)}
			b.StartTimer()
			if outcome := assert.RequireValue(machine.Apply(&protocol.Block{TimestampMS: n.timestampMS}, prepared))[0]; !outcome.Applied || len(outcome.Refusals) > 0 {
				b.Fatalf("outcome is %v", outcome)
			}
		}
		reportPerRequest(b)
	}
	b.Run("ApplyWithoutStorage", func(b *testing.B) { measureApply(b, keyIDs) })
	b.Run("ApplyOneKey", func(b *testing.B) { measureApply(b, keyIDs[:1]) })
	limit := newEuroLimit(1e6, 1e17)
	n.applyOperations(governance.SetLimits("", keyIDs, limit), governance.SetLimits("backend", nil, limit))
	b.Run("ApplyWithLimits", func(b *testing.B) { measureApply(b, keyIDs) })
	b.Run("ApplyOneKeyWithLimits", func(b *testing.B) { measureApply(b, keyIDs[:1]) })
	n.applyOperations(governance.SetLimits("", keyIDs, newEuroLimit(0, 0)), governance.SetApprovers("", keyIDs, listApprovers(2, "x", "y", "z"), limit))
	buildEnvelope = func(n *node, batchNumber int, keyIDs []string) *state.Prepared {
		requests := listFullEnvelope(batchNumber, keyIDs)
		return n.prepareEnvelope(n.signApproved(n.approveRequests("x y", requests...), requests...))
	}
	b.Run("ApplyWithApprovals", func(b *testing.B) { measureApply(b, keyIDs) })
}
