package history

import (
	"encoding/binary"
	"strings"

	"github.com/purlane/custody/client"
)

const lowerUUID, bracedUUID = "0f8fad5b-d9cb-469f-a165-70867728950e", "{0f8fad5bd9cb469fa16570867728950e}"

var upperUUID = strings.ToUpper(lowerUUID)

// appendSpellings logs a request for each of requestIDs, and the rules entry of version 5 for an empty one.
func (h *testHistory) appendSpellings(requestIDs ...string) {
	previousIndex := h.log.tree.Size() - 1
	for _, requestID := range requestIDs {
		if requestID == "" {
			h.log.appendEntry(append(binary.BigEndian.AppendUint64([]byte{rulesEntryType}, 1000), spellingRulesVersion))
			continue
		}
		entry := h.log.encodeRequest(newRequest(requestID))
		binary.BigEndian.PutUint64(entry[entryHeaderSize:], previousIndex)
		previousIndex = h.log.tree.Size()
		h.log.appendEntry(entry)
		h.recordFailure(newRequest(requestID), client.CodeUnavailable, 30)
	}
}

func newSpellingConflict(refusedID string, loggedIDs ...string) func(*testHistory) {
	return func(h *testHistory) {
		h.appendSpellings(loggedIDs...)
		h.recordFailure(newRequest(refusedID), client.CodeRequestIDConflict, 40)
	}
}

var spellingCases = []testCase{
	{"spellings under version 4", "", func(h *testHistory) { h.appendSpellings(lowerUUID, upperUUID, bracedUUID, "") }},
	{"canonical spelling after another of version 4", "", func(h *testHistory) { h.appendSpellings(upperUUID, "", lowerUUID) }},
	{"spelling after the canonical one of version 4", DuplicateID, func(h *testHistory) { h.appendSpellings(lowerUUID, "", upperUUID) }},
	{"canonical spelling after another", DuplicateID, func(h *testHistory) { h.appendSpellings("", upperUUID, lowerUUID) }},
	{"two other spellings", DuplicateID, func(h *testHistory) { h.appendSpellings("", bracedUUID, upperUUID) }},
	{"conflict with the canonical spelling", "", newSpellingConflict(upperUUID, "", lowerUUID)},
	{"conflict with another spelling", "", newSpellingConflict(lowerUUID, "", bracedUUID)},
	{"conflict with a spelling under version 4", FalseRefusal, newSpellingConflict(upperUUID, lowerUUID)},
	{"conflict without a spelling", FalseRefusal, newSpellingConflict(upperUUID, "")},
}
