package storage

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/purlane/custody/internal/platform/durable/durabletest"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/suite"
)

// getFaultStride returns the distance between the tested points of a fault. The full suite tests all.
func getFaultStride() int {
	if suite.IsFull() {
		return 1
	}
	return 37
}

// requireEventualDeletion checks that the archiver completes its work after a fault. Only the chunks may need further blocks.
func (s *archivedStore) requireEventualDeletion() {
	s.t.Helper()
	s.limits.retainedBlockCount = 0
	s.runArchiver()
	for range 2 {
		for range RetainedSnapshotCount + 1 {
			block := *s.blocks.last.Load().Block
			block.Parent, block.Height, block.TimestampMS = block.ComputeDigest(), block.Height+1, block.TimestampMS+60_000
			assert.RequireNoError(s.t, s.AppendBlock(protocol.FinalizedBlock{Block: &block}, nil))
			s.SaveSnapshot(block.Height, encodeTestState(block.Height))
			waitUntil(s.t, func() error { return checkHeight(block.Height, s.archiver.getSealedEnd().Height) })
		}
		s.runArchiver()
	}
	s.requireDeleted()
	s.reopen(nil)
	s.requireAllReadable()
}

// A fault that begins at any call of the bucket causes no wrong answer, and no deletion of what the archive lacks.
func TestBucketFaultAtEachCall(t *testing.T) {
	t.Parallel()
	original := newSealedStore(t, getAgedChain())
	original.bucket.mismatched = newAgedStore(t, newAgedChain(2, protocol.BlockVersion5, agedRequestBlockCount)).bucket
	reference := original.copyStore(t)
	reference.reopen(nil)
	assert.RequireNoError(t, reference.runToDeletion())
	callCount := int(reference.bucket.callCount.Load())
	for fault := failsFault; fault <= truncatesFault; fault++ {
		if fault == hangsFault {
			continue // The bucket's timeout turns it into failsFault.
		}
		for number := int(fault) * 5 % getFaultStride(); number < callCount; number += getFaultStride() {
			t.Run(fmt.Sprintf("fault %d from call %d", fault, number), func(t *testing.T) {
				s := original.copyStore(t)
				t.Parallel()
				s.bucket.faultNumber.Store(int64(number))
				s.bucket.setFault(fault)
				s.reopen(nil)
				assert.RequireNoError(t, s.runToDeletion())
				_ = s.chain.compareReads(t, s.NewReader(t.Context(), ReachPublic), 500)
				if number == 0 && fault != truncatesFault {
					s.requireNothingDeleted()
				}
				s.bucket.setFault(noFault)
				s.requireAllReadable()
				s.requireEventualDeletion()
			})
		}
	}
}

// The store and the archive are on one disk, so a power loss also tears the archive's unsynced writes.
func TestArchiveSurvivesPowerLossAtEachSync(t *testing.T) {
	t.Parallel()
	original := newSealedStore(t, getAgedChain())
	assert.RequireNoError(t, original.Close())
	for syncCount, isDone := 0, false; !isDone; syncCount += getFaultStride() {
		t.Run(fmt.Sprint(syncCount), func(t *testing.T) {
			disk := durabletest.NewDisk(t, uint64(syncCount))
			s := newArchivedStore(t, original.chain, filepath.Join(disk.Directory, "store"), filepath.Join(disk.Directory, "archive"))
			assert.RequireNoError(t, os.CopyFS(s.directory, os.DirFS(original.directory)))
			disk.SyncAll()
			s.reopen(nil)
			disk.CutPowerAfter(syncCount)
			_ = s.runToDeletion() // The power loss stops the store.
			isDone = !disk.IsPowerLost()
			disk.CutPower()
			_ = s.Close()
			disk.Restart([]durabletest.Loss{durabletest.LoseAllWrites, durabletest.LoseRandomWrites}[syncCount%2])

			s.reopen(nil)
			assert.RequireNoError(t, s.chain.advanceTo(s.Store, agedHeight))
			s.requireAllReadable()
			assert.RequireNoError(t, s.scrubber.scrubRanges(skipThrottling))
			requireCorruptionCount(t, s.Store, 0)
			s.requireEventualDeletion()
		})
		if t.Failed() {
			return
		}
	}
}
