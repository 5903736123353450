package storage

import (
	"errors"
	"io/fs"
	"os"
	"slices"
)

// verifyLinks follows the parent digests from the newest snapshot down to the lowest stored block,
// and records the files that it has read in verifiedFiles. Blocks of another cluster link to each
// other, across segments too, so no shorter walk suffices. Below a gap, the first
// certificate takes the role of the snapshot.
func (a *archiver) verifyLinks(segments []uint64) error {
	cursor := a.source.NewSalvageCursor()
	defer cursor.Close()
	a.verifiedFiles = map[uint64]fs.FileInfo{}
	expectedHeight, expectedDigest, isAuthenticated := a.snapshotBlock.Height, a.snapshotBlock.ComputeDigest(), true
	for _, number := range slices.Backward(segments) {
		file, err := os.Stat(a.source.GetSegmentPath(number))
		if err != nil {
			return err
		}
		a.verifiedFiles[number] = file
		firstHeight := max(number*a.chainSegmentSize, 1)
		for height := min((number+1)*a.chainSegmentSize-1, a.snapshotBlock.Height); height >= firstHeight && a.ctx.Err() == nil; height-- {
			header, err := readBlockHeader(cursor, height)
			if errors.Is(err, ErrCorrupt) {
				continue
			} else if err != nil {
				return err
			}
			if height != expectedHeight {
				isAuthenticated = false
			} else if header.Block.ComputeDigest() != expectedDigest {
				return &ForeignSegmentError{height, a.source.GetSegmentPath(number), &foreignBlockError{height}}
			}
			if !isAuthenticated && header.Certificate != nil && a.VerifyFinalization != nil {
				if err := a.VerifyFinalization(header.Block, header.Certificate); err != nil {
					return &ForeignSegmentError{height, a.source.GetSegmentPath(number), err}
				}
				isAuthenticated = true
			}
			expectedHeight, expectedDigest = height-1, header.Block.Parent
		}
	}
	return a.ctx.Err()
}

// ForeignSegmentError reports that ArchiveBlocks has found a block of another cluster or history.
type ForeignSegmentError struct {
	// Height is the highest such block.
	Height uint64
	path   string
	cause  error
}

func (e *ForeignSegmentError) Error() string {
	return e.path + " has blocks of another cluster or history, so nothing is archived until the replica has replaced them: " + e.cause.Error()
}
