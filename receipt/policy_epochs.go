package receipt

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
)

// The keywords of the comment lines that describe a policy's epochs. Other C2SP
// tools ignore them.
const (
	// EpochKeyword precedes the epoch of the witness lines, and the tree size at
	// which the previous epoch ended.
	EpochKeyword = "#custody-epoch"
	// RetiredKeyword precedes a witness name, its former key, and the last tree size
	// for which that key counts.
	RetiredKeyword = "#custody-retired"
)

type retiredKey struct {
	VerifierKey
	lastSize uint64
}

// GetKeyAt returns the witness's key for checkpoints of the given size.
func (w *Witness) GetKeyAt(size uint64) VerifierKey {
	for _, retired := range w.retired {
		if size <= retired.lastSize {
			return retired.VerifierKey
		}
	}
	return w.Key
}

// isExpiredCosignature reports whether line is valid under a key that witness retired below s.Size.
func (s *SignedCheckpoint) isExpiredCosignature(witness *Witness, line signatureLine) bool {
	return len(line.payload) == timestampSize+ed25519.SignatureSize && slices.ContainsFunc(witness.retired, func(key retiredKey) bool {
		return key.lastSize < s.Size && key.computeID() == line.key.id &&
			s.VerifyCosignature(key.PublicKey, binary.BigEndian.Uint64(line.payload), line.payload[timestampSize:])
	})
}

func (p *policyParser) parseEpoch(arguments []string) error {
	if len(arguments) != 2 || p.policy.Epoch != 0 {
		return errors.New("expected one line with an epoch and a tree size")
	}
	epoch, err := parseDecimal([]byte(arguments[0]))
	if err != nil || epoch > math.MaxUint32 {
		return fmt.Errorf("epoch is %.24q, expected a number below 2^32", arguments[0])
	}
	p.policy.Epoch = uint32(epoch)
	p.policy.SwitchSize, err = parseDecimal([]byte(arguments[1]))
	return err
}

func (p *policyParser) parseRetiredKey(arguments []string) error {
	if len(arguments) != 3 || p.rules[arguments[0]] == nil || p.rules[arguments[0]].members != nil {
		return errors.New("expected the name of a witness on an earlier line, a key and a tree size")
	}
	key, _, err := p.parseKeyAndURL(arguments[1:2], KeyTypeCosigner)
	if err != nil {
		return err
	}
	index := p.rules[arguments[0]].witness
	witness := &p.policy.Witnesses[index]
	lastSize, err := parseDecimal([]byte(arguments[2]))
	if count := len(witness.retired); err != nil || count > 0 && lastSize <= witness.retired[count-1].lastSize {
		return fmt.Errorf("tree size is %.24q, expected a number above that of the witness's previous key", arguments[2])
	}
	witness.retired = append(witness.retired, retiredKey{key, lastSize})
	return p.addKeyReference(key, index)
}
