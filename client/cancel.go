package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
)

// CancelResult is the outcome of Cancel. Exactly one field is set.
type CancelResult struct {
	// Cancellation proves that the request ID never was and never will be signed.
	Cancellation *receipt.Cancellation `json:"cancellation,omitempty"`
	// Receipt is set if the request was logged first.
	Receipt *receipt.Receipt `json:"receipt,omitempty"`
}

// Cancel decides the outcome of requestID permanently: it logs a cancellation
// unless the request is logged. Only a result with a Cancellation makes it safe to
// reissue a payout of unknown outcome under another ID. The submitter must be
// granted keyID, the key of the request. Repeating the call returns the same
// entry. The error is an *Error.
func (c *Client) Cancel(ctx context.Context, requestID, keyID string) (CancelResult, error) {
	if err := protocol.ValidateRequestID(requestID); err != nil {
		return CancelResult{}, Errorf(CodeInvalidRequest, "%w", err)
	}
	if err := protocol.ValidateName("key_id", keyID); err != nil {
		return CancelResult{}, Errorf(CodeInvalidRequest, "%w", err)
	}
	result := c.resolveRequestID(ctx, protocol.KindCancellations, Request{RequestID: requestID, KeyID: keyID}, priorityWrite)
	if result.Err != nil {
		if proof, isCancelled := errors.AsType[cancellationProof](result.Err); isCancelled {
			return CancelResult{Cancellation: proof.Cancellation}, nil
		}
		return CancelResult{}, result.Err
	}
	return CancelResult{Receipt: result.Receipt}, nil
}

// cancellationProof is the cause of a CodeCancelled error that has a verified proof.
type cancellationProof struct{ *receipt.Cancellation }

func (p cancellationProof) Error() string {
	return fmt.Sprintf("request_id is cancelled by log entry %d", p.Proof.Index)
}

func newCancelledError(cancellation *receipt.Cancellation) *Error {
	return Errorf(CodeCancelled, "%w", cancellationProof{cancellation})
}

// GetReceipt returns a verified receipt for the logged request with requestID,
// signing it again if necessary. The error is an *Error.
func (c *Client) GetReceipt(ctx context.Context, requestID string) (*receipt.Receipt, error) {
	if err := protocol.ValidateRequestID(requestID); err != nil {
		return nil, Errorf(CodeInvalidRequest, "%w", err)
	}
	return c.resolveRequestID(ctx, protocol.KindLookups, Request{RequestID: requestID}, priorityRead).Unpack()
}

// resolveRequestID returns the receipt or cancellation of the entry that owns the
// request's ID after a lookup or cancellation. Concurrent calls share envelopes.
func (c *Client) resolveRequestID(ctx context.Context, kind protocol.EnvelopeKind, request Request, rank priority) Result {
	part := newChunk([]Request{request}, []int{0}, time.Now().Add(c.callTimeout))
	if err := c.admitCall(ctx, part.load, rank); err != nil {
		return Result{Err: err}
	}
	if kind == protocol.KindAllowances {
		go c.submitChunks(kind, []*chunk{part}, part.load) // Such an envelope has one request.
	} else {
		c.batchers[kind].addChunk(part, true)
	}
	var results [1]Result
	_ = collectResults(ctx, []*chunk{part}, results[:]) // The error is also in results.
	return results[0]
}
