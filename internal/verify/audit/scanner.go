package audit

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/schollz/progressbar/v3"

	"github.com/purlane/custody/internal/platform/statedir"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/receipt"
)

const (
	// readerCount is the number of concurrent bundle reads. Each takes two round
	// trips, so 128 reach 550,000 entries/s at a round trip of 30 ms.
	readerCount = 128
	// readAhead is the number of bundles in memory, which lets the other readers
	// continue while one waits for a slow party.
	readAhead    = 4 * readerCount
	saveInterval = 30 * time.Second
)

// scanner feeds the entries of a log to the checks, in order.
type scanner struct {
	directory   *statedir.Directory
	isTemporary bool
	progress    io.Writer
	// client is nil if the entries have no signed checkpoint.
	client *logclient.Client

	// checkpoint includes the entries below nextIndex. It is nil in a new audit.
	checkpoint *receipt.SignedCheckpoint
	nextIndex  uint64
	checker    *checker
	requestIDs *idSet
	// controlEntries holds all entries that own no request ID, and those that adopted a key of
	// the trusted prefix. Replaying them restores the checker, except for the heads of the key chains.
	controlEntries *spillFile
	// prefixEntryCount is the number of leading control entries that are of the trusted prefix.
	prefixEntryCount int
	// lacksOldUUIDs is as in savedState.
	lacksOldUUIDs bool
}

// bundle is one concurrent read. The other fields are set before done closes.
type bundle struct {
	index        uint64
	done         chan struct{}
	entries      [][]byte
	fingerprints []fingerprint // by entry; zero if it owns no request ID
	// canonicalFingerprints has those of the canonical forms, and zero for an ID that is in that form.
	canonicalFingerprints []fingerprint
	err                   error
}

func (s *scanner) scanLog(ctx context.Context, head receipt.Checkpoint, readBundle BundleReader) (*Summary, error) {
	if head.Size > maxLogSize {
		return nil, fmt.Errorf("the log has %d entries, the limit of an audit is %d", head.Size, uint64(maxLogSize))
	}
	var resumedSize uint64
	if s.nextIndex > s.checker.firstIndex {
		resumedSize = s.nextIndex
	}
	if err := s.scanEntries(ctx, head.Size, readBundle); err != nil {
		return nil, err
	}
	if err := s.checker.governance.CheckComplete(); err != nil {
		return nil, fmt.Errorf("the log ends with %w", err)
	}
	if err := s.checker.checkLogKey(); err != nil {
		return nil, err
	}
	bar := s.newProgressBar("request IDs", bucketCount)
	defer func() { _ = bar.Exit() }()
	if err := errors.Join(s.requestIDs.checkUniqueness(ctx, func() { _ = bar.Add(1) }), s.saveState()); err != nil {
		return nil, err
	}
	warnings := []string{}
	if s.lacksOldUUIDs && s.checker.hasKeyBeforeVersion5 && s.checker.governance.GetGovernanceState().GetRulesVersion() >= protocol.BlockVersion6 {
		warnings = append(warnings, "an earlier release started this audit, so entries of block version 6 are not compared with all spellings of the UUIDs from before version 5; audit once with a new state directory")
	}
	return &Summary{
		Origin: head.Origin, Size: head.Size, Root: head.Root[:], FirstIndex: s.checker.firstIndex, ResumedSize: resumedSize, Warnings: warnings,
		RequestCount: s.checker.requestCount, CancellationCount: s.checker.cancellationCount,
		KeyCount: len(s.checker.headIndexes), Epoch: s.checker.governance.GetGovernanceState().GetMembership().Epoch, ProposalCount: s.checker.proposalCount,
		Voids: s.checker.governance.GetGovernanceState().ListVoids(),
	}, nil
}

// scanEntries saves its progress if a read fails or ctx ends, but not after a
// failed check, which the next run must therefore repeat.
func (s *scanner) scanEntries(ctx context.Context, size uint64, readBundle BundleReader) error {
	if s.nextIndex == size {
		return nil
	}
	bar := s.newProgressBar("entries", size-s.nextIndex)
	defer func() { _ = bar.Exit() }()
	ctx, cancel := context.WithCancel(ctx)
	var readers sync.WaitGroup
	defer readers.Wait()
	defer cancel()

	unread := make(chan *bundle, readAhead)
	defer close(unread)
	for range readerCount {
		readers.Go(func() {
			for next := range unread {
				s.fillBundle(ctx, next, readBundle)
			}
		})
	}
	var queue []*bundle
	nextBundle, lastSave := s.nextIndex/logclient.TileWidth, time.Now()
	for s.nextIndex < size {
		for ; len(queue) < readAhead && nextBundle*logclient.TileWidth < size; nextBundle++ {
			queue = append(queue, &bundle{index: nextBundle, done: make(chan struct{})})
			unread <- queue[len(queue)-1]
		}
		current, startIndex := queue[0], s.nextIndex
		queue[0], queue = nil, queue[1:]
		<-current.done
		if err := cmp.Or(ctx.Err(), current.err); err != nil {
			return errors.Join(fmt.Errorf("read entries from index %d: %w", s.nextIndex, err), s.saveState())
		}
		if err := s.checkBundle(ctx, current); err != nil {
			return err
		}
		_ = bar.Add64(int64(s.nextIndex - startIndex))
		if time.Since(lastSave) > saveInterval {
			if err := s.saveState(); err != nil {
				return err
			}
			lastSave = time.Now()
		}
	}
	return nil
}

// fillBundle is safe for concurrent use.
func (s *scanner) fillBundle(ctx context.Context, target *bundle, readBundle BundleReader) {
	defer close(target.done)
	target.err = ctx.Err()
	if target.err != nil {
		return
	}
	target.entries, target.err = readBundle(ctx, target.index)
	target.fingerprints = make([]fingerprint, len(target.entries))
	target.canonicalFingerprints = make([]fingerprint, len(target.entries))
	var canonical []byte
	for i, entry := range target.entries {
		requestID := receipt.ParseRequestID(entry)
		if requestID == nil {
			continue
		}
		target.fingerprints[i] = s.requestIDs.computeFingerprint(requestID)
		if canonical = receipt.AppendCanonicalRequestID(canonical[:0], requestID); !bytes.Equal(canonical, requestID) {
			target.canonicalFingerprints[i] = s.requestIDs.computeFingerprint(canonical)
		}
	}
}

// addRequestID records the next entry's ID and its canonical form, which the entry owns from block version 5 on.
func (s *scanner) addRequestID(own, canonical fingerprint) error {
	var ownFlags, canonicalFlags uint64
	if version := s.checker.governance.GetGovernanceState().GetRulesVersion(); version < protocol.BlockVersion5 {
		canonicalFlags = flagOldUUID
	} else if version >= protocol.BlockVersion6 {
		ownFlags, canonicalFlags = flagVersion6, flagVersion6
	}
	err := s.requestIDs.addRequest(own, s.nextIndex|ownFlags)
	if err != nil || canonical == (fingerprint{}) {
		return err
	}
	return s.requestIDs.addRequest(canonical, s.nextIndex|canonicalFlags)
}

func (s *scanner) checkBundle(ctx context.Context, current *bundle) error {
	for position := int(s.nextIndex % logclient.TileWidth); position < len(current.entries); position++ {
		entry := current.entries[position]
		if s.checker.adoptPrefixKey(entry) {
			if err := s.controlEntries.appendData(encodeControlEntry(entry)); err != nil {
				return err
			}
		}
		err := s.checker.checkEntry(s.nextIndex, entry)
		if err == nil && entry[0] == receipt.TypeEpoch && s.client != nil {
			err = s.verifyCheckpointInEpoch(ctx)
		}
		if err != nil {
			return fmt.Errorf("entry %d: %w", s.nextIndex, err)
		}
		if entry[0] == receipt.TypeRequest || entry[0] == receipt.TypeCancellation {
			err = s.addRequestID(current.fingerprints[position], current.canonicalFingerprints[position])
		} else {
			err = s.controlEntries.appendData(encodeControlEntry(entry))
		}
		if err != nil {
			return err
		}
		s.nextIndex++
	}
	return s.checker.derivations.verifyQueued()
}

func (s *scanner) newProgressBar(description string, total uint64) *progressbar.ProgressBar {
	if s.progress == nil {
		return progressbar.DefaultSilent(int64(total))
	}
	return progressbar.NewOptions64(int64(total),
		progressbar.OptionSetWriter(s.progress),
		progressbar.OptionSetDescription(description),
		progressbar.OptionShowCount(),
		progressbar.OptionShowIts(),
		progressbar.OptionThrottle(100*time.Millisecond),
		progressbar.OptionClearOnFinish(),
	)
}
