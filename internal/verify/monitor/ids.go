package monitor

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"

	"github.com/purlane/custody/internal/platform/process"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/receiptfile"
)

// lineEndDetector records whether the last line that is not blank has a line end, in the UTF-8
// or UTF-16 text that was written to it.
type lineEndDetector struct{ hasLineEnd bool }

func (d *lineEndDetector) Write(data []byte) (int, error) {
	if text := bytes.TrimRight(data, "\x00 \t"); len(text) > 0 {
		d.hasLineEnd = bytes.ContainsAny(text[len(text)-1:], "\r\n")
	}
	return len(data), nil
}

// readExpectedIDs omits a last ID without a line end. Its writer may not have finished it,
// and the start of an expected ID can be that of a thief's payout.
func (f *keyFollower) readExpectedIDs(ctx context.Context) error {
	file, err := process.OpenInput(ctx, f.config.ExpectedIDsFile)
	if err != nil {
		return err
	}
	defer file.Close()
	requestIDs := map[string]bool{}
	var lastNewID string
	var detector lineEndDetector
	var firstFailure error
	err = receiptfile.ScanLines(io.TeeReader(progressReader{file, &f.hasReadData}, &detector), func(lineNumber int, line []byte) error {
		lastNewID = ""
		if err := protocol.ValidateRequestID(line); err != nil {
			firstFailure = cmp.Or(firstFailure, fmt.Errorf("line %d: %w", lineNumber, err))
		} else if !requestIDs[string(line)] {
			lastNewID = string(line)
			requestIDs[lastNewID] = true
		}
		return nil
	})
	if err != nil {
		// The last line may be the start of a longer ID.
		return cmp.Or(firstFailure, err)
	}
	if detector.hasLineEnd {
		lastNewID = ""
	}
	delete(requestIDs, lastNewID)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.files.unterminatedID = lastNewID
	f.files.expectedIDs = mergeRecords(f.files.expectedIDs, requestIDs, firstFailure == nil)
	return firstFailure
}
