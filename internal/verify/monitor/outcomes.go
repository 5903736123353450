package monitor

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"maps"

	"github.com/purlane/custody/internal/platform/statedir"
)

// A payout's row can appear after its receipt has left the receipts file. So the monitor retains the
// message hash of each receipt whose payout is unread, pending, unknown or uncompared. An ID has one message, so
// no retained hash becomes false. Their file is written before keys.json, with the hashes for both the old and
// the new content of that. It is a separate file because the fourth version refuses a keys.json with a field that it lacks.

const (
	outcomesVersion  = 1
	outcomesFileName = "outcomes.json"
)

type savedOutcomes struct {
	Version  int    `json:"version"`
	Checksum string `json:"checksum,omitempty"`
	LogKey   string `json:"log_key"`
	// MessageHashes is indexed by request ID.
	MessageHashes map[string]messageHash `json:"message_hashes"`
}

func (s savedOutcomes) computeChecksum() string {
	s.Checksum = ""
	return statedir.ComputeChecksum(s)
}

// loadOutcomes does nothing if directory is nil or has no such file.
func (f *keyFollower) loadOutcomes(directory *stateDirectory) error {
	if directory == nil {
		return nil
	}
	path := directory.GetPath(outcomesFileName)
	saved, err := statedir.ReadStrictJSON[savedOutcomes](path, outcomesVersion)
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
	f.files.retainedOutcomes, f.savedHashes, f.requiredHashes = saved.MessageHashes, saved.MessageHashes, saved.MessageHashes
	return nil
}

// retainOutcomes replaces files.retainedOutcomes. It requires the mutex.
func (f *keyFollower) retainOutcomes() {
	if len(f.config.ExpectedFiles) == 0 && len(f.files.retainedOutcomes) == 0 {
		return
	}
	retained := map[string]messageHash{}
	for requestID := range f.listRetainedIDs() {
		if hash := f.files.getSignedHash(requestID); hash != (messageHash{}) {
			retained[requestID] = hash
		}
	}
	if len(f.state.Segments) > 0 && len(f.segments.newReceipts) > 0 {
		// A payout in a segment may still need one of these.
		for requestID, read := range f.recent.receipts {
			retained[requestID] = read.Hash
		}
	}
	f.files.retainedOutcomes = retained
}

// listRetainedIDs returns the request IDs of the payouts in keys.json, and of the receipts whose entries are unread. It requires the mutex.
func (f *keyFollower) listRetainedIDs() map[string]bool {
	requestIDs := f.listTrackedIDs()
	for _, entry := range f.state.Uncompared {
		requestIDs[entry.RequestID] = true
	}
	for _, key := range f.state.Keys {
		for _, requestID := range key.UnreadReceipts {
			requestIDs[requestID] = true
		}
	}
	return requestIDs
}

// mergeHashes returns a new map, which prefers the hashes of added unless they are not comparable.
func mergeHashes(hashes, added map[string]messageHash) map[string]messageHash {
	merged := make(map[string]messageHash, max(len(hashes), len(added)))
	maps.Copy(merged, hashes)
	for requestID, hash := range added {
		if hash.isComparable() || !merged[requestID].isComparable() {
			merged[requestID] = hash
		}
	}
	return merged
}

// saveOutcomes writes only after a change. It requires the mutex.
func (f *keyFollower) saveOutcomes(directory *stateDirectory) error {
	f.retainOutcomes()
	if f.requiredHashes = mergeHashes(f.requiredHashes, f.files.retainedOutcomes); maps.Equal(f.requiredHashes, f.savedHashes) {
		return nil
	}
	saved := savedOutcomes{Version: outcomesVersion, LogKey: f.state.LogKey, MessageHashes: f.requiredHashes}
	saved.Checksum = saved.computeChecksum()
	err := writeJSON(directory, outcomesFileName, &saved)
	if err == nil {
		f.savedHashes = saved.MessageHashes
	}
	return err
}

// MarshalText returns the hash in hexadecimal.
func (h messageHash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText is the inverse of MarshalText.
func (h *messageHash) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(h)) {
		return fmt.Errorf("a message hash has %d characters, expected %d", len(text), hex.EncodedLen(len(h)))
	}
	_, err := hex.Decode(h[:], text)
	return err
}
