package storage

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/assert"
)

// writeForeignBlocks stores the blocks [begin, end), which link only to each other.
func writeForeignBlocks(t *testing.T, directory string, begin, end uint64) {
	table := newTestChainTable(directory)
	var parent protocol.Digest
	for height := begin; height < end; height++ {
		block := &storedBlock{FinalizedBlock: newEmptyBlock(height)}
		block.Block.Parent, block.Certificate = parent, []byte("foreign")
		assert.RequireNoError(t, table.Put(height, assert.RequireValue(block.marshalRecord())))
		parent = block.Block.ComputeDigest()
	}
	assert.RequireNoError(t, table.Close())
}

func requireArchiveRefused(t *testing.T, directory string, options ArchiveOptions, expectedHeight uint64) {
	t.Helper()
	for _, options.SkipsDamaged = range []bool{false, true} {
		summary, err := archiveTestStore(t, directory, options)
		if foreign, isForeign := errors.AsType[*ForeignSegmentError](err); !isForeign || foreign.Height != expectedHeight || summary.Height != 0 {
			t.Fatalf("the summary is %+v and the error %v, expected a refusal of block %d", summary, err, expectedHeight)
		}
		if names := listFiles(t, options.Destination, ""); len(names) > 0 {
			t.Fatalf("the refused call wrote %q to the archive", names)
		}
		assert.RequireValue(os.Stat(getSegmentPath(directory, chainDirectory, 0)))
	}
}

func TestArchiveStopsAtForeignBlockInsideSegment(t *testing.T) {
	t.Parallel()
	directory, options := newArchivableStore(t)
	writeForeignBlocks(t, directory, 7, 8)
	requireArchiveRefused(t, directory, options, 7)
}

// The links of the first segment, and the one to the second, all hold.
func TestArchiveStopsAtBrokenLinkInLaterSegment(t *testing.T) {
	t.Parallel()
	directory, options := newArchivableStore(t)
	writeForeignBlocks(t, directory, segmentEnd+1, segmentEnd+3)
	requireArchiveRefused(t, directory, options, segmentEnd)
}

func TestArchiveVerifiesCertificateBelowGap(t *testing.T) {
	t.Parallel()
	directory, options := newArchivableStore(t)
	writeForeignBlocks(t, directory, 1, 8)
	damageBlock(t, directory, 8)
	options.VerifyFinalization = func(_ *protocol.Block, certificate []byte) error {
		return fmt.Errorf("certificate %q is invalid", certificate)
	}
	requireArchiveRefused(t, directory, options, 7)
}

func TestCheckOfForeignBlockSchedulesRepair(t *testing.T) {
	t.Parallel()
	chain, directory, peers := buildUnscrubbedStore(t)
	writeForeignBlocks(t, directory, 1, 8)
	peers.withholdsBlocks.Store(false)
	store := openTestStoreWithPeers(t, directory, peers)
	store.CheckBlock(7)
	waitForRepairs(t, store)
	assert.RequireNoError(t, chain.compareStore(t, store, 12))
}
