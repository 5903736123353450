package chain_test

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/replica/chain"
	"github.com/purlane/custody/internal/replica/state"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/test/assert"
)

var backendKey = protocoltest.DeriveKey("backend")

func (f *fixture) appendCancellation(height uint64, requestID string) {
	data := protocoltest.SignCancellation(identities.Genesis.ClusterID(), blockTime.Add(time.Second), "backend", backendKey, requestID, "key")
	envelope := assert.RequireValue(protocol.ParseEnvelope(data))
	block := &protocol.Block{
		Version: f.lastVersion, Height: height, Parent: f.lastDigest, TimestampMS: uint64(blockTime.UnixMilli()),
		Envelopes: []protocol.EnvelopeRef{{Digest: envelope.Digest, Origin: 1, Size: uint32(len(data))}},
	}
	f.lastDigest = block.ComputeDigest()
	f.Append(protocol.FinalizedBlock{Block: block}, []*state.Prepared{f.machine.Prepare(envelope)})
}

// replayStore returns the number of keys that a replay has searched, and its last tree head.
func replayStore(t *testing.T, directory string) (searchCount float64, head chain.TreeHead) {
	registry := prometheus.NewRegistry()
	store := assert.RequireValue(storage.Open(directory, slog.New(slog.DiscardHandler), registry))
	defer store.Close()
	_, _, err := chain.RestoreMachine(identities.Genesis, store, func(applied chain.AppliedBlock) { head = applied.Head })
	assert.RequireNoError(t, err)
	for _, family := range assert.RequireValue(registry.Gather()) {
		if family.GetName() == "custody_storage_id_index_searches_total" {
			return family.Metric[0].GetCounter().GetValue(), head
		}
	}
	t.Fatal("the store has no counter of searches")
	return 0, head
}

func TestReplayMakesNoSearch(t *testing.T) {
	const envelopeCount = 10
	directory := t.TempDir()
	f := startChain(t, directory)
	f.appendOperation(1, governance.AddSubmitter("backend", protocoltest.GetPublicKey(backendKey)))
	// The first of these are prepared before their submitter is known.
	for number := range uint64(envelopeCount) {
		f.appendCancellation(2+number, fmt.Sprint("id-", number))
	}
	f.waitUntilDurable(t, 1+envelopeCount)
	f.stop()
	var expected chain.TreeHead
	for range 1 + envelopeCount {
		expected = (<-f.applied).Head
	}

	var searchCounts []float64
	for _, losesRecords := range []bool{false, true, false} {
		if losesRecords {
			assert.RequireNoError(t, os.RemoveAll(filepath.Join(directory, "resolutions")))
		}
		searchCount, head := replayStore(t, directory)
		if head != expected {
			t.Fatalf("the replay ends with %+v, expected %+v", head, expected)
		}
		searchCounts = append(searchCounts, searchCount)
	}
	if expected := []float64{0, envelopeCount, 0}; !slices.Equal(searchCounts, expected) {
		t.Errorf("the replays with the records, without them and after that have searched %v keys, expected %v", searchCounts, expected)
	}
}
