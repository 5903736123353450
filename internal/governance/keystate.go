package governance

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/purlane/custody/internal/protocol"
)

// KeyState says whether the cluster needs a secret.
type KeyState string

// The states of a secret that the log mentions.
const (
	KeyCurrent KeyState = "current"
	// KeyPending belongs to an approved change of membership that has not ended.
	KeyPending KeyState = "pending"
	// KeyRetired is final, because no key of a party or submitter can return.
	KeyRetired KeyState = "retired"
)

// ClassifyKeys returns the state of the secret with publicKeys, and a sentence that
// explains it. A secret is retired only if none of its keys is needed. The state is
// empty if the ledger knows none of them.
func (l *Ledger) ClassifyKeys(publicKeys [][]byte) (state KeyState, explanation string) {
	if party, found := findOwner(l.membership, publicKeys); found {
		return KeyCurrent, fmt.Sprintf("It belongs to %s in the current epoch %d.", party, l.membership.Epoch)
	}
	if party, found := findOwner(l.pending, publicKeys); found {
		return KeyPending, fmt.Sprintf("It belongs to %s in the approved epoch %d, which has not begun.", party, l.pending.Epoch)
	}
	for earlier := l.membership.Previous; earlier != nil; earlier = earlier.Previous {
		if party, found := findOwner(earlier, publicKeys); found {
			return KeyRetired, fmt.Sprintf("It belonged to %s until the end of epoch %d.", party, earlier.Epoch)
		}
	}
	for _, key := range publicKeys {
		if id, isCurrentKey := l.FindSubmitter(key); isCurrentKey && !l.submitters[id].Revoked {
			return KeyCurrent, fmt.Sprintf("It belongs to submitter %s.", id)
		}
		if id, found := l.keyOwners[[32]byte(key)]; found {
			return KeyRetired, fmt.Sprintf("It belonged to submitter %s, which was revoked or has another key.", id)
		}
		if bytes.Contains(l.dealtKeys, key) {
			return KeyRetired, "It belongs to a refresh that was abandoned."
		}
	}
	return "", ""
}

// findOwner returns the party that has one of publicKeys in membership, which may be nil.
func findOwner(membership *protocol.Membership, publicKeys [][]byte) (protocol.PartyID, bool) {
	if membership == nil {
		return 0, false
	}
	for _, id := range protocol.AllParties.ListMembers() {
		for _, key := range membership.GetParty(id).ListKeys() {
			if slices.ContainsFunc(publicKeys, func(other []byte) bool { return bytes.Equal(key, other) }) {
				return id, true
			}
		}
	}
	return 0, false
}
