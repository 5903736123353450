package payout

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"github.com/purlane/custody/receipt"
)

// receiptFileMode is private because receipts hold messages and salts.
const receiptFileMode = 0o600

// receiptFile replaces the output file with one that has a receipt for every row
// for which the old file or this run has one. So no run loses a receipt.
type receiptFile struct {
	path    string
	pending *renameio.PendingFile
	writer  *bufio.Writer
	rows    *spool

	old       *os.File // nil if path does not exist
	oldOrigin string
	oldLines  map[int64]lineRange // by the offset of the request ID's first row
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
	f := &receiptFile{path: path, rows: rows, oldLines: map[int64]lineRange{}}
	if f.pending, err = renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)),
		renameio.WithPermissions(receiptFileMode), renameio.WithExistingPermissions()); err != nil {
		return nil, fmt.Errorf("create output file: %w", err)
	}
	f.writer = bufio.NewWriterSize(f.pending, 1<<20)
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
		if errors.Is(err, io.EOF) {
			return nil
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
		return fmt.Errorf("is a receipt for request_id %q, which is not in the payout file; choose another output file", old.RequestID)
	case !row.hasContent(old.KeyID, old.Message):
		return fmt.Errorf("is a receipt for request_id %q, which conflicts with the content of line %d of the payout file", old.RequestID, row.line)
	case f.oldOrigin != "" && f.oldOrigin != getOrigin(&old):
		return errors.New("is a receipt of another log than the lines before it")
	}
	f.oldOrigin = getOrigin(&old)
	f.oldLines[row.offset] = lineRange{offset, int64(len(line))}
	return nil
}

func getOrigin(r *receipt.Receipt) string {
	origin, _, _ := bytes.Cut(r.Proof.Checkpoint, []byte("\n"))
	return string(origin)
}

// writeReceipt appends a new receipt, which supersedes the row's old one.
func (f *receiptFile) writeReceipt(r *receipt.Receipt) error {
	if f.oldOrigin != "" && f.oldOrigin != getOrigin(r) {
		return fmt.Errorf("refusing to replace %s: it holds receipts of the log %q, but the gateway serves %q", f.path, f.oldOrigin, getOrigin(r))
	}
	_, err := f.writer.Write(append(r.AppendJSON(f.writer.AvailableBuffer()), '\n'))
	return err
}

// keepOldReceipt appends the old file's receipt for requestID, if it has one.
func (f *receiptFile) keepOldReceipt(requestID string) error {
	if len(f.oldLines) == 0 {
		return nil
	}
	row, err := f.rows.findRow(requestID)
	if err != nil {
		return err
	}
	old, found := f.oldLines[row.offset]
	if !found {
		return nil
	}
	line := make([]byte, old.length, old.length+1)
	if _, err := f.old.ReadAt(line, old.offset); err != nil {
		return err
	}
	_, err = f.writer.Write(append(line, '\n'))
	return err
}

// commitFile makes the new file durable and renames it to the output path.
func (f *receiptFile) commitFile() error {
	if err := f.writer.Flush(); err != nil {
		return err
	}
	if err := f.pending.CloseAtomicallyReplace(); err != nil {
		return err
	}
	directory, err := os.Open(filepath.Dir(f.path))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// closeFiles discards the new file unless it was committed.
func (f *receiptFile) closeFiles() {
	_ = f.pending.Cleanup()
	if f.old != nil {
		_ = f.old.Close()
	}
}
