package client

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/sdk"
	"github.com/purlane/custody/receipt"
)

// CancelResult is the outcome of a cancellation. Exactly one field is set.
type CancelResult struct {
	// Cancellation proves that the request ID never was and never will be signed.
	Cancellation *receipt.Cancellation `json:"cancellation,omitempty"`
	// Receipt is set if the request was logged first.
	Receipt *receipt.Receipt `json:"receipt,omitempty"`
}

// Cancel is CancelRequest without a message. Its Receipt can be that of any message
// that was logged under requestID and keyID, so the caller must compare the message.
func (c *Client) Cancel(ctx context.Context, requestID, keyID string) (CancelResult, error) {
	return c.CancelRequest(ctx, Request{RequestID: requestID, KeyID: keyID})
}

// CancelRequest decides the outcome of request permanently: it logs a cancellation
// unless the request ID is logged. Only a result with a Cancellation makes it safe to
// reissue a payout of unknown outcome under another ID. The submitter must be granted
// the key. Repeating the call returns the same entry.
//
// If the ID is logged with another key, or with another message than a Message that is
// not empty, nothing is signed and the error has CodeRequestIDConflict and what is
// logged. So it does if another spelling of its UUID is logged. The error is an *Error.
func (c *Client) CancelRequest(ctx context.Context, request Request) (CancelResult, error) {
	validate := request.validateFields
	if len(request.Message) == 0 {
		validate = request.validateIDs
	}
	if err := validate(); err != nil {
		return CancelResult{}, err
	}
	startedAt := time.Now()
	result := c.runRequest(ctx, protocol.KindCancellations, request)
	ctx, cancel := context.WithDeadline(ctx, startedAt.Add(CallTimeout))
	defer cancel()
	if result.Err != nil && result.Err.Code == CodeCancelled && c.engine.NeedsCanonicalCancellation(ctx, request.RequestID) {
		sendCancellation := func(request Request) *Error { return c.runRequest(ctx, protocol.KindCancellations, request).Err }
		if err := cancelCanonicalForm(request, sendCancellation); err != nil {
			return CancelResult{}, err
		}
	}
	if result.Err == nil {
		return CancelResult{Receipt: result.Receipt}, nil
	}
	cancelled, hasProof := errors.AsType[*sdk.CancelledError](result.Err)
	if result.Err.Code == CodeCancelled && hasProof && cancelled.Cancellation.RequestID == request.RequestID {
		return CancelResult{Cancellation: cancelled.Cancellation}, nil
	}
	if result.Err.Code == CodeRequestIDConflict && result.Err.LoggedKeyID == "" && result.Err.LoggedRequestID == "" {
		// The parties refuse another key without naming it. A lookup that expects this key proves it.
		if lookup := c.runRequest(ctx, protocol.KindLookups, request); lookup.Err != nil && lookup.Err.Code == CodeRequestIDConflict {
			return CancelResult{}, lookup.Err
		}
	}
	return CancelResult{}, result.Err
}

// cancelCanonicalForm returns nil once no spelling of the cancelled UUID of request can be signed. Under the rules of
// version 5, a cancellation from before them covers the other spellings only if it has the canonical one.
func cancelCanonicalForm(request Request, sendCancellation func(Request) *Error) (failure *Error) {
	defer func() {
		// A later round's error can say that nothing was sent, which is false of the whole call.
		if failure != nil && failure.IsRetryable() {
			failure = &Error{Code: CodeUnavailable, Detail: "request_id is cancelled in this spelling, but perhaps not in its canonical form; repeat the call", Cause: failure.Cause}
		}
	}()
	canonical := Request{RequestID: receipt.CanonicalizeRequestID(request.RequestID), KeyID: request.KeyID}
	switch err := sendCancellation(canonical); {
	case err != nil && (err.Code == CodeCancelled || err.Code == CodeRequestIDConflict && err.LoggedRequestID == request.RequestID):
		return nil
	case err != nil && err.Code == CodeForbidden:
		return Errorf(CodeForbidden, "request_id is cancelled only in this spelling until the rules of version 6 are active, because the cancellation of %s is refused: %w", canonical.RequestID, err)
	case err != nil && err.Code != CodeRequestIDConflict:
		return err
	}
	// Another spelling was logged since the first answer. The parties now name it.
	if repeated := sendCancellation(request); repeated == nil || repeated.Code != CodeCancelled {
		return cmp.Or(repeated, Errorf(CodeUnavailable, "the parties have given two answers for request_id; repeat the call"))
	}
	return nil
}

// GetReceipt returns a verified receipt for the logged request with requestID,
// signing it again if necessary. The error is an *Error.
func (c *Client) GetReceipt(ctx context.Context, requestID string) (*receipt.Receipt, error) {
	if err := protocol.ValidateRequestID(requestID); err != nil {
		return nil, Errorf(CodeInvalidRequest, "%w", err)
	}
	return c.runRequest(ctx, protocol.KindLookups, Request{RequestID: requestID}).Unpack()
}
