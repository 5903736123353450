package resolver_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/purlane/custody/internal/replica/ordering/mempool"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/test/assert"
)

// Earlier envelopes of the submitter hold all its permits, and one more waits for them.
func TestOnlyFinalizedEnvelopeOvertakesTheFetchesOfItsSubmitter(t *testing.T) {
	s := newStoredEnvelope(t)
	assert.RequireValue(s.store.ResolveProbe(s.machine.GetProbe(s.prepared)))
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		task := s.NewTask(s.prepared)
		permits := s.NewTask(s.prepared).GetPeerPermits()
		assert.RequireNoError(t, permits.Acquire(ctx, storage.MaxHoldChunkCount))
		go func() { _ = permits.Acquire(ctx, 1) }()
		synctest.Wait()
		var hasFetched atomic.Bool
		go func() { hasFetched.Store(task.AttemptFetchFromHolders(ctx)) }()
		for _, isFinalized := range []bool{false, true} {
			task.AddSupply(mempool.Supply{HasHonestHolder: true, IsFinalized: isFinalized})
			if synctest.Wait(); hasFetched.Load() != isFinalized {
				t.Fatalf("hasFetched is %t, expected the value of isFinalized, %t", hasFetched.Load(), isFinalized)
			}
		}
	})
}
