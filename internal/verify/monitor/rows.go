package monitor

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/purlane/custody/internal/platform/process"
)

// InvalidRowHash stands for a row that has no message. No receipt has it, since no message is empty.
var InvalidRowHash = sha256.Sum256(nil)

// payoutFile is one of KeyConfig.ExpectedFiles.
type payoutFile struct {
	watchedFile
	// hashes is nil until the file has been read, at least in part.
	hashes map[string]messageHash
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
			hashes := map[string]messageHash{}
			err = f.config.ReadExpected(ctx, progressReader{input, &f.hasReadData}, func(requestID string, hash [sha256.Size]byte) {
				hashes[requestID] = hash
			})
			f.mutex.Lock()
			defer f.mutex.Unlock()
			file.hashes, hasChanged = mergeRecords(file.hashes, hashes, err == nil), true
			return err
		}))
	}
	if hasChanged {
		merged, conflictErr := mergePayoutFiles(f.files.payoutFiles)
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.files.expectedMessages, f.files.conflictErr, f.hasNewRows = merged, conflictErr, true
	}
	return errors.Join(err, f.files.conflictErr)
}

// mergePayoutFiles prefers a valid row to an invalid one, which it may correct. An ID with two different valid rows gets InvalidRowHash.
func mergePayoutFiles(files []payoutFile) (merged map[string]messageHash, err error) {
	if len(files) == 1 {
		return files[0].hashes, nil
	}
	merged = map[string]messageHash{}
	var conflictingIDs []string
	for _, file := range files {
		for requestID, hash := range file.hashes {
			if earlier, isListed := merged[requestID]; !isListed || earlier == InvalidRowHash {
				merged[requestID] = hash
			} else if hash != earlier && hash != InvalidRowHash {
				conflictingIDs = append(conflictingIDs, requestID)
			}
		}
	}
	for _, requestID := range conflictingIDs {
		merged[requestID] = InvalidRowHash
	}
	if len(conflictingIDs) > 0 {
		err = fmt.Errorf("two payout files have different payouts with request_id %q", slices.Min(conflictingIDs))
	}
	return merged, err
}
