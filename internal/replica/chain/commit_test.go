package chain

import (
	"context"
	"log/slog"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/test/assert"
)

func TestBlockAfterADiscardedOneIsNotCosigned(t *testing.T) {
	store := assert.RequireValue(storage.Open(t.TempDir(), slog.New(slog.DiscardHandler), nil))
	t.Cleanup(func() { assert.RequireNoError(t, store.Close()) })
	stored := &protocol.Block{Version: protocol.MinProposedBlockVersion, Height: 1}
	assert.RequireNoError(t, store.AppendBlock(protocol.FinalizedBlock{Block: stored}, nil))
	// select chooses at random, so each attempt detects the defect with a probability of 1/2.
	for range 64 {
		ctx, cancel := context.WithCancel(t.Context())
		stopping := New(Config{
			Store:       store,
			SyncSeconds: prometheus.ObserverFunc(func(float64) { cancel() }),
			Cosign:      func(uint64) { t.Fatal("cosigned block 2, although only block 1 is durable") },
		}, new(protocol.Block))
		stopping.applied <- uncommittedBlock{block: &protocol.Block{Height: 2}}
		stopping.SetCosigning(true)
		assert.RequireNoError(t, stopping.commitBlocks(ctx))
		cancel()
	}
}
