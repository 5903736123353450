package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync/atomic"

	"golang.org/x/crypto/cryptobyte"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/protocol"
)

var (
	blocksFormat  = durable.Format{Magic: "CSTDBLKS", Version: 1}
	heightsFormat = durable.Format{Magic: "CSTDHGTS", Version: 1}
)

const (
	heightRecordSize = 8 + durable.ChecksumSize
	// maxBlockHeaderSize bounds the allocation that a damaged length can cause.
	maxBlockHeaderSize = 1 << 20
)

// storedBlock is a block and its position in the blocks stream.
type storedBlock struct {
	protocol.FinalizedBlock
	// offsets[i] is where envelope i starts. The last one is where the block ends.
	offsets   []int64
	checksums []uint32
	// envelopes is nil unless the block is in the cache.
	envelopes [][]byte
}

func (b *storedBlock) getEnd() int64 { return b.offsets[len(b.offsets)-1] }

func computeEnvelopeOffsets(block *protocol.Block, start int64) []int64 {
	offsets := append(make([]int64, 0, len(block.Envelopes)+1), start)
	for i, ref := range block.Envelopes {
		offsets = append(offsets, offsets[i]+int64(ref.Size))
	}
	return offsets
}

// blockStore holds the finalized chain. In the blocks stream, each block is a
// header followed by its envelopes. The header is its own length (4), the block
// (3 + n), the certificate (3 + n), each envelope's checksum (4) and a checksum.
// The derived heights stream has the end offset of each block.
type blockStore struct {
	blocks  *durable.Stream
	heights *durable.Stream
	height  atomic.Uint64
	cache   blockCache
	buffer  []byte // owned by the writer
}

// openFiles recovers the chain. Blocks up to trustedHeight were durable at a
// snapshot, and are ErrCorrupt if absent. The rest is verified and indexed, and
// cut before the first block that is incomplete or damaged.
func (s *blockStore) openFiles(directory string, sizes limits, trustedHeight uint64, logger *slog.Logger) (err error) {
	s.cache.byteLimit = sizes.blockCacheBytes
	if s.blocks, err = durable.OpenStream(filepath.Join(directory, "blocks"), blocksFormat, sizes.segmentBytes); err != nil {
		return err
	}
	if s.heights, err = durable.OpenStream(filepath.Join(directory, derivedDirectory, "heights"), heightsFormat, sizes.segmentBytes); err != nil {
		return err
	}
	if err := s.heights.Truncate(int64(trustedHeight) * heightRecordSize); err != nil {
		return err
	}
	s.height.Store(trustedHeight)
	end, err := s.readEndOffset(trustedHeight)
	if err != nil {
		return err
	}
	if trustedHeight > 0 {
		last, err := s.readBlock(trustedHeight)
		if err != nil {
			return err
		}
		if last.getEnd() != end || end > s.blocks.GetLength() {
			return durable.NewCorruptError("block %d ends at offset %d, expected %d, in a block store of %d bytes", trustedHeight, last.getEnd(), end, s.blocks.GetLength())
		}
	}
	if err := s.blocks.SyncExisting(end); err != nil {
		return err
	}
	for end < s.blocks.GetLength() {
		block, err := s.readHeaderAt(end, s.height.Load()+1)
		if err == nil {
			_, err = s.readEnvelopes(block)
		}
		if errors.Is(err, ErrCorrupt) {
			logger.Warn("truncating the block store to its valid prefix", "height", s.height.Load(), "dropped_bytes", s.blocks.GetLength()-end, "cause", err)
			break
		} else if err != nil {
			return err
		}
		end = block.getEnd()
		if err := s.appendHeight(end); err != nil {
			return err
		}
	}
	return s.blocks.Truncate(end)
}

func (s *blockStore) appendHeight(end int64) error {
	if err := s.heights.AppendChecked(binary.BigEndian.AppendUint64(make([]byte, 0, heightRecordSize), uint64(end))); err != nil {
		return err
	}
	s.height.Add(1)
	return nil
}

func (s *blockStore) appendBlock(block protocol.FinalizedBlock, envelopes [][]byte) error {
	if expected := s.height.Load() + 1; block.Block.Height != expected {
		return fmt.Errorf("block has height %d, expected %d", block.Block.Height, expected)
	}
	if len(envelopes) != len(block.Block.Envelopes) {
		return fmt.Errorf("got %d envelopes, expected %d", len(envelopes), len(block.Block.Envelopes))
	}
	encodedBlock := block.Block.Marshal()
	if _, err := protocol.ParseBlock(encodedBlock); err != nil {
		return err // Recovery would take such a block for damage.
	}
	builder := cryptobyte.NewBuilder(s.buffer[:0])
	builder.AddUint32LengthPrefixed(func(header *cryptobyte.Builder) {
		header.AddUint24LengthPrefixed(func(field *cryptobyte.Builder) { field.AddBytes(encodedBlock) })
		header.AddUint24LengthPrefixed(func(field *cryptobyte.Builder) { field.AddBytes(block.Certificate) })
		for i, envelope := range envelopes {
			if size := block.Block.Envelopes[i].Size; len(envelope) != int(size) {
				header.SetError(fmt.Errorf("envelope %d has %d bytes, expected %d", i, len(envelope), size))
			}
			header.AddUint32(durable.ComputeChecksum(0, envelope))
		}
	})
	buffer, err := builder.Bytes()
	if err != nil {
		return err
	}
	if len(buffer) > maxBlockHeaderSize {
		return fmt.Errorf("block header has %d bytes, expected at most %d", len(buffer), maxBlockHeaderSize)
	}
	start := s.blocks.GetLength()
	buffer = durable.AppendChecksum(buffer, 0, start)
	stored := &storedBlock{FinalizedBlock: block, offsets: computeEnvelopeOffsets(block.Block, start+int64(len(buffer)))}
	stored.envelopes = append(make([][]byte, 0, len(envelopes)), envelopes...)
	for _, envelope := range envelopes {
		buffer = append(buffer, envelope...)
	}
	s.buffer = buffer
	if err := s.blocks.Append(buffer); err != nil {
		return err
	}
	s.cache.addBlock(stored, len(buffer))
	return s.appendHeight(stored.getEnd())
}

// readBlock returns the block at height, without reading its envelopes.
func (s *blockStore) readBlock(height uint64) (*storedBlock, error) {
	if top := s.height.Load(); height == 0 || height > top {
		return nil, fmt.Errorf("%w: block %d, expected 1 to %d", ErrOutOfRange, height, top)
	}
	if block := s.cache.findBlock(height); block != nil {
		return block, nil
	}
	offset, err := s.readEndOffset(height - 1)
	if err != nil {
		return nil, err
	}
	return s.readHeaderAt(offset, height)
}

func (s *blockStore) readEndOffset(height uint64) (int64, error) {
	if height == 0 {
		return 0, nil
	}
	record, err := s.heights.ReadChecked(int64(height-1)*heightRecordSize, heightRecordSize)
	if err != nil {
		return 0, err
	}
	return int64(binary.BigEndian.Uint64(record)), nil
}

func (s *blockStore) readHeaderAt(offset int64, height uint64) (*storedBlock, error) {
	prefix, err := s.blocks.Read(offset, 4)
	if err != nil {
		return nil, err
	}
	size := 4 + int64(binary.BigEndian.Uint32(prefix))
	if size > maxBlockHeaderSize {
		return nil, durable.NewCorruptError("header of block %d at offset %d has length %d", height, offset, size)
	}
	content, err := s.blocks.ReadChecked(offset, size+durable.ChecksumSize)
	if err != nil {
		return nil, err
	}
	block, err := parseBlockHeader(content[4:], offset+size+durable.ChecksumSize)
	if err != nil {
		return nil, durable.NewCorruptError("block %d at offset %d: %w", height, offset, err)
	}
	if block.Block.Height != height {
		return nil, durable.NewCorruptError("block at offset %d has height %d, expected %d", offset, block.Block.Height, height)
	}
	return block, nil
}

func parseBlockHeader(input cryptobyte.String, envelopesOffset int64) (*storedBlock, error) {
	var encodedBlock, certificate cryptobyte.String
	if !input.ReadUint24LengthPrefixed(&encodedBlock) || !input.ReadUint24LengthPrefixed(&certificate) {
		return nil, errors.New("header is truncated")
	}
	block, err := protocol.ParseBlock(encodedBlock)
	if err != nil {
		return nil, err
	}
	if len(input) != durable.ChecksumSize*len(block.Envelopes) {
		return nil, fmt.Errorf("header has %d checksum bytes for %d envelopes", len(input), len(block.Envelopes))
	}
	stored := &storedBlock{offsets: computeEnvelopeOffsets(block, envelopesOffset), checksums: make([]uint32, len(block.Envelopes))}
	stored.Block = block
	if len(certificate) > 0 {
		stored.Certificate = certificate
	}
	for i := range stored.checksums {
		input.ReadUint32(&stored.checksums[i])
	}
	return stored, nil
}

func (s *blockStore) readEnvelope(block *storedBlock, position int) ([]byte, error) {
	if count := len(block.Block.Envelopes); position < 0 || position >= count {
		return nil, fmt.Errorf("%w: envelope %d of block %d, which has %d", ErrOutOfRange, position, block.Block.Height, count)
	}
	if block.envelopes != nil {
		return block.envelopes[position], nil
	}
	return s.readRange(locator{offset: block.offsets[position], length: block.Block.Envelopes[position].Size, checksum: block.checksums[position]})
}

func (s *blockStore) readEnvelopes(block *storedBlock) (envelopes [][]byte, err error) {
	envelopes = make([][]byte, len(block.Block.Envelopes))
	for position := range envelopes {
		if envelopes[position], err = s.readEnvelope(block, position); err != nil {
			return nil, err
		}
	}
	return envelopes, nil
}

// locator addresses an envelope or an attachment in the blocks stream.
type locator struct {
	offset   int64
	length   uint32
	checksum uint32
}

func (s *blockStore) readRange(target locator) ([]byte, error) {
	data, err := s.blocks.Read(target.offset, int64(target.length))
	if err != nil {
		return nil, err
	}
	if durable.ComputeChecksum(0, data) != target.checksum {
		return nil, durable.NewCorruptError("%d envelope bytes at offset %d of the block store fail their checksum", target.length, target.offset)
	}
	return data, nil
}
