package monitor

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/purlane/custody/internal/platform/process"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/receiptfile"
)

// unterminatedID is the last line of KeyConfig.ExpectedIDsFile if it has no line end. Editors
// save files so, but only a later read shows whether a writer had yet to finish that ID.
type unterminatedID struct {
	RequestID string `json:"request_id"`
	// FirstID is on the first line, and PrecedingID on the line above. A file with neither is another export.
	FirstID     string `json:"first_id,omitempty"`
	PrecedingID string `json:"preceding_id,omitempty"`
	// Entry is the payout that this line alone has made known, or nil.
	Entry *KeyEntry `json:"entry,omitempty"`
}

// lineEndDetector records whether the UTF-8 or UTF-16 text that was written to it ends a line.
type lineEndDetector struct{ hasLineEnd bool }

func (d *lineEndDetector) Write(data []byte) (int, error) {
	if text := bytes.TrimRight(data, "\x00"); len(text) > 0 {
		d.hasLineEnd = text[len(text)-1] == '\n'
	}
	return len(data), nil
}

func (f *keyFollower) readExpectedIDs(ctx context.Context) error {
	file, err := process.OpenInput(ctx, f.config.ExpectedIDsFile)
	if err != nil {
		return err
	}
	defer file.Close()
	f.mutex.Lock()
	previous := f.state.UnterminatedID
	f.mutex.Unlock()
	requestIDs, isExtended, isFirstLineExtended := map[string]bool{}, false, false
	var last unterminatedID
	var detector lineEndDetector
	var firstFailure error
	err = receiptfile.ScanLines(io.TeeReader(progressReader{file, &f.hasReadData}, &detector), func(lineNumber int, line []byte) error {
		last = unterminatedID{FirstID: cmp.Or(last.FirstID, last.RequestID), PrecedingID: last.RequestID}
		if err := protocol.ValidateRequestID(line); err == nil {
			last.RequestID = string(line)
			requestIDs[last.RequestID] = true
		} else if firstFailure == nil {
			firstFailure = fmt.Errorf("line %d: %w", lineNumber, err)
		}
		if previous.RequestID != "" && bytes.HasPrefix(line, []byte(previous.RequestID)) {
			isExtended, isFirstLineExtended = true, isFirstLineExtended || last.FirstID == ""
		}
		return nil
	})
	if err != nil {
		// The last line may be the start of a longer ID.
		return cmp.Or(firstFailure, err)
	}
	if detector.hasLineEnd {
		last = unterminatedID{}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	isSameExport := isFirstLineExtended || requestIDs[previous.FirstID] || requestIDs[previous.PrecedingID]
	if isSameExport && isExtended && !requestIDs[previous.RequestID] {
		f.revokeUnterminatedID()
	}
	if last.RequestID == previous.RequestID {
		last.Entry = f.state.UnterminatedID.Entry
	}
	f.state.UnterminatedID = last
	f.files.expectedIDs = mergeRecords(f.files.expectedIDs, requestIDs, firstFailure == nil)
	return firstFailure
}

// revokeUnterminatedID requires the mutex.
func (f *keyFollower) revokeUnterminatedID() {
	delete(f.files.expectedIDs, f.state.UnterminatedID.RequestID)
	if entry := f.state.UnterminatedID.Entry; entry != nil {
		f.state.Uncompared = slices.DeleteFunc(f.state.Uncompared, func(other *KeyEntry) bool { return other.RequestID == entry.RequestID })
		f.reportKnownAsUnknown([]*KeyEntry{entry})
	}
}
