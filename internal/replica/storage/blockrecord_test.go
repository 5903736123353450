package storage

import (
	"bytes"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/crypto/cryptobyte"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/test/assert"
)

func TestBothBlockRecordVersionsYieldFramesAndEnvelopes(t *testing.T) {
	requests := make([]protocoltest.SaltedRequest, 20)
	for i := range requests {
		requests[i] = protocoltest.SaltedRequest{ID: "a-long-request-id", KeyID: "key", Message: []byte("message")}
	}
	data := protocoltest.SignSaltedRequests(protocol.Digest{}, time.UnixMilli(1), "backend", protocoltest.DeriveKey("backend"), requests)
	envelope := assert.RequireValue(protocol.ParseEnvelope(data))
	if !protocol.IsPackedFrame(envelope.Frame) {
		t.Fatal("the frame is not packed")
	}
	directory := t.TempDir()
	store := openTestStore(t, directory)
	var parent protocol.Digest
	var record cryptobyte.Builder
	for height := uint64(1); height <= 2; height++ {
		block := newEmptyBlock(height)
		block.Block.Envelopes = []protocol.EnvelopeRef{{Digest: envelope.Digest, Origin: 1, Size: uint32(len(data))}}
		block.Block.Parent = parent
		parent = block.Block.ComputeDigest()
		assert.RequireNoError(t, store.AppendBlock(block, [][]byte{envelope.Frame}))
		if height == 1 {
			addFields(&record, block.Block.Marshal(), block.Certificate)
		}
	}
	version1 := assert.RequireValue(zstd.NewWriter(nil)).EncodeAll(data, record.BytesOrPanic())
	assert.RequireNoError(t, store.blocks.table.Put(1, version1))
	assert.RequireNoError(t, store.Close())

	store = openTestStore(t, directory)
	for height := uint64(1); height <= 2; height++ {
		_, frames, err := store.ReadFrames(height)
		if err != nil || !bytes.Equal(frames[0], envelope.Frame) {
			t.Errorf("block %d has frames %x and error %v, expected %x", height, frames, err, envelope.Frame)
		}
		if decoded, err := store.ReadEnvelope(height, 0); err != nil || !bytes.Equal(decoded, data) {
			t.Errorf("block %d has envelope %x and error %v, expected %x", height, decoded, err, data)
		}
	}
}
