package monitor

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"

	"github.com/purlane/custody/internal/platform/statedir"
)

// keys.json and outcomes.json are too large to write after each read of the receipts file. So each reload
// writes the receipts that those files still lack to a third file, and a restart reads them from there.

const (
	recentVersion  = 1
	recentFileName = "recent-receipts.json"
)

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
	// receipts is indexed by request ID. isUnsaved means that the file lacks some of them.
	receipts  map[string]recentReceipt
	isUnsaved bool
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
		r.receipts, r.isUnsaved = mergeRecords(r.receipts, receipts, false), true
	}
}

// loadRecentReceipts follows loadOutcomes and loadSegments. A state directory of an earlier release has no such file.
func (f *keyFollower) loadRecentReceipts() error {
	if f.segments.directory == nil {
		return nil
	}
	f.recordSavedState()
	path := f.segments.directory.GetPath(recentFileName)
	saved, err := statedir.ReadStrictJSON[savedRecentReceipts](path, recentVersion)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case saved.Checksum != saved.computeChecksum():
		return fmt.Errorf("%s is damaged: %w", path, errChecksum)
	case saved.LogKey != f.state.LogKey:
		return fmt.Errorf("%s belongs to another policy: its log key is %s", path, saved.LogKey)
	}
	hashes := map[string]messageHash{}
	for requestID, read := range saved.Receipts {
		hashes[requestID] = read.Hash
		if key := f.findOwner(read.KeyID); key != nil {
			key.addReceipt(read.Index, requestID)
		}
	}
	f.recent.receipts, f.files.retainedOutcomes = saved.Receipts, mergeHashes(f.files.retainedOutcomes, hashes)
	f.recordNewReceipts(hashes)
	return nil
}

// saveRecentReceipts writes only after a change.
func (f *keyFollower) saveRecentReceipts() error {
	if !f.recent.isUnsaved {
		return nil
	}
	saved := savedRecentReceipts{Version: recentVersion, LogKey: f.state.LogKey, Receipts: f.recent.receipts}
	saved.Checksum = saved.computeChecksum()
	if err := writeJSON(f.segments.directory, recentFileName, &saved); err != nil {
		return fmt.Errorf("save the new receipts: %w", err)
	}
	f.recent.isUnsaved = false
	return nil
}

// removeRecentReceipts has the requirement of recordSavedState. It keeps the receipts until the segments have been searched for them.
func (f *keyFollower) removeRecentReceipts() error {
	f.recordSavedState()
	if len(f.recent.receipts) == 0 || len(f.state.Segments) > 0 && len(f.segments.newReceipts) > 0 {
		return nil
	}
	f.recent.receipts, f.recent.isUnsaved = nil, false
	if err := os.Remove(f.segments.directory.GetPath(recentFileName)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
