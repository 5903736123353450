package governance

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"maps"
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
	// KeyRetired is final, because no key of a party or submitter can return. Only an
	// approver's can, by a new proposal with five approvals. Before block version 6
	// a held proposal suffices, unless State.CanHeldProposalInstall is false.
	KeyRetired KeyState = "retired"
)

// ListedSecret is the state of the secret of one public key, with a sentence that explains it.
type ListedSecret struct {
	PublicKey   []byte   `json:"public_key"`
	State       KeyState `json:"state"`
	Explanation string   `json:"explanation"`
}

// Secrets has each key that the log mentions once. The keys that the cluster needs come first.
type Secrets []ListedSecret

// Classify returns the state of the secret with publicKeys, and its explanation. A secret is
// retired only if none of its keys is needed. The state is empty if s has none of them.
func (s Secrets) Classify(publicKeys [][]byte) (state KeyState, explanation string) {
	for _, secret := range s {
		if slices.ContainsFunc(publicKeys, func(key []byte) bool { return bytes.Equal(key, secret.PublicKey) }) {
			return secret.State, secret.Explanation
		}
	}
	return "", ""
}

// ClassifyKeys is Classify for the secrets of s.
func (s *State) ClassifyKeys(publicKeys [][]byte) (state KeyState, explanation string) {
	return s.ListSecrets().Classify(publicKeys)
}

// ListSecrets returns the keys of all parties, submitters and approvers so far.
func (s *State) ListSecrets() (secrets Secrets) {
	isListed := map[string]bool{}
	addKey := func(key []byte, state KeyState, format string, operands ...any) {
		if !isListed[string(key)] {
			secrets, isListed[string(key)] = append(secrets, ListedSecret{key, state, fmt.Sprintf(format, operands...)}), true
		}
	}
	addParties := func(membership *protocol.Membership, state KeyState, format string) {
		for _, id := range protocol.AllParties.ListMembers() {
			for _, key := range membership.GetParty(id).ListKeys() {
				addKey(key, state, format, id, membership.Epoch)
			}
		}
	}
	addParties(s.membership, KeyCurrent, "It belongs to %s in the current epoch %d.")
	if s.pending != nil {
		addParties(s.pending, KeyPending, "It belongs to %s in the approved epoch %d, which has not begun.")
	}
	for _, id := range slices.Sorted(maps.Keys(s.submitters)) {
		if submitter := s.submitters[id]; !submitter.Revoked {
			addKey(submitter.PublicKey, KeyCurrent, "It belongs to submitter %s.", id)
		}
	}
	for _, rules := range s.listAllRules() {
		if rules.approvers != nil {
			for _, key := range rules.approvers.Keys {
				addKey(key[:], KeyCurrent, "It belongs to an approver.")
			}
		}
	}
	for _, key := range slices.SortedFunc(maps.Keys(s.approverKeys), compareArrays) {
		addKey(key[:], KeyRetired, "It belonged to an approver, who approves for no key or submitter now.")
	}
	for earlier := s.membership.Previous; earlier != nil; earlier = earlier.Previous {
		addParties(earlier, KeyRetired, "It belonged to %s until the end of epoch %d.")
	}
	for _, key := range slices.SortedFunc(maps.Keys(s.keyOwners), func(a, b [32]byte) int { return bytes.Compare(a[:], b[:]) }) {
		addKey(key[:], KeyRetired, "It belonged to submitter %s, which was revoked or has another key.", s.keyOwners[key])
	}
	// A signer key and an encryption key have the same size.
	for key := range slices.Chunk(s.dealtKeys, ed25519.PublicKeySize) {
		addKey(key, KeyRetired, "It belongs to a refresh that was abandoned.")
	}
	return secrets
}
