package storage

import (
	"bytes"
	"context"
	"encoding/binary"
	"os"
	"slices"
	"testing"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/test/assert"
)

// savedDamagePeers checks that the store in directory has saved each fetched block's range as damaged.
type savedDamagePeers struct {
	*testPeers
	directory string
}

func (p savedDamagePeers) FetchRecords(ctx context.Context, requested RecordRange, verify func([][]byte) error) ([][]byte, error) {
	records, err := p.testPeers.FetchRecords(ctx, requested, verify)
	body, _ := durable.ReadDocument(getDamagedPath(p.directory), damagedFormat)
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
	directory, peers := buildStoreWithForeignBlocks(t)
	skipScrubPass(t, directory)
	assert.RequireNoError(t, os.Remove(getSegmentPath(directory, chainDirectory, 0)))
	store := openTestStoreWithPeers(t, directory, savedDamagePeers{peers, directory})
	waitForCompleteness(t, store, true)
	waitForReplacedBlocks(t, store)
}
