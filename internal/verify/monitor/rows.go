package monitor

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
	"unique"

	"github.com/purlane/custody/internal/platform/process"
)

// InvalidRowHash stands for a row that has no message. No receipt has it, since no message is empty.
var InvalidRowHash = sha256.Sum256(nil)

// RowVisitor gets a row's request ID, and the SHA-256 of the result of KeyConfig.NormalizeMessage or InvalidRowHash.
type RowVisitor func(requestID string, messageHash [sha256.Size]byte, details RowDetails)

// RowDetails decides between different rows with one request ID in several files.
type RowDetails struct {
	// IsRefusable means that a gateway would refuse the row for its content.
	IsRefusable bool
	// Terms is the row's argument for KeyConfig.IsRefusedByLog.
	Terms string
}

// payoutFile is one of KeyConfig.ExpectedFiles.
type payoutFile struct {
	watchedFile
	// hashes is nil until the file has been read, at least in part.
	hashes map[string]messageHash
	// refusableIDs has the IDs of the rows that have a message which a gateway would refuse.
	refusableIDs map[string]bool
	// terms has RowDetails.Terms by request ID, if there are several files.
	terms map[string]unique.Handle[string]
}

// readPayoutFiles reads the payout files that have changed, and then replaces expectedMessages.
func (f *keyFollower) readPayoutFiles(ctx context.Context) (err error) {
	var hasChanged bool
	for i, path := range f.config.ExpectedFiles {
		file := &f.files.payoutFiles[i]
		err = errors.Join(err, file.readIfChanged(ctx, path, func(ctx context.Context) error {
			input, err := process.OpenInput(ctx, path)
			if err != nil {
				return err
			}
			defer input.Close()
			hashes, refusableIDs, terms := map[string]messageHash{}, map[string]bool{}, map[string]unique.Handle[string]{}
			err = f.config.ReadExpected(ctx, progressReader{input, &f.hasReadData}, func(requestID string, hash [sha256.Size]byte, details RowDetails) {
				hashes[requestID] = hash
				if details.IsRefusable || file.refusableIDs[requestID] {
					refusableIDs[requestID] = details.IsRefusable
				}
				if len(f.config.ExpectedFiles) > 1 {
					terms[requestID] = unique.Make(details.Terms)
				}
			})
			f.mutex.Lock()
			defer f.mutex.Unlock()
			file.hashes, hasChanged = mergeRecords(file.hashes, hashes, err == nil), true
			file.refusableIDs = mergeRecords(file.refusableIDs, refusableIDs, err == nil)
			file.terms = mergeRecords(file.terms, terms, err == nil)
			return err
		}))
	}
	// The log can resolve a conflict later.
	if startedAt := time.Now(); hasChanged || f.files.conflictErr != nil && startedAt.After(f.files.mergeRetryAt) {
		merged, conflicts := mergePayoutFiles(f.files.payoutFiles)
		conflictErr := f.resolveConflicts(ctx, merged, conflicts)
		f.files.mergeRetryAt = time.Now().Add(3 * time.Since(startedAt))
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.files.expectedMessages, f.files.conflictErr, f.hasNewRows = merged, conflictErr, true
	}
	return errors.Join(err, f.files.conflictErr)
}

// mergePayoutFiles prefers a valid row to a refusable one, and that to an invalid one. An ID with two
// different rows of its best kind gets InvalidRowHash, and is among conflictingIDs if they are valid.
func mergePayoutFiles(files []payoutFile) (merged map[string]messageHash, conflictingIDs map[string]bool) {
	if len(files) == 1 {
		return files[0].hashes, nil
	}
	merged, conflictingIDs = map[string]messageHash{}, map[string]bool{}
	refusable := map[string]messageHash{}
	for _, file := range files {
		for requestID, hash := range file.hashes {
			if file.refusableIDs[requestID] {
				if earlier, isListed := refusable[requestID]; isListed && earlier != hash {
					hash = InvalidRowHash
				}
				refusable[requestID] = hash
			} else if earlier, isListed := merged[requestID]; !isListed || earlier == InvalidRowHash {
				merged[requestID] = hash
			} else if hash != earlier && hash != InvalidRowHash {
				conflictingIDs[requestID] = true
			}
		}
	}
	for requestID, hash := range refusable {
		if other, isListed := merged[requestID]; !isListed || other == InvalidRowHash {
			merged[requestID] = hash
		}
	}
	for requestID := range conflictingIDs {
		merged[requestID] = InvalidRowHash
	}
	return merged, conflictingIDs
}

// resolveConflicts gives each of conflictingIDs the only valid row that the log does not show to be refused.
// It fails if two remain. If none does, the ID keeps InvalidRowHash.
func (f *keyFollower) resolveConflicts(ctx context.Context, merged map[string]messageHash, conflictingIDs map[string]bool) (firstErr error) {
	for _, requestID := range slices.Sorted(maps.Keys(conflictingIDs)) {
		remaining := map[messageHash]bool{}
		for _, file := range f.files.payoutFiles {
			hash, isListed := file.hashes[requestID]
			if !isListed || hash == InvalidRowHash || file.refusableIDs[requestID] {
				continue
			}
			if f.config.IsRefusedByLog != nil {
				if isRefused, err := f.config.IsRefusedByLog(ctx, requestID, file.terms[requestID].Value()); err != nil {
					merged[requestID] = InvalidRowHash
					return fmt.Errorf("two payout files have different payouts with request_id %q, and the log has not shown whether one was refused: %w", requestID, err)
				} else if isRefused {
					continue
				}
			}
			remaining[hash], merged[requestID] = true, hash
		}
		if len(remaining) > 1 {
			merged[requestID] = InvalidRowHash
			firstErr = cmp.Or(firstErr, fmt.Errorf("two payout files have different payouts with request_id %q", requestID))
		}
	}
	return firstErr
}
