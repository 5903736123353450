package monitor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"maps"
	"os"
	"slices"

	"github.com/purlane/custody/internal/platform/statedir"
)

// A payout's row can arrive after any number of later payouts. So the uncompared payouts that do not fit in keys.json
// move to segment files, of which memory has only a fingerprint of each request ID. A segment is immutable, and counts
// only while keys.json lists it. It is written before that and removed afterwards, so a crash loses no payout.

const (
	segmentVersion    = 1
	segmentNameFormat = "uncompared-%d.json"
	segmentSize       = 10_000
	// maxUncomparedPayouts bounds savedKeys.Uncompared after a save.
	maxUncomparedPayouts = 2 * segmentSize
)

type savedSegment struct {
	Version  int         `json:"version"`
	Checksum string      `json:"checksum,omitempty"`
	Number   uint64      `json:"number"`
	LogKey   string      `json:"log_key"`
	Payouts  []*KeyEntry `json:"payouts"`
	// MessageHashes is as in savedOutcomes.
	MessageHashes map[string]messageHash `json:"message_hashes"`
}

func (s savedSegment) computeChecksum() string {
	s.Checksum = ""
	return statedir.ComputeChecksum(s)
}

// segmentStore is guarded by the follower's mutex, as are all methods below.
type segmentStore struct {
	// directory has its own write task, because reloadTask writes too. It is nil without a state directory.
	directory *stateDirectory
	seed      maphash.Seed
	// fingerprints has an element for each of savedKeys.Segments.
	fingerprints map[uint64]segmentFingerprints
	// newReceipts has the fingerprints of the receipts that no search of the segments has covered. Only reloadTask uses it.
	newReceipts map[uint64]bool
	// lastNumber only rises, so no segment replaces one that the saved keys.json lists.
	lastNumber uint64
}

// segmentFingerprints has those of the request IDs in a segment, by whether it has a comparable hash for them.
type segmentFingerprints struct{ withHash, withoutHash []uint64 }

func (s *segmentStore) addFingerprints(segment *savedSegment) {
	var fingerprints segmentFingerprints
	for _, payout := range segment.Payouts {
		list := &fingerprints.withoutHash
		if segment.MessageHashes[payout.RequestID].isComparable() {
			list = &fingerprints.withHash
		}
		*list = append(*list, maphash.String(s.seed, payout.RequestID))
	}
	s.fingerprints[segment.Number], s.lastNumber = fingerprints, max(s.lastNumber, segment.Number)
}

// recordNewReceipts requires that files.outcomes has outcomes, so that any later segment gets their hashes.
func (f *keyFollower) recordNewReceipts(outcomes map[string]messageHash) {
	if len(f.state.Segments) == 0 {
		return
	}
	for requestID, hash := range outcomes {
		if hash.isComparable() {
			f.segments.newReceipts[maphash.String(f.segments.seed, requestID)] = true
		}
	}
}

func containsAnyFingerprint(fingerprints []uint64, set map[uint64]bool) bool {
	return len(set) > 0 && slices.ContainsFunc(fingerprints, func(fingerprint uint64) bool { return set[fingerprint] })
}

// loadSegments does nothing if directory is nil.
func (f *keyFollower) loadSegments(directory *stateDirectory) error {
	if directory == nil {
		return nil
	}
	f.segments = segmentStore{
		directory: &stateDirectory{Directory: directory.Directory, writeTimeout: directory.writeTimeout, replaceFile: directory.replaceFile},
		seed:      maphash.MakeSeed(), fingerprints: map[uint64]segmentFingerprints{}, newReceipts: map[uint64]bool{},
	}
	for _, number := range f.state.Segments {
		segment, err := f.readSegment(number)
		if err != nil {
			return fmt.Errorf("%w; restore the file, or delete %s to compare all payouts again", err, keysFileName)
		}
		f.segments.addFingerprints(segment)
	}
	return nil
}

// readSegment needs no mutex.
func (f *keyFollower) readSegment(number uint64) (*savedSegment, error) {
	path := f.segments.directory.GetPath(fmt.Sprintf(segmentNameFormat, number))
	segment, err := statedir.ReadStrictJSON[savedSegment](path, segmentVersion)
	switch {
	case err != nil:
		return nil, err
	case segment.Checksum != segment.computeChecksum():
		return nil, fmt.Errorf("%s is damaged: %w", path, errChecksum)
	case segment.Number != number || segment.LogKey != f.state.LogKey:
		return nil, fmt.Errorf("%s is segment %d of the log key %s, expected segment %d of this policy", path, segment.Number, segment.LogKey, number)
	}
	return segment, nil
}

// writeSegments moves the uncompared payouts with the lowest indexes to segments, while there are too many. After an error the rest stay in memory.
func (f *keyFollower) writeSegments() error {
	if len(f.state.Uncompared) <= maxUncomparedPayouts {
		return nil
	}
	slices.SortFunc(f.state.Uncompared, func(a, b *KeyEntry) int { return cmp.Compare(b.Index, a.Index) })
	for len(f.state.Uncompared) > maxUncomparedPayouts {
		keptCount := len(f.state.Uncompared) - segmentSize
		segment := &savedSegment{
			Version: segmentVersion, Number: f.segments.lastNumber + 1, LogKey: f.state.LogKey, Payouts: f.state.Uncompared[keptCount:], MessageHashes: map[string]messageHash{},
		}
		for _, payout := range segment.Payouts {
			if hash := f.files.getSignedHash(payout.RequestID); hash != (messageHash{}) {
				segment.MessageHashes[payout.RequestID] = hash
			}
		}
		segment.Checksum = segment.computeChecksum()
		if err := writeJSON(f.segments.directory, fmt.Sprintf(segmentNameFormat, segment.Number), segment); err != nil {
			return err
		}
		f.segments.addFingerprints(segment)
		f.state.Segments = append(f.state.Segments, segment.Number)
		f.state.Uncompared = slices.Delete(f.state.Uncompared, keptCount, len(f.state.Uncompared))
	}
	return nil
}

// compareSegments is compareAddedRows for the payouts in segments. It moves each segment back to memory that has a listed ID, or
// lacks the hash of a new receipt. Only reloadTask calls it, which may read the rows without the mutex, so it releases that for each search.
func (f *keyFollower) compareSegments(ctx context.Context) error {
	if !f.hasNewRows && len(f.segments.newReceipts) == 0 || len(f.state.Segments) == 0 {
		f.hasNewRows = false
		return nil
	}
	unread, hasNewRows := maps.Clone(f.segments.fingerprints), f.hasNewRows
	f.mutex.Unlock()
	isListed := map[uint64]bool{}
	if hasNewRows {
		for requestID := range f.files.expectedMessages {
			isListed[maphash.String(f.segments.seed, requestID)] = true
		}
	}
	maps.DeleteFunc(unread, func(_ uint64, segment segmentFingerprints) bool {
		return !containsAnyFingerprint(segment.withHash, isListed) && !containsAnyFingerprint(segment.withoutHash, isListed) &&
			!containsAnyFingerprint(segment.withoutHash, f.segments.newReceipts)
	})
	f.mutex.Lock()
	var failure error
	for _, number := range slices.Sorted(maps.Keys(unread)) {
		f.mutex.Unlock()
		segment, err := f.readSegment(number)
		f.mutex.Lock()
		if err == nil {
			f.restoreSegment(segment)
			err = f.writeSegments()
		}
		if failure = cmp.Or(failure, err, ctx.Err()); ctx.Err() != nil {
			break
		}
	}
	if f.hasNewRows = failure != nil; failure != nil {
		return fmt.Errorf("compare the rows with earlier payouts: %w", failure)
	}
	f.segments.newReceipts = map[uint64]bool{}
	return nil
}

func (f *keyFollower) restoreSegment(segment *savedSegment) {
	f.state.Segments = slices.DeleteFunc(f.state.Segments, func(number uint64) bool { return number == segment.Number })
	delete(f.segments.fingerprints, segment.Number)
	// The saved keys.json still lists the segment, which lacks these hashes.
	late, hashes := map[string]recentReceipt{}, mergeHashes(nil, segment.MessageHashes)
	for _, payout := range segment.Payouts {
		if hash := f.files.getSignedHash(payout.RequestID); hash.isComparable() && !hashes[payout.RequestID].isComparable() {
			late[payout.RequestID], hashes[payout.RequestID] = recentReceipt{payout.KeyID, payout.Index, hash}, hash
		}
	}
	f.recent.addReceipts(late)
	f.retainOutcomes()
	f.files.retainedOutcomes = mergeHashes(f.files.retainedOutcomes, hashes)
	// A stricter rule has the chain read again, which may have found these payouts already.
	tracked := f.listTrackedIDs()
	f.state.Uncompared = append(f.state.Uncompared, slices.DeleteFunc(segment.Payouts, func(payout *KeyEntry) bool { return tracked[payout.RequestID] })...)
	f.compareAddedRows()
}

// removeUnusedSegments requires that the saved keys.json lists savedKeys.Segments.
func (f *keyFollower) removeUnusedSegments() error {
	files, err := os.ReadDir(f.segments.directory.GetPath("."))
	for _, file := range files {
		var number uint64
		if _, scanErr := fmt.Sscanf(file.Name(), segmentNameFormat, &number); scanErr == nil && file.Name() == fmt.Sprintf(segmentNameFormat, number) && !slices.Contains(f.state.Segments, number) {
			err = errors.Join(err, os.Remove(f.segments.directory.GetPath(file.Name())))
		}
	}
	return err
}
