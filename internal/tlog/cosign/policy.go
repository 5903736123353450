package cosign

import (
	"crypto/ed25519"
	"fmt"
	"strings"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
)

// FormatPolicy returns the trust policy of membership's epoch. The log's URL is
// that of party 1.
func FormatPolicy(membership *protocol.Membership, logKey ed25519.PublicKey) []byte {
	if membership.Epoch > 0 {
		return RewritePolicy(FormatPolicy(membership.Previous, logKey), membership, protocol.AllParties)
	}
	policy := appendLine(nil, "log", getLogKey(membership, logKey).String(), membership.GetParty(1).PublicURL)
	group := fmt.Appendf(nil, "group custody %d", protocol.Quorum)
	for _, party := range protocol.AllParties.ListMembers() {
		policy = appendLine(policy, "witness", party.String(), getCosignerKey(membership, party).String(), membership.GetParty(party).PublicURL)
		group = fmt.Appendf(group, " %v", party)
	}
	return fmt.Appendf(policy, "%s\nquorum custody\n", group)
}

// BuildCosignerPolicy returns the policy of membership's epoch with a placeholder for
// the log key. Followers verify the proof of the next epoch under it, and governance
// accepts a membership only if it succeeds.
func BuildCosignerPolicy(membership *protocol.Membership) (*receipt.Policy, error) {
	return receipt.ParsePolicy(FormatPolicy(membership, make(ed25519.PublicKey, ed25519.PublicKeySize)))
}

// appendLine omits an empty last field.
func appendLine(text []byte, fields ...string) []byte {
	return append(append(text, strings.Trim(strings.Join(fields, " "), " \t\r\n")...), '\n')
}

// RewritePolicy returns the policy of next, given a valid policy of the epoch before
// it. Witness names, groups, the quorum and comments stay as they are, and so do the URLs,
// which may be the user's own, of the parties that are not in moved.
func RewritePolicy(text []byte, next *protocol.Membership, moved protocol.PartySet) (rewritten []byte) {
	var retired []byte
	selectURL := func(party protocol.PartyID, urlFields []string) string {
		if moved.Contains(party) {
			return next.GetParty(party).PublicURL
		}
		return strings.Join(urlFields, "")
	}
	for line := range strings.Lines(strings.TrimPrefix(string(text), "\ufeff")) {
		switch fields := receipt.SplitPolicyLine(line); {
		case len(fields) == 0:
		case fields[0] == receipt.EpochKeyword:
			continue
		case fields[0] == "log":
			line = fmt.Sprintln("log", fields[1], selectURL(1, fields[2:]))
		case fields[0] == "witness":
			for _, party := range protocol.AllParties.ListMembers() {
				key := getCosignerKey(next, party)
				if !strings.HasPrefix(fields[2], key.Name+"+") {
					continue
				}
				line = fmt.Sprintln("witness", fields[1], key, selectURL(party, fields[3:]))
				if getKeyMaterial(fields[2]) != getKeyMaterial(key.String()) {
					retired = fmt.Appendln(retired, receipt.RetiredKeyword, fields[1], fields[2], next.Switch.TreeSize)
				}
			}
		}
		rewritten = appendLine(rewritten, line)
	}
	return fmt.Appendln(append(rewritten, retired...), receipt.EpochKeyword, next.Epoch, next.Switch.TreeSize)
}

// FindNewURLs returns the parties whose public URL in next differs from that in previous.
func FindNewURLs(previous, next *protocol.Membership) (moved protocol.PartySet) {
	for _, party := range protocol.AllParties.ListMembers() {
		if previous.GetParty(party).PublicURL != next.GetParty(party).PublicURL {
			moved = moved.With(party)
		}
	}
	return moved
}

// getKeyMaterial returns the base64 of a valid verifier key. Unlike the hexadecimal
// key ID before it, it is case-sensitive.
func getKeyMaterial(verifierKey string) string { return strings.SplitN(verifierKey, "+", 3)[2] }
