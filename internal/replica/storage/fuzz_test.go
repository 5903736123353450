package storage

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"github.com/purlane/custody/test/assert"
)

func FuzzParseChunk(f *testing.F) {
	publicKeys, keyNumbers := [][32]byte{{}}, map[[32]byte]uint64{{}: 1}
	f.Add(appendLeaves(nil, slices.Repeat([]leaf{{newRequestEntry("id").Data, []byte("salt"), locator{9, 1, 3, 7}}, {data: []byte("entry")}}, fanOut/2), keyNumbers))
	f.Fuzz(func(t *testing.T, data []byte) {
		parsed, err := parseChunk(data, fanOut, publicKeys)
		if err != nil {
			return
		}
		if again, err := parseChunk(appendLeaves(nil, parsed.leaves[:], keyNumbers), fanOut, publicKeys); err != nil || !reflect.DeepEqual(parsed, again) {
			t.Fatalf("the re-encoded chunk differs, or has error %v", err)
		}
	})
}

func FuzzParseSnapshot(f *testing.F) {
	for canonicalKeysBegin := range uint64(2) {
		edge := treeEdge{size: 1, publicKeys: [][32]byte{{1}}, records: [levelCount][]byte{{0, 1, 0, 3}}}
		f.Add((&snapshot{newEmptyBlock(3).Block, edge, []byte("state"), canonicalKeysBegin}).marshalFields())
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if parsed, err := parseSnapshot(data); err == nil && parsed.block.Height > 0 && !bytes.Equal(parsed.marshalFields(), data) {
			t.Fatalf("snapshot re-encodes as %x", parsed.marshalFields())
		}
	})
}

func FuzzParseBlockRecord(f *testing.F) {
	block := &storedBlock{FinalizedBlock: newEmptyBlock(1), frames: [][]byte{[]byte("envelope")}}
	block.Block.Envelopes = append(block.Block.Envelopes, newTestRef(8))
	f.Add(assert.RequireValue(block.marshalRecord()))
	f.Fuzz(func(t *testing.T, data []byte) {
		parsed, err := parseBlockRecord(data, 1)
		if err != nil {
			return
		}
		if again, err := parseBlockRecord(assert.RequireValue(parsed.marshalRecord()), 1); err != nil || !slices.EqualFunc(parsed.frames, again.frames, bytes.Equal) {
			t.Fatalf("the re-encoded block differs, or has error %v", err)
		}
	})
}
