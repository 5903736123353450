package storage

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/assert"
)

func TestOnlySegmentsAfterActivationHaveVersion2(t *testing.T) {
	t.Parallel()
	for _, rulesVersion := range []byte{protocol.BlockVersion4, protocol.BlockVersion5} {
		s := newSealedStore(t, newAgedChain(1, rulesVersion, agedRequestBlockCount))
		for name := range listFileSizes(t, s.directory, ".segment") {
			expected := byte(1)
			if rulesVersion == protocol.BlockVersion5 && !strings.HasSuffix(name, "00000000.segment") {
				expected = 2
			}
			if version := assert.RequireValue(os.ReadFile(filepath.Join(s.directory, name)))[durable.HeaderSize-durable.ChecksumSize-1]; version != expected {
				t.Errorf("%s has version %d under the rules of version %d, expected %d", name, version, rulesVersion, expected)
			}
		}
	}
}

// No snapshot tells this start where version 2 begins.
func TestStartFindsActivationInChain(t *testing.T) {
	t.Parallel()
	s := newSealedStore(t, getAgedChain())
	assert.RequireNoError(t, errors.Join(s.Close(), os.RemoveAll(filepath.Join(s.directory, snapshotDirectory))))
	s.reopen(nil)
	if height := s.GetHeight(); height != sealedHeight {
		t.Fatalf("the chain ends with block %d, expected %d", height, sealedHeight)
	}
	assert.RequireNoError(t, s.chain.advanceTo(s.Store, sealedHeight))
	assert.RequireNoError(t, s.chain.compareStore(t, s.Store, sealedHeight))
}

// The other cluster has even the same records, so only the identity reveals its files.
func TestSegmentOfAnotherClusterIsOrdinaryCorruption(t *testing.T) {
	t.Parallel()
	s, mismatched := newSealedStore(t, getAgedChain()), newArchivedStore(t, getAgedChain(), t.TempDir(), t.TempDir())
	mismatched.options.Owner.ClusterID[0]++
	mismatched.reopen(nil)
	assert.RequireNoError(t, errors.Join(mismatched.chain.advanceTo(mismatched.Store, sealedHeight), mismatched.Close(), s.Close()))
	for _, table := range []string{chainDirectory, "log/level-0"} {
		assert.RequireNoError(t, os.Rename(getSegmentPath(mismatched.directory, table, 1), getSegmentPath(s.directory, table, 1)))
	}
	s.options.Archive = nil
	s.reopen(nil)
	_, blockErr := s.ReadHeader(blocksPerRange + 500)
	_, entryErr := s.ReadEntry(agedSegmentEntries + 500)
	if !errors.Is(blockErr, ErrCorrupt) || !errors.Is(entryErr, ErrCorrupt) {
		t.Fatalf("the reads of the foreign segments have the errors %v and %v, expected ErrCorrupt", blockErr, entryErr)
	}
	s.reopen(newCompletePeers(t, s.chain))
	waitForCompleteness(t, s.Store, true)
	assert.RequireNoError(t, s.chain.compareStore(t, s.Store, sealedHeight))
}
