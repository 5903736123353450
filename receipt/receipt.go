// Package receipt parses and verifies the public formats of a custody log:
// entries, checkpoints, trust policies, inclusion proofs and receipts.
//
// Verification is offline and needs only the cluster's policy file:
//
//	policy, err := receipt.LoadPolicy("policy.txt")
//	...
//	err = receipt.NewVerifier(policy).Verify(r)
package receipt

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"
)

// SaltSize is the length of a commitment's salt in bytes.
const SaltSize = 16

// checkpointCacheSize covers the checkpoints of all batches in flight.
const checkpointCacheSize = 256

// Receipt is a signature with the proof that its request is in the log.
type Receipt struct {
	RequestID, KeyID string
	Message          []byte
	// Salt opens the entry's commitment to Message.
	Salt []byte
	// Signature is the Ed25519 signature of Message under the entry's public key.
	Signature []byte
	// Entry is the encoded RequestEntry.
	Entry []byte
	Proof Proof
	// Instruction and InstructionSalt open the instruction_hash of a version 4 payout. No party has
	// them, so the receipt of a lookup lacks both, and no bank pays it.
	Instruction, InstructionSalt []byte
	// Replaced is optional, and only for a replacement. It is the receipt of the
	// payout that the message names in replaces, and has no Replaced itself.
	Replaced *Receipt
}

// Verifier verifies receipts against a policy. It caches verified checkpoints
// and is safe for concurrent use.
type Verifier struct {
	policy       atomic.Pointer[Policy]
	updatePolicy func(*Policy) *Policy
	// checkpoints is keyed by the whole note, signatures included.
	checkpoints *lru.Cache[string, *SignedCheckpoint]
	// latest spares consecutive receipts the cache's lock and a copy of the note.
	latest atomic.Pointer[SignedCheckpoint]
	// verifications makes concurrent receipts of a new checkpoint verify it once.
	verifications singleflight.Group
}

// NewVerifier returns a Verifier for policy.
func NewVerifier(policy *Policy) *Verifier { return NewUpdatingVerifier(policy, nil) }

// NewUpdatingVerifier returns a Verifier that follows changes of membership. Before it
// rejects a checkpoint, it replaces its policy with the result of updatePolicy, which
// may be called concurrently.
func NewUpdatingVerifier(policy *Policy, updatePolicy func(current *Policy) *Policy) *Verifier {
	checkpoints, err := lru.New[string, *SignedCheckpoint](checkpointCacheSize)
	if err != nil {
		panic(err) // lru.New fails only for a size below 1
	}
	v := &Verifier{updatePolicy: updatePolicy, checkpoints: checkpoints}
	v.policy.Store(policy)
	return v
}

// VerifyCheckpoint is Policy.VerifyCheckpoint with a cache.
func (v *Verifier) VerifyCheckpoint(note []byte) (*SignedCheckpoint, error) {
	if latest := v.latest.Load(); latest != nil && bytes.Equal(latest.Note, note) {
		return latest, nil
	}
	key := string(note)
	checkpoint, found := v.checkpoints.Get(key)
	if !found {
		verified, err, _ := v.verifications.Do(key, func() (any, error) {
			policy := v.policy.Load()
			verified, err := policy.VerifyCheckpoint(note)
			if err != nil && v.updatePolicy != nil {
				updated := v.updatePolicy(policy)
				v.policy.CompareAndSwap(policy, updated)
				verified, err = updated.VerifyCheckpoint(note)
			}
			if err == nil {
				v.checkpoints.Add(key, verified)
			}
			return verified, err
		})
		if err != nil {
			return nil, err
		}
		checkpoint = verified.(*SignedCheckpoint)
	}
	v.latest.Store(checkpoint)
	return checkpoint, nil
}

// VerifyEntry checks that proof places entry, of any type, under a checkpoint
// that satisfies the policy, and returns that checkpoint.
func (v *Verifier) VerifyEntry(entry []byte, proof Proof) (*SignedCheckpoint, error) {
	checkpoint, err := v.VerifyCheckpoint(proof.Checkpoint)
	if err != nil {
		return nil, err
	}
	if err := checkpoint.VerifyInclusion(proof.Index, HashLeaf(entry), proof.Hashes); err != nil {
		return nil, err
	}
	return checkpoint, nil
}

// Verify returns nil only if every field of r is authentic: the checkpoint
// satisfies the policy and includes the entry, the entry is a request with r's
// IDs and commits to r's message, crypto/ed25519 accepts the signature under
// the entry's public key, CheckMessage accepts the message, and an instruction
// matches the message's hash. The same holds for r.Replaced.
// An authentic receipt is not yet one to pay: see package bank.
func (v *Verifier) Verify(r *Receipt) error {
	if _, err := v.VerifyEntry(r.Entry, r.Proof); err != nil {
		return err
	}
	publicKey, err := r.checkEntry()
	if err != nil {
		return err
	}
	if !ed25519.Verify(publicKey[:], r.Message, r.Signature) {
		return errInvalidSignature
	}
	return r.checkReplaced(v.Verify)
}

// checkReplaced returns nil if r.Replaced is absent, or is the receipt that r's
// message names and verify accepts it.
func (r *Receipt) checkReplaced(verify func(*Receipt) error) error {
	if r.Replaced == nil {
		return nil
	}
	payout, err := ParsePayout(r.Message)
	switch {
	case err != nil || payout.Replaces == "":
		return errors.New("receipt has the field replaced, but its message replaces nothing")
	case r.Replaced.RequestID != payout.Replaces:
		return fmt.Errorf("field replaced has request_id %.128q, but the message replaces %q", r.Replaced.RequestID, payout.Replaces)
	case r.Replaced.Replaced != nil:
		return errors.New("field replaced has a field replaced")
	}
	if err := verify(r.Replaced); err != nil {
		return fmt.Errorf("field replaced: %w", err)
	}
	return nil
}

var errInvalidSignature = errors.New("signature is not valid for the message under the entry's public key")

// checkEntry returns the public key of r's entry, if that records r's request.
func (r *Receipt) checkEntry() (publicKey [32]byte, err error) {
	entry, err := ParseRequestEntry(r.Entry)
	if err != nil {
		return publicKey, err
	}
	if err := entry.CheckRequest(r.RequestID, r.KeyID, r.Salt, r.Message); err != nil {
		return publicKey, err
	}
	if _, _, err := CheckMessage(r.Message, entry.RequestID, entry.KeyID); err != nil {
		return publicKey, err
	}
	return entry.PublicKey, r.checkInstruction()
}

// VerifyPayout is Verify, and returns r's payout, or ErrNotPayout, ErrNoInstruction, or
// ErrNeedsLedger for a replacement. It checks neither the bank, the key, the date,
// the voids nor the earlier payments, so it is not sufficient for paying.
func (v *Verifier) VerifyPayout(r *Receipt) (Payout, error) {
	if err := v.Verify(r); err != nil {
		return Payout{}, err
	}
	payout, err := r.ParsePayout()
	if err := cmp.Or(err, payout.CheckWithoutLedger()); err != nil {
		return Payout{}, err
	}
	return payout, nil
}

// CheckRequest returns an error unless e records the request with the given
// IDs, and salt and message open its commitment.
func (e *RequestEntry) CheckRequest(requestID, keyID string, salt, message []byte) error {
	switch {
	case string(e.RequestID) != requestID:
		return fmt.Errorf("request_id is %.128q, the entry has %q", requestID, e.RequestID)
	case string(e.KeyID) != keyID:
		return fmt.Errorf("key_id is %.64q, the entry has %q", keyID, e.KeyID)
	case len(salt) != SaltSize:
		return fmt.Errorf("salt has %d bytes, expected %d", len(salt), SaltSize)
	case ComputeCommitment(salt, message) != e.Commitment:
		return errors.New("salt and message do not match the entry's commitment")
	}
	return nil
}
