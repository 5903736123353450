package governance

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
)

// PublicState is what readers would otherwise compute from every proposal. Its size depends on
// the keys and submitters, and not on the number of proposals.
type PublicState struct {
	RulesVersion uint8   `json:"rules_version"`
	Listing      Listing `json:"listing"`
	Secrets      Secrets `json:"secrets"`
}

// Revision changes whenever the PublicState of a state does.
type Revision struct {
	proposalCount, rootCount int
	epoch                    uint32
	rulesVersion             uint8
}

// Permissions is the result of the proposals at one moment. It is immutable, so reading it delays no block.
type Permissions struct {
	Revision Revision
	// state has no active keys.
	state *State
}

// GetPermissions copies nothing, because each change replaces what it changes.
func (s *State) GetPermissions() Permissions {
	revision := Revision{proposalCount: len(s.applied), epoch: s.membership.Epoch, rulesVersion: s.rulesVersion}
	for _, namespace := range s.namespaces.IterateAll() {
		if namespace.Root != nil {
			revision.rootCount++
		}
	}
	return Permissions{revision, &State{membership: s.membership, permissions: s.permissions, rulesVersion: s.rulesVersion}}
}

// BuildState takes time in proportion to the keys times the submitters.
func (p Permissions) BuildState() *PublicState {
	return &PublicState{p.state.GetRulesVersion(), p.state.BuildListing(), p.state.ListSecrets()}
}

// A StateView names the question that a Statement answers, and so the type of its State.
type StateView string

// These are values of the parameter view in GET /proposals/<size>.
const (
	PublicStateView StateView = "state"
	FullStateView   StateView = "full"
)

// FormatHeadsView returns the view of GET /heads for keyIDs, which are valid.
func FormatHeadsView(keyIDs []string) StateView {
	return StateView("heads " + strings.Join(keyIDs, ","))
}

// FormatProposalsView returns the view of GET /proposals/<size>?from=.
func FormatProposalsView(firstIndex uint64) StateView {
	return StateView(fmt.Sprintf("proposals %d", firstIndex))
}

// FormatDerivedHeadsView returns the view of one page of GET /derived-heads. prefix is valid.
func FormatDerivedHeadsView(prefix string, firstIndex uint64, offset int) StateView {
	return StateView(fmt.Sprintf("derived-heads %s %d %d", prefix, firstIndex, offset))
}

// FormatDerivedKeysView returns the view of one page of GET /derived-keys. prefix is valid.
func FormatDerivedKeysView(prefix string, offset int) StateView {
	return StateView(fmt.Sprintf("derived-keys %s %d", prefix, offset))
}

// FormatOwnerView returns the view of GET /lookup/request/<ID>?size=, whose State is the entry's index. requestID is valid.
func FormatOwnerView(requestID string) StateView { return StateView("owner " + requestID) }

// Statement is one party's PublicState, FullState, list of keys or heads, or indexes of entries. It results from all entries
// below some size. Unless it has keys, heads or indexes of proposals, it may result from later ones too.
type Statement struct {
	State json.RawMessage `json:"state"`
	// Signature is made with the party's cosigner key.
	Signature []byte `json:"signature"`
}

// HashState covers the view, so that no proxy can answer a request for one view with the Statement of another.
func HashState(view StateView, state []byte) [sha256.Size]byte {
	return sha256.Sum256(slices.Concat([]byte(view+"\n"), state))
}

// SignState returns the signature of a Statement for the tree of the given size, given the result of HashState.
func SignState(cosignerKey ed25519.PrivateKey, origin string, size uint64, stateHash [sha256.Size]byte) []byte {
	return ed25519.Sign(cosignerKey, buildStateInput(origin, size, stateHash))
}

// IsSignedBy reports whether the holder of cosignerKey signed the statement for this tree size and view.
func (s *Statement) IsSignedBy(cosignerKey ed25519.PublicKey, origin string, size uint64, view StateView) bool {
	return ed25519.Verify(cosignerKey, buildStateInput(origin, size, HashState(view, s.State)), s.Signature)
}

// buildStateInput differs from the other inputs of the cosigner key in its first line.
func buildStateInput(origin string, size uint64, stateHash [sha256.Size]byte) []byte {
	return fmt.Appendf(nil, "custody/state/v1\n%s\n%d\n%x\n", origin, size, stateHash)
}
