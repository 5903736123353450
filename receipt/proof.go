package receipt

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"
)

const (
	proofHeader    = "c2sp.org/tlog-proof@v1"
	maxProofHashes = 63
)

// Proof locates an entry under a checkpoint. Its text form is
// c2sp.org/tlog-proof.
type Proof struct {
	Index uint64
	// Hashes is the RFC 6962 inclusion proof.
	Hashes [][32]byte
	// Checkpoint is the signed note. Proofs may share it.
	Checkpoint []byte
}

// ParseProof decodes the text form without verifying it, and discards the
// optional "extra" line. Checkpoint aliases text.
func ParseProof(text []byte) (Proof, error) {
	line, rest, _ := cutLine(text)
	if string(line) != proofHeader {
		return Proof{}, fmt.Errorf("proof starts with %.32q, expected %q", line, proofHeader)
	}
	line, rest, _ = cutLine(rest)
	if extra, found := bytes.CutPrefix(line, []byte("extra ")); found {
		if _, err := decodeBase64(nil, extra); err != nil {
			return Proof{}, fmt.Errorf("proof extra data: %w", err)
		}
		line, rest, _ = cutLine(rest)
	}
	digits, found := bytes.CutPrefix(line, []byte("index "))
	if !found {
		return Proof{}, errors.New("proof has no index line")
	}
	index, err := parseDecimal(digits)
	if err != nil {
		return Proof{}, fmt.Errorf("proof index: %w", err)
	}
	var hashes [maxProofHashes][32]byte
	for count := 0; ; count++ {
		line, rest, _ = cutLine(rest)
		if len(rest) == 0 {
			return Proof{}, errors.New("proof has no checkpoint")
		}
		if len(line) == 0 {
			return Proof{Index: index, Hashes: append([][32]byte(nil), hashes[:count]...), Checkpoint: rest}, nil
		}
		if count == maxProofHashes {
			return Proof{}, fmt.Errorf("proof has more than %d hashes", maxProofHashes)
		}
		if hashes[count], err = ParseHash(line); err != nil {
			return Proof{}, fmt.Errorf("proof hash %d: %w", count+1, err)
		}
	}
}

// Append appends the text form to dst.
func (p Proof) Append(dst []byte) []byte { return append(p.appendPath(dst, "\n"), p.Checkpoint...) }

// appendPath appends the text before the checkpoint, with the given line ending.
func (p Proof) appendPath(dst []byte, newline string) []byte {
	dst = append(append(append(dst, proofHeader...), newline...), "index "...)
	dst = append(strconv.AppendUint(dst, p.Index, 10), newline...)
	for i := range p.Hashes {
		dst = append(strictBase64.AppendEncode(dst, p.Hashes[i][:]), newline...)
	}
	return append(dst, newline...)
}

// MarshalText implements encoding.TextMarshaler.
func (p Proof) MarshalText() ([]byte, error) { return p.Append(nil), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *Proof) UnmarshalText(text []byte) (err error) {
	*p, err = ParseProof(bytes.Clone(text))
	return err
}
