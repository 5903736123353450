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
}

// Two refusals match if they are equal, so a faulty party cannot select the
// detail that the caller sees.
type refusal struct {
	code   Code
	detail string
}

// getThreshold returns the number of matching answers that make r definitive.
//
// An envelope has one outcome, so one honest party among three suffices. But
// not_found describes a party's current height: an acknowledged request has five
// cosigners, so two honest parties can lag behind it while two others lie.
func (r refusal) getThreshold() int {
	if r.code == CodeNotFound {
		return protocol.Quorum
	}
	return protocol.WeakQuorum
}

// refusalTally holds, for each open position, who gave which refusal.
type refusalTally map[uint32]map[refusal]protocol.PartySet

// addAnswer records a refusal and reports whether it is now definitive.
func (t refusalTally) addAnswer(position uint32, stated refusal, id protocol.PartyID) bool {
	if t[position] == nil {
		t[position] = map[refusal]protocol.PartySet{}
	}
	t[position][stated] = t[position][stated].With(id)
	return t[position][stated].Count() >= stated.getThreshold()
}

// countMissingAnswers returns the smallest number of further answers that could
// confirm a refusal of every refused position, or 1 if there is none.
func (t refusalTally) countMissingAnswers() int {
	missingCount := 1
	for _, refusals := range t {
		fewest := protocol.PartyCount
		for stated, parties := range refusals {
			fewest = min(fewest, stated.getThreshold()-parties.Count())
		}
		missingCount = max(missingCount, fewest)
	}
	return missingCount
}
