package storage

import (
	"encoding/binary"
	"path/filepath"
	"testing"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/test/assert"
)

// A merge of an earlier release could give a run too high a Begin, so that its repair dropped the IDs below that.
func TestIndexWithFalseGapIsBuiltAgain(t *testing.T) {
	t.Parallel()
	const keySize, treeHeadSize, beginOffset = 16, 40, 40
	chain := newTestChain(1, 12)
	directory := chain.buildStore(t, 12)
	path, format := filepath.Join(directory, "ids", "manifest"), durable.Format{Magic: "CSTDIMAN", Version: 4}
	body := assert.RequireValue(durable.ReadDocument(path, format))
	firstRun := body[keySize+8+2+treeHeadSize*int(binary.BigEndian.Uint16(body[keySize+8:])):]
	binary.BigEndian.PutUint64(firstRun[beginOffset:], binary.BigEndian.Uint64(firstRun[beginOffset+8:])-1)
	assert.RequireNoError(t, durable.WriteDocument(path, format, body))

	store := openTestStore(t, directory)
	assert.CheckErrorText(t, store.CheckFiles(t.Context()), "the request ID index lacked IDs")
	assert.RequireNoError(t, chain.compareStore(t, store, 12))
}
