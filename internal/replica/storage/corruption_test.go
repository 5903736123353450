package storage

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/purlane/custody/test/assert"
)

// recoveringPeers refuses the highest block of the gap until hasBlock is set.
type recoveringPeers struct {
	*testPeers
	hasBlock atomic.Bool
}

func (p *recoveringPeers) FetchRecords(ctx context.Context, requested RecordRange, verify func([][]byte) error) ([][]byte, error) {
	if requested.First == corruptEnd-1 && !p.hasBlock.Load() {
		return nil, errors.New("no party has the data")
	}
	return p.testPeers.FetchRecords(ctx, requested, verify)
}

// requireBlockState reads the table directly, so that the store does not learn of the corruption.
func requireBlockState(t *testing.T, store *Store, height uint64, expectsIntact bool) {
	t.Helper()
	synctest.Wait()
	if _, err := store.blocks.table.Read(height); (err == nil) != expectsIntact {
		t.Fatalf("block %d has error %v, expected it to be intact: %t", height, err, expectsIntact)
	}
}

func TestRangeBelowUnavailableGapIsRetriedHourly(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		store, intact := openStoreWithGap(t)
		peers := &recoveringPeers{testPeers: intact.testPeers}
		store.peers = peers
		store.background.Go(store.repairer.repairCorruption)
		store.CheckBlock(corruptBegin)
		time.Sleep(time.Minute)
		for _, height := range []uint64{100, 200} {
			corruptBlock(t, store.directory, height)
			time.Sleep(58 * time.Minute)
			requireBlockState(t, store, height, false)
			time.Sleep(2 * time.Minute)
			requireBlockState(t, store, height, true)
		}
		requireBlockState(t, store, corruptBegin, false)
		// The highest range keeps its short backoff, and its repair resumes the lower ones.
		peers.hasBlock.Store(true)
		time.Sleep(time.Minute)
		synctest.Wait()
		assert.RequireNoError(t, store.verifyBlocks(1, mismatchedEnd, skipThrottling))
	})
}

func TestReadDuringAttemptResumesRepair(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		store, intact := openStoreWithGap(t)
		store.peers = &recoveringPeers{testPeers: intact.testPeers}
		store.CheckBlock(corruptBegin)
		// These are the steps of attemptRepair, with a failed read before the last one.
		target := dataRange{blockRange, 0}
		store.repairer.corruption.startRepair(target)
		repairErr := store.chainStore.repairRange(target.number)
		if !errors.Is(repairErr, errCorruptChild) {
			t.Fatalf("the attempt returned %v, expected errDamagedChild", repairErr)
		}
		corruptBlock(t, store.directory, 100)
		_, _, err := store.ReadBlock(100)
		assert.CheckErrorText(t, err, "fails its checksum")
		store.repairer.corruption.finishRepair(target, repairErr)

		store.background.Go(store.repairer.repairCorruption)
		time.Sleep(time.Minute)
		requireBlockState(t, store, 100, true)
	})
}
