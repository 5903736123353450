package history

import (
	"regexp"
	"strings"
)

// spellingRulesVersion is the first block version under which the spellings of a UUID are one ID.
const spellingRulesVersion = 5

const uuidPattern = `([[:xdigit:]]{32}|[[:xdigit:]]{8}(-[[:xdigit:]]{4}){3}-[[:xdigit:]]{12})`

var (
	uuidSyntax         = regexp.MustCompile(`^(` + uuidPattern + `|\{` + uuidPattern + `\})$`)
	punctuationRemover = strings.NewReplacer("{", "", "}", "", "-", "")
)

// canonicalizeID returns a UUID in lower case and with hyphens, and any other ID unchanged.
func canonicalizeID(requestID string) string {
	isCanonicalOrNoUUID := len(requestID) == 36 && strings.ToLower(requestID) == requestID || len(requestID) < 32
	if isCanonicalOrNoUUID || !uuidSyntax.MatchString(requestID) {
		return requestID
	}
	digits := strings.ToLower(punctuationRemover.Replace(requestID))
	return strings.Join([]string{digits[:8], digits[8:12], digits[12:16], digits[16:20], digits[20:]}, "-")
}

// spelling is a logged UUID that is not in its canonical form.
type spelling struct {
	requestID string
	// isExclusive means that it was logged under the rules that forbid a later spelling.
	isExclusive bool
}

// checkSpelling records the entry of requestID, and reports another spelling that the rules had to find.
func (s *logScan) checkSpelling(requestID string, index uint64) {
	canonical, isExclusive := canonicalizeID(requestID), s.rulesVersion >= spellingRulesVersion
	uuid := s.hashID(canonical)
	for _, earlier := range s.spellings[uuid] {
		if earlier.isExclusive {
			s.addViolation(DuplicateID, "request %q at index %d is another spelling of %q", requestID, index, earlier.requestID)
		}
	}
	if canonical == requestID {
		return
	}
	if other, isLogged := s.findIndex(uuid); isExclusive && isLogged && other < index {
		s.addViolation(DuplicateID, "request %q at index %d is another spelling of the one at index %d", requestID, index, other)
	}
	s.spellings[uuid] = append(s.spellings[uuid], spelling{requestID, isExclusive})
}

// hasOtherSpelling reports whether the log has another spelling of requestID, and rules under which that is a conflict.
func (s *logScan) hasOtherSpelling(requestID string) bool {
	canonical := canonicalizeID(requestID)
	_, hasOther := s.findIndex(s.hashID(canonical))
	hasOther = hasOther && canonical != requestID
	for _, logged := range s.spellings[s.hashID(canonical)] {
		hasOther = hasOther || logged.requestID != requestID
	}
	return hasOther && s.rulesVersion >= spellingRulesVersion
}
