package storage

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/crypto/cryptobyte"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/test/assert"
)

// writeFirstLayout writes the chain as a block stream of several segments.
func writeFirstLayout(t *testing.T, chain *testChain) (directory string) {
	var stream []byte
	for _, next := range chain.blocks[1:] {
		var header cryptobyte.Builder
		addFields(&header, next.block.Block.Marshal(), next.block.Certificate)
		for _, envelope := range next.envelopes {
			header.AddUint32(durable.ComputeChecksum(0, envelope))
		}
		start := len(stream)
		stream = append(binary.BigEndian.AppendUint32(stream, uint32(len(header.BytesOrPanic()))), header.BytesOrPanic()...)
		stream = append(durable.AppendChecksum(stream, start, int64(start)), bytes.Join(next.envelopes, nil)...)
	}
	directory = t.TempDir()
	for _, name := range []string{"blocks", "derived"} {
		assert.RequireNoError(t, os.Mkdir(filepath.Join(directory, name), 0o700))
	}
	for number, segment := range slices.Collect(slices.Chunk(stream, 30_000)) {
		assert.RequireNoError(t, os.WriteFile(getSegmentPath(directory, "blocks", number), append(blockStreamFormat.EncodeHeader(int64(number)), segment...), 0o600))
	}
	return directory
}

func TestFirstLayoutIsConverted(t *testing.T) {
	chain := newTestChain(17, 40)
	for _, isCorrupt := range []bool{false, true} {
		directory := writeFirstLayout(t, chain)
		if isCorrupt {
			flipBit(t, getSegmentPath(directory, "blocks", 1), 20_000)
		}
		store := openTestStore(t, directory)
		height := store.GetHeight()
		if kept, _ := filepath.Glob(filepath.Join(directory, "[bd]*")); isCorrupt != (height < 40) || height < 10 || isCorrupt != (len(kept) == 1) {
			t.Fatalf("damaged: %t; the store has height %d and the old directories %q", isCorrupt, height, kept)
		}
		assert.RequireNoError(t, chain.resumeStore(t, store, height))
		assert.RequireNoError(t, chain.compareStore(t, store, height))
	}
}
