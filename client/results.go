package client

import (
	"errors"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/sdk"
)

// refusalCodes holds the refusals that a replica may give to a submitter.
var refusalCodes = map[wire.Refusal_Code]Code{
	wire.Refusal_CODE_FORBIDDEN:           CodeForbidden,
	wire.Refusal_CODE_UNKNOWN_KEY:         CodeUnknownKey,
	wire.Refusal_CODE_REQUEST_ID_CONFLICT: CodeRequestIDConflict,
	wire.Refusal_CODE_NOT_FOUND:           CodeNotFound,
	wire.Refusal_CODE_CANCELLED:           CodeCancelled,
	wire.Refusal_CODE_INVALID_REQUEST:     CodeInvalidRequest,
	wire.Refusal_CODE_LIMIT_EXCEEDED:      CodeLimitExceeded,
	wire.Refusal_CODE_ALLOWANCES:          codeAllowances,
}

func convertResult(result sdk.Result) Result {
	if result.Err == nil {
		return Result{Receipt: result.Receipt}
	}
	return Result{Err: convertError(result.Err)}
}

// convertError classifies the engine's error for a request that may have been sent.
func convertError(err error) *Error {
	if ended, ok := errors.AsType[*sdk.ContextError](err); ok {
		return newUnknownOutcomeError(ended.Cause)
	}
	if errors.Is(err, sdk.ErrNotSent) {
		return &Error{Code: CodeOverloaded, Detail: notSentDetail}
	}
	if refusal, ok := errors.AsType[*sdk.RefusalError](err); ok && refusalCodes[refusal.Code] != "" {
		code := refusalCodes[refusal.Code]
		if code == CodeLimitExceeded && refusal.Cause == wire.Refusal_CAUSE_APPROVAL_REQUIRED {
			code = CodeApprovalRequired
		}
		return &Error{Code: code, Detail: refusal.Detail, LoggedRequestID: refusal.LoggedRequestID}
	}
	if conflict, ok := errors.AsType[*sdk.ConflictError](err); ok {
		return &Error{Code: CodeRequestIDConflict, Detail: conflict.Error(), LoggedKeyID: conflict.KeyID, LoggedMessage: conflict.Message}
	}
	if _, ok := errors.AsType[*sdk.CancelledError](err); ok {
		return Errorf(CodeCancelled, "%w", err)
	}
	if errors.Is(err, sdk.ErrArchived) {
		return Errorf(CodeArchived, "%w", err)
	}
	return newUnknownOutcomeError(err)
}

func newUnknownOutcomeError(cause error) *Error {
	return Errorf(CodeUnavailable, "%w; the outcome is unknown, retry with the same request_id", cause)
}

// convertUnsentError classifies the engine's error for a call that sent nothing.
func convertUnsentError(err error) *Error {
	if ended, ok := errors.AsType[*sdk.ContextError](err); ok {
		err = ended.Cause
	} else if errors.Is(err, sdk.ErrOverloaded) {
		return &Error{Code: CodeOverloaded, Detail: overloadedDetail}
	}
	return Errorf(CodeUnavailable, "%w; this call sent nothing", err)
}

// These details are formatted once, because most requests can get them under overload.
var (
	overloadedDetail = sdk.ErrOverloaded.Error() + "; this call sent nothing"
	notSentDetail    = sdk.ErrNotSent.Error() + "; this call did not send it"
)
