package storage

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"github.com/klauspost/compress/s2"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/test/assert"
)

// A change of any digest here is a change of a stored format, which needs a new version.
func TestStoredFormatsAreUnchanged(t *testing.T) {
	directory := t.TempDir()
	store, err := Open(directory, slog.New(slog.DiscardHandler), nil)
	assert.RequireNoError(t, err)
	store.idKey = [16]byte{1}
	block := newEmptyBlock(1)
	block.Block.Envelopes, block.Certificate = append(block.Block.Envelopes, newTestRef(8)), []byte("certificate")
	assert.RequireNoError(t, store.AppendBlock(block, [][]byte{[]byte("envelope")}))
	entries := make([]Entry, TileWidth*TileWidth+TileWidth+chunkWidth+1)
	for i := range entries {
		entries[i] = newRequestEntry(fmt.Sprint(i))
		entries[i].AttachmentOffset, entries[i].AttachmentLength = i%4, i%3
	}
	assert.RequireNoError(t, store.AppendEntries(1, 0, entries))
	store.SaveSnapshot(1, []byte("state"))
	assert.RequireNoError(t, store.Close())

	files := make(map[string][]byte)
	for name := range listFileSizes(t, directory, "") {
		files[name], err = os.ReadFile(filepath.Join(directory, name))
		assert.RequireNoError(t, err)
	}
	// The compressor's output depends on its version and the platform, so these
	// two streams are pinned without it: the first chunk and the first record's hashes.
	entriesFile, bundlesFile := files["derived/entries/00000000.segment"], files["derived/bundles/00000000.segment"]
	record, isRecordValid := durable.VerifyChecksum(bundlesFile[durable.HeaderSize:][:bundleRecordSize], 0)
	compressed, isChunkValid := durable.VerifyChecksum(entriesFile[durable.HeaderSize:][:parseBundleRecord(record).offsets[1]], 0)
	plain, err := s2.Decode(nil, compressed)
	if assert.RequireNoError(t, err); !isRecordValid || !isChunkValid {
		t.Fatal("the first bundle record or chunk fails its checksum")
	}
	files["derived/entries/00000000.segment"] = slices.Concat(entriesFile[:durable.HeaderSize], plain)
	files["derived/bundles/00000000.segment"] = slices.Concat(bundlesFile[:durable.HeaderSize+8], record[8+4*chunksPerBundle:])
	files["record log"], err = encodeRecordLog([]byte("\xff\xff\xff\xff12345678"), testRecords)
	assert.RequireNoError(t, err)

	digests := make(map[string]string)
	for name, data := range files {
		digests[name] = fmt.Sprintf("%.8x", sha256.Sum256(data))
	}
	expected := map[string]string{
		"blocks/00000000.segment":          "71d446b70a73ddf9",
		"derived/bundles/00000000.segment": "1f0f3a9342425155",
		"derived/entries/00000000.segment": "9c939829465611ba",
		"derived/heights/00000000.segment": "bbccf3de3ab62378",
		"derived/ids/0000000000.run":       "a16e851d1dfa128e",
		"derived/ids/manifest":             "16b102bef7d38b03",
		"derived/snapshot":                 "97e64581be2bffc4",
		"derived/tiles-1/00000000.segment": "badf9c8672c3a93b",
		"record log":                       "f984253609810154",
	}
	if !reflect.DeepEqual(digests, expected) || defaultLimits.segmentBytes != 1<<30 {
		t.Errorf("segment size is %d and digests are\n%#v\nexpected\n%#v", defaultLimits.segmentBytes, digests, expected)
	}
}

func FuzzParseRecordLog(f *testing.F) {
	data, err := encodeRecordLog([]byte("\xff\xff\xff\xff12345678"), testRecords)
	assert.RequireNoError(f, err)
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		records, length, err := parseRecordLog("log", data)
		if err != nil {
			return
		}
		if again, _, err := parseRecordLog("log", data[:length]); err != nil || !slices.EqualFunc(records, again, bytes.Equal) {
			t.Fatalf("the valid prefix has records %q and error %v, expected %q", again, err, records)
		}
	})
}

func FuzzParseChunk(f *testing.F) {
	f.Add(s2.Encode(nil, appendLeaves(nil, slices.Repeat([]leaf{{data: []byte("entry"), attachment: locator{offset: 9, length: 3, checksum: 7}}}, chunkWidth))))
	f.Fuzz(func(t *testing.T, data []byte) {
		parsed, _, err := parseChunk(data)
		if err != nil {
			return
		}
		if again, _, err := parseChunk(s2.Encode(nil, appendLeaves(nil, parsed.leaves[:]))); err != nil || !reflect.DeepEqual(parsed, again) {
			t.Fatalf("the re-encoded chunk differs, or has error %v", err)
		}
	})
}

func FuzzParseSnapshot(f *testing.F) {
	f.Add((&snapshot{height: 3, edge: treeEdge{chunks: [][]byte{{1, 0, 3}}}, state: []byte("state")}).marshalFields())
	f.Fuzz(func(t *testing.T, data []byte) {
		if parsed, err := parseSnapshot(data); err == nil && !bytes.Equal(parsed.marshalFields(), data) {
			t.Fatalf("snapshot re-encodes as %x", parsed.marshalFields())
		}
	})
}

func FuzzParseBlockHeader(f *testing.F) {
	block := newEmptyBlock(1).Block
	block.Envelopes = append(block.Envelopes, newTestRef(8))
	f.Add(slices.Concat([]byte{0, 0, byte(len(block.Marshal()))}, block.Marshal(), []byte("\x00\x00\x01c1234")))
	f.Fuzz(func(t *testing.T, data []byte) {
		if parsed, err := parseBlockHeader(data, 0); err == nil && (!slices.IsSorted(parsed.offsets) || len(parsed.offsets) != len(parsed.checksums)+1) {
			t.Fatalf("block has offsets %v and %d checksums", parsed.offsets, len(parsed.checksums))
		}
	})
}
