package monitor

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"

	"github.com/purlane/custody/internal/platform/statedir"
)

// keys.json and outcomes.json are too large to write after each read of the receipts file. So each reload
// writes its receipts that those files still lack to further files, numbered from 0, and a restart reads them from there.

const (
	recentVersion = 1
	// maxRecentFileReceipts bounds the memory for encoding one file.
	maxRecentFileReceipts = 100_000
)

func getRecentFileName(number int) string { return fmt.Sprintf("recent-receipts-%d.json", number) }

type recentReceipt struct {
	KeyID string      `json:"key_id"`
	Index uint64      `json:"index"`
	Hash  messageHash `json:"message_hash"`
}

type savedRecentReceipts struct {
	Version  int    `json:"version"`
	Checksum string `json:"checksum,omitempty"`
	LogKey   string `json:"log_key"`
	// Receipts is indexed by request ID.
	Receipts map[string]recentReceipt `json:"receipts"`
}

func (s savedRecentReceipts) computeChecksum() string {
	s.Checksum = ""
	return statedir.ComputeChecksum(s)
}

// recentReceipts is guarded by the follower's mutex, as are all methods below.
type recentReceipts struct {
	// receipts is indexed by request ID. unsavedIDs lists those that none of the fileCount files has.
	receipts   map[string]recentReceipt
	unsavedIDs []string
	fileCount  int
	// awaitedIDs has the payouts of the saved keys.json for which outcomes.json has no comparable hash.
	awaitedIDs map[string]bool
}

// recordSavedState requires that keys.json and outcomes.json have the present state.
func (f *keyFollower) recordSavedState() {
	for _, key := range f.keys {
		key.savedSize = key.CompleteSize
	}
	f.recent.awaitedIDs = f.listRetainedIDs()
	maps.DeleteFunc(f.recent.awaitedIDs, func(requestID string, _ bool) bool { return f.savedHashes[requestID].isComparable() })
}

// isNeededAfterCrash reports whether a restart from the saved files could need the hash of a receipt of key.
func (f *keyFollower) isNeededAfterCrash(key *keyState, requestID string, read recentReceipt) bool {
	return f.segments.directory != nil && len(f.config.ExpectedFiles) > 0 && read.Hash.isComparable() && f.recent.receipts[requestID] != read &&
		(read.Index >= key.savedSize || f.recent.awaitedIDs[requestID])
}

func (r *recentReceipts) addReceipts(receipts map[string]recentReceipt) {
	if len(receipts) > 0 {
		r.receipts, r.unsavedIDs = mergeRecords(r.receipts, receipts, false), slices.AppendSeq(r.unsavedIDs, maps.Keys(receipts))
	}
}

// loadRecentReceipts follows loadOutcomes and loadSegments. A state directory of an earlier release has no such file.
func (f *keyFollower) loadRecentReceipts() error {
	if f.segments.directory == nil {
		return nil
	}
	f.recordSavedState()
	for ; ; f.recent.fileCount++ {
		receipts, err := f.readRecentFile(f.recent.fileCount)
		if errors.Is(err, fs.ErrNotExist) {
			break
		} else if err != nil {
			return err
		}
		f.recent.receipts = mergeRecords(f.recent.receipts, receipts, false)
	}
	if f.recent.fileCount == 0 {
		return nil
	}
	hashes := map[string]messageHash{}
	for requestID, read := range f.recent.receipts {
		hashes[requestID] = read.Hash
		if key := f.findOwner(read.KeyID); key != nil {
			key.addReceipt(read.Index, requestID)
		}
	}
	f.files.retainedOutcomes = mergeHashes(f.files.retainedOutcomes, hashes)
	f.recordNewReceipts(hashes)
	return nil
}

func (f *keyFollower) readRecentFile(number int) (map[string]recentReceipt, error) {
	path := f.segments.directory.GetPath(getRecentFileName(number))
	saved, err := statedir.ReadStrictJSON[savedRecentReceipts](path, recentVersion)
	switch {
	case err != nil:
		return nil, err
	case saved.Checksum != saved.computeChecksum():
		return nil, fmt.Errorf("%s is damaged: %w", path, errChecksum)
	case saved.LogKey != f.state.LogKey:
		return nil, fmt.Errorf("%s belongs to another policy: its log key is %s", path, saved.LogKey)
	}
	return saved.Receipts, nil
}

func (f *keyFollower) saveRecentReceipts() error {
	for requestIDs := range slices.Chunk(f.recent.unsavedIDs, maxRecentFileReceipts) {
		saved := savedRecentReceipts{Version: recentVersion, LogKey: f.state.LogKey, Receipts: make(map[string]recentReceipt, len(requestIDs))}
		for _, requestID := range requestIDs {
			saved.Receipts[requestID] = f.recent.receipts[requestID]
		}
		saved.Checksum = saved.computeChecksum()
		if err := writeJSON(f.segments.directory, getRecentFileName(f.recent.fileCount), &saved); err != nil {
			return fmt.Errorf("save the new receipts: %w", err)
		}
		f.recent.unsavedIDs = f.recent.unsavedIDs[len(requestIDs):]
		f.recent.fileCount++
	}
	f.recent.unsavedIDs = nil
	return nil
}

// removeRecentReceipts has the requirement of recordSavedState. It keeps the receipts until the segments have been searched for them.
// The last file goes first, because a restart reads up to the first missing number.
func (f *keyFollower) removeRecentReceipts() error {
	f.recordSavedState()
	if len(f.state.Segments) > 0 && len(f.segments.newReceipts) > 0 {
		return nil
	}
	f.recent.receipts, f.recent.unsavedIDs = nil, nil
	for ; f.recent.fileCount > 0; f.recent.fileCount-- {
		err := os.Remove(f.segments.directory.GetPath(getRecentFileName(f.recent.fileCount - 1)))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
