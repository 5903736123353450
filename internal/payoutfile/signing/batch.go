package signing

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/gateway/gatewayclient"
	"github.com/purlane/custody/internal/payoutfile"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/receipt"
)

const (
	minRetryDelay = 100 * time.Millisecond
	maxRetryDelay = 2 * time.Second
)

// batchRow is a row with what this run knows about its outcome.
type batchRow struct {
	payoutfile.Row
	// oldLine locates the row's receipt in the old output file, if it has one.
	oldLine lineRange
	receipt *receipt.Receipt
	// isAlreadySigned means that receipt is from the old output file.
	isAlreadySigned bool
	refusal         *client.Error
	// mayBeLogged means that some call for the row had an unknown outcome.
	mayBeLogged bool
	// isChecked means that checkRow has finished. replaced is its result.
	isChecked bool
	replaced  *receipt.Receipt
	// prefetched is a final answer to the lookup of the row's ID, or is empty.
	prefetched client.Result
	// isUnlogged means that the row is not logged, and is not sent because the file has objections.
	isUnlogged bool
	// isWithheld means that the user keeps the row's receipt out of the output.
	isWithheld bool
	// isUncovered means that the run has approvals, and that none has the row.
	isUncovered bool
	// replacedErr says why a replacement that is already logged has no replaced.
	replacedErr error
}

func (r *batchRow) isAnswered() bool {
	return r.receipt != nil || r.refusal != nil || r.isUnlogged || r.isWithheld
}

func (r *batchRow) describeRefusal() *payoutfile.RowError {
	return &payoutfile.RowError{Line: r.Line, Cause: fmt.Errorf("request_id %q with key_id %q: %w", r.RequestID, r.KeyID, r.refusal)}
}

// batch is consecutive rows that go to the signer together.
type batch struct {
	rows []*batchRow
	// lines and encodeErr are the result of receiptFile.encodeRows.
	lines     []byte
	encodeErr error
	// done is closed once the other fields are final.
	done chan struct{}
}

// retryCall repeats call while its error is retryable, for at most timeout, and never before its Retry-After.
func retryCall(ctx context.Context, timeout time.Duration, call func() error) error {
	startedAt, backoff := time.Now(), wait.Backoff{Min: minRetryDelay, Max: maxRetryDelay}
	for ctx.Err() == nil {
		err := call()
		if !isRetryable(err) {
			return err
		}
		elapsed, retryAfter := time.Since(startedAt), gatewayclient.GetRetryAfter(err)
		switch {
		case elapsed > timeout:
			return fmt.Errorf("no answer after retrying for %s: %w", timeout, err)
		case elapsed+retryAfter > timeout:
			return fmt.Errorf("retries stopped after %s, because the Retry-After of %s ends beyond the --retry-timeout of %s: %w", elapsed.Round(time.Second), retryAfter, timeout, err)
		}
		_ = wait.SleepFor(ctx, max(backoff.NextDelay(), retryAfter))
	}
	return context.Cause(ctx)
}

func isRetryable(err error) bool {
	typed, isTyped := errors.AsType[*client.Error](err)
	return isTyped && typed.IsRetryable() && !isCertificateError(err)
}

func isCertificateError(err error) bool {
	_, found := errors.AsType[*tls.CertificateVerificationError](err)
	return found
}

// isOutcomeUnknown reports whether a call that failed with err may have reached a party.
func isOutcomeUnknown(err error) bool {
	networkErr, isNetworkErr := errors.AsType[*net.OpError](err)
	return client.AsError(err).Code == client.CodeUnavailable && !isCertificateError(err) && (!isNetworkErr || networkErr.Op != "dial")
}

// signBatch repeats the call for the rows without an answer until ctx ends. An
// error means that the run must stop.
func (r *signingRun) signBatch(ctx, callCtx context.Context, b *batch) error {
	if err := r.restoreReceipts(b); err != nil {
		return err
	}
	for hasUnsentRows := true; hasUnsentRows; {
		err := retryCall(ctx, r.options.RetryTimeout, func() error {
			rows, lookupErr := r.checkRows(ctx, b.rows)
			if lookupErr != nil && !isRetryable(lookupErr) {
				return lookupErr
			}
			err := cmp.Or(r.sendRows(ctx, callCtx, rows), lookupErr)
			// A busy cluster takes a part of each call. That is progress, so the timeout starts again.
			hasUnsentRows = err != nil && client.AsError(err).Code == client.CodeOverloaded && slices.ContainsFunc(rows, (*batchRow).isAnswered)
			if hasUnsentRows {
				return nil
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// restoreReceipts takes the intact receipts of the old output file. A row whose
// receipt is damaged, or lacks its instruction or the receipt that it replaces, is sent again.
func (r *signingRun) restoreReceipts(b *batch) error {
	rows := slices.DeleteFunc(slices.Clone(b.rows), func(row *batchRow) bool { return row.oldLine.length == 0 })
	receipts := make([]*receipt.Receipt, len(rows))
	for i, row := range rows {
		line, err := r.output.readOldLine(row.oldLine)
		if err != nil {
			return err
		}
		receipts[i] = new(receipt.Receipt)
		if err := receipts[i].UnmarshalJSON(line); err != nil {
			return err
		}
	}
	for i, err := range r.output.verifyReceipts(receipts) {
		if err == nil && !isIncomplete(receipts[i]) {
			rows[i].receipt, rows[i].isAlreadySigned = receipts[i], true
		}
	}
	return nil
}

// sendRows makes one call, or splits it if the body is too large for the gateway
// or a proxy. It returns nil if every row then has an answer.
func (r *signingRun) sendRows(ctx, callCtx context.Context, rows []*batchRow) error {
	if len(rows) == 0 || ctx.Err() != nil {
		return context.Cause(ctx)
	}
	requests := make([]client.Request, len(rows))
	for i, row := range rows {
		requests[i] = row.Request
	}
	if err := r.attachApprovals(ctx, rows, requests); err != nil {
		return err
	}
	results, err := r.signRequests(callCtx, requests)
	switch problem := client.AsError(err); {
	case err == nil:
		return r.recordResults(rows, results)
	case problem.Code == client.CodeTooLarge && len(rows) == 1:
		rows[0].refusal = problem
		return nil
	case problem.Code == client.CodeTooLarge:
		if err := r.sendRows(ctx, callCtx, rows[:len(rows)/2]); err != nil {
			return err
		}
		return r.sendRows(ctx, callCtx, rows[len(rows)/2:])
	case isOutcomeUnknown(err):
		for _, row := range rows {
			row.mayBeLogged = true
		}
	}
	return err
}

func (r *signingRun) recordResults(rows []*batchRow, results []client.Result) (err error) {
	var signedRows []*batchRow
	var receipts []*receipt.Receipt
	for i, row := range rows {
		switch result := results[i]; {
		case result.Err == nil:
			row.mayBeLogged = true
			result.Receipt.Replaced = row.replaced
			signedRows, receipts = append(signedRows, row), append(receipts, result.Receipt)
		case result.Err.IsRetryable():
			err, row.mayBeLogged = result.Err, row.mayBeLogged || isOutcomeUnknown(result.Err)
		default:
			row.refusal = result.Err
		}
	}
	errs := make([]error, len(receipts))
	if r.options.Verifier != nil {
		errs = r.options.Verifier.VerifyBatch(receipts)
	}
	for i, row := range signedRows {
		if receipts[i].RequestID != row.RequestID || !row.HasContent(receipts[i].KeyID, receipts[i].BuildRecord()) {
			errs[i] = errors.New("it has another request_id, key_id or message than the row")
		}
		if errs[i] != nil {
			return fmt.Errorf("receipt for line %d is invalid: %w", row.Line, errs[i])
		}
		row.receipt = receipts[i]
	}
	return err
}
