package chain_test

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/replica/state"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/test/assert"
)

type unreachablePeers struct{ storage.Peers }

func (unreachablePeers) FetchRecords(context.Context, storage.RecordRange, func([][]byte) error) ([][]byte, error) {
	return nil, errors.New("no party is reachable")
}

// buildUnrepairableStore corrupts the request ID index and the entries from which it is rebuilt.
func buildUnrepairableStore(t *testing.T, blockCount uint64) (directory string) {
	directory = t.TempDir()
	f := startChain(t, directory)
	for height := range blockCount {
		f.appendBlock(height + 1)
	}
	f.waitUntilDurable(t, blockCount)
	f.cancel()
	assert.RequireNoError(t, <-f.result)
	f.store.SaveSnapshot(blockCount, f.machine.MarshalSnapshot())
	f.stop()
	runPath := filepath.Join(directory, "ids", "0000000000.run")
	run := assert.RequireValue(os.ReadFile(runPath))
	run[1030] ^= 1
	run[2100] ^= 1 // The parity page must not restore the only page.
	assert.RequireNoError(t, os.WriteFile(runPath, run, 0o600))
	assert.RequireNoError(t, os.Remove(filepath.Join(directory, "ids", "0000000000.filter")))
	assert.RequireNoError(t, os.RemoveAll(filepath.Join(directory, "log")))
	return directory
}

func TestEndOfContextInterruptsWaitForRepair(t *testing.T) {
	const blockCount = 20
	store := assert.RequireValue(storage.OpenWithPeers(t.Context(), buildUnrepairableStore(t, blockCount), storage.Options{Peers: unreachablePeers{}, Logger: slog.New(slog.DiscardHandler)}))
	assert.RequireNoError(t, store.Start())
	f := startChainOnStore(t, store, identities.Genesis)
	requests := []protocoltest.SaltedRequest{{ID: "id", KeyID: "key", Message: []byte("message")}}
	data := protocoltest.SignSaltedRequests(identities.Genesis.ClusterID(), blockTime.Add(time.Second), "submitter-1", protocoltest.DeriveKey("submitter-1"), requests)
	envelope := assert.RequireValue(protocol.ParseEnvelope(data))
	block := &protocol.Block{
		Version: protocol.MinProposedBlockVersion, Height: blockCount + 1, Parent: f.GetLastBlock().ComputeDigest(), TimestampMS: uint64(blockTime.UnixMilli()),
		Envelopes: []protocol.EnvelopeRef{{Digest: envelope.Digest, Origin: 1, Size: uint32(len(data))}},
	}
	f.Append(protocol.FinalizedBlock{Block: block}, []*state.Prepared{f.machine.Prepare(envelope)})
	for store.GetHeight() < block.Height {
		time.Sleep(time.Millisecond)
	}
	f.cancel()
	select {
	case err := <-f.result:
		if !errors.Is(err, storage.ErrRepairInterrupted) || store.Err() != nil {
			t.Errorf("Run returned %v and the store has error %v, expected only ErrRepairInterrupted", err, store.Err())
		}
	case <-time.After(time.Minute):
		t.Error("Run still waits for the repair")
	}
}
