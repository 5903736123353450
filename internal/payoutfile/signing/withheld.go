package signing

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/payoutfile"
	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/receipt"
)

// WithheldDirectoryName is the directory beside an output file that has one file for each withheld
// receipt. It applies to every output in its parent, so a run with another output name restores none.
const WithheldDirectoryName = "withheld-receipts"

func getWithheldDirectory(outputPath string) string {
	return filepath.Join(filepath.Dir(outputPath), WithheldDirectoryName)
}

// getWithheldPath starts the file's name with the format's version.
func getWithheldPath(outputPath, requestID string) string {
	return filepath.Join(getWithheldDirectory(outputPath), fmt.Sprintf("v1-%x.jsonl", sha256.Sum256([]byte(requestID))))
}

// loadWithheldReceipts returns the receipts by request ID. It fails on a file that it cannot
// interpret, since that may withhold any row.
func loadWithheldReceipts(outputPath string) (map[string]*receipt.Receipt, error) {
	directory := getWithheldDirectory(outputPath)
	// ReadDir gives the same error for a link whose target is absent, as on a volume that is not mounted.
	if _, err := os.Lstat(directory); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	files, err := os.ReadDir(directory)
	if err != nil {
		return nil, fmt.Errorf("it is unknown which receipts are withheld: %w", err)
	}
	receipts := map[string]*receipt.Receipt{}
	for _, file := range files {
		if strings.HasPrefix(file.Name(), ".") {
			continue // A file manager's file, or a temporary one.
		}
		path, withheld := filepath.Join(directory, file.Name()), new(receipt.Receipt)
		line, err := os.ReadFile(path)
		if err == nil {
			err = withheld.UnmarshalJSON(line)
		}
		if err == nil && path != getWithheldPath(outputPath, withheld.RequestID) {
			err = fmt.Errorf("this version withholds request_id %q under the name %s", withheld.RequestID, filepath.Base(getWithheldPath(outputPath, withheld.RequestID)))
		}
		if err != nil {
			return nil, fmt.Errorf("%s is no file of `custody withhold`, so it is unknown which receipts are withheld: %w", path, err)
		}
		receipts[withheld.RequestID] = withheld
	}
	return receipts, nil
}

// checkWithheldLogs applies checkReceiptLog to each of withheld whose request ID has a row. Any other output of
// the directory, which may be of a test cluster, can have withheld it.
func (f *receiptFile) checkWithheldLogs(ctx context.Context, options *Options, withheld map[string]*receipt.Receipt) error {
	lookups, ctx := errgroup.WithContext(ctx)
	lookups.SetLimit(maxBatchLookups)
	for requestID, saved := range withheld {
		lookups.Go(func() error {
			row, err := f.rows.FindRow(requestID)
			if err != nil || row == nil {
				return err
			}
			if err := retryCall(ctx, options.RetryTimeout, func() error { return f.checkReceiptLog(ctx, options, saved) }); err != nil {
				return fmt.Errorf("check %s, which withholds request_id %q in every output of that directory: %w", getWithheldPath(f.pending.path, requestID), requestID, err)
			}
			return nil
		})
	}
	return lookups.Wait()
}

// WithholdReceipt moves the receipt of requestID from the file at outputPath to the file that it
// returns. Repeating it changes nothing, or completes an interrupted call.
func WithholdReceipt(outputPath, requestID string, warnings io.Writer) (withheldPath string, err error) {
	err = rewriteOutput(outputPath, requestID, warnings, func(output *pendingOutput, removedLine []byte, _ string) error {
		withheldPath = getWithheldPath(output.path, requestID)
		if _, err := os.Stat(withheldPath); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if removedLine == nil {
			return fmt.Errorf("%s has no receipt for request_id %q; check the ID and, if its line was deleted or is yet to be fetched, run `custody sign` again first", outputPath, requestID)
		}
		return saveWithheldReceipt(withheldPath, removedLine)
	})
	return withheldPath, err
}

// saveWithheldReceipt leaves path absent or complete after a crash.
func saveWithheldReceipt(path string, line []byte) error {
	if err := durable.CreateDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	file, err := durable.NewPendingFile(path, receiptFileMode)
	if err != nil {
		return err
	}
	defer file.Discard()
	if _, err := file.Write(line); err != nil {
		return err
	}
	return file.Commit()
}

// ReleaseReceipt reverses WithholdReceipt. The receipt becomes the last line of the output.
func ReleaseReceipt(outputPath, requestID string, warnings io.Writer) error {
	var withheldPath string
	if err := rewriteOutput(outputPath, requestID, warnings, func(output *pendingOutput, _ []byte, origin string) error {
		withheldPath = getWithheldPath(output.path, requestID)
		line, err := os.ReadFile(withheldPath)
		if errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("request_id %q is not withheld in %s", requestID, filepath.Dir(withheldPath))
		} else if err != nil {
			return err
		}
		var released receipt.Receipt
		if err := released.UnmarshalJSON(line); err != nil {
			return fmt.Errorf("%s is no receipt: %w", withheldPath, err)
		}
		if origin != "" && getOrigin(&released) != origin {
			return fmt.Errorf("%s is a receipt of %q, which is another log than %q of %s", withheldPath, getOrigin(&released), origin, outputPath)
		}
		_, err = output.Write(line)
		return err
	}); err != nil {
		return err
	}
	return cmp.Or(os.Remove(withheldPath), durable.SyncDirectory(filepath.Dir(withheldPath)))
}

// rewriteOutput copies the output without the lines of requestID, calls prepare with the
// first of those or with nil, and then replaces the output. origin is the log of the first receipt, or is empty.
func rewriteOutput(outputPath, requestID string, warnings io.Writer, prepare func(output *pendingOutput, removedLine []byte, origin string) error) error {
	pending, err := createPendingOutput(outputPath, "")
	if err != nil {
		return err
	}
	defer pending.discardFile()
	old, err := os.Open(pending.path)
	if err != nil {
		return err
	}
	defer old.Close()
	oldInfo, err := old.Stat()
	if err != nil {
		return err
	}
	removedLine, origin, err := copyOtherReceipts(pending, old, requestID)
	if err != nil {
		return fmt.Errorf("%s: %w", outputPath, err)
	}
	if err := prepare(pending, removedLine, origin); err != nil {
		return err
	}
	output := receiptFile{pending: pending, old: old, oldInfo: oldInfo, isChanged: true}
	return output.commitLines(warnings)
}

func copyOtherReceipts(output io.Writer, input io.Reader, requestID string) (removedLine []byte, origin string, err error) {
	reader, writer := bufio.NewReaderSize(input, payoutfile.MaxRowSize), bufio.NewWriterSize(output, oldChunkSize)
	for number := 1; ; number++ {
		line, err := payoutfile.ReadLine(reader, number)
		if errors.Is(err, io.EOF) {
			return removedLine, origin, writer.Flush()
		} else if err != nil {
			return nil, "", err
		}
		if line = bytes.TrimRight(line, " \r\n"); len(line) == 0 {
			continue
		}
		var parsed receipt.Receipt
		if err := parsed.UnmarshalJSON(line); err != nil {
			return nil, "", fmt.Errorf("line %d is not a receipt: %w", number, err)
		}
		if origin == "" {
			origin = getOrigin(&parsed)
		}
		if parsed.RequestID != requestID {
			_, _ = writer.Write(line) // Flush returns the error.
			_ = writer.WriteByte('\n')
		} else if removedLine == nil {
			removedLine = append(bytes.Clone(line), '\n')
		}
	}
}

// omitIfWithheld answers a row whose receipt is withheld, and drops its line of the old output.
func (r *signingRun) omitIfWithheld(row *batchRow) {
	switch withheld := r.withheld[row.RequestID]; {
	case withheld == nil:
	case mayBeReceiptOf(&row.Row, withheld):
		row.isWithheld, row.oldLine = true, lineRange{}
	default:
		row.refusal = client.Errorf(client.CodeRequestIDConflict, "request_id has a withheld receipt of another payout, so the row was not sent")
	}
}
