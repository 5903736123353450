package payoutfile

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/receipt"
)

// receiptFileMode is private because receipts hold messages and salts.
const receiptFileMode = 0o600

// maxOrphans bounds the memory for explaining an output file of other payouts.
const maxOrphans = 100_000

// receiptFile replaces the output file with one that has a receipt for every row
// for which the old file or this run has one. So no run loses a receipt.
type receiptFile struct {
	path    string
	pending *durable.PendingFile
	rows    *spool

	old      *os.File // nil if path does not exist
	firstOld *receipt.Receipt
	oldLines map[int64]lineRange // by the offset of the request ID's first row
	// orphans holds the old receipts whose request ID no row has. It maps each
	// one's payee to that ID.
	orphans map[payee]string
}

// payee is what a payout keeps when its row is given another request ID.
type payee struct {
	beneficiary string
	amount      receipt.Amount
}

func parsePayee(message []byte) payee {
	parsed, _ := receipt.ParsePayout(message) // The zero value matches no row.
	return payee{parsed.Beneficiary, parsed.Amount}
}

type lineRange struct{ offset, length int64 }

// resolveOutputPath follows symbolic links, and refuses a path that must not be
// replaced whatever it contains.
func resolveOutputPath(outputPath, inputPath string) (string, error) {
	output, err := os.Stat(outputPath)
	if errors.Is(err, fs.ErrNotExist) {
		_, err = os.Stat(filepath.Dir(outputPath))
		return outputPath, err
	} else if err != nil {
		return "", err
	}
	if input, err := os.Stat(inputPath); err == nil && os.SameFile(input, output) {
		return "", fmt.Errorf("output file %s is the input file", outputPath)
	}
	if !output.Mode().IsRegular() {
		return "", fmt.Errorf("output file %s is not a regular file", outputPath)
	}
	return filepath.EvalSymlinks(outputPath)
}

// openReceiptFile fails if path holds anything but receipts of rows.
func openReceiptFile(path string, rows *spool) (_ *receiptFile, err error) {
	f := &receiptFile{path: path, rows: rows, oldLines: map[int64]lineRange{}, orphans: map[payee]string{}}
	mode := fs.FileMode(receiptFileMode)
	if existing, err := os.Stat(path); err == nil {
		mode = existing.Mode().Perm()
	}
	if f.pending, err = durable.NewPendingFile(path, mode); err != nil {
		return nil, fmt.Errorf("create output file: %w", err)
	}
	_ = f.pending.Chmod(mode) // It undoes the umask, and fails on FAT media, which have no permissions.
	if f.old, err = os.Open(path); err == nil {
		err = f.indexOldReceipts()
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		f.closeFiles()
		return nil, fmt.Errorf("refusing to replace %s, and nothing was signed: %w", path, err)
	}
	return f, nil
}

func (f *receiptFile) indexOldReceipts() error {
	text := bufio.NewReaderSize(f.old, maxRowSize)
	for number, offset := 1, int64(0); ; number++ {
		line, err := readLine(text, number)
		if errors.Is(err, io.EOF) || len(f.orphans) == maxOrphans {
			return f.checkOrphans()
		} else if err != nil {
			return err
		}
		if content := bytes.TrimRight(line, " \r\n"); len(content) > 0 {
			if err := f.indexOldReceipt(content, offset); err != nil {
				return fmt.Errorf("its line %d %w", number, err)
			}
		}
		offset += int64(len(line))
	}
}

func (f *receiptFile) indexOldReceipt(line []byte, offset int64) error {
	var old receipt.Receipt
	if err := old.UnmarshalJSON(line); err != nil {
		return fmt.Errorf("is not a receipt: %w", err)
	}
	row, err := f.rows.findRow(old.RequestID)
	switch {
	case err != nil:
		return fmt.Errorf("was not checked: %w", err)
	case row == nil:
		f.orphans[parsePayee(old.Message)] = old.RequestID
		return nil
	case !row.hasContent(old.KeyID, old.Message):
		return fmt.Errorf("is a receipt for request_id %q, which conflicts with the content of line %d of the payout file; that payout is signed, so restore the row", old.RequestID, row.line)
	case f.firstOld != nil && getOrigin(f.firstOld) != getOrigin(&old):
		return errors.New("is a receipt of another log than the lines before it")
	}
	f.firstOld = cmp.Or(f.firstOld, &old)
	f.oldLines[row.offset] = lineRange{offset, int64(len(line))}
	return nil
}

func getOrigin(r *receipt.Receipt) string {
	origin, _, _ := bytes.Cut(r.Proof.Checkpoint, []byte("\n"))
	return string(origin)
}

// checkOrphans returns an error if an old receipt has no row.
func (f *receiptFile) checkOrphans() error {
	if len(f.orphans) == 0 {
		return nil
	}
	for row, err := range f.rows.readRows() {
		if err != nil {
			return err
		}
		if signedID, found := f.orphans[parsePayee(row.Message)]; found {
			return fmt.Errorf("it has a receipt for request_id %q, which is not in the payout file, and line %d pays the same amount to the same beneficiary as %q; "+
				"if that is one payout, signing it under a changed ID pays it twice, so restore the original IDs", signedID, row.line, row.RequestID)
		}
	}
	return fmt.Errorf("it has a receipt for request_id %q, which is not in the payout file; a receipt file belongs to one payout file, "+
		"and a signed row must stay in that file with its request_id, since a changed ID pays it twice", slices.Min(slices.Collect(maps.Values(f.orphans))))
}

// checkLog returns an error unless the old receipts are of the log that the
// gateway serves. Otherwise the receipts of a test cluster would pass for signed rows.
func (f *receiptFile) checkLog(ctx context.Context, options *Options) error {
	if f.firstOld == nil {
		return nil
	}
	current, err := options.Signer.GetReceipt(ctx, f.firstOld.RequestID)
	switch problem := client.AsError(err); {
	case err == nil && getOrigin(current) == getOrigin(f.firstOld):
		return nil
	case err != nil && (problem.Code == client.CodeForbidden || problem.Code == client.CodeArchived):
		if options.Verifier != nil {
			return nil // The policy identifies the log.
		}
		return fmt.Errorf("set --policy to verify its receipts, since the lookup of request_id %q is %w", f.firstOld.RequestID, err)
	case err != nil && problem.Code != client.CodeNotFound && problem.Code != client.CodeCancelled:
		return fmt.Errorf("look up request_id %q of its first receipt: %w", f.firstOld.RequestID, err)
	}
	return fmt.Errorf("it holds receipts of the log %q, but the gateway serves another log; check --gateway", getOrigin(f.firstOld))
}

// findOldLine returns the zero value if the old file has no receipt for row.
func (f *receiptFile) findOldLine(row *spooledRow) (lineRange, error) {
	if old, found := f.oldLines[row.offset]; found || len(f.oldLines) == 0 {
		return old, nil
	}
	first, err := f.rows.findRow(row.RequestID)
	if err != nil {
		return lineRange{}, err
	}
	return f.oldLines[first.offset], nil
}

// readOldLine is safe for concurrent use.
func (f *receiptFile) readOldLine(old lineRange) ([]byte, error) {
	line := make([]byte, old.length)
	_, err := f.old.ReadAt(line, old.offset)
	return line, err
}

// encodeRows returns each row's receipt or else its old line, if it has either.
// It is safe for concurrent use.
func (f *receiptFile) encodeRows(rows []*batchRow) (lines []byte, err error) {
	for i, row := range rows {
		switch {
		case row.receipt != nil && f.firstOld != nil && getOrigin(row.receipt) != getOrigin(f.firstOld):
			return nil, fmt.Errorf("refusing to replace %s: it holds receipts of the log %q, but the gateway serves %q", f.path, getOrigin(f.firstOld), getOrigin(row.receipt))
		case row.receipt != nil:
			lines = append(row.receipt.AppendJSON(lines), '\n')
		case row.oldLine.length > 0:
			line, err := f.readOldLine(row.oldLine)
			if err != nil {
				return nil, err
			}
			lines = append(append(lines, line...), '\n')
		}
		if i == 0 {
			lines = slices.Grow(lines, len(lines)*len(rows)*9/8)
		}
	}
	return lines, nil
}

// closeFiles discards the new file unless it was committed.
func (f *receiptFile) closeFiles() {
	f.pending.Discard()
	if f.old != nil {
		_ = f.old.Close()
	}
}
