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

// RowVisitor gets a row's request ID, and the SHA-256 of the result of KeyConfig.NormalizeMessage or InvalidRowHash.
type RowVisitor func(requestID string, messageHash [sha256.Size]byte, isRefusable bool)

// payoutFile is one of KeyConfig.ExpectedFiles.
type payoutFile struct {
	watchedFile
	// hashes is nil until the file has been read, at least in part.
	hashes map[string]messageHash
	// refusableIDs has the IDs of the rows that have a message which a gateway would refuse.
	refusableIDs map[string]bool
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
			hashes, refusableIDs := map[string]messageHash{}, map[string]bool{}
			err = f.config.ReadExpected(ctx, progressReader{input, &f.hasReadData}, func(requestID string, hash [sha256.Size]byte, isRefusable bool) {
				hashes[requestID] = hash
				if isRefusable || file.refusableIDs[requestID] {
					refusableIDs[requestID] = isRefusable
				}
			})
			f.mutex.Lock()
			defer f.mutex.Unlock()
			file.hashes, hasChanged = mergeRecords(file.hashes, hashes, err == nil), true
			file.refusableIDs = mergeRecords(file.refusableIDs, refusableIDs, err == nil)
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

// mergePayoutFiles prefers a valid row to a refusable one, and that to an invalid one. An ID with two
// different rows of its best kind gets InvalidRowHash, which is an error if they are valid.
func mergePayoutFiles(files []payoutFile) (merged map[string]messageHash, err error) {
	if len(files) == 1 {
		return files[0].hashes, nil
	}
	merged = map[string]messageHash{}
	refusable := map[string]messageHash{}
	var conflictingIDs []string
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
				conflictingIDs = append(conflictingIDs, requestID)
			}
		}
	}
	for requestID, hash := range refusable {
		if other, isListed := merged[requestID]; !isListed || other == InvalidRowHash {
			merged[requestID] = hash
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
