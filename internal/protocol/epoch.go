package protocol

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"

	"golang.org/x/crypto/cryptobyte"

	"github.com/purlane/custody/receipt"
)

const (
	epochEntryVersion = 1
	epochContext      = "custody/epoch/v1"
)

// Switch is the end of an epoch: its last block, and the tree size after that block.
type Switch struct {
	Height, View uint64
	BlockDigest  Digest
	TreeSize     uint64
}

// NewSuccessor returns the pending membership of the next epoch.
func (m *Membership) NewSuccessor(parties *Parties) *Membership {
	return &Membership{Origin: m.Origin, Parties: *parties, Epoch: m.Epoch + 1, Previous: m}
}

// IsPending reports whether the previous epoch has not ended.
func (m *Membership) IsPending() bool { return m.Epoch > 0 && m.Switch == Switch{} }

// GetEpoch returns the membership of epoch, or m if epoch is not an earlier one.
func (m *Membership) GetEpoch(epoch uint32) *Membership {
	for m.Epoch > epoch {
		m = m.Previous
	}
	return m
}

// GetEpochOfEntry returns the membership, up to m, that logged the entry at index.
func (m *Membership) GetEpochOfEntry(index uint64) *Membership {
	for index < m.Switch.TreeSize {
		m = m.Previous
	}
	return m
}

// ComputeEpochID returns the digest that votes sign. In epoch 0 it is the cluster ID.
func (m *Membership) ComputeEpochID() Digest {
	if m.Epoch == 0 {
		return m.ClusterID()
	}
	return sha256.Sum256(BuildSigningInput(epochContext, m.ClusterID(), binary.BigEndian.AppendUint32(nil, m.Epoch)))
}

// HasSameKeys reports whether m and other differ at most in their addresses.
func (m *Membership) HasSameKeys(other *Membership) bool {
	return bytes.Equal(m.MarshalIdentity(), other.MarshalIdentity())
}

// Marshal writes the five keys, the address (1 + n) and the public URL (1 + n) of
// each party. It implements cryptobyte.MarshalingValue.
func (p *Parties) Marshal(builder *cryptobyte.Builder) error {
	for i := range p {
		for _, key := range p[i].ListKeys() {
			builder.AddBytes(key)
		}
		for _, text := range []string{p[i].Address, p[i].PublicURL} {
			builder.AddUint8LengthPrefixed(func(child *cryptobyte.Builder) { child.AddBytes([]byte(text)) })
		}
	}
	return nil
}

// ReadParties decodes the output of Parties.Marshal. It does not retain input.
func ReadParties(input *cryptobyte.String) (*Parties, error) {
	parties := new(Parties)
	for i := range parties {
		party, ok := &parties[i], true
		for _, key := range party.listKeyFields() {
			*key = make([]byte, publicKeySize)
			ok = ok && input.CopyBytes(*key)
		}
		var address, publicURL cryptobyte.String
		if !ok || !input.ReadUint8LengthPrefixed(&address) || !input.ReadUint8LengthPrefixed(&publicURL) {
			return nil, fmt.Errorf("party %d is truncated", i+1)
		}
		party.Address, party.PublicURL = string(address), string(publicURL)
		if !IsPrintableToken(party.Address + party.PublicURL) {
			return nil, fmt.Errorf("party %d has addresses %q and %q, expected printable ASCII without spaces", i+1, party.Address, party.PublicURL)
		}
	}
	return parties, nil
}

// IsPrintableToken reports whether text is printable ASCII without spaces.
func IsPrintableToken(text string) bool {
	return !strings.ContainsFunc(text, func(r rune) bool { return r <= ' ' || r > '~' })
}

type epochHeader struct {
	Version uint8
	Epoch   uint32
	Switch
}

// MarshalEpochEntry returns the log entry with which the pending membership m takes over.
func (m *Membership) MarshalEpochEntry(timestampMS uint64, last Switch) []byte {
	var builder cryptobyte.Builder
	builder.AddUint8(receipt.TypeEpoch)
	builder.AddUint64(timestampMS)
	header, _ := binary.Append(nil, binary.BigEndian, epochHeader{epochEntryVersion, m.Epoch, last}) // It fails only for a type of variable size.
	builder.AddBytes(header)
	builder.AddValue(&m.Parties)
	return builder.BytesOrPanic()
}

// MarshalStartEntry returns the first log entry of the epoch of m.
func (m *Membership) MarshalStartEntry(timestampMS uint64) []byte {
	if m.Epoch == 0 {
		return append(binary.BigEndian.AppendUint64([]byte{receipt.TypeGenesis}, timestampMS), m.MarshalGenesisIdentity()...)
	}
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64([]byte{receipt.TypeEpochStart}, timestampMS), m.Epoch)
}

// ParseEpochEntry returns the successor of m that entry describes. It does not
// authenticate or retain entry.
func (m *Membership) ParseEpochEntry(entry []byte) (*Membership, error) {
	var header epochHeader
	input := cryptobyte.String(entry[min(len(entry), receipt.EntryHeaderSize):])
	if size, err := binary.Decode(input, binary.BigEndian, &header); err != nil || !input.Skip(size) || entry[0] != receipt.TypeEpoch {
		return nil, errors.New("epoch entry is truncated or has another type")
	}
	if header.Version != epochEntryVersion || header.Epoch != m.Epoch+1 {
		return nil, fmt.Errorf("epoch entry has version %d and epoch %d, expected %d and %d", header.Version, header.Epoch, epochEntryVersion, m.Epoch+1)
	}
	parties, err := ReadParties(&input)
	if err != nil {
		return nil, fmt.Errorf("epoch entry: %w", err)
	}
	if !input.Empty() || header.Height <= m.Switch.Height || header.TreeSize <= m.Switch.TreeSize {
		return nil, fmt.Errorf("entry of epoch %d has trailing bytes, or does not follow the previous switch", header.Epoch)
	}
	next := m.NewSuccessor(parties)
	next.Switch, next.Entry = header.Switch, bytes.Clone(entry)
	return next, nil
}
