// Package epochs verifies, fetches and serves the proofs that lead from the
// membership of one epoch to that of the next. See docs/design/membership.md.
package epochs

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/tlog/cosign"
	"github.com/purlane/custody/receipt"
)

// MaxProofSize is the size in bytes up to which readers accept the JSON encoding of a
// Proof. A verified proof is smaller, since each of its parts has a limit.
const MaxProofSize = 16 << 10

// Proof shows that an epoch entry is the last leaf of a tree that the previous
// epoch's members cosigned. Its checkpoint has no signature of the log key.
type Proof struct {
	Entry []byte        `json:"entry"`
	Proof receipt.Proof `json:"proof"`
}

// ListProofs returns the proofs from epoch 1 to the proven membership latest.
func ListProofs(latest *protocol.Membership) []Proof {
	proofs := make([]Proof, latest.Epoch)
	for m := latest; m.Epoch > 0; m = m.Previous {
		proofs[m.Epoch-1] = Proof{m.Entry, m.Proof}
	}
	return proofs
}

// MarshalProof returns the JSON encoding of the proof of epoch, or nil if latest has none.
func MarshalProof(latest *protocol.Membership, epoch uint64) []byte {
	if epoch == 0 || epoch > uint64(latest.Epoch) {
		return nil
	}
	proven := latest.GetEpoch(uint32(epoch))
	data, _ := json.Marshal(Proof{proven.Entry, proven.Proof}) // Neither field can fail.
	return data
}

// verifyUnder returns the successor of current, whose cosigners are those of policy.
func (p *Proof) verifyUnder(policy *receipt.Policy, current *protocol.Membership) (*protocol.Membership, error) {
	next, err := current.ParseEpochEntry(p.Entry)
	if err != nil {
		return nil, err
	}
	checkpoint, err := policy.InspectCheckpoint(p.Proof.Checkpoint)
	switch {
	case err != nil:
	case checkpoint.Cosigners.Count() < protocol.Quorum || !policy.IsQuorum(checkpoint.Cosigners):
		err = fmt.Errorf("cosigners %v are not a quorum of epoch %d", policy.ListNames(checkpoint.Cosigners), current.Epoch)
	case checkpoint.Size != next.Switch.TreeSize || p.Proof.Index != checkpoint.Size-1:
		err = fmt.Errorf("index is %d and size is %d, expected the last entry of %d", p.Proof.Index, checkpoint.Size, next.Switch.TreeSize)
	default:
		err = checkpoint.VerifyInclusion(p.Proof.Index, receipt.HashLeaf(p.Entry), p.Proof.Hashes)
	}
	if err != nil {
		return nil, fmt.Errorf("proof of epoch %d: %w", next.Epoch, err)
	}
	next.Proof = p.Proof
	next.Proof.Checkpoint = rebuildNote(policy, checkpoint)
	return next, nil
}

// rebuildNote returns the note of checkpoint with only its valid cosignatures, so that a
// peer cannot make a party store or serve bytes of its choice.
func rebuildNote(policy *receipt.Policy, checkpoint *receipt.SignedCheckpoint) []byte {
	header := append(checkpoint.Body(), '\n')
	note := slices.Clone(header)
	for line := range bytes.Lines(checkpoint.Note[len(header):]) {
		if single, err := policy.InspectCheckpoint(slices.Concat(header, line)); err == nil && single.Cosigners != 0 {
			note = append(note, line...)
		}
	}
	return note
}

// ExtendMembership verifies consecutive proofs, and returns the last membership.
func ExtendMembership(current *protocol.Membership, proofs ...Proof) (*protocol.Membership, error) {
	var policy *receipt.Policy
	for _, proof := range proofs {
		var err error
		if policy == nil {
			policy, err = cosign.BuildCosignerPolicy(current)
		} else {
			// Building it anew would rewrite the policy of every earlier epoch.
			policy, err = receipt.ParsePolicy(cosign.RewritePolicy(policy.Text, current, protocol.AllParties))
		}
		if err != nil {
			return nil, err
		}
		if current, err = proof.verifyUnder(policy, current); err != nil {
			return nil, err
		}
	}
	return current, nil
}

// ExtendPolicy verifies the proof of the next epoch, and returns that epoch's policy. Only the
// parties in moved get the URLs that the proof names.
func ExtendPolicy(policy *receipt.Policy, proof Proof, moved protocol.PartySet) (*receipt.Policy, error) {
	current := &protocol.Membership{Origin: policy.Log.Name, Epoch: policy.Epoch, Switch: protocol.Switch{TreeSize: policy.SwitchSize}}
	next, err := proof.verifyUnder(policy, current)
	if err != nil {
		return nil, err
	}
	return receipt.ParsePolicy(cosign.RewritePolicy(policy.Text, next, moved))
}

// AlignPolicy extends policy to the epoch of latest, unless it has reached that epoch.
func AlignPolicy(policy *receipt.Policy, latest *protocol.Membership) (_ *receipt.Policy, err error) {
	for policy.Epoch < latest.Epoch {
		next := latest.GetEpoch(policy.Epoch + 1)
		if policy, err = ExtendPolicy(policy, Proof{next.Entry, next.Proof}, cosign.FindNewURLs(next.Previous, next)); err != nil {
			return nil, err
		}
	}
	return policy, nil
}

// CheckSameCluster fails unless policy, which may be edited, belongs to an epoch up to latest.
func CheckSameCluster(policy *receipt.Policy, latest *protocol.Membership) error {
	if policy.Log.Name != latest.Origin {
		return fmt.Errorf("the policy has origin %q, but the genesis file has %q", policy.Log.Name, latest.Origin)
	}
	if policy.Epoch > latest.Epoch {
		return fmt.Errorf("the policy has epoch %d, but the parties of the genesis file have proven only epoch %d", policy.Epoch, latest.Epoch)
	}
	for _, party := range latest.GetEpoch(policy.Epoch).Parties {
		for _, witness := range policy.Witnesses {
			if bytes.Equal(witness.Key.PublicKey[:], party.CosignerKey) {
				return nil
			}
		}
	}
	return fmt.Errorf("the policy has no cosigning key of the genesis file's epoch %d, so it belongs to another cluster", policy.Epoch)
}
