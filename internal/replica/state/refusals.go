package state

import (
	"errors"
	"fmt"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/network/wire"
)

var (
	errRequestIDConflict = errors.New("request_id is logged with another key_id or message")
	errCancelled         = errors.New("request_id is cancelled")
	errNotFound          = errors.New("request_id is not in the log; only a cancellation ensures that it never will be")

	errPrivatePayoutNotActive = errors.New("a payout of version 4 needs the rules of block version 5, which the operators have not activated; its request_id stays unused")
)

// invalidMessageError is the refusal of a payout that is not bound to its request.
type invalidMessageError struct{ error }

// earlyReplacementError is the refusal of a replacement whose first payout is not logged under its key.
type earlyReplacementError struct{ error }

// otherSpellingError is the refusal of a UUID that an entry owns in another spelling.
type otherSpellingError struct {
	loggedID    string
	isCancelled bool
}

func (e otherSpellingError) Error() string {
	state := "logged"
	if e.isCancelled {
		state = "cancelled"
	}
	return fmt.Sprintf("request_id is another spelling of the UUID that is %s as %q; use that spelling, and do not reissue the payout because of this refusal", state, e.loggedID)
}

func refuseRequests(requestCount int, cause error) *Outcome {
	outcome := outcomeBuilder{indexes: make([]uint64, 0, requestCount)}
	for range requestCount {
		outcome.addResult(Refused, cause)
	}
	return outcome.buildOutcome()
}

// outcomeBuilder collects one result for each position. The capacity of indexes
// is the number of positions.
type outcomeBuilder struct {
	indexes  []uint64
	refusals []wire.Refusal // allocated at the first refusal, for all later positions
}

func (b *outcomeBuilder) addResult(index uint64, refusal error) {
	if refusal != nil {
		if b.refusals == nil {
			b.refusals = make([]wire.Refusal, 0, cap(b.indexes)-len(b.indexes))
		}
		b.refusals = append(b.refusals, wire.Refusal{Position: uint32(len(b.indexes)), Detail: refusal.Error()})
		classifyRefusal(&b.refusals[len(b.refusals)-1], refusal)
	}
	b.indexes = append(b.indexes, index)
}

func (b *outcomeBuilder) buildOutcome() *Outcome {
	outcome := &Outcome{Applied: true, Indexes: b.indexes, Refusals: make([]*wire.Refusal, len(b.refusals))}
	for i := range b.refusals {
		outcome.Refusals[i] = &b.refusals[i]
	}
	return outcome
}

// classifyRefusal sets the fields of target that a program reads.
func classifyRefusal(target *wire.Refusal, refusal error) {
	spelling, isOtherSpelling := errors.AsType[otherSpellingError](refusal)
	_, isEarlyReplacement := errors.AsType[earlyReplacementError](refusal)
	_, isInvalid := errors.AsType[invalidMessageError](refusal)
	switch {
	case isOtherSpelling:
		target.Code, target.Cause, target.LoggedRequestId = wire.Refusal_CODE_REQUEST_ID_CONFLICT, wire.Refusal_CAUSE_OTHER_SPELLING, spelling.loggedID
	case isEarlyReplacement:
		target.Code, target.Cause = wire.Refusal_CODE_INVALID_REQUEST, wire.Refusal_CAUSE_FIRST_PAYOUT_NOT_LOGGED
	case errors.Is(refusal, errPrivatePayoutNotActive):
		target.Code, target.Cause = wire.Refusal_CODE_INVALID_REQUEST, wire.Refusal_CAUSE_RULES_NOT_ACTIVE
	case isInvalid:
		target.Code = wire.Refusal_CODE_INVALID_REQUEST
	case errors.Is(refusal, governance.ErrUnknownKey):
		target.Code = wire.Refusal_CODE_UNKNOWN_KEY
	case errors.Is(refusal, governance.ErrRootPending):
		target.Code, target.Cause = wire.Refusal_CODE_UNKNOWN_KEY, wire.Refusal_CAUSE_ROOT_PENDING
	case errors.Is(refusal, errRequestIDConflict):
		target.Code = wire.Refusal_CODE_REQUEST_ID_CONFLICT
	case errors.Is(refusal, governance.ErrLimitExceeded), errors.Is(refusal, governance.ErrNamespaceFull):
		target.Code = wire.Refusal_CODE_LIMIT_EXCEEDED
	case errors.Is(refusal, governance.ErrApprovalRequired):
		target.Code, target.Cause = wire.Refusal_CODE_LIMIT_EXCEEDED, wire.Refusal_CAUSE_APPROVAL_REQUIRED
	case errors.Is(refusal, errCancelled):
		target.Code = wire.Refusal_CODE_CANCELLED
	case errors.Is(refusal, errNotFound):
		target.Code = wire.Refusal_CODE_NOT_FOUND
	default:
		target.Code = wire.Refusal_CODE_FORBIDDEN
	}
}
