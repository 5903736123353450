package payoutfile

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/purlane/custody/internal/platform/process"
)

// File is a validated payout file whose rows can be found by request ID. Its methods
// only read, so they are safe for concurrent use.
type File struct {
	Summary *Summary
	*spool
}

// OpenFile validates the payout file at path. A caller that signs must obey Summary.Objections.
func OpenFile(ctx context.Context, path string, options ReadOptions) (*File, error) {
	input, err := process.OpenInput(ctx, path)
	if err != nil {
		return nil, err
	}
	defer input.Close()
	temporary, err := os.CreateTemp(options.SpoolDirectory, ".custody-rows-*")
	if err != nil {
		return nil, fmt.Errorf("create temporary file: %w", err)
	}
	file := &File{spool: newSpool(temporary)}
	if err = os.Remove(temporary.Name()); err == nil {
		file.Summary, err = validateRows(ctx, input, options, file.spool)
	}
	if err = cmp.Or(err, file.writer.Flush()); err != nil {
		file.Close()
		if options.IsExpected {
			return nil, fmt.Errorf("the expected file %s is invalid, so nothing was compared with it:\n%w", path, err)
		}
		return nil, NewRefusal(path, err)
	}
	return file, nil
}

// NewRefusal returns the error of a run that refuses the file at path for cause.
func NewRefusal(path string, cause error) error {
	return fmt.Errorf("validation of %s failed, and nothing was signed:\n%w", path, cause)
}

// VisitMessageHashes calls visit with the SHA-256 of each row's normalized message. It reads input as OpenFile
// does, but without a temporary file, and input may be empty. If only single rows are invalid, it visits the
// others before it returns their RowErrors. An ID with conflicting rows gets a hash that no message has.
func VisitMessageHashes(ctx context.Context, input io.Reader, options ReadOptions, visit func(requestID string, messageHash [sha256.Size]byte, isRefusable bool, terms string)) error {
	options.hashesMessages = true
	rows := newSpool(&memoryStorage{})
	summary, validationErr := validateRows(ctx, input, options, rows)
	if summary == nil {
		return validationErr
	}
	for row, err := range rows.ReadRows() {
		selectedOffset, isResolved := rows.selectedOffsets[row.RequestID]
		switch firstLine, hasConflict := summary.conflictLines[row.RequestID]; {
		case err != nil:
			return err
		case !hasConflict && (!isResolved || row.Offset == selectedOffset):
			visit(row.RequestID, [sha256.Size]byte(row.Message), summary.refusableIDs[row.RequestID], options.getRowTerms(&row))
		case row.Line == firstLine:
			visit(row.RequestID, sha256.Sum256(nil), false, "")
		}
	}
	return validationErr
}

// FindRow returns the first row with exactly the request ID, or nil. It skips the rows that ReadOptions.IsRefusedByLog has excluded.
func (f *File) FindRow(requestID string) (*Row, error) {
	if offset, isResolved := f.selectedOffsets[requestID]; isResolved && offset == noOffset {
		return nil, nil
	} else if isResolved {
		row, _, err := readRow(io.NewSectionReader(f.file, offset, f.size-offset), offset)
		return &row, err
	}
	row, _, err := f.findSlot(requestID)
	if err != nil || row == nil || row.RequestID != requestID {
		return nil, err
	}
	return row, nil
}

// CheckSingleReading returns an error if an earlier release may have signed the row with
// requestID under another ID, about which a cancellation of requestID proves nothing.
func (f *File) CheckSingleReading(requestID string) error {
	if !slices.Contains(f.Summary.layout.paddedRequestIDs, requestID) {
		return nil
	}
	return fmt.Errorf("request_id %q has an invisible character before its opening quote, so an earlier release may have signed the row as %q; "+
		"cancel that ID with --key, and only after exit code 0 remove the character and repeat this command", requestID, `"`+requestID+`"`)
}
