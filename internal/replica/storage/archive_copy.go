package storage

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"syscall"

	"golang.org/x/crypto/cryptobyte"

	"github.com/purlane/custody/internal/platform/durable"
)

// segmentCopy copies one segment of the chain to the archive.
type segmentCopy struct {
	*archiver
	number uint64
	// original describes the segment's file before its links were verified, or is nil if there is none.
	original fs.FileInfo
	// copiedHeights are the blocks that the store holds, and absentHeights those that the archive lacks too.
	copiedHeights, absentHeights []uint64
}

// isIncomplete reports whether the segment's file may hold data that the archived blocks lack.
func (c *segmentCopy) isIncomplete() bool { return c.original != nil && len(c.absentHeights) > 0 }

// copySegment writes the segment's intact blocks to the archive.
func (c *segmentCopy) copySegment() error {
	if err := c.checkUnchanged(); err != nil {
		return err
	}
	originals, copies := c.source.NewSalvageCursor(), c.destination.NewSalvageCursor()
	defer originals.Close()
	defer copies.Close()
	// An archive that holds the parent of a stored block is of this cluster.
	parent, err := readBlockHeader(copies, c.laterBlock.Height-1)
	isOwnArchive := err == nil && parent.Block.ComputeDigest() == c.laterBlock.Parent
	_, err = os.Stat(c.destination.GetSegmentPath(c.number))
	hasCopies := !errors.Is(err, fs.ErrNotExist)

	for height := max(c.number*c.chainSegmentSize, 1); height < (c.number+1)*c.chainSegmentSize; height++ {
		record, err := readRecordIf(c.original != nil, originals, height)
		existing, existingErr := readRecordIf(hasCopies, copies, height)
		switch {
		case errors.Is(err, ErrCorrupt):
			err = nil
			if existingErr != nil || !isOwnArchive {
				c.absentHeights = append(c.absentHeights, height)
			}
		case err != nil:
		case existingErr == nil && !isSameBlock(record, existing, height):
			err = fmt.Errorf("the archive has block %d of another cluster: %w", height, os.ErrExist)
		default:
			c.copiedHeights = append(c.copiedHeights, height)
			err = c.destination.Put(height, record)
		}
		if err := errors.Join(err, c.ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// readRecordIf saves the attempts to open a segment that is known to be missing.
func readRecordIf(hasSegment bool, reader recordReader, height uint64) ([]byte, error) {
	if !hasSegment {
		return nil, ErrCorrupt
	}
	return reader.Read(height)
}

// isSameBlock compares digests, because parties store different certificates for a block.
func isSameBlock(first, second []byte, height uint64) bool {
	firstHeader, firstErr := parseBlockHeader((*cryptobyte.String)(&first), height)
	secondHeader, secondErr := parseBlockHeader((*cryptobyte.String)(&second), height)
	return firstErr == nil && secondErr == nil && firstHeader.Block.ComputeDigest() == secondHeader.Block.ComputeDigest()
}

// verifyCopy returns nil only if all that the segment's file holds has been read back from the archive's device.
func (c *segmentCopy) verifyCopy() error {
	if c.original == nil {
		return c.checkUnchanged()
	}
	if err := errors.Join(c.destination.Sync(), c.destination.SyncExisting(c.number*c.chainSegmentSize)); err != nil {
		return err
	}
	originals, copies := c.source.NewSalvageCursor(), c.destination.NewCursor()
	defer originals.Close()
	defer copies.Close()
	for _, height := range c.copiedHeights {
		record, err := originals.Read(height)
		copied, copyErr := copies.Read(height)
		if err := errors.Join(err, copyErr, c.ctx.Err()); err != nil {
			return err
		}
		if !bytes.Equal(copied, record) {
			return fmt.Errorf("the archived copy of block %d differs from the original", height)
		}
	}
	// A damaged slot or checksum can hide a block whose messages are intact.
	if c.isIncomplete() {
		if err := preserveFile(c.source.GetSegmentPath(c.number), c.destination.GetSegmentPath(c.number)+".incomplete"); err != nil {
			return err
		}
	}
	return c.checkUnchanged()
}

// checkUnchanged fails if the replica or an operator has written the segment during the copy.
func (c *segmentCopy) checkUnchanged() error {
	path := c.source.GetSegmentPath(c.number)
	current, err := os.Stat(path)
	if c.original == nil && errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if !durable.IsUnchanged(c.original, current) {
		return fmt.Errorf("%s changed while it was being archived; repeat this command", path)
	}
	return nil
}

// preserveFile durably copies sourcePath, and reads the copy back. Its name is pathPrefix
// with a digest of the content, so it replaces no other version of the file.
func preserveFile(sourcePath, pathPrefix string) error {
	expected, err := hashFile(sourcePath, io.Discard)
	if err != nil {
		return err
	}
	path := fmt.Sprintf("%s-%x", pathPrefix, expected[:8])
	file, err := durable.NewPendingFile(path, durable.FileMode)
	if err != nil {
		return err
	}
	defer file.Discard()
	if _, err := hashFile(sourcePath, file); err != nil {
		return err
	}
	if err := file.Commit(); err != nil {
		return err
	}
	actual, err := hashFile(path, io.Discard)
	if err == nil && !bytes.Equal(actual, expected) {
		return fmt.Errorf("%s differs from %s", path, sourcePath)
	}
	return err
}

// hashFile reads a file from its device into output, and returns its SHA-256 digest.
// A sector that the device cannot read counts as zeros.
func hashFile(path string, output io.Writer) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err := errors.Join(err, durable.DropCache(file, 0)); err != nil {
		return nil, err
	}
	const sectorSize = 4 << 10
	hash, buffer := sha256.New(), make([]byte, sectorSize)
	output = io.MultiWriter(output, hash)
	for offset := int64(0); offset < info.Size(); offset += sectorSize {
		sector := buffer[:min(sectorSize, info.Size()-offset)]
		if _, err := file.ReadAt(sector, offset); errors.Is(err, syscall.EIO) {
			clear(sector)
		} else if err != nil {
			return nil, err
		}
		if _, err := output.Write(sector); err != nil {
			return nil, err
		}
	}
	return hash.Sum(nil), nil
}
