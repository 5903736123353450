package client

import (
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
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

// Two refusals match if they are equal, so a faulty party cannot select the
// detail that the caller sees.
type refusal struct {
	code   Code
	detail string
}

// refusalTally holds, for each open position, who gave which refusal.
type refusalTally map[uint32]map[refusal]protocol.PartySet

// addAnswer records a refusal and reports whether it is now definitive. An
// envelope has one outcome, so one honest party among three suffices.
func (t refusalTally) addAnswer(position uint32, stated refusal, id protocol.PartyID) bool {
	if t[position] == nil {
		t[position] = map[refusal]protocol.PartySet{}
	}
	t[position][stated] = t[position][stated].With(id)
	return t[position][stated].Count() >= protocol.WeakQuorum
}

// countMissingAnswers returns the smallest number of further answers that could
// confirm a refusal of every refused position, or 1 if there is none.
func (t refusalTally) countMissingAnswers() int {
	missingCount := 1
	for _, refusals := range t {
		fewest := protocol.PartyCount
		for _, parties := range refusals {
			fewest = min(fewest, protocol.WeakQuorum-parties.Count())
		}
		missingCount = max(missingCount, fewest)
	}
	return missingCount
}
