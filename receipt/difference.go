package receipt

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
)

// DescribeDifference says, on one line, how a logged message or record differs from the
// expected one: for two payouts, member by member. It is empty for equal ones.
// It escapes a member's characters outside ASCII, so that look-alikes differ visibly.
func DescribeDifference(expected, logged []byte) string {
	if bytes.Equal(expected, logged) {
		return ""
	}
	var expectedMembers, loggedMembers payoutMembers
	_, expectedErr := expectedMembers.parseRecord(expected)
	_, loggedErr := loggedMembers.parseRecord(logged)
	if expectedErr != nil || loggedErr != nil {
		return fmt.Sprintf("the logged message is %.400q, expected %.400q", logged, expected)
	}
	hasHash := expectedMembers[memberInstructionHash] != nil || loggedMembers[memberInstructionHash] != nil
	var differences []string
	for _, member := range recordLayout.members {
		isHidden := hasHash && !slices.ContainsFunc(privateLayout.members, func(visible layoutMember) bool { return visible.index == member.index })
		if loggedText, expectedText := loggedMembers[member.index], expectedMembers[member.index]; member.index != memberType && !isHidden && !bytes.Equal(expectedText, loggedText) {
			differences = append(differences, fmt.Sprintf("%s is %+.200q, expected %+.200q", member.name, unescapeText(loggedText), unescapeText(expectedText)))
		}
	}
	if hasHash {
		differences = append(differences, "payee was not compared, because only the hash of an instruction is known")
	}
	return "the logged " + strings.Join(differences, "; ")
}
