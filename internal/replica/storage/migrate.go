package storage

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"golang.org/x/crypto/cryptobyte"

	"github.com/purlane/custody/internal/platform/durable"
)

// The first layout kept the blocks as one byte stream in the segment files of
// blocks/, and all that a replay yields in derived/.
var blockStreamFormat = durable.Format{Magic: "CSTDBLKS", Version: 1}

const maxStreamHeaderSize = 1 << 20

// migrateStreams converts a store of the first layout to one with blocks and no
// snapshot. The old blocks are removed only once the new ones are durable, so a
// crash at any step leaves a store that it can convert again.
func migrateStreams(directory string, segmentSize uint64, logger *slog.Logger) error {
	stream := &streamReader{directory: filepath.Join(directory, "blocks")}
	files, err := os.ReadDir(stream.directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	stream.segmentCount = int64(len(files))
	logger.Info("converting the store to the current layout")
	table := newChainTable(directory, segmentSize)
	defer table.Close()
	defer stream.closeSegment()
	height, cause := convertBlocks(bufio.NewReaderSize(stream, 1<<20), table)
	if cause != nil && !errors.Is(cause, ErrCorrupt) {
		return cause
	}
	if err := table.Sync(); err != nil {
		return err
	}
	if err := os.RemoveAll(filepath.Join(directory, "derived")); err != nil {
		return err
	}
	if cause != nil {
		logger.Warn("truncating the block store to its valid prefix; the old files stay in blocks.corrupt", "height", height, "cause", cause)
		return os.Rename(stream.directory, stream.directory+".corrupt")
	}
	return os.RemoveAll(stream.directory)
}

// convertBlocks returns the height of the last block that it has written.
func convertBlocks(stream *bufio.Reader, table *durable.Table) (height uint64, err error) {
	for offset := int64(0); ; height++ {
		if _, err := stream.Peek(1); errors.Is(err, io.EOF) && !errors.Is(err, ErrCorrupt) {
			return height, nil
		}
		block, byteCount, err := readStreamBlock(stream, offset, height+1)
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			err = durable.NewCorruptError("block %d is truncated", height+1)
		}
		if err != nil {
			return height, err
		}
		record, err := block.marshalRecord()
		if err == nil {
			err = table.Put(height+1, record)
		}
		if err == nil && height%table.GetSegmentSize() == 0 {
			err = table.Sync() // This closes the full segments.
		}
		if err != nil {
			return height, err
		}
		offset += int64(byteCount)
	}
}

// readStreamBlock reads a header and the envelopes. The header is its own length
// (4), the block (3 + n), the certificate (3 + n), each envelope's checksum and a checksum.
func readStreamBlock(stream *bufio.Reader, offset int64, height uint64) (block *storedBlock, byteCount int, err error) {
	prefix, err := stream.Peek(4)
	if err != nil {
		return nil, 0, err
	}
	encodedHeader := make([]byte, 4+min(binary.BigEndian.Uint32(prefix), maxStreamHeaderSize)+durable.ChecksumSize)
	if _, err := io.ReadFull(stream, encodedHeader); err != nil {
		return nil, 0, err
	}
	content, ok := durable.VerifyChecksum(encodedHeader, offset)
	if !ok {
		return nil, 0, durable.NewCorruptError("header of block %d fails its checksum", height)
	}
	fields := cryptobyte.String(content[4:])
	header, err := parseBlockHeader(&fields, height)
	if err != nil {
		return nil, 0, err
	}
	body := make([]byte, countEnvelopeBytes(header.Block))
	if _, err := io.ReadFull(stream, body); err != nil {
		return nil, 0, err
	}
	block = splitEnvelopes(header, body)
	for position, envelope := range block.frames {
		if checksum := uint32(0); !fields.ReadUint32(&checksum) || checksum != durable.ComputeChecksum(0, envelope) {
			return nil, 0, durable.NewCorruptError("envelope %d of block %d fails its checksum", position, height)
		}
	}
	block, err = block.packFrames()
	return block, len(encodedHeader) + len(body), err
}

// streamReader concatenates the contents of the numbered segment files in directory.
type streamReader struct {
	directory                string
	nextNumber, segmentCount int64
	file                     *os.File
}

func (r *streamReader) Read(buffer []byte) (int, error) {
	if r.file == nil {
		if r.nextNumber == r.segmentCount {
			return 0, io.EOF
		}
		var err error
		path := filepath.Join(r.directory, fmt.Sprintf("%08d.segment", r.nextNumber))
		if r.file, err = durable.OpenFile(path, os.O_RDONLY, blockStreamFormat, r.nextNumber); err != nil {
			return 0, err
		}
		if _, err := r.file.Seek(durable.HeaderSize, io.SeekStart); err != nil {
			return 0, err
		}
		r.nextNumber++
	}
	byteCount, err := r.file.Read(buffer)
	if errors.Is(err, io.EOF) {
		r.closeSegment()
		return r.Read(buffer)
	}
	return byteCount, err
}

func (r *streamReader) closeSegment() {
	_ = r.file.Close() // It is nil or was not written.
	r.file = nil
}
