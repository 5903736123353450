package receipt

import (
	"encoding/binary"
	"fmt"
)

// RootEntry is a log entry of TypeRoot: it binds a namespace to the root key from which its
// keys derive, permanently. A root key signs nothing, and no ActivationEntry has it.
type RootEntry struct {
	TimestampMS uint64
	PublicKey   [32]byte
	// Prefix starts the ID of every key of the namespace.
	Prefix []byte
}

// ParseRootEntry decodes an entry of TypeRoot. Prefix aliases entry.
func ParseRootEntry(entry []byte) (RootEntry, error) {
	timestampMS, err := parseTypedHeader(entry, TypeRoot, activationFixedSize)
	if err != nil {
		return RootEntry{}, err
	}
	prefix, rest, err := cutID(entry[activationFixedSize:], "prefix")
	if err != nil {
		return RootEntry{}, err
	}
	if len(rest) != 0 {
		return RootEntry{}, fmt.Errorf("entry has %d trailing bytes", len(rest))
	}
	return RootEntry{timestampMS, [32]byte(entry[EntryHeaderSize:]), prefix}, nil
}

// Append appends the encoded entry to dst. It panics if Prefix exceeds 255 bytes.
func (e *RootEntry) Append(dst []byte) []byte {
	dst = binary.BigEndian.AppendUint64(append(dst, TypeRoot), e.TimestampMS)
	return appendID(append(dst, e.PublicKey[:]...), e.Prefix)
}

// Derivation is the Extension of a derived key's ActivationEntry: the length of the
// namespace's prefix (1), and the ID of the submitter that created the key (1 + n).
type Derivation struct {
	// Prefix is the start of the entry's KeyID.
	Prefix, SubmitterID []byte
}

// IsDerived reports whether the key belongs to a namespace.
func (e *ActivationEntry) IsDerived() bool { return len(e.Extension) > 0 }

// ParseDerivation decodes the Extension of a derived key. The result aliases the entry.
func (e *ActivationEntry) ParseDerivation() (Derivation, error) {
	if !e.IsDerived() || e.Extension[0] == 0 || int(e.Extension[0]) > len(e.KeyID) {
		return Derivation{}, fmt.Errorf("activation of key %q names no prefix of that ID", e.KeyID)
	}
	submitterID, rest, err := cutID(e.Extension[1:], "submitter_id")
	if err != nil {
		return Derivation{}, err
	}
	if len(rest) != 0 {
		return Derivation{}, fmt.Errorf("entry has %d trailing bytes", len(rest))
	}
	return Derivation{e.KeyID[:e.Extension[0]], submitterID}, nil
}

// Append appends the Extension of an ActivationEntry to dst.
func (d Derivation) Append(dst []byte) []byte {
	return appendID(append(dst, byte(len(d.Prefix))), d.SubmitterID)
}
