package storage

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/purlane/custody/internal/platform/durable/durabletest"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/status"
	"github.com/purlane/custody/test/assert"
)

func (s *archivedStore) freeSpace() (deletedCount int, err error) {
	return freeSpace(s.t.Context(), s.directory, s.options, s.sizes)
}

func TestFreeSpaceOnFullDisk(t *testing.T) {
	t.Parallel()
	original := newSealedStore(t, getAgedChain())
	for _, isInterrupted := range []bool{false, true} {
		s, isFull := original.copyStore(t), true
		durabletest.SetSyncHook(t, s.directory, func(file *os.File) error {
			if isFull && filepath.Ext(file.Name()) == ".tmp" && (isInterrupted || len(s.listDeletedObjects()) == 0) {
				return syscall.ENOSPC
			}
			return nil
		})
		if isInterrupted {
			if _, err := s.freeSpace(); !errors.Is(err, syscall.ENOSPC) || len(s.listDeletedObjects()) != 1 {
				t.Fatalf("the error is %v after the deletion of %q, expected ENOSPC after one", err, s.listDeletedObjects())
			}
			isFull = false
		}
		if count, err := s.freeSpace(); err != nil || count != 2 || len(s.listDeletedObjects()) != 2 {
			t.Fatalf("the count is %d with error %v after the deletion of %q, expected 2 segments", count, err, s.listDeletedObjects())
		}
		s.reopen(absentPeers{})
		waitUntil(t, func() error {
			if s.GetAbsence().ArchivedHeight > 0 {
				return errors.New("the catalog does not list the moved segments")
			}
			return nil
		})
		waitForCompleteness(t, s.Store, true)
		if actual := s.GetStatus(); actual.Archive != status.ArchiveWorking || actual.ArchivedHeight != 2*blocksPerRange-1 {
			t.Errorf("the status is %+v", actual)
		}
		s.requireAllReadable()
	}
}

func TestFreeSpaceDeletesOnlyVerifiedExpiredBlocks(t *testing.T) {
	t.Parallel()
	original, mismatched := newSealedStore(t, getAgedChain()), newSealedStore(t, newAgedChain(2, protocol.BlockVersion5, agedRequestBlockCount))
	first := []string{"00000000.segment"}
	for name, test := range map[string]struct {
		edit            func(s *archivedStore)
		expectedError   string
		expectedDeleted []string
	}{
		"recent blocks":   {func(s *archivedStore) { s.options.Archive.LocalRetention = 1000 * time.Minute }, "", first},
		"retained blocks": {func(s *archivedStore) { s.sizes.retainedBlockCount = 300 }, "", first},
		"not mounted":     {func(s *archivedStore) { s.bucket.setFault(emptyFault) }, "init-archive", nil},
		"dropped writes":  {func(s *archivedStore) { s.bucket.setFault(dropsFault) }, "missing or invalid", nil},
		"damaged block":   {func(s *archivedStore) { flipBit(t, getSegmentPath(s.directory, chainDirectory, 0), 20_000) }, "is unavailable", nil},
		"running replica": {func(s *archivedStore) { s.reopen(nil) }, "another process", nil},
		"foreign segments": {func(s *archivedStore) {
			for segment := range 2 {
				editFile(t, getSegmentPath(s.directory, chainDirectory, segment), func([]byte) []byte {
					return assert.RequireValue(os.ReadFile(getSegmentPath(mismatched.directory, chainDirectory, segment)))
				})
			}
		}, "is not the parent", nil},
		"unfetched segment": {func(s *archivedStore) {
			assert.RequireNoError(t, os.Remove(getSegmentPath(s.directory, chainDirectory, 0)))
		}, "is unavailable", first},
	} {
		t.Run(name, func(t *testing.T) {
			s := original.copyStore(t)
			test.edit(s)
			if _, err := s.freeSpace(); test.expectedError == "" {
				assert.RequireNoError(t, err)
			} else {
				assert.CheckErrorText(t, err, test.expectedError)
			}
			if deleted := s.listDeletedObjects(); !slices.Equal(deleted, test.expectedDeleted) {
				t.Errorf("the store lacks %q, expected %q", deleted, test.expectedDeleted)
			}
		})
	}
}
