package storage

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/storage/idindex"
	"github.com/purlane/custody/receipt"
)

// A joiner is a store whose main index lacks many entries of its snapshot. It indexes the entries
// from that snapshot on in a second index, the recent one, and its caller learns the matches below
// it from the peers. Meanwhile the backfill extends the main index. Once that has caught up with
// the log, it replaces the recent index. So exactly one index is searched at any time.
//
// The two indexes are the only record of this. After a crash at any step, a start finds a main
// index that is complete, or else a recent one that reaches the snapshot, or else begins a new one.

const (
	recentIndexDirectory = "ids-recent"
	// A start fetches fewer entries than defaultMinJoinerGap in two seconds at 100 Mbit/s.
	defaultMinJoinerGap = 1 << 18
	// maxSwitchEntryCount bounds the entries that the switch indexes while the writer waits.
	maxSwitchEntryCount = 1 << 13
	// After maxStalledAttempts failures without a further entry, the old blocks no longer wait for the entries.
	maxStalledAttempts = 5
)

// GetUnindexedPrefix identifies the entries that no lookup of a joiner searches. size is 0
// for any other store, and becomes 0 when the backfill has completed the index.
func (x *requestIndex) GetUnindexedPrefix() (size uint64, root [32]byte) {
	prefix := x.getLiveIndex().GetOmittedPrefix()
	return prefix.Size, prefix.Root
}

// GetIndexCompleted returns a channel that is closed once lookups search the whole log.
func (x *requestIndex) GetIndexCompleted() <-chan struct{} { return x.completed }

func (x *requestIndex) isIndexCompleted() bool {
	select {
	case <-x.completed:
		return true
	default:
		return false
	}
}

// isBackfilling reports whether the main index lacks entries.
func (x *requestIndex) isBackfilling() bool {
	return x.getLiveIndex() != x.ids || x.ids.GetEnd() < x.log.openedSize
}

func (x *requestIndex) getRecentIndexPath() string {
	return filepath.Join(x.directory, recentIndexDirectory)
}

// needsRecentIndex reports whether a start makes the store a joiner. Peers answer only under the rules
// of block version 5. A joiner stays one until the switch, so that each entry that it has logged is checked.
func (x *requestIndex) needsRecentIndex() bool {
	gap := x.log.GetSize() - x.ids.GetEnd()
	if gap == 0 || x.peers == nil || x.canonicalKeysBegin.Load() == 0 {
		return false
	}
	return gap >= x.limits.minJoinerGap || x.hasRecentIndex()
}

func (x *requestIndex) hasRecentIndex() bool {
	_, err := os.Stat(x.getRecentIndexPath())
	return !errors.Is(err, fs.ErrNotExist)
}

// startIndex returns once the live index covers the end of the opened snapshot.
func (x *requestIndex) startIndex() error {
	// The comparison can need peers, so a joiner leaves it to the backfill. It can also clear the index.
	if !x.needsRecentIndex() {
		if err := x.verifyMainIndex(); err != nil {
			return x.explainMissingEntries(err)
		}
	}
	if x.needsRecentIndex() {
		return x.openRecentIndex()
	}
	if err := x.completeMainIndex(); err != nil {
		return fmt.Errorf("the store lacks entries of its snapshot, which a running replica fetches: %w", x.explainMissingEntries(err))
	}
	close(x.completed)
	return x.checkWrite(os.RemoveAll(x.getRecentIndexPath()))
}

// explainMissingEntries keeps an offline command from reporting the entries that a joiner has yet to fetch as corrupt.
func (x *requestIndex) explainMissingEntries(err error) error {
	if !errors.Is(err, ErrCorrupt) || !x.hasRecentIndex() {
		return err
	}
	return fmt.Errorf("%w: the party is a joiner; start its replica, and wait until `custody status` shows that it is complete", ErrUnavailable)
}

// openRecentIndex divides the memory for filters equally between the two indexes.
func (x *requestIndex) openRecentIndex() error {
	sizes := x.limits.ids
	sizes.FilterBytes /= 2
	recent, err := idindex.OpenSuffix(x.getRecentIndexPath(), sizes, x.frozenHead, x.reportIndexFailure)
	if err != nil {
		return err
	}
	x.ids.SetFilterBytes(sizes.FilterBytes)
	x.ids.StartBulkLoad()
	x.live.Store(recent)
	// Until verifyMainIndex, the stored entries may be of another history, and lack the branches above their end.
	x.log.setUnfetchedEntries(0, recent.GetBegin())
	x.logger.Info("asking peers about old request IDs until the index is complete", "indexed_entry_count", x.ids.GetEnd(), "tree_size", recent.GetBegin())
	return nil
}

// backfillIndex returns nil once the index is complete, and an error only if the store has stopped.
// It calls onIdle once: when it needs nothing more from the archive or the peers, or when they supply nothing more.
func (x *requestIndex) backfillIndex(onIdle func()) error {
	onIdle = sync.OnceFunc(onIdle)
	recent := x.getLiveIndex()
	if recent == x.ids {
		onIdle()
		return nil
	}
	if err := x.verifyMainIndex(); err != nil {
		return err
	}
	stalledCount := 0
	if err := x.retryUntilDone("complete the log", func() error {
		if stalledCount == maxStalledAttempts {
			onIdle()
		}
		indexedCount := x.ids.GetEnd()
		err := x.indexOmittedPrefix()
		stalledCount++
		if x.ids.GetEnd() > indexedCount {
			stalledCount = 0
		}
		return err
	}); err != nil {
		return err
	}
	onIdle()
	if err := x.retryUntilDone("complete the log", x.catchUpMainIndex); err != nil {
		return err
	}
	x.logger.Info("completed the request ID index", "tree_size", x.ids.GetEnd())
	// A start needs the recent index until the main one is durable up to the last snapshot.
	err := x.ids.WaitDurable(x.getFrozenHead().Size)
	x.repairMutex.Lock()
	defer x.repairMutex.Unlock()
	if err := errors.Join(err, recent.Close()); err != nil {
		return x.checkWrite(err)
	}
	x.ids.SetFilterBytes(x.limits.ids.FilterBytes)
	return x.checkWrite(os.RemoveAll(x.getRecentIndexPath()))
}

func (x *requestIndex) getFrozenHead() idindex.TreeHead {
	x.insertMutex.Lock()
	defer x.insertMutex.Unlock()
	return x.frozenHead
}

// indexOmittedPrefix extends the main index to the begin of the recent one.
func (x *requestIndex) indexOmittedPrefix() error {
	x.ids.RecordTreeHead(x.getFrozenHead())
	return x.extendMainIndex(x.getLiveIndex().GetBegin(), x.ids.Insert)
}

// catchUpMainIndex ends with the switch. Each pass covers the entries that were appended during the previous one.
func (x *requestIndex) catchUpMainIndex() error {
	// Each search would read all the runs of the bulk load.
	if err := x.ids.WaitForFastSearches(x.ctx); err != nil {
		return err
	}
	for {
		x.ids.RecordTreeHead(x.getFrozenHead())
		if err := x.extendMainIndex(x.log.GetSize(), x.insertCheckedPairs); err != nil {
			return err
		}
		if isSwitched, err := x.switchToMainIndex(); isSwitched || err != nil {
			return err
		}
	}
}

// switchToMainIndex indexes the last entries and makes the main index live, unless they exceed maxSwitchEntryCount.
func (x *requestIndex) switchToMainIndex() (isSwitched bool, err error) {
	x.insertMutex.Lock()
	defer x.insertMutex.Unlock()
	begin, size := x.ids.GetEnd(), x.log.GetSize()
	if size-begin > maxSwitchEntryCount {
		return false, nil
	}
	if begin < size {
		// The writer must not wait for peers. The next pass repairs a corrupt entry.
		pairs, err := x.readPairs(x.ctx, x.ids, ReachLocal, begin, size)
		if err != nil {
			return false, err
		}
		if err := x.insertCheckedPairs(pairs, size); err != nil {
			return false, err
		}
	}
	x.ids.RecordTreeHead(x.frozenHead)
	if err := x.checkWrite(x.ids.Freeze()); err != nil {
		return false, err
	}
	x.live.Store(x.ids)
	close(x.completed)
	return true, nil
}

// insertCheckedPairs stops the store if an entry that it has logged as a joiner repeats the index
// key of one below the snapshot. Three peers have then given a false answer.
func (x *requestIndex) insertCheckedPairs(pairs []idindex.Pair, end uint64) error {
	if err := x.checkKeysAreNew(pairs); err != nil {
		return err
	}
	return x.ids.Insert(pairs, end)
}

// checkKeysAreNew compares the entries of pairs with those that the main index has.
func (x *requestIndex) checkKeysAreNew(pairs []idindex.Pair) error {
	fingerprints := make([]uint64, len(pairs))
	for i, pair := range pairs {
		fingerprints[i] = pair.Fingerprint
	}
	candidates, err := x.ids.SearchSince(fingerprints, 0)
	if err != nil {
		return x.checkIndexRead(err)
	}
	for _, candidate := range candidates {
		index := pairs[candidate.Position].Index
		key, err := x.readIndexKey(index)
		if err != nil {
			return err
		}
		if x.log.isExcludedByTag(candidate.Index, key) {
			continue
		}
		earlierKey, err := x.readIndexKey(candidate.Index)
		if err != nil {
			return err
		}
		if bytes.Equal(earlierKey, key) {
			return x.stopWrites(fmt.Errorf("%w: entry %d repeats the request ID %q of entry %d, which three peers reported as unused", protocol.ErrForgedHistory, index, key, candidate.Index))
		}
	}
	return nil
}

func (x *requestIndex) readIndexKey(index uint64) ([]byte, error) {
	entry, err := x.log.newLogReader(x.ctx, ReachBackground).ReadEntry(index)
	if err != nil {
		return nil, err
	}
	return x.appendIndexKey(nil, index, receipt.ParseRequestID(entry)), nil
}
