package storage

import (
	"bytes"
	"context"
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/test/assert"
)

// savedCorruptionPeers checks that the store in directory has saved each fetched block's range as corrupt.
type savedCorruptionPeers struct {
	*testPeers
	directory string
}

func (p savedCorruptionPeers) FetchRecords(ctx context.Context, requested RecordRange, verify func([][]byte) error) ([][]byte, error) {
	records, err := p.testPeers.FetchRecords(ctx, requested, verify)
	body, _ := durable.ReadDocument(getCorruptPath(p.directory), corruptFormat)
	saved := slices.Collect(slices.Chunk(body, 9))
	for i := range uint64(len(records)) {
		expected := binary.BigEndian.AppendUint64([]byte{byte(blockRange)}, (requested.First-i)/blocksPerRange)
		if !slices.ContainsFunc(saved, func(encoded []byte) bool { return bytes.Equal(encoded, expected) }) {
			p.t.Errorf("block %d is written while the saved ranges are %x", requested.First-i, saved)
			break
		}
	}
	return records, err
}

// A power loss can keep the slots of unsynced blocks, and the inventory reads only those.
func TestRepairSavesEachRangeBeforeItWritesThere(t *testing.T) {
	t.Parallel()
	directory, peers := buildStoreWithMismatchedBlocks(t)
	skipScrubPass(t, directory)
	assert.RequireNoError(t, os.Remove(getSegmentPath(directory, chainDirectory, 0)))
	store := openTestStoreWithPeers(t, directory, savedCorruptionPeers{peers, directory})
	waitForCompleteness(t, store, true)
	waitForReplacedBlocks(t, store)
}

func TestCorruptionThatAnOfflineReadFindsIsRepaired(t *testing.T) {
	t.Parallel()
	chain, directory, peers := buildUnscrubbedStore(t)
	flipBit(t, getSegmentPath(directory, chainDirectory, 0), durable.HeaderSize+12*segmentEnd)
	offline := openTestStore(t, directory)
	_, _, err := offline.ReadBlock(1)
	assert.CheckErrorText(t, err, "fails its checksum")
	assert.RequireNoError(t, offline.Close())
	store := openTestStoreWithPeers(t, directory, peers)
	if count := store.repairer.corruption.countRanges(); count != 1 {
		t.Fatalf("%d ranges are damaged, expected 1", count)
	}
	peers.withholdsBlocks.Store(false)
	waitForCompleteness(t, store, true)
	assert.RequireNoError(t, chain.compareStore(t, store, 12))
}

func TestOfflineCheckSavesCorruptionOfTheIndex(t *testing.T) {
	t.Parallel()
	directory := newTestChain(14, 30).buildStore(t, 30)
	offline := openTestStore(t, directory)
	assert.RequireNoError(t, offline.CheckFiles(t.Context()))
	for name := range listFileSizes(t, directory, ".run") {
		flipBit(t, filepath.Join(directory, name), 1030)
	}
	assert.CheckErrorText(t, offline.CheckFiles(t.Context()), ".run")
	assert.RequireNoError(t, offline.Close())
	if body, err := durable.ReadDocument(getCorruptPath(directory), corruptFormat); !bytes.HasPrefix(body, []byte{byte(indexRange)}) {
		t.Errorf("the saved ranges are %x with error %v, expected the index", body, err)
	}
}

func TestScrubberSavesCorruptionBeforeItsPosition(t *testing.T) {
	t.Parallel()
	directory := newTestChain(1, 12).buildStore(t, 12)
	flipBit(t, getSegmentPath(directory, chainDirectory, 0), durable.HeaderSize+12*segmentEnd)
	// Without peers, nothing else saves the ranges before Close.
	assert.RequireNoError(t, openTestStore(t, directory).scrubber.scrubRanges(skipThrottling))
	if body, err := durable.ReadDocument(getCorruptPath(directory), corruptFormat); !bytes.HasPrefix(body, []byte{byte(blockRange)}) {
		t.Errorf("the saved ranges are %x with error %v, expected a range of blocks", body, err)
	}
}
