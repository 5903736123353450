package receipt

import (
	"bytes"
	"fmt"
	"strings"
)

// DescribeDifference says, on one line, how a logged message differs from the
// expected one: for two payouts, member by member. It is empty for equal messages.
// It escapes a member's characters outside ASCII, so that look-alikes differ visibly.
func DescribeDifference(expected, logged []byte) string {
	if bytes.Equal(expected, logged) {
		return ""
	}
	var expectedMembers, loggedMembers payoutMembers
	_, expectedErr := expectedMembers.classifyMessage(expected)
	_, loggedErr := loggedMembers.classifyMessage(logged)
	if expectedErr != nil || loggedErr != nil {
		return fmt.Sprintf("the logged message is %.400q, expected %.400q", logged, expected)
	}
	var differences []string
	for member, name := range memberNames {
		if member != memberType && !bytes.Equal(expectedMembers[member], loggedMembers[member]) {
			differences = append(differences, fmt.Sprintf("%s is %+.200q, expected %+.200q", name, unescapeText(loggedMembers[member]), unescapeText(expectedMembers[member])))
		}
	}
	return "the logged " + strings.Join(differences, "; ")
}
