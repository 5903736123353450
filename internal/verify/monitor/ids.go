package monitor

import (
	"cmp"
	"context"
	"fmt"

	"github.com/purlane/custody/internal/platform/process"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/receiptfile"
)

// readExpectedIDs omits a last ID without a line end. Its writer may not have finished it,
// and the start of an expected ID can be that of a thief's payout.
func (f *keyFollower) readExpectedIDs(ctx context.Context) error {
	file, err := process.OpenInput(ctx, f.config.ExpectedIDsFile)
	if err != nil {
		return err
	}
	defer file.Close()
	requestIDs := map[string]bool{}
	var unterminatedID string
	var firstFailure error
	err = receiptfile.ScanLinesWithEnds(progressReader{file, &f.hasReadData}, func(lineNumber int, line []byte, hasLineEnd bool) error {
		switch err := protocol.ValidateRequestID(line); {
		case err != nil:
			firstFailure = cmp.Or(firstFailure, fmt.Errorf("line %d: %w", lineNumber, err))
		case hasLineEnd:
			requestIDs[string(line)] = true
		case !requestIDs[string(line)]:
			unterminatedID = string(line)
		}
		return nil
	})
	if err != nil {
		// The last line may be the start of a longer ID.
		return cmp.Or(firstFailure, err)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.files.unterminatedID = unterminatedID
	f.files.expectedIDs = mergeRecords(f.files.expectedIDs, requestIDs, firstFailure == nil)
	return firstFailure
}
