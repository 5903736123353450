package receipt

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"strconv"
)

// Checkpoint is a tree head, as in c2sp.org/tlog-checkpoint.
type Checkpoint struct {
	Origin string
	Size   uint64
	Root   [32]byte
}

// Body returns the note text, which the log key signs.
func (c Checkpoint) Body() []byte { return c.appendBody(make([]byte, 0, len(c.Origin)+67)) }

// BuildCosignatureInput returns the message that a cosigner signs at timestamp,
// in Unix seconds.
func (c Checkpoint) BuildCosignatureInput(timestamp uint64) []byte {
	input := append(make([]byte, 0, len(c.Origin)+108), "cosignature/v1\ntime "...)
	return c.appendBody(append(strconv.AppendUint(input, timestamp, 10), '\n'))
}

// VerifyCosignature reports whether signature is a cosignature/v1 of c by key.
func (c Checkpoint) VerifyCosignature(key ed25519.PublicKey, timestamp uint64, signature []byte) bool {
	return timestamp <= math.MaxInt64 && ed25519.Verify(key, c.BuildCosignatureInput(timestamp), signature)
}

func (c Checkpoint) appendBody(dst []byte) []byte {
	dst = append(append(dst, c.Origin...), '\n')
	dst = append(strconv.AppendUint(dst, c.Size, 10), '\n')
	return append(strictBase64.AppendEncode(dst, c.Root[:]), '\n')
}

// parseCheckpointBody accepts exactly the outputs of Body.
func parseCheckpointBody(body []byte) (Checkpoint, error) {
	if lineCount := bytes.Count(body, []byte{'\n'}); lineCount != 3 {
		return Checkpoint{}, fmt.Errorf("body has %d lines, expected origin, size and root", lineCount)
	}
	lines := bytes.Split(body, []byte{'\n'})
	size, err := parseDecimal(lines[1])
	if err != nil {
		return Checkpoint{}, fmt.Errorf("size: %w", err)
	}
	root, err := ParseHash(lines[2])
	if err != nil {
		return Checkpoint{}, fmt.Errorf("root: %w", err)
	}
	return Checkpoint{Origin: string(lines[0]), Size: size, Root: root}, nil
}

// Cosignature records a verified cosignature.
type Cosignature struct {
	// Witness is an index into Policy.Witnesses.
	Witness int
	// Timestamp is the cosigner's clock, in Unix seconds.
	Timestamp uint64
}

// SignedCheckpoint is a checkpoint with its verified signatures. It may be
// shared between goroutines and must not be modified.
type SignedCheckpoint struct {
	Checkpoint
	// Note is the signed note that was parsed.
	Note []byte
	// HasLogSignature reports whether Note has a valid signature of the log key.
	HasLogSignature bool
	// Cosigners holds the witnesses with a valid cosignature.
	Cosigners WitnessSet
	// Cosignatures has one element for each member of Cosigners, in note order.
	Cosignatures []Cosignature
	// ExpiredCosigners holds the witnesses with a valid cosignature of a key that was retired
	// at a smaller size. It counts for no quorum, but still shows who signed.
	ExpiredCosigners WitnessSet
	// invalidSigner names a key of the policy whose signature line is invalid.
	invalidSigner string
}

// VerifyCheckpoint returns the checkpoint in note if it has the policy's origin,
// the log key's signature and a quorum of cosignatures. It ignores signatures
// of unknown keys, and rejects a note with any invalid signature of a known key, or
// with two signature lines of one key.
func (p *Policy) VerifyCheckpoint(note []byte) (*SignedCheckpoint, error) {
	checkpoint, err := p.InspectCheckpoint(note)
	if err != nil {
		return nil, err
	}
	if err := p.CheckSignatures(checkpoint); err != nil {
		return nil, err
	}
	return checkpoint, nil
}

// InspectCheckpoint reports which keys of the policy signed the checkpoint in
// note, however few. It serves to attribute a fork: the result must not be
// trusted unless CheckSignatures accepts it.
func (p *Policy) InspectCheckpoint(note []byte) (*SignedCheckpoint, error) {
	body, signatures, err := parseNote(note)
	if err != nil {
		return nil, fmt.Errorf("checkpoint: %w", err)
	}
	checkpoint, err := parseCheckpointBody(body)
	if err != nil {
		return nil, fmt.Errorf("checkpoint: %w", err)
	}
	if checkpoint.Origin != p.Log.Name {
		return nil, fmt.Errorf("checkpoint has origin %.255q, the policy has %q", checkpoint.Origin, p.Log.Name)
	}
	signed := &SignedCheckpoint{Checkpoint: checkpoint, Note: bytes.Clone(note)}
	for _, line := range signatures {
		if line.key == p.logReference {
			if ed25519.Verify(p.Log.PublicKey, body, line.payload) {
				signed.HasLogSignature = true
			} else {
				signed.invalidSigner = "the log key"
			}
		} else if witness, known := p.witnessIndexes[line.key]; known {
			signed.addCosignature(witness, &p.Witnesses[witness], line)
		}
	}
	return signed, nil
}

func (s *SignedCheckpoint) addCosignature(index int, witness *Witness, line signatureLine) {
	key, payload := witness.GetKeyAt(s.Size), line.payload
	if s.isExpiredCosignature(witness, line) {
		s.ExpiredCosigners = s.ExpiredCosigners.With(index)
	}
	if len(witness.retired) > 0 && key.computeID() != line.key.id {
		return // The key is of another epoch.
	}
	if len(payload) != timestampSize+ed25519.SignatureSize {
		s.invalidSigner = witness.Name
		return
	}
	timestamp := binary.BigEndian.Uint64(payload)
	if !s.VerifyCosignature(key.PublicKey, timestamp, payload[timestampSize:]) {
		s.invalidSigner = witness.Name
	} else if !s.Cosigners.Contains(index) {
		s.Cosigners = s.Cosigners.With(index)
		s.Cosignatures = append(s.Cosignatures, Cosignature{Witness: index, Timestamp: timestamp})
	}
}

// CheckSignatures returns an error unless the signatures that InspectCheckpoint
// found satisfy the policy.
func (p *Policy) CheckSignatures(checkpoint *SignedCheckpoint) error {
	switch {
	case checkpoint.invalidSigner != "":
		return fmt.Errorf("checkpoint has an invalid signature of %s", checkpoint.invalidSigner)
	case !checkpoint.HasLogSignature:
		return errors.New("checkpoint has no signature of the log key")
	case !p.IsQuorum(checkpoint.Cosigners):
		return fmt.Errorf("checkpoint has %d distinct cosigners %v, which is not the policy's quorum; "+
			"the policy may be out of date after a change of membership: run `custody setup update --policy FILE`",
			checkpoint.Cosigners.Count(), p.ListNames(checkpoint.Cosigners))
	}
	return nil
}
