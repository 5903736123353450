package governance

import (
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/tlog/cosign"
	"github.com/purlane/custody/internal/tlog/epochs"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

// approveChange skips the approvals, whose keys change with the epochs.
func approveChange(operation Operation) (*ApprovedProposal, error) {
	proposal, err := NewProposalAt(cluster.Genesis, startTime, startTime.AddDate(0, 0, 1), operation)
	return &ApprovedProposal{Proposal: proposal, approvals: make([]Approval, protocol.Quorum)}, err
}

func applyChange(state *State, operation Operation) error {
	proposal, err := approveChange(operation)
	if err != nil {
		return err
	}
	return state.Apply(startTimeMS, proposal)
}

func switchEpoch(t *testing.T, state *State) {
	number := uint64(state.pending.Epoch)
	assert.RequireNoError(t, state.SwitchEpoch(state.pending.MarshalEpochEntry(startTimeMS, protocol.Switch{Height: number, TreeSize: number})))
}

// refreshParties returns current with new signer keys that depend only on label.
func refreshParties(current *protocol.Membership, label string) *protocol.Parties {
	parties := current.Parties
	for i, party := range protocoltest.NewCluster(label).Genesis.Parties {
		parties[i].SignerKey, parties[i].EncryptionKey = party.SignerKey, party.EncryptionKey
	}
	return &parties
}

func moveParties(parties protocol.Parties, label string, moved ...protocol.PartyID) *protocol.Parties {
	for _, id := range moved {
		parties[id-1].Address = fmt.Sprintf("%s.%s.example:1", id, label)
	}
	return &parties
}

func TestChangeAffectsOneOrTwoParties(t *testing.T) {
	state := newVersion3State(t)
	for epoch := range 2 {
		current, label := state.GetMembership(), fmt.Sprint("epoch", epoch)
		replacement := moveParties(*refreshParties(current, label), label, 1, 2)
		replacement[2].ReplicaKey = derivePublicKey(label)
		for expected, parties := range map[string]*protocol.Parties{
			"leaves all keys and addresses":    &current.Parties,
			"party-4, party-5, party-6 change": moveParties(current.Parties, label, 4, 5, 6),
			"party-1, party-2, party-3 change": replacement,
		} {
			assert.CheckErrorText(t, applyChange(state, ChangeMembers(current, parties)), expected)
		}
		understated := ChangeMembers(current, moveParties(current.Parties, label, 4, 5, 6))
		understated.MovedParties = protocol.NewPartySet(4)
		_, err := proposeAt(startTime, understated).ListSuccessors(current)
		assert.CheckErrorText(t, err, "but the operation names")
		if epoch > 0 {
			assert.CheckErrorText(t, applyChange(state, understated), "but the operation names")
		}
		assert.RequireNoError(t, applyChange(state, ChangeMembers(current, moveParties(current.Parties, label, 4, 5))))
		switchEpoch(t, state)
	}
}

func TestSecretIsRetiredOnlyIfItCannotReturn(t *testing.T) {
	state, genesis := newVersion3State(t), cluster.Genesis
	abandoned, accepted := refreshParties(genesis, "abandoned"), refreshParties(genesis, "accepted")
	checkStates := func(step string, expected ...KeyState) {
		t.Helper()
		for i, key := range [][]byte{genesis.Parties[2].SignerKey, abandoned[2].SignerKey, accepted[2].SignerKey, genesis.Parties[2].ReplicaKey} {
			if keyState, _ := state.ClassifyKeys([][]byte{key}); keyState != expected[i] {
				t.Errorf("after %s, key %d is %q, expected %q", step, i, keyState, expected[i])
			}
		}
	}
	checkStates("the genesis", KeyCurrent, "", "", KeyCurrent)
	assert.RequireNoError(t, applyChange(state, ChangeMembers(genesis, abandoned)))
	checkStates("the approval", KeyCurrent, KeyPending, "", KeyCurrent)
	assert.RequireNoError(t, applyChange(state, ChangeMembers(genesis, moveParties(genesis.Parties, "new", 1))))
	switchEpoch(t, state)
	checkStates("a move that replaced the refresh", KeyCurrent, KeyRetired, "", KeyCurrent)
	assert.RequireNoError(t, applyChange(state, ChangeMembers(state.GetMembership(), accepted)))
	checkStates("the second approval", KeyCurrent, KeyRetired, KeyPending, KeyCurrent)
	switchEpoch(t, state)
	checkStates("the refresh", KeyRetired, KeyRetired, KeyCurrent, KeyCurrent)
}

// collidingSeeds yield cosigner keys with the same key ID for party 7. A birthday search finds such a pair in seconds.
var collidingSeeds = []string{
	"7eef2893d450bde6ae08e714480aec45d3edf067b1db6622cb1e5382978c7a30",
	"157b2ec00a3cbb0892a402dc9dfa0fe6c8af41c7dc653bdf5f0fc5b099065f51",
}

// getKeyID returns the signed-note key ID of a cosigner key of party 7.
func getKeyID(key ed25519.PrivateKey) string {
	return strings.Split(receipt.VerifierKey{Name: "party-7", Type: receipt.KeyTypeCosigner, PublicKey: protocoltest.GetPublicKey(key)}.String(), "+")[1]
}

// TestFollowersAcceptWhatGovernanceAccepts draws sequences of memberships with hostile keys and
// addresses. Each that the state accepts must pass through both kinds of follower, and its
// checkpoints must verify.
func TestFollowersAcceptWhatGovernanceAccepts(t *testing.T) {
	var colliding []ed25519.PrivateKey
	for _, seed := range collidingSeeds {
		colliding = append(colliding, ed25519.NewKeyFromSeed(assert.RequireValue(hex.DecodeString(seed))))
	}
	logKey := protocoltest.DeriveKey("log")
	if getKeyID(colliding[0]) != getKeyID(colliding[1]) {
		t.Fatal("the colliding keys have different IDs")
	}
	hostileKeys := append(colliding, logKey, cluster.Secrets(1).CosignerKey, cluster.Secrets(7).CosignerKey, cluster.Secrets(7).ReplicaKey)
	privateKeys := map[string]ed25519.PrivateKey{}
	for _, id := range protocol.AllParties.ListMembers() {
		privateKeys[string(cluster.Genesis.GetParty(id).CosignerKey)] = cluster.Secrets(id).CosignerKey
	}
	signNote := func(membership *protocol.Membership, size uint64, root [32]byte) []byte {
		checkpoint := &wire.Checkpoint{Size: size, Root: root[:]}
		checkpoint.LogSignature = ed25519.Sign(logKey, receipt.Checkpoint{Origin: membership.Origin, Size: size, Root: root}.Body())
		for _, id := range protocol.AllParties.ListMembers()[2:] {
			checkpoint.Cosignatures = append(checkpoint.Cosignatures, cosign.Sign(membership, id, privateKeys[string(membership.GetParty(id).CosignerKey)], size, root, 1))
		}
		return cosign.FormatNote(membership, protocoltest.GetPublicKey(logKey), checkpoint)
	}
	addresses := rapid.OneOf(rapid.StringMatching(`[!-~]{0,20}`), rapid.String(),
		rapid.SampledFrom([]string{"", "#", "#custody-epoch", "quorum", "a b", "a\u00a0b", strings.Repeat("x", 255)}))
	hostileCount := 0
	rapid.Check(t, func(r *rapid.T) {
		state, proven := newVersion3State(t), cluster.Genesis
		policy := assert.RequireValue(receipt.ParsePolicy(cosign.FormatPolicy(proven, protocoltest.GetPublicKey(logKey))))
		for step := range 5 {
			parties := new(proven.Parties)
			if rapid.IntRange(0, 3).Draw(r, "kind") > 0 {
				parties = refreshParties(proven, fmt.Sprint("step ", step))
			}
			for range rapid.IntRange(0, 2).Draw(r, "edit count") {
				party := &parties[rapid.SampledFrom([]int{6, 6, 6, 0, 3}).Draw(r, "party")]
				switch rapid.IntRange(0, 3).Draw(r, "field") {
				case 0:
					party.PublicURL = addresses.Draw(r, "URL")
				case 1:
					party.Address = addresses.Draw(r, "address")
				default:
					key := rapid.SampledFrom(hostileKeys).Draw(r, "cosigner key")
					party.CosignerKey = protocoltest.GetPublicKey(key)
					privateKeys[string(party.CosignerKey)] = key
				}
			}
			if applyChange(state, ChangeMembers(proven, parties)) != nil {
				continue
			}
			if !parties[6].CosignerKey.Equal(proven.Parties[6].CosignerKey) {
				hostileCount++
			}
			// In a tree of 2^n + 1 entries, the last one's proof is a single hash.
			size := uint64(2)<<proven.Epoch + 1
			entry := state.pending.MarshalEpochEntry(startTimeMS, protocol.Switch{Height: size, TreeSize: size})
			assert.RequireNoError(t, state.SwitchEpoch(entry))
			note := signNote(proven, size, receipt.HashChildren([32]byte{}, receipt.HashLeaf(entry)))
			proof := epochs.Proof{Entry: entry, Proof: receipt.Proof{Index: size - 1, Hashes: make([][32]byte, 1), Checkpoint: note}}
			var err error
			if proven, err = epochs.ExtendMembership(proven, proof); err != nil {
				r.Fatalf("a server rejects the membership: %v", err)
			}
			if policy, err = epochs.ExtendPolicy(policy, proof, protocol.AllParties); err != nil {
				r.Fatalf("a verifier rejects the membership: %v", err)
			}
			for _, note := range [][]byte{note, signNote(proven, size+1, [32]byte{})} {
				if _, err := policy.VerifyCheckpoint(note); err != nil {
					r.Fatalf("the policy of epoch %d rejects a checkpoint: %v", proven.Epoch, err)
				}
			}
		}
	})
	if hostileCount == 0 {
		t.Error("the governance state accepted no hostile cosigner key, so the followers saw none")
	}
}
