package client

import (
	"context"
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
	notAfter := time.Now().Add(protocol.DefaultEnvelopeLifetime)
	return c.resolveRequestID(ctx, Request{RequestID: requestID, KeyID: keyID},
		protocol.SignCancellation(c.clusterID, notAfter, c.submitterID, c.submitterKey, requestID, keyID))
}

// GetReceipt returns a verified receipt for the logged request with requestID,
// signing it again if necessary. The error is an *Error.
func (c *Client) GetReceipt(ctx context.Context, requestID string) (*receipt.Receipt, error) {
	if err := protocol.ValidateRequestID(requestID); err != nil {
		return nil, Errorf(CodeInvalidRequest, "%w", err)
	}
	result, err := c.resolveRequestID(ctx, Request{RequestID: requestID}, c.signLookup(requestID))
	if result.Cancellation != nil {
		return nil, Errorf(CodeCancelled, "request_id is cancelled by log entry %d", result.Cancellation.Proof.Index)
	}
	return result.Receipt, err
}

func (c *Client) signLookup(requestID string) []byte {
	return protocol.SignLookup(c.clusterID, time.Now().Add(protocol.DefaultEnvelopeLifetime), c.submitterID, c.submitterKey, requestID)
}

// resolveRequestID submits the lookup or cancellation envelope of request, and
// returns the proof of the entry that owns its ID.
func (c *Client) resolveRequestID(ctx context.Context, request Request, envelope []byte) (CancelResult, error) {
	deadline := time.Now().Add(c.callTimeout)
	if err := c.admitCall(ctx, lookupLoad); err != nil {
		return CancelResult{}, err
	}
	defer c.admission.releaseCapacity(lookupLoad)
	var result Result
	call := newExchange(c, []Request{request}, envelope, func(_ int, resolved Result) { result = resolved })
	call.runAttempts(ctx, deadline)
	signed, err := result.Unpack()
	return CancelResult{Cancellation: call.cancellation, Receipt: signed}, err
}
