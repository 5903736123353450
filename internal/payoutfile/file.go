package payoutfile

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"slices"

	"github.com/purlane/custody/client"
)

// File is a validated payout file whose rows can be found by request ID. It is not
// safe for concurrent use.
type File struct {
	Summary *Summary
	rows    *spool
}

// OpenFile validates the payout file at path. Unlike PrintMessages, it accepts what an
// earlier run or release may have signed, such as a row that is past its pay_by date.
func OpenFile(ctx context.Context, path string, options ReadOptions) (*File, error) {
	rows, err := newSpool("")
	if err != nil {
		return nil, err
	}
	file := &File{rows: rows}
	if file.Summary, err = validateFile(ctx, path, options, rows); err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}

// VisitMessageHashes calls visit with the SHA-256 of each row's normalized message. It reads input as OpenFile
// does, but without a temporary file, and input may be empty. If only single rows are invalid, it visits the
// others before it returns their RowErrors. An ID with conflicting rows gets a hash that no message has.
func VisitMessageHashes(ctx context.Context, input io.Reader, options ReadOptions, visit func(requestID string, messageHash [sha256.Size]byte)) error {
	options.allowsEmptyFile, options.hashesMessages = true, true
	rows := newSpoolWithStorage(&memoryStorage{})
	summary, validationErr := validateRows(ctx, input, options, rows)
	if summary == nil {
		return validationErr
	}
	slices.Sort(summary.conflictingLines)
	for row, err := range rows.readRows() {
		if err != nil {
			return err
		}
		if _, hasConflict := slices.BinarySearch(summary.conflictingLines, row.line); hasConflict {
			visit(row.RequestID, sha256.Sum256(nil))
		} else if _, isInvalid := slices.BinarySearch(summary.invalidLines, row.line); !isInvalid {
			visit(row.RequestID, [sha256.Size]byte(row.Message))
		}
	}
	return validationErr
}

// Close releases the temporary file that holds the rows.
func (f *File) Close() { _ = f.rows.file.Close() }

// FindRequest returns the request with the ID, or nil.
func (f *File) FindRequest(requestID string) (*client.Request, error) {
	row, err := f.rows.findRow(requestID)
	if err != nil || row == nil {
		return nil, err
	}
	return &row.Request, nil
}

// CheckSingleReading returns an error if an earlier release may have signed the row with
// requestID under another ID, about which a cancellation of requestID proves nothing.
func (f *File) CheckSingleReading(requestID string) error {
	if !slices.Contains(f.Summary.paddedRequestIDs, requestID) {
		return nil
	}
	return fmt.Errorf("request_id %q has an invisible character before its opening quote, so an earlier release may have signed the row as %q; "+
		"cancel that ID with --key, and only after exit code 0 remove the character and repeat this command", requestID, `"`+requestID+`"`)
}

// VisitRequests calls visit with each row in input order, repeated rows included.
func (f *File) VisitRequests(visit func(client.Request) error) error {
	for row, err := range f.rows.readRows() {
		if err == nil {
			err = visit(row.Request)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
