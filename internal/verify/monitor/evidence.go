package monitor

import (
	"errors"
	"fmt"

	"github.com/purlane/custody/internal/platform/statedir"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/receipt"
)

const evidenceVersion = 1

// Evidence is a portable proof that two signed checkpoints are not of one
// append-only log. Verify checks it offline, with the policy alone.
type Evidence struct {
	Version int `json:"version"`
	// Smaller and Larger are signed notes, as they were served. Their sizes may
	// be equal.
	Smaller string `json:"smaller_checkpoint"`
	Larger  string `json:"larger_checkpoint"`
	// PrefixRoot is the root of Larger's tree at the size of Smaller. It differs
	// from the root of Smaller.
	PrefixRoot []byte `json:"prefix_root"`
	// ConsistencyProof leads from PrefixRoot to the root of Larger.
	ConsistencyProof [][]byte `json:"consistency_proof"`
	// Parties is for human readers. Verify derives the names from the signatures.
	Parties []string `json:"parties"`
}

// Verdict is what an Evidence proves.
type Verdict struct {
	Smaller, Larger *receipt.SignedCheckpoint
	// Equivocators cosigned both checkpoints. This needs no assumption.
	Equivocators receipt.WitnessSet
	// Culprits adds to Equivocators the at most two cosigners of a checkpoint
	// that contradicts one with a quorum. With at most two faulty parties, the
	// latter is the true history, and no honest party cosigns any other.
	Culprits receipt.WitnessSet
	// RetiredCulprits are the Culprits against whose current key it proves nothing.
	RetiredCulprits receipt.WitnessSet
}

func newEvidence(smaller, larger *receipt.SignedCheckpoint, prefix logclient.Prefix) *Evidence {
	evidence := &Evidence{
		Version:          evidenceVersion,
		Smaller:          string(smaller.Note),
		Larger:           string(larger.Note),
		PrefixRoot:       prefix.Root[:],
		ConsistencyProof: [][]byte{},
	}
	for _, hash := range prefix.Proof {
		evidence.ConsistencyProof = append(evidence.ConsistencyProof, hash[:])
	}
	return evidence
}

// LoadEvidence reads an evidence file without verifying it.
func LoadEvidence(path string) (*Evidence, error) {
	return statedir.ReadJSON[Evidence](path, evidenceVersion)
}

// Verify returns an error unless the evidence proves misbehaviour by a holder
// of a key in policy, current or retired.
func (e *Evidence) Verify(policy *receipt.Policy) (*Verdict, error) {
	smaller, err := policy.InspectCheckpoint([]byte(e.Smaller))
	if err != nil {
		return nil, fmt.Errorf("smaller_checkpoint: %w", err)
	}
	larger, err := policy.InspectCheckpoint([]byte(e.Larger))
	if err != nil {
		return nil, fmt.Errorf("larger_checkpoint: %w", err)
	}
	var hashes [][32]byte
	for _, hash := range append([][]byte{e.PrefixRoot}, e.ConsistencyProof...) {
		if len(hash) != 32 {
			return nil, fmt.Errorf("a hash in prefix_root or consistency_proof has %d bytes, expected 32", len(hash))
		}
		hashes = append(hashes, [32]byte(hash))
	}
	if err := larger.VerifyConsistency(receipt.Checkpoint{Size: smaller.Size, Root: hashes[0]}, hashes[1:]); err != nil {
		return nil, err
	}
	if hashes[0] == smaller.Root {
		return nil, errors.New("the two checkpoints are consistent")
	}

	verdict := &Verdict{Smaller: smaller, Larger: larger, Equivocators: findSigners(smaller) & findSigners(larger)}
	largerDissenters, smallerDissenters := findDissenters(policy, smaller, larger), findDissenters(policy, larger, smaller)
	verdict.Culprits = verdict.Equivocators | largerDissenters | smallerDissenters
	smallerCurrent, largerCurrent := findCurrentSigners(policy, smaller), findCurrentSigners(policy, larger)
	verdict.RetiredCulprits = verdict.Culprits &^ (smallerCurrent&largerCurrent | smallerCurrent&smallerDissenters | largerCurrent&largerDissenters)
	if verdict.Culprits == 0 && (!smaller.HasLogSignature || !larger.HasLogSignature) {
		return nil, errors.New("the checkpoints are inconsistent, but their signatures implicate no key of the policy; " +
			"it may be out of date after a change of membership: run `custody setup update --policy FILE`")
	}
	return verdict, nil
}

// findSigners returns the witnesses that signed checkpoint with any of their keys.
func findSigners(checkpoint *receipt.SignedCheckpoint) receipt.WitnessSet {
	return checkpoint.Cosigners | checkpoint.ExpiredCosigners
}

// findCurrentSigners returns the witnesses that signed checkpoint with their current key.
func findCurrentSigners(policy *receipt.Policy, checkpoint *receipt.SignedCheckpoint) (signers receipt.WitnessSet) {
	for index, witness := range policy.Witnesses {
		if checkpoint.Cosigners.Contains(index) && witness.GetKeyAt(checkpoint.Size).PublicKey.Equal(witness.Key.PublicKey) {
			signers = signers.With(index)
		}
	}
	return signers
}

// findDissenters returns the cosigners of other if the fault model shows them
// to be faulty, given that other contradicts reference. More than MaxFaulty of
// them refute the fault model, so that either checkpoint could be the false one.
// Expired keys do not count towards that bound, since no honest party uses one.
func findDissenters(policy *receipt.Policy, reference, other *receipt.SignedCheckpoint) receipt.WitnessSet {
	// Stolen retired keys can forge a quorum, even at a size for which they still
	// count. So a reference that relies on one needs the log key's signature too.
	signers := findSigners(reference)
	hasQuorum := policy.IsQuorum(findCurrentSigners(policy, reference)) || reference.HasLogSignature && (policy.IsQuorum(signers) || signers.Count() >= protocol.Quorum)
	if hasQuorum && signers.Count() > protocol.MaxFaulty && other.Cosigners.Count() <= protocol.MaxFaulty {
		return findSigners(other)
	}
	return 0
}

// Describe returns the verdict as one sentence.
func (v *Verdict) Describe(policy *receipt.Policy) string {
	text := fmt.Sprintf("the checkpoints of sizes %d and %d are inconsistent", v.Smaller.Size, v.Larger.Size)
	if v.Equivocators != 0 {
		text += fmt.Sprintf("; %v cosigned both", policy.ListNames(v.Equivocators))
	}
	if conflictingParties := v.Culprits &^ v.Equivocators; conflictingParties != 0 {
		text += fmt.Sprintf("; %v cosigned a history that contradicts the quorum's", policy.ListNames(conflictingParties))
	}
	if v.RetiredCulprits != 0 {
		text += fmt.Sprintf("; this proves nothing against the current keys of %v, which have replaced a key that signed", policy.ListNames(v.RetiredCulprits))
	}
	if v.Smaller.HasLogSignature && v.Larger.HasLogSignature {
		text += "; the log key signed both"
	}
	return text
}
