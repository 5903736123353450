package cosign

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/purlane/custody/internal/crypto/curve"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
)

const (
	// maxTimestampLead exceeds the clock skew at which a submitter's envelopes
	// are still valid, so it never excludes an honest party's cosignature.
	maxTimestampLead = protocol.MaxEnvelopeLifetime
	// maxTimestampAge is generous because a stalled cluster renews no cosignature.
	maxTimestampAge = 24 * time.Hour
)

// ErrTimestampRange reports a checkpoint that is valid except for the times of its cosignatures.
// It shows no misbehavior, since the local clock may be wrong.
var ErrTimestampRange = errors.New("too few cosignatures have a time near the local clock")

// NoteVerifier turns the checkpoints of untrusted parties into signed notes that
// hold only verified lines. It is safe for concurrent use.
type NoteVerifier struct {
	membership *protocol.Membership
	policy     *receipt.Policy
}

// NewNoteVerifier returns a NoteVerifier whose notes satisfy policy.
func NewNoteVerifier(membership *protocol.Membership, policy *receipt.Policy) *NoteVerifier {
	return &NoteVerifier{membership: membership, policy: policy}
}

// CheckPolicy is CheckQuorums for the keys of the verifier's membership.
func (v *NoteVerifier) CheckPolicy() error {
	return CheckQuorums(v.policy, v.membership.Epoch, func(party protocol.PartyID) receipt.WitnessSet {
		return v.findWitnesses([]*wire.Cosignature{{Party: uint32(party)}})
	})
}

// CheckQuorums fails unless the cosignatures of any five parties of epoch satisfy policy. A party
// answers as soon as it has five, whichever they are.
func CheckQuorums(policy *receipt.Policy, epoch uint32, findWitnesses func(protocol.PartyID) receipt.WitnessSet) error {
	for parties := protocol.AllParties; parties != 0; parties = (parties - 1) & protocol.AllParties {
		if parties.Count() != protocol.Quorum {
			continue
		}
		var witnesses receipt.WitnessSet
		for _, party := range parties.ListMembers() {
			witnesses |= findWitnesses(party)
		}
		if !policy.IsQuorum(witnesses) {
			return fmt.Errorf("the policy rejects a checkpoint that %s cosign in epoch %d, expected it to accept any %d parties; use the cluster's policy.txt",
				parties, epoch, protocol.Quorum)
		}
	}
	return nil
}

// VerifyCosignatures returns a copy of checkpoint with the cosignatures whose
// timestamps are near now, in party order, if those are valid and a quorum.
func (v *NoteVerifier) VerifyCosignatures(checkpoint *wire.Checkpoint, now time.Time) (*wire.Checkpoint, error) {
	verified := &wire.Checkpoint{Size: checkpoint.GetSize(), Root: checkpoint.GetRoot()}
	earliest, latest := uint64(now.Add(-maxTimestampAge).Unix()), uint64(now.Add(maxTimestampLead).Unix())
	for _, cosignature := range checkpoint.GetCosignatures() {
		if timestamp := cosignature.GetTimestamp(); earliest <= timestamp && timestamp <= latest {
			verified.Cosignatures = append(verified.Cosignatures, cosignature)
		}
	}
	if _, err := VerifyQuorum(v.membership, verified); err != nil {
		if _, unfilteredErr := VerifyQuorum(v.membership, checkpoint); unfilteredErr == nil {
			err = ErrTimestampRange
		}
		return nil, fmt.Errorf("with timestamps from %d to %d, %w", earliest, latest, err)
	}
	if !v.policy.IsQuorum(v.findWitnesses(verified.Cosignatures)) {
		return nil, errors.New("the checkpoint's cosigners are not the policy's quorum")
	}
	slices.SortFunc(verified.Cosignatures, func(a, b *wire.Cosignature) int { return cmp.Compare(a.Party, b.Party) })
	return verified, nil
}

// BuildNote returns the signed note of cosigned, a result of VerifyCosignatures,
// if logSignature is valid.
func (v *NoteVerifier) BuildNote(cosigned *wire.Checkpoint, logSignature []byte) ([]byte, error) {
	head := receipt.Checkpoint{Origin: v.membership.Origin, Size: cosigned.Size, Root: [32]byte(cosigned.Root)}
	if !curve.VerifyWithTable(v.policy.Log.PublicKey, head.Body(), logSignature) {
		return nil, fmt.Errorf("checkpoint of size %d has no valid signature of the log key", head.Size)
	}
	signed := &wire.Checkpoint{Size: head.Size, Root: cosigned.Root, Cosignatures: cosigned.Cosignatures, LogSignature: logSignature}
	return slices.Clip(FormatNote(v.membership, v.policy.Log.PublicKey, signed)), nil
}

func (v *NoteVerifier) findWitnesses(cosignatures []*wire.Cosignature) (witnesses receipt.WitnessSet) {
	for _, cosignature := range cosignatures {
		key := getCosignerKey(v.membership, protocol.PartyID(cosignature.Party))
		for index, witness := range v.policy.Witnesses {
			if witness.Key.Name == key.Name && witness.Key.PublicKey.Equal(key.PublicKey) {
				witnesses = witnesses.With(index)
			}
		}
	}
	return witnesses
}
