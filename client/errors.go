package client

import (
	"errors"
	"fmt"
)

// Code classifies an Error. Its values are the codes of the gateway API.
type Code string

// The error codes. Only CodeUnavailable leaves the outcome of a call unknown.
const (
	// CodeInvalidRequest means that a field or a payout message violates a rule.
	CodeInvalidRequest Code = "invalid_request"
	// CodeUnauthenticated means that a gateway did not accept the bearer token.
	CodeUnauthenticated Code = "unauthenticated"
	// CodeForbidden means that the key is frozen or not granted to the submitter, or that
	// the submitter's own key is revoked or rotated.
	CodeForbidden Code = "forbidden"
	// CodeUnknownKey means that no active key has the key ID.
	CodeUnknownKey Code = "unknown_key"
	// CodeNotFound means that the request ID was not logged at some time during the
	// call. A request that is in flight can still be logged; Cancel prevents that.
	CodeNotFound Code = "not_found"
	// CodeRequestIDConflict means that the request ID is logged with another key
	// or message, or in another spelling of its UUID. It never permits a reissue.
	CodeRequestIDConflict Code = "request_id_conflict"
	// CodeCancelled means that the request ID is cancelled and will never be signed.
	CodeCancelled Code = "cancelled"
	// CodeArchived means that the request ID is proven to be logged, so it must not be
	// reissued, but that no party supplied its message. Sign gets its receipt.
	CodeArchived Code = "archived"
	// CodeLimitExceeded means that a spending limit, which Detail names, refuses the request,
	// or that a namespace has all the keys that it may have.
	CodeLimitExceeded Code = "limit_exceeded"
	// CodeApprovalRequired means that the payout exceeds a limit that approvers can lift, and lacks a quorum
	// of their valid approvals. Its request ID stays unused: send it again with them.
	CodeApprovalRequired Code = "approval_required"
	// CodeTooLarge means that a message or a batch exceeds its limit. Nothing was sent.
	CodeTooLarge Code = "too_large"
	// CodeUnknownRoute means that a gateway has no route with the path. Nothing was sent.
	CodeUnknownRoute Code = "unknown_route"
	// CodeRequestTimeout means that the body did not reach a gateway in time. Nothing was sent.
	CodeRequestTimeout Code = "request_timeout"
	// CodeOverloaded means that the call sent nothing to any party or, as one result of a
	// batch, that it did not send that request. Retry later.
	CodeOverloaded Code = "overloaded"
	// CodeUnavailable means that the outcome is unknown. Retry with the same
	// request ID, key and message.
	CodeUnavailable Code = "unavailable"
)

// Error is the type of every error that a call of a Client returns.
type Error struct {
	Code   Code   `json:"code"`
	Detail string `json:"detail"`
	// CancelRequest sets LoggedKeyID and LoggedMessage with CodeRequestIDConflict, to what
	// the log proves for the request ID. Both are empty if that key is not granted to the
	// submitter, or if the call ended before an entry of another key was read. The message
	// is also empty if no party supplied it.
	LoggedKeyID   string `json:"logged_key_id,omitempty"`
	LoggedMessage []byte `json:"logged_message,omitempty"`
	// LoggedRequestID is set with CodeRequestIDConflict if the request ID is a UUID that is
	// signed or cancelled in this other spelling. Repeat the call with it to learn which.
	LoggedRequestID string `json:"logged_request_id,omitempty"`
	// Cause is the underlying error, such as context.Canceled, or nil.
	Cause error `json:"-"`
}

// errRootPending is the Cause of a creation's CodeUnknownKey, which ends without any action of the caller.
var errRootPending = errors.New("the root key of the namespace is in generation")

// Errorf returns an Error with a formatted detail. The operand of a %w verb
// becomes its Cause.
func Errorf(code Code, format string, operands ...any) *Error {
	formatted := fmt.Errorf(format, operands...)
	return &Error{Code: code, Detail: formatted.Error(), Cause: errors.Unwrap(formatted)}
}

func (e *Error) Error() string { return string(e.Code) + ": " + e.Detail }

// Unwrap returns Cause.
func (e *Error) Unwrap() error { return e.Cause }

// IsRetryable reports whether repeating the call unchanged can succeed.
func (e *Error) IsRetryable() bool {
	return e.Code == CodeOverloaded || e.Code == CodeUnavailable || e.Code == CodeRequestTimeout ||
		e.Code == CodeUnknownKey && errors.Is(e.Cause, errRootPending)
}

// AsError returns the Error in err's chain, or nil if err is nil. Any other
// error becomes CodeUnavailable, which claims nothing about the outcome.
func AsError(err error) *Error {
	if err == nil {
		return nil
	}
	if typed, ok := errors.AsType[*Error](err); ok {
		return typed
	}
	return Errorf(CodeUnavailable, "%w", err)
}
