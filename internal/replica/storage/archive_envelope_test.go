package storage

import (
	"bytes"
	"errors"
	"testing"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/assert"
)

// `store check` reads the approvals in the envelope, which no entry's commitment covers.
func TestFalseArchivedEnvelopeIsNotReturned(t *testing.T) {
	t.Parallel()
	const index, height = 250, 2
	s := newAgedStore(t, getAgedChain())
	expected := s.chain.blocks[height].envelopes[0]
	if envelope, _, err := s.NewReader(t.Context(), ReachBackground).ReadRequestEnvelope(index); !bytes.Equal(envelope, expected) {
		t.Fatalf("the envelope has %d bytes and error %v, expected the %d logged bytes", len(envelope), err, len(expected))
	}

	// The false block is consistent in itself, and has the true message of the entry.
	table := durable.NewTable(s.bucket.directory, chainFormat, blocksPerRange)
	block := assert.RequireValue(parseBlockRecord(assert.RequireValue(table.Read(height)), height))
	block.frames[0] = bytes.Replace(block.frames[0], []byte("m0000399"), []byte("m9999999"), 1)
	block.Block.Envelopes[0].Digest = assert.RequireValue(protocol.ParseFrame(block.frames[0])).Digest
	assert.RequireNoError(t, errors.Join(table.Put(height, assert.RequireValue(block.marshalRecord())), table.Close()))
	s.reopen(nil)
	if envelope, _, err := s.NewReader(t.Context(), ReachBackground).ReadRequestEnvelope(index); !errors.Is(err, ErrMessageUnavailable) {
		t.Errorf("the envelope has %d bytes and error %v, expected ErrMessageUnavailable", len(envelope), err)
	}
}
