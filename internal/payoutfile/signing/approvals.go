package signing

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/approver"
	"github.com/purlane/custody/internal/gateway/gatewayclient"
	"github.com/purlane/custody/internal/payoutfile"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
)

// prefetchedBatchCount is the number of batches whose IDs one call looks up.
const prefetchedBatchCount = 10

// BatchReader is a Signer that looks up many IDs in one call, as *gatewayclient.Client does.
type BatchReader interface {
	GetReceipts(ctx context.Context, requestIDs []string) ([]client.Result, error)
}

// Preparer is a Signer that builds the messages of private payouts, as *gatewayclient.Client does.
type Preparer interface {
	PreparePayouts(ctx context.Context, requests []client.Request) ([]gatewayclient.Preparation, error)
}

// prepareRequests returns the messages that signRequests would log. It halves a body that is too large.
func prepareRequests(ctx context.Context, options *Options, requests []client.Request) ([]gatewayclient.Preparation, error) {
	if !receipt.IsPrivate(requests[0].Message) {
		prepared := make([]gatewayclient.Preparation, len(requests))
		for i, request := range requests {
			prepared[i].Payout = &approver.Payout{Message: request.Message}
		}
		return prepared, nil
	}
	preparer, hasSecret := options.Signer.(Preparer)
	if !hasSecret {
		return nil, errNeedsGateway
	}
	prepared, err := preparer.PreparePayouts(ctx, options.addAcceptedValues(requests))
	if err == nil || client.AsError(err).Code != client.CodeTooLarge || len(requests) == 1 {
		return prepared, err
	}
	first, err := prepareRequests(ctx, options, requests[:len(requests)/2])
	if err != nil {
		return nil, err
	}
	second, err := prepareRequests(ctx, options, requests[len(requests)/2:])
	return append(first, second...), err
}

// WriteApprovalRequest validates the input file as PrintMessages does, and writes its distinct payouts
// to options.OutputPath for their approvers. It signs nothing, and writes nothing if SignFile would refuse
// a row for its replaces, or because its ID is cancelled or logged with another payout.
func WriteApprovalRequest(ctx context.Context, options Options, fetchClusterID func(context.Context) (protocol.Digest, error)) (*payoutfile.Summary, error) {
	options.RetryTimeout = cmp.Or(options.RetryTimeout, DefaultRetryTimeout)
	output, err := approver.CreateOutput(options.OutputPath, "an earlier request for approval", approver.IsRequest)
	if err != nil {
		return nil, err
	}
	defer output.Discard()
	options.SpoolDirectory = filepath.Dir(options.OutputPath)
	file, err := openUnsignedFile(ctx, options.InputPath, options.ReadOptions)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var clusterID protocol.Digest
	if err := retryCall(ctx, options.RetryTimeout, func() (err error) {
		clusterID, err = fetchClusterID(ctx)
		return err
	}); err != nil {
		return nil, fmt.Errorf("fetch the cluster's ID: %w", err)
	}
	writer, err := approver.NewRequestWriter(output, clusterID, file.Summary.RowCount-file.Summary.RepeatedRowCount)
	if err != nil {
		return nil, err
	}
	run := &signingRun{options: &options, isApprovalRequest: true}
	var rows []*batchRow
	byteCount := 0
	for row, err := range file.ReadRows() {
		first := &row
		if err == nil && file.Summary.RepeatedRowCount > 0 {
			first, err = file.FindRow(row.RequestID)
		}
		if err == nil && first.Offset == row.Offset {
			rows, byteCount = append(rows, &batchRow{Row: row}), byteCount+len(row.Message)
		}
		if err == nil && (len(rows) == prefetchedBatchCount*maxBatchRows || byteCount >= prefetchedBatchCount*maxBatchBytes) {
			err, rows, byteCount = run.writeRequestBatches(ctx, writer, rows), rows[:0], 0
		}
		if err != nil {
			return nil, err
		}
	}
	if err := cmp.Or(run.writeRequestBatches(ctx, writer, rows), writer.Flush()); err != nil {
		return nil, err
	}
	if err := run.result.Refusals.GetError(); err != nil {
		return nil, payoutfile.NewRefusal(options.InputPath, err)
	}
	return file.Summary, output.Commit()
}

func (r *signingRun) writeRequestBatches(ctx context.Context, writer *approver.RequestWriter, rows []*batchRow) error {
	r.prefetchLookups(ctx, rows)
	for part := range slices.Chunk(rows, maxBatchRows) {
		if err := r.writeRequestRows(ctx, writer, part); err != nil {
			return err
		}
	}
	return nil
}

// prefetchLookups ignores a failure, such as that of an older gateway, because checkRow looks up each row that has no final answer.
func (r *signingRun) prefetchLookups(ctx context.Context, rows []*batchRow) {
	reader, canReadBatch := r.options.Signer.(BatchReader)
	if !canReadBatch || len(rows) == 0 {
		return
	}
	requestIDs := make([]string, len(rows))
	for i, row := range rows {
		requestIDs[i] = row.RequestID
	}
	results, _ := reader.GetReceipts(ctx, requestIDs)
	for i, result := range results {
		if result.Err == nil || !result.Err.IsRetryable() {
			rows[i].prefetched = result
		}
	}
}

// writeRequestRows adds to r.result.Refusals, and writes no row once that has one.
func (r *signingRun) writeRequestRows(ctx context.Context, writer *approver.RequestWriter, rows []*batchRow) error {
	options := r.options
	if err := retryCall(ctx, options.RetryTimeout, func() error {
		_, err := r.checkRows(ctx, rows)
		return err
	}); err != nil {
		return fmt.Errorf("look up the rows: %w", err)
	}
	for _, row := range rows {
		if row.refusal != nil {
			r.result.Refusals.AddError(row.describeRefusal())
		}
	}
	if r.result.Refusals.Count > 0 {
		return nil
	}
	requests := make([]client.Request, len(rows))
	for i := range rows {
		requests[i] = rows[i].Request
	}
	var prepared []gatewayclient.Preparation
	if err := retryCall(ctx, options.RetryTimeout, func() (err error) {
		prepared, err = prepareRequests(ctx, options, requests)
		return err
	}); err != nil {
		return err
	}
	for i, result := range prepared {
		if result.Err != nil {
			return &payoutfile.RowError{Line: rows[i].Line, Cause: result.Err}
		}
		built := receipt.Receipt{Message: result.Payout.Message, Instruction: result.Payout.Instruction, InstructionSalt: result.Payout.InstructionSalt}
		if !bytes.Equal(built.BuildRecord(), rows[i].Message) {
			return fmt.Errorf("the gateway has built another payout than that of line %d", rows[i].Line)
		}
		if err := writer.WritePayout(result.Payout); err != nil {
			return err
		}
	}
	return nil
}

// attachApprovals gives requests, which are those of rows, the part of each approval that covers them.
// A row that the gateway does not prepare is sent without one, since it may be logged.
func (r *signingRun) attachApprovals(ctx context.Context, rows []*batchRow, requests []client.Request) error {
	if len(r.options.Approvals) == 0 {
		return nil
	}
	prepared, err := prepareRequests(ctx, r.options, requests)
	if err != nil {
		return err
	}
	messages := make([][]byte, len(rows))
	for i, result := range prepared {
		if result.Payout != nil {
			messages[i] = result.Payout.Message
		}
	}
	var narrowed []*client.Approval
	for _, whole := range r.options.Approvals {
		if part := whole.NarrowTo(messages); part != nil {
			narrowed = append(narrowed, part)
		}
	}
	for i, row := range rows {
		requests[i].Approvals = narrowed
		row.isUncovered = !slices.ContainsFunc(narrowed, func(part *client.Approval) bool { return part.CoversMessage(messages[i]) })
	}
	return nil
}
