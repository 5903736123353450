package storage

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"github.com/purlane/custody/internal/platform/paged"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/assert"
)

func FuzzParseChunk(f *testing.F) {
	dictionary := &keyDictionary{keys: paged.PublicKeys{Stream: paged.NewStream(0, nil)}}
	dictionary.addKey([32]byte{})
	f.Add(appendLeaves(nil, slices.Repeat([]leaf{{newRequestEntry("id").Data, []byte("salt"), locator{9, 1, 3, 7}, 1}, {data: []byte("entry")}}, fanOut/2), dictionary))
	f.Fuzz(func(t *testing.T, data []byte) {
		parsed, err := parseChunk(data, fanOut, dictionary)
		if err != nil {
			return
		}
		if again, err := parseChunk(appendLeaves(nil, parsed.leaves[:], dictionary), fanOut, dictionary); err != nil || !reflect.DeepEqual(parsed, again) {
			t.Fatalf("the re-encoded chunk differs, or has error %v", err)
		}
	})
}

func FuzzParseSnapshot(f *testing.F) {
	for canonicalKeysBegin := range uint64(2) {
		edge := treeEdge{size: 1, keyCount: 1, keyPages: paged.Split(make([]byte, 32)), records: [levelCount][]byte{{0, 1, 0, 3}}}
		f.Add((&snapshot{newEmptyBlock(3).Block, edge, &paged.Snapshot{Root: []byte("state")}, canonicalKeysBegin, 2, []protocol.Digest{{1}}}).marshalFields())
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

func FuzzParseCatalog(f *testing.F) {
	f.Add((&catalog{Chain: []chainSegment{{IsVerified: true}}, Corrupt: []objectID{{TableBlocks, 0}}}).marshalFields())
	f.Fuzz(func(t *testing.T, data []byte) {
		parsed, err := parseCatalog(data)
		if err != nil {
			return
		}
		for _, id := range parsed.Corrupt {
			parsed.hasObject(id)
		}
		if len(parsed.marshalFields()) != len(data) {
			t.Fatalf("the catalog of %d bytes has another size when it is encoded again", len(data))
		}
	})
}

func FuzzParseIDList(f *testing.F) {
	f.Add((&idList{ids: append(make([][]byte, entriesPerIDList-1), []byte("id"))}).marshalFields())
	f.Fuzz(func(t *testing.T, data []byte) {
		if list, err := parseIDList(data); err == nil && !bytes.Equal(list.marshalFields(), data) {
			t.Fatalf("the list %x is encoded differently", data)
		}
	})
}

func FuzzParseObjectName(f *testing.F) {
	f.Add("log/level-1/00000012.segment")
	f.Fuzz(func(t *testing.T, name string) {
		if id, isValid := parseObjectName(name); isValid && id.getName() != name {
			t.Fatalf("the name %q is parsed as %+v", name, id)
		}
	})
}

func FuzzParseInventory(f *testing.F) {
	f.Add(make([]byte, 200))
	f.Fuzz(func(_ *testing.T, data []byte) { parseInventory(data, Owner{}) })
}
