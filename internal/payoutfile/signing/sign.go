// Package signing gets the rows of a payout file signed, and keeps their receipts in one file.
//
// SignFile validates the whole file before it sends anything. It then sends the rows in batches,
// and repeats a call whose error is retryable, which is safe because a request ID signs at most one
// message. The receipts go to a locked temporary file, which then replaces the output. That file
// also gets the receipts of earlier runs, so a run can be repeated after any failure, and none
// loses a receipt. It omits only the receipts that WithholdReceipt has moved out of it.
package signing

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
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/payoutfile"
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
	// drainTimeout is how long the calls in flight may still take once a run stops.
	drainTimeout = 2 * time.Second
)

// Signer is a *gatewayclient.Client or a *client.Client.
type Signer interface {
	// SignBatch returns one result for each request, or an error.
	SignBatch(ctx context.Context, requests []client.Request) ([]client.Result, error)
	GetReceipt(ctx context.Context, requestID string) (*receipt.Receipt, error)
	// CancelRequest is called only with a logged ID, for which it compares the message and logs nothing.
	CancelRequest(ctx context.Context, request client.Request) (client.CancelResult, error)
}

// Options configures SignFile. Only the first three fields are required.
type Options struct {
	InputPath, OutputPath string
	Signer                Signer
	// Approvals has at most client.MaxApprovals elements. A private file then needs a Signer that is a Preparer.
	Approvals []*client.Approval
	// Verifier checks each receipt before it is written.
	Verifier *receipt.Verifier
	// Progress receives about one line a second.
	Progress io.Writer
	payoutfile.ReadOptions
	// RetryTimeout bounds how long one batch is retried.
	RetryTimeout time.Duration
	// FetchVoids is called after the receipts are saved, and its error fails the run. Without
	// it, no void is reported.
	FetchVoids func(context.Context) (governance.Voids, error)
	// FetchGatewayPolicy identifies the log of Signer if a lookup cannot.
	FetchGatewayPolicy func(context.Context) (*receipt.Policy, error)
}

// Result describes a run in which every row got a receipt or is withheld.
type Result struct {
	*payoutfile.Summary
	Outcome Outcome
}

// SignFile validates the whole input file, gets each row signed, and writes the
// receipts in input order. If it returns an *IncompleteError, the output file
// holds the receipts of this run and of earlier runs.
//
// A file with objections logs nothing new. Its rows that are already logged still get their receipts.
func SignFile(ctx context.Context, options Options) (*Result, error) {
	options.RetryTimeout = cmp.Or(options.RetryTimeout, DefaultRetryTimeout)
	options.Progress = cmp.Or(options.Progress, io.Discard)
	pending, err := createPendingOutput(options.OutputPath, options.InputPath)
	if err != nil {
		return nil, err
	}
	defer pending.discardFile()
	options.IsSigning, options.SpoolDirectory = true, filepath.Dir(pending.path)
	rows, err := payoutfile.OpenFile(ctx, options.InputPath, options.ReadOptions)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	summary := rows.Summary
	var refusal error
	if summary.Objections == nil {
		fmt.Fprintf(options.Progress, "Validated %d rows\n%s", summary.RowCount, summary.DescribeDisclosure())
	} else {
		fmt.Fprintf(options.Progress, "A check objects to the file, so no row will be logged. Looking up %d rows for the receipts of earlier runs; --dry-run lists the objections at once\n", summary.RowCount)
		refusal = payoutfile.NewRefusal(options.InputPath, summary.Objections)
	}
	withheld, err := loadWithheldReceipts(pending.path)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("this run sent no row: %w", err), refusal)
	}
	output, err := openReceiptFile(pending, rows, options.Verifier)
	if err != nil {
		return nil, errors.Join(err, refusal)
	}
	defer output.closeOldFile()
	if err := retryCall(ctx, options.RetryTimeout, func() error { return output.checkLog(ctx, &options) }); err != nil {
		return nil, errors.Join(fmt.Errorf("this run sent no row, and %s is unchanged: %w", pending.path, err), refusal)
	}
	if err := output.checkWithheldLogs(ctx, &options, withheld); err != nil {
		return nil, errors.Join(fmt.Errorf("this run sent no row: %w", err), refusal)
	}

	run := &signingRun{options: &options, output: output, withheld: withheld, rowCount: summary.RowCount, isLookupOnly: summary.Objections != nil,
		progress: rate.Sometimes{Interval: progressInterval}, submitterIDs: map[string]bool{}}
	err = run.signRows(ctx, rows)
	finishedCount := run.result.countReceipts() + run.result.WithheldCount
	if err == nil && finishedCount > 0 {
		err = output.commitLines(options.Progress)
	}
	if err != nil {
		return nil, fmt.Errorf("receipts were not saved, although rows may be signed; signing the file again recovers them: %w", err)
	}
	if finishedCount < summary.RowCount {
		err = &run.result
		if run.isLookupOnly {
			err = errors.Join(run.describeLookups(), refusal)
		}
	}
	if err := errors.Join(err, run.getReplacedError(), run.checkVoids(ctx)); err != nil {
		return nil, err
	}
	return &Result{summary, run.result.Outcome}, nil
}

// signingRun keeps several batches in flight and writes them in order.
type signingRun struct {
	options  *Options
	output   *receiptFile
	withheld map[string]*receipt.Receipt
	rowCount int
	// isLookupOnly means that a row is sent only if its ID is logged.
	isLookupOnly bool
	// isApprovalRequest means that the run only checks the rows, so no answer to a row shows that its ID is taken.
	isApprovalRequest bool
	progress          rate.Sometimes
	result            IncompleteError
	// submitterIDs holds the submitter of each receipt so far.
	submitterIDs map[string]bool
	// withoutReplaced lists the signed replacements whose receipts lack the field replaced.
	withoutReplaced payoutfile.RowErrors
}

// describeLookups returns nil if every row of a file with objections is known not to be logged.
func (r *signingRun) describeLookups() (err error) {
	if count := r.result.countReceipts(); count > 0 {
		err = fmt.Errorf("%s has the receipts of the %d rows that were signed earlier", r.options.OutputPath, count)
	}
	if r.result.Cause != nil {
		err = errors.Join(err, fmt.Errorf("it is unknown whether rows were signed earlier, other than those with a receipt: %w", r.result.Cause))
	}
	return errors.Join(err, r.result.Refusals.GetError())
}

// signRows visits every row even after signing has stopped, to keep old receipts.
// An error means that the output is unusable.
func (r *signingRun) signRows(ctx context.Context, rows *payoutfile.File) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	callCtx, cancelCalls := context.WithCancel(context.WithoutCancel(ctx))
	defer cancelCalls()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(drainTimeout, cancelCalls) })()
	var pending []*batch
	startBatch := func(b *batch) {
		b.done, pending = make(chan struct{}), append(pending, b)
		go func() {
			defer close(b.done)
			if err := r.signBatch(ctx, callCtx, b); err != nil {
				stop(err)
			}
			b.lines, b.encodeErr = r.output.encodeRows(b.rows)
		}()
	}
	next, nextBytes := new(batch), 0
	for row, err := range rows.ReadRows() {
		if err != nil {
			return err
		}
		oldLine, err := r.output.findOldLine(&row)
		if err != nil {
			return err
		}
		added := &batchRow{Row: row, oldLine: oldLine}
		r.omitIfWithheld(added)
		next.rows, nextBytes = append(next.rows, added), nextBytes+len(row.Message)
		if len(next.rows) < maxBatchRows && nextBytes < maxBatchBytes {
			continue
		}
		startBatch(next)
		next, nextBytes = new(batch), 0
		if len(pending) == maxPendingBatches {
			if err := r.writeBatch(pending[0]); err != nil {
				return err
			}
			pending[0], pending = nil, pending[1:]
		}
	}
	if len(next.rows) > 0 {
		startBatch(next)
	}
	for _, b := range pending {
		if err := r.writeBatch(b); err != nil {
			return err
		}
	}
	r.result.Cause = context.Cause(ctx)
	return nil
}

func (r *signingRun) writeBatch(b *batch) error {
	<-b.done
	if b.encodeErr != nil {
		return b.encodeErr
	}
	if err := r.output.appendLines(b.lines); err != nil {
		return err
	}
	for _, row := range b.rows {
		r.result.countRow(row)
		if row.isWithheld {
			fmt.Fprintf(r.options.Progress, "The receipt of line %d, request_id %q, is withheld\n", row.Line, row.RequestID)
		}
		if row.receipt != nil {
			if err := r.recordSubmitter(row.receipt); err != nil {
				return err
			}
			if row.replacedErr != nil {
				r.withoutReplaced.AddError(&payoutfile.RowError{Line: row.Line, Cause: row.replacedErr})
			}
		}
		if row.refusal != nil {
			r.result.Refusals.AddError(row.describeRefusal())
			r.result.countRefusal(row)
		}
	}
	r.progress.Do(func() {
		label, count := "Receipts", r.result.countReceipts()
		if r.isLookupOnly {
			label, count = "Lookups", count+r.result.RefusedCount+r.result.UnsentCount
		}
		fmt.Fprintf(r.options.Progress, "%s so far: %d of %d (%d%%)\n", label, count, r.rowCount, 100*count/r.rowCount)
	})
	return nil
}
