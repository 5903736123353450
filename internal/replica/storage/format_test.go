package storage

import (
	"crypto/sha256"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/klauspost/compress/s2"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/platform/paged"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

// A change of any digest here is a change of a stored format, which needs a new version.
func TestStoredFormatsAreUnchanged(t *testing.T) {
	directory := t.TempDir()
	setFingerprintKey(t, directory, [16]byte{1})
	store, err := Open(directory, slog.New(slog.DiscardHandler), nil)
	assert.RequireNoError(t, err)
	block := newEmptyBlock(1)
	block.Block.Envelopes, block.Certificate = append(block.Block.Envelopes, newTestRef(8)), []byte("certificate")
	assert.RequireNoError(t, store.AppendBlock(block, [][]byte{[]byte("envelope")}))
	entries := make([]Entry, TileWidth*TileWidth+TileWidth+fanOut+1)
	for i := range entries {
		entries[i] = newRequestEntry(fmt.Sprint(i))
		entries[i].AttachmentOffset, entries[i].Attachment = i%4, []byte("envelope")[i%4:][:i%3]
	}
	entries[4] = Entry{Data: (&receipt.ActivationEntry{KeyID: []byte("key")}).Append(nil), Attachment: []byte("envel")}
	assert.RequireNoError(t, store.AppendEntries(1, 0, entries))
	store.SaveSnapshot(1, &paged.Snapshot{Root: []byte("state")})
	assert.RequireNoError(t, store.Close())

	files := make(map[string][]byte)
	for name := range listFileSizes(t, directory, "") {
		files[name], err = os.ReadFile(filepath.Join(directory, name))
		assert.RequireNoError(t, err)
	}
	// The compressors' output depends on their version and the platform, so these
	// tables are pinned by their header and their first record, decompressed.
	for level := range 4 {
		name := getSegmentPath("log", fmt.Sprintf("level-%d", level), 0)
		files[name] = append(files[name][:durable.HeaderSize+8], assert.RequireValue(s2.Decode(nil, assert.RequireValue(store.tree.tables[level].Read(0))))...)
	}

	digests := make(map[string]string)
	for name, data := range files {
		digests[name] = fmt.Sprintf("%.8x", sha256.Sum256(data))
	}
	expected := map[string]string{
		"attachment-list":                     "75cbc982611f7be9",
		"attachments/00000000.segment":        "ce406243339f7c55",
		"chain/00000000.segment":              "af4842979664d9c5",
		"ids/0000000000.run":                  "2a59ddeb302ed68a",
		"ids/0000000000.filter":               "a5dd5f1b83872706",
		"ids/manifest":                        "89ce9585413c3ff3",
		"log/level-0/00000000.segment":        "63e42582320924a0",
		"log/level-1/00000000.segment":        "d029cb93c4002869",
		"log/level-2/00000000.segment":        "f4a06e30e68396f0",
		"log/level-3/00000000.segment":        "17eda340f3dbf849",
		"progress":                            "1020925f7fe3358a",
		"snapshots/0000000000000001.snapshot": "37029f724ced571e",
	}
	if !reflect.DeepEqual(digests, expected) {
		t.Errorf("digests are\n%#v\nexpected\n%#v", digests, expected)
	}
}
