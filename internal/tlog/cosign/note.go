package cosign

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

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
	// noteCacheSize covers the tree heads of all envelopes in flight.
	noteCacheSize = 256
)

// NoteVerifier turns the checkpoints of untrusted parties into signed notes that
// hold only verified lines. It is safe for concurrent use.
type NoteVerifier struct {
	genesis *protocol.Genesis
	policy  *receipt.Policy
	notes   *lru.Cache[receipt.Checkpoint, []byte]
}

// NewNoteVerifier returns a NoteVerifier whose notes satisfy policy.
func NewNoteVerifier(genesis *protocol.Genesis, policy *receipt.Policy) *NoteVerifier {
	notes, _ := lru.New[receipt.Checkpoint, []byte](noteCacheSize) // It fails only for a size below 1.
	return &NoteVerifier{genesis: genesis, policy: policy, notes: notes}
}

// BuildNote returns a signed note for the size and root of checkpoint, which the
// caller must not modify. The note has the log key's line and one line for each
// cosigner whose timestamp is near now, in party order. A tree head that was
// verified before gets its earlier note, whatever signatures checkpoint has.
func (v *NoteVerifier) BuildNote(checkpoint *wire.Checkpoint, now time.Time) ([]byte, error) {
	if size := len(checkpoint.GetRoot()); size != 32 {
		return nil, fmt.Errorf("checkpoint root has %d bytes, expected 32", size)
	}
	head := receipt.Checkpoint{Origin: v.genesis.Origin, Size: checkpoint.Size, Root: [32]byte(checkpoint.Root)}
	if note, found := v.notes.Get(head); found {
		return note, nil
	}
	verified := &wire.Checkpoint{Size: head.Size, Root: head.Root[:], LogSignature: checkpoint.LogSignature}
	earliest, latest := uint64(now.Add(-maxTimestampAge).Unix()), uint64(now.Add(maxTimestampLead).Unix())
	for _, cosignature := range checkpoint.Cosignatures {
		if timestamp := cosignature.GetTimestamp(); earliest <= timestamp && timestamp <= latest {
			verified.Cosignatures = append(verified.Cosignatures, cosignature)
		}
	}
	if _, err := VerifyQuorum(v.genesis, verified); err != nil {
		return nil, fmt.Errorf("with timestamps from %d to %d, %w", earliest, latest, err)
	}
	if !v.policy.IsQuorum(v.findWitnesses(verified.Cosignatures)) {
		return nil, errors.New("the checkpoint's cosigners are not the policy's quorum")
	}
	if !curve.VerifyWithTable(v.policy.Log.PublicKey, head.Body(), verified.LogSignature) {
		return nil, fmt.Errorf("checkpoint of size %d has no valid signature of the log key", head.Size)
	}
	slices.SortFunc(verified.Cosignatures, func(a, b *wire.Cosignature) int { return cmp.Compare(a.Party, b.Party) })
	note := slices.Clip(FormatNote(v.genesis, v.policy.Log.PublicKey, verified))
	v.notes.Add(head, note)
	return note, nil
}

func (v *NoteVerifier) findWitnesses(cosignatures []*wire.Cosignature) (witnesses receipt.WitnessSet) {
	for _, cosignature := range cosignatures {
		key := getCosignerKey(v.genesis, protocol.PartyID(cosignature.Party))
		for index, witness := range v.policy.Witnesses {
			if witness.Key.Name == key.Name && witness.Key.PublicKey.Equal(key.PublicKey) {
				witnesses = witnesses.With(index)
			}
		}
	}
	return witnesses
}
