package monitor

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/purlane/custody/internal/platform/statedir"
	"github.com/purlane/custody/receipt"
)

const (
	// keysVersion 1 had IsMatched instead of each key's rule, and no checksum or log key. Version 3 adds
	// Segments. A file without segments is written as version 2, so that the previous release can read it.
	keysVersion                = 3
	keysVersionWithoutSegments = 2
	keysFileName               = "keys.json"
	// keysSaveInterval bounds the work that a crash repeats. A save stops the reading, so the
	// next one also waits for saveIntervalFactor times its duration.
	keysSaveInterval   = 10 * time.Second
	saveIntervalFactor = 4
	// earlierUncomparedLimit is the length to which the releases without segments cut savedKeys.Uncompared.
	earlierUncomparedLimit = 100_000
)

// savedKeys also keeps the keys that the current run does not follow.
type savedKeys struct {
	Version  int    `json:"version"`
	Checksum string `json:"checksum,omitempty"`
	LogKey   string `json:"log_key,omitempty"`
	// IsMatched is true if all entries so far were compared with a merchant's files.
	IsMatched bool                 `json:"matched,omitempty"`
	Keys      map[string]*keyState `json:"keys"`
	Pending   []pendingEntry       `json:"pending,omitempty"`
	Unknown   []unknownPayout      `json:"unknown,omitempty"`
	// Uncompared holds payouts that became known without a row of the payout file, until it has one.
	Uncompared []*KeyEntry `json:"uncompared,omitempty"`
	// Segments has the numbers of the files with further such payouts.
	Segments []uint64 `json:"segments,omitempty"`
	// UnterminatedID is never written. A file of version 2 can have it, and its checksum then covers it.
	UnterminatedID json.RawMessage `json:"unterminated_id,omitempty"`

	// mayLackUncompared is true for the whole run if the loaded Uncompared had reached earlierUncomparedLimit.
	mayLackUncompared bool
}

func (s savedKeys) computeChecksum() string {
	s.Checksum = ""
	return statedir.ComputeChecksum(s)
}

// loadKeys starts afresh if directory is nil or has no saved keys.
func loadKeys(directory *stateDirectory, policy *receipt.Policy) (savedKeys, error) {
	fresh := savedKeys{Version: keysVersion, LogKey: policy.Log.String(), Keys: map[string]*keyState{}}
	if directory == nil {
		return fresh, nil
	}
	path := directory.GetPath(keysFileName)
	saved, err := statedir.ReadStrictJSON[savedKeys](path, keysVersion)
	if errors.Is(err, fs.ErrNotExist) {
		return fresh, nil
	} else if err != nil {
		return fresh, err
	}
	if err := saved.checkIntegrity(); err != nil {
		return fresh, fmt.Errorf("%s is damaged: %w", path, err)
	}
	if saved.Version > 1 && saved.LogKey != fresh.LogKey {
		return fresh, fmt.Errorf("%s belongs to another policy: its log key is %s", path, saved.LogKey)
	}
	for _, key := range saved.Keys {
		key.IsRuleAssumed = key.IsRuleAssumed || saved.IsMatched
	}
	fresh.Keys, fresh.Pending, fresh.Unknown, fresh.Uncompared = saved.Keys, saved.Pending, saved.Unknown, saved.Uncompared
	fresh.Segments, fresh.mayLackUncompared = saved.Segments, saved.Version < keysVersion && len(saved.Uncompared) >= earlierUncomparedLimit
	return fresh, nil
}

// checkIntegrity also compares the counters with the lists, since version 1 has no checksum.
func (s *savedKeys) checkIntegrity() error {
	if !isIntact(s.Version, s.Checksum, s.computeChecksum()) {
		return errChecksum
	}
	if s.Keys == nil {
		return errors.New("it has no keys")
	}
	pendingCounts, unknownCounts := map[string]int{}, map[string]int{}
	for _, entry := range s.Pending {
		if entry.KeyEntry == nil || s.Keys[entry.getOwnerID()] == nil {
			return errors.New("a pending entry belongs to none of its keys")
		}
		pendingCounts[entry.getOwnerID()]++
	}
	for _, payout := range s.Unknown {
		if s.Keys[payout.KeyID] == nil {
			return fmt.Errorf("the unknown payout %q belongs to none of its keys", payout.RequestID)
		}
		unknownCounts[payout.KeyID]++
	}
	for id, key := range s.Keys {
		// Unknown payouts beyond maxTrackedUnknowns are counted but not listed.
		if key == nil || key.ID != id || key.PendingCount != pendingCounts[id] || key.UnknownCount < unknownCounts[id] {
			return fmt.Errorf("key %q does not match its %d pending entries and %d unknown payouts", id, pendingCounts[id], unknownCounts[id])
		}
	}
	return nil
}

// saveKeys sets saveErr. It writes nothing after a failure to emit entries, so that the
// next run emits them.
func (f *keyFollower) saveKeys(directory *stateDirectory) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	startedAt := time.Now()
	defer func() {
		f.saveDueAt = time.Now().Add(max(keysSaveInterval, saveIntervalFactor*time.Since(startedAt)))
	}()
	f.hasUnsavedContradiction.Store(false)
	if directory == nil || f.emitErr != nil {
		return
	}
	segmentErr := f.writeSegments()
	f.state.Version = keysVersion
	if len(f.state.Segments) == 0 {
		f.state.Version = keysVersionWithoutSegments
	}
	f.state.Checksum = f.state.computeChecksum()
	err := errors.Join(f.saveOutcomes(directory), writeJSON(directory, keysFileName, &f.state))
	if err == nil {
		f.requiredHashes = f.files.retainedOutcomes
		err = errors.Join(f.removeUnusedSegments(), f.removeRecentReceipts())
	}
	f.saveErr = errors.Join(segmentErr, err)
}
