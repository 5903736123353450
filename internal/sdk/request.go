package sdk

import (
	"errors"
	"fmt"

	"github.com/purlane/custody/internal/approval"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
)

// Request has valid fields, of those that its envelope's kind needs. The KeyID and
// Message of a lookup or cancellation, where set, are what the caller expects in the log.
type Request struct {
	RequestID string
	KeyID     string
	Message   []byte
	// Approvals has at most approval.MaxPerRequest elements. Those that cover Message are sent with it.
	Approvals []*approval.Approval
}

// getLoad returns the work that the request adds to an envelope, without its response.
func (r *Request) getLoad() load {
	const lengthPrefixSize = 4
	return load{requestCount: 1, byteCount: lengthPrefixSize + len(r.RequestID) + len(r.KeyID) + protocol.SaltSize + len(r.Message)}
}

// Result has exactly one field. A ContextError, or an error that is not of this file,
// leaves the outcome of the request unknown.
type Result struct {
	Receipt *receipt.Receipt
	Key     *receipt.Key
	Err     error
}

var (
	// ErrOverloaded means that admission refused the call.
	ErrOverloaded = errors.New("more requests arrive than the cluster signs")
	// ErrNotSent is the result of a request that its call did not send, although it sent others.
	ErrNotSent = errors.New("the call ended before the cluster had capacity for this request")
	// ErrArchived means that the request is proven to be logged, but cannot be signed.
	ErrArchived = errors.New("request_id is logged, but no party supplied its message; send the request again to get its receipt")
)

// ContextError means that the caller's context ended. Cause is the caller's own error,
// which can be the answer to another request, so it says nothing about this one.
type ContextError struct{ Cause error }

func (e *ContextError) Error() string { return e.Cause.Error() }

// Unwrap returns Cause.
func (e *ContextError) Unwrap() error { return e.Cause }

// RefusalError is a refusal that three parties gave.
type RefusalError struct {
	Code   wire.Refusal_Code
	Detail string
	// LoggedRequestID is set if the log has another spelling of the request's UUID.
	LoggedRequestID string
	Cause           wire.Refusal_Cause
}

func (e *RefusalError) Error() string { return e.Detail }

// CancelledError has the verified cancellation that owns the request ID.
type CancelledError struct{ Cancellation *receipt.Cancellation }

func (e *CancelledError) Error() string {
	return fmt.Sprintf("request_id is cancelled by log entry %d", e.Cancellation.Proof.Index)
}

// ConflictError describes a verified entry that has the request ID, but not the
// expected key or message.
type ConflictError struct {
	Index       uint64
	SubmitterID string
	KeyID       string
	// Message is empty if no party supplied it.
	Message []byte
}

func (e *ConflictError) Error() string {
	return fmt.Sprintf("request_id is logged with another key_id or message, by submitter %q with key %q in log entry %d", e.SubmitterID, e.KeyID, e.Index)
}
