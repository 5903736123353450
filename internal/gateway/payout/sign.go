package payout

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"golang.org/x/time/rate"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/receipt"
)

// DefaultRetryTimeout outlasts the restart of a gateway or of a few parties.
const DefaultRetryTimeout = 30 * time.Second

const (
	maxBatchRows  = 1000
	maxBatchBytes = 1 << 20
	// maxPendingBatches lets a file of 15,000 rows finish in one round trip.
	maxPendingBatches = 16
	progressInterval  = time.Second
)

// Signer is a *gatewayclient.Client or a *client.Client.
type Signer interface {
	// SignBatch returns one result for each request, or an error.
	SignBatch(ctx context.Context, requests []client.Request) ([]client.Result, error)
}

// Options configures SignFile. Only the first three fields are required.
type Options struct {
	InputPath, OutputPath string
	Signer                Signer
	// Verifier checks each receipt before it is written.
	Verifier *receipt.Verifier
	// Progress receives about one line a second.
	Progress         io.Writer
	DecimalSeparator DecimalSeparator
	// RetryTimeout bounds how long one batch is retried.
	RetryTimeout time.Duration
}

// IncompleteError means that some rows got no receipt. Signing the same file
// again is safe.
type IncompleteError struct {
	SignedCount int
	// Refusals lists the rows that the service refused.
	Refusals RowErrors
	// UnknownCount counts the rows that may or may not be logged, and Cause says why.
	UnknownCount int
	Cause        error
}

func (e *IncompleteError) Error() string {
	text := fmt.Sprintf("not every row has a receipt: %d signed, %d refused, %d without an answer", e.SignedCount, e.Refusals.Count, e.UnknownCount)
	if e.UnknownCount > 0 {
		text += "\nrows without an answer may be signed: run the same command again, and do not give them new IDs"
	}
	return errors.Join(errors.New(text), e.Refusals.getError(), e.Cause).Error()
}

// Unwrap returns Cause.
func (e *IncompleteError) Unwrap() error { return e.Cause }

// SignFile validates the whole input file, gets each row signed, and writes the
// receipts in input order. If it returns an *IncompleteError, the output file
// holds the receipts of this run and of earlier runs.
func SignFile(ctx context.Context, options Options) (*Summary, error) {
	options.RetryTimeout = cmp.Or(options.RetryTimeout, DefaultRetryTimeout)
	options.Progress = cmp.Or(options.Progress, io.Discard)
	outputPath, err := resolveOutputPath(options.OutputPath, options.InputPath)
	if err != nil {
		return nil, err
	}
	rows, err := newSpool(filepath.Dir(outputPath))
	if err != nil {
		return nil, err
	}
	defer rows.file.Close()
	summary, err := validateFile(ctx, options.InputPath, options.DecimalSeparator, rows)
	if err != nil {
		return nil, err
	}
	fmt.Fprintf(options.Progress, "Validated %d rows\n", summary.RowCount)
	output, err := openReceiptFile(outputPath, rows)
	if err != nil {
		return nil, err
	}
	defer output.closeFiles()

	run := &signingRun{options: &options, output: output, rowCount: summary.RowCount, progress: rate.Sometimes{Interval: progressInterval}}
	if err = run.signRows(ctx, rows); err == nil && run.result.SignedCount > 0 {
		err = output.commitFile()
	}
	switch {
	case err != nil:
		return nil, fmt.Errorf("receipts were not saved, although rows may be signed; signing the file again recovers them: %w", err)
	case run.result.SignedCount < summary.RowCount:
		return nil, &run.result
	}
	return summary, nil
}

// signingRun keeps several batches in flight and writes them in order.
type signingRun struct {
	options  *Options
	output   *receiptFile
	rowCount int
	progress rate.Sometimes
	result   IncompleteError
}

// signRows visits every row even after signing has stopped, to keep old receipts.
// An error means that the output is unusable.
func (r *signingRun) signRows(ctx context.Context, rows *spool) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	var pending []*batch
	next, nextBytes := new(batch), 0
	for row, err := range rows.readRows() {
		if err != nil {
			return err
		}
		next.rows, nextBytes = append(next.rows, row), nextBytes+len(row.Message)
		if len(next.rows) < maxBatchRows && nextBytes < maxBatchBytes {
			continue
		}
		pending = append(pending, r.startBatch(ctx, stop, next))
		next, nextBytes = new(batch), 0
		if len(pending) == maxPendingBatches {
			if err := r.writeBatch(pending[0]); err != nil {
				return err
			}
			pending[0], pending = nil, pending[1:]
		}
	}
	if len(next.rows) > 0 {
		pending = append(pending, r.startBatch(ctx, stop, next))
	}
	for _, b := range pending {
		if err := r.writeBatch(b); err != nil {
			return err
		}
	}
	r.result.Cause = context.Cause(ctx)
	return nil
}

func (r *signingRun) startBatch(ctx context.Context, stop context.CancelCauseFunc, b *batch) *batch {
	b.results, b.done = make([]client.Result, len(b.rows)), make(chan struct{})
	go func() {
		defer close(b.done)
		if err := b.signRows(ctx, r.options); err != nil {
			stop(err)
		}
	}()
	return b
}

func (r *signingRun) writeBatch(b *batch) error {
	<-b.done
	for position, result := range b.results {
		if err := r.writeResult(&b.rows[position], result); err != nil {
			return err
		}
	}
	r.progress.Do(func() {
		fmt.Fprintf(r.options.Progress, "Signed %d of %d rows (%d%%)\n", r.result.SignedCount, r.rowCount, 100*r.result.SignedCount/r.rowCount)
	})
	return nil
}

func (r *signingRun) writeResult(row *spooledRow, result client.Result) error {
	switch {
	case result.Receipt != nil:
		r.result.SignedCount++
		return r.output.writeReceipt(result.Receipt)
	case result.Err != nil:
		r.result.Refusals.addError(&RowError{Line: row.line, Cause: fmt.Errorf("request_id %q with key_id %q: %w", row.RequestID, row.KeyID, result.Err)})
	default:
		r.result.UnknownCount++
	}
	return r.output.keepOldReceipt(row.RequestID)
}
