package storage

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/crypto/cryptobyte"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/protocol"
)

// blockRecordVersion follows the certificate. A record of version 1 has a Zstandard
// frame of the concatenated envelopes there, which never starts with this byte.
const blockRecordVersion = 2

// maxCertificateSize exceeds the 372 bytes of a finalization, and would even hold seven signatures.
const maxCertificateSize = 512

// computeMaxRecordSize bounds each record of block that a party has stored. Zstandard adds less than 1/128
// and 64 bytes to the envelopes of a record of version 1.
func computeMaxRecordSize(block *storedBlock) int {
	envelopeBytes := countEnvelopeBytes(block.Block)
	return 3 + len(block.Block.Marshal()) + 3 + len(block.Certificate) + 3*len(block.frames) + envelopeBytes + envelopeBytes/128 + 64
}

var getDecompressor = sync.OnceValue(func() *zstd.Decoder {
	decoder, _ := zstd.NewReader(nil, zstd.WithDecodeAllCapLimit(true)) // It fails only for invalid options.
	return decoder
})

// storedBlock is a block with the frames of its envelopes.
type storedBlock struct {
	protocol.FinalizedBlock
	frames [][]byte
	// isVersion1 means that frames holds envelopes that were never packed.
	isVersion1 bool
	// recordSize is set only by parseBlockRecord, and not for version 1.
	recordSize int

	mutex sync.Mutex // guards envelopes
	// envelopes holds the frames that have been decoded, by position.
	envelopes map[int][]byte
}

// decodeEnvelope returns the bytes of an envelope, and decodes each frame only once.
func (b *storedBlock) decodeEnvelope(position int) ([]byte, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if envelope, found := b.envelopes[position]; found {
		return envelope, nil
	}
	envelope, err := protocol.DecodeFrame(b.frames[position])
	if err != nil {
		return nil, durable.NewCorruptError("envelope %d of block %d: %w", position, b.Block.Height, err)
	}
	if b.envelopes == nil {
		b.envelopes = map[int][]byte{}
	}
	b.envelopes[position] = envelope
	return envelope, nil
}

// packFrames checks each frame against its digest, and returns the block with
// canonical frames, whatever form they had.
func (b *storedBlock) packFrames() (*storedBlock, error) {
	packed := &storedBlock{FinalizedBlock: b.FinalizedBlock, frames: make([][]byte, len(b.frames))}
	for position, ref := range b.Block.Envelopes {
		envelope, err := protocol.ParseFrame(b.frames[position])
		if err != nil || envelope.Digest != ref.Digest {
			return nil, durable.NewCorruptError("envelope %d of block %d does not match its digest", position, b.Block.Height)
		}
		packed.frames[position] = envelope.Frame
	}
	return packed, nil
}

func (b *storedBlock) checkFrameSizes() error {
	if len(b.frames) != len(b.Block.Envelopes) {
		return fmt.Errorf("block has %d frames for %d references", len(b.frames), len(b.Block.Envelopes))
	}
	for position, ref := range b.Block.Envelopes {
		if size, err := protocol.GetDecodedSize(b.frames[position]); err != nil || size != int(ref.Size) {
			return fmt.Errorf("frame %d does not decode to the %d bytes of its reference", position, ref.Size)
		}
	}
	return nil
}

func (b *storedBlock) marshalRecord() ([]byte, error) { return b.appendRecord(nil) }

// appendRecord appends the block (3 + n), the certificate (3 + n),
// blockRecordVersion (1) and each frame (3 + n).
func (b *storedBlock) appendRecord(buffer []byte) ([]byte, error) {
	if err := b.checkFrameSizes(); err != nil {
		return nil, err
	}
	encodedBlock := b.Block.Marshal()
	if _, err := protocol.ParseBlock(encodedBlock); err != nil {
		return nil, err // Recovery would take such a block for corruption.
	}
	size := 3 + len(encodedBlock) + 3 + len(b.Certificate) + 1
	for _, frame := range b.frames {
		size += 3 + len(frame)
	}
	builder := cryptobyte.NewBuilder(slices.Grow(buffer, size))
	addFields(builder, encodedBlock, b.Certificate)
	builder.AddUint8(blockRecordVersion)
	addFields(builder, b.frames...)
	return builder.Bytes()
}

func addFields(builder *cryptobyte.Builder, fields ...[]byte) {
	for _, data := range fields {
		builder.AddUint24LengthPrefixed(func(field *cryptobyte.Builder) { field.AddBytes(data) })
	}
}

// parseBlockHeader decodes the block and certificate that start input.
func parseBlockHeader(input *cryptobyte.String, height uint64) (header protocol.FinalizedBlock, err error) {
	var encodedBlock, certificate cryptobyte.String
	if !input.ReadUint24LengthPrefixed(&encodedBlock) || !input.ReadUint24LengthPrefixed(&certificate) {
		return header, durable.NewCorruptError("header of block %d is truncated", height)
	}
	if header.Block, err = protocol.ParseBlock(encodedBlock); err != nil {
		return header, fmt.Errorf("block %d: %w", height, err)
	}
	if header.Block.Height != height {
		return header, durable.NewCorruptError("block has height %d, expected %d", header.Block.Height, height)
	}
	if len(certificate) > 0 {
		header.Certificate = bytes.Clone(certificate)
	}
	return header, nil
}

func countEnvelopeBytes(block *protocol.Block) (byteCount int) {
	for _, ref := range block.Envelopes {
		byteCount += int(ref.Size)
	}
	return byteCount
}

func splitEnvelopes(header protocol.FinalizedBlock, body []byte) *storedBlock {
	block := &storedBlock{FinalizedBlock: header, frames: make([][]byte, len(header.Block.Envelopes))}
	for position, ref := range header.Block.Envelopes {
		block.frames[position], body = body[:ref.Size:ref.Size], body[ref.Size:]
	}
	return block
}

// parseBlockRecord decodes no frame. The block aliases input.
func parseBlockRecord(input cryptobyte.String, height uint64) (*storedBlock, error) {
	recordSize := len(input)
	header, err := parseBlockHeader(&input, height)
	if err != nil {
		return nil, err
	}
	if input.Empty() || input[0] != blockRecordVersion {
		return parseVersion1Envelopes(header, input)
	}
	input.Skip(1)
	block := &storedBlock{FinalizedBlock: header, frames: make([][]byte, len(header.Block.Envelopes)), recordSize: recordSize}
	for position := range block.frames {
		if !input.ReadUint24LengthPrefixed((*cryptobyte.String)(&block.frames[position])) {
			return nil, durable.NewCorruptError("frame %d of block %d is truncated", position, height)
		}
	}
	if !input.Empty() || block.checkFrameSizes() != nil {
		return nil, durable.NewCorruptError("frames of block %d differ from its references in number or size", height)
	}
	return block, nil
}

// locateFrame returns the offset of a frame in the record from which the block was parsed.
func (b *storedBlock) locateFrame(position int) int {
	offset := b.recordSize + 3
	for _, frame := range b.frames[position:] {
		offset -= 3 + len(frame)
	}
	return offset
}

func parseVersion1Envelopes(header protocol.FinalizedBlock, compressed []byte) (*storedBlock, error) {
	byteCount := countEnvelopeBytes(header.Block)
	body, err := getDecompressor().DecodeAll(compressed, make([]byte, 0, byteCount))
	if err != nil || len(body) != byteCount {
		return nil, durable.NewCorruptError("envelopes of block %d do not decompress to %d bytes", header.Block.Height, byteCount)
	}
	block := splitEnvelopes(header, body)
	block.isVersion1 = true
	return block, nil
}
