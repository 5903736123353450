package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/time/rate"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
)

const (
	// scrubBytesPerSecond verifies a terabyte in three days. There is no burst,
	// because it would compete with the replay and the catch-up of a start.
	scrubBytesPerSecond = 4 << 20
	// scrubStepBytes is the amount of data between two pauses.
	scrubStepBytes = 128 << 10
	// scrubPassInterval is the pause after a pass over all data.
	scrubPassInterval = time.Hour
	// snapshotScrubInterval is short, because a start depends on the snapshots and a pass can take days.
	snapshotScrubInterval = 10 * time.Second
)

func (s *Store) scrubSnapshotsRepeatedly() {
	for wait.SleepFor(s.ctx, snapshotScrubInterval) == nil {
		_ = s.checkRead(dataRange{kind: snapshotRange}, s.scrubSnapshots())
		_ = s.scrubProgress() // A failure has stopped the store.
	}
}

func skipThrottling(int) error { return nil }

// CheckFiles reports the damage that no read of a block, an entry or a request ID
// reveals: files that Open had to discard, blocks that a damaged one separates
// from the chain, and the remaining pages of the index.
func (s *Store) CheckFiles(ctx context.Context) error {
	if err := errors.Join(s.discardedFiles, s.ids.CheckOpenedFiles()); err != nil {
		return err
	}
	cursor := s.blocks.table.NewCursor()
	defer cursor.Close()
	next := s.GetHeight() + 1
	for height := next; height < next+blocksPerRange; height++ {
		if _, err := cursor.Read(height); err == nil {
			return durable.NewCorruptError("the chain ends before block %d, although block %d is stored", next, height)
		}
	}
	return s.checkIndexRead(s.ids.Scrub(ctx, skipThrottling))
}

// scrubRepeatedly verifies all stored data, again and again, until the store stops.
func (s *Store) scrubRepeatedly() {
	limiter, unchargedBytes := rate.NewLimiter(scrubBytesPerSecond, scrubStepBytes), 0
	throttle := func(byteCount int) (err error) {
		s.metrics.scrubbedBytes.Add(float64(byteCount))
		for unchargedBytes += byteCount; unchargedBytes >= scrubStepBytes && err == nil; unchargedBytes -= scrubStepBytes {
			err = limiter.WaitN(s.ctx, scrubStepBytes)
		}
		return err
	}
	for s.ctx.Err() == nil {
		_ = s.retryUntilDone("finish scrubbing", func() error { return s.scrubRanges(throttle) })
		_ = wait.SleepFor(s.ctx, scrubPassInterval)
	}
}

// scrubRanges completes the running pass. It schedules a repair for each damaged range.
func (s *Store) scrubRanges(throttle func(byteCount int) error) error {
	rangeCounts := [scrubbedKindCount]uint64{logRange: (s.GetSize() + entriesPerRange - 1) / entriesPerRange, blockRange: s.GetHeight()/blocksPerRange + 1, indexRange: 1}
	saves := rate.Sometimes{Interval: time.Minute}
	for kind := range scrubbedKindCount {
		for number := s.progress.current.Load().ScrubbedRanges[kind]; number < rangeCounts[kind]; number++ {
			target := dataRange{kind, number}
			if err := s.checkRead(target, s.scrubRange(target, throttle)); err != nil && !errors.Is(err, ErrCorrupt) {
				return err
			}
			saves.Do(func() {
				_ = s.checkWrite(s.progress.saveProgress(func(p *progress) { p.ScrubbedRanges[kind] = number }))
			})
			if err := s.ctx.Err(); err != nil {
				return err
			}
		}
	}
	return s.checkWrite(s.progress.saveProgress(func(p *progress) { clear(p.ScrubbedRanges[:]) }))
}

func (s *Store) scrubRange(target dataRange, throttle func(byteCount int) error) error {
	switch target.kind {
	case logRange:
		scan := logScan{ctx: s.ctx, store: s, throttle: throttle}
		return scan.scanEntries(target.number*entriesPerRange, (target.number+1)*entriesPerRange)
	case blockRange:
		return s.scrubBlocks(target, throttle)
	default:
		return s.ids.Scrub(s.ctx, throttle)
	}
}

// foreignBlockError reports an intact block that is not the parent of the next one. One
// of them is from a file of another cluster or history.
type foreignBlockError struct{ height uint64 }

func (e *foreignBlockError) Error() string {
	return fmt.Sprintf("%v: block %d is not the parent of the next stored block", ErrCorrupt, e.height)
}

func (*foreignBlockError) Unwrap() error { return ErrCorrupt }

// checkParentLink passes over a block at height, or its child, that is unreadable.
func checkParentLink(reader recordReader, height uint64) error {
	parent, parentErr := readBlockHeader(reader, height)
	child, childErr := readBlockHeader(reader, height+1)
	if parentErr == nil && childErr == nil && parent.Block.ComputeDigest() != child.Block.Parent {
		return &foreignBlockError{height}
	}
	return nil
}

// CheckBlock schedules a repair if the block at height is damaged, or is not the parent of the next one.
func (s *Store) CheckBlock(height uint64) {
	if checkHeight(height, s.GetHeight()) == nil {
		_ = s.checkBlockRead(height, s.verifyBlocks(height, height+1, skipThrottling))
	}
}

func (s *Store) scrubBlocks(target dataRange, throttle func(byteCount int) error) error {
	begin, end := s.getRetainedBlocks(target)
	return s.verifyBlocks(begin, end, throttle)
}

// verifyBlocks returns the first damage of the blocks [begin, end) or else, since a child
// authenticates its parent, the highest foreignBlockError. It skips the missing blocks.
func (s *Store) verifyBlocks(begin, end uint64, throttle func(byteCount int) error) (foreignErr error) {
	cursor := s.blocks.table.NewCursor()
	defer cursor.Close()
	missing := s.progress.current.Load()
	var parent *protocol.Block // nil after a missing block
	for height := begin; height < end; height++ {
		if missing.isMissing(height) {
			parent = nil
			continue
		}
		record, err := cursor.Read(height)
		if err = errors.Join(err, throttle(len(record))); err != nil {
			return err
		}
		header, err := parseBlockHeader((*cryptobyte.String)(&record), height)
		if err != nil {
			return err
		}
		if parent != nil && parent.ComputeDigest() != header.Block.Parent {
			foreignErr = &foreignBlockError{parent.Height}
		}
		parent = header.Block
	}
	if parent == nil || end > s.GetHeight() || missing.isMissing(end) {
		return foreignErr
	}
	return cmp.Or(checkParentLink(cursor, end-1), foreignErr)
}
