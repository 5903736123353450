package dkg

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"golang.org/x/crypto/cryptobyte"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
)

// EntryType is the first byte of a ceremony's log entry.
type EntryType uint8

// The four types from TypeDealing to TypeAcknowledgement log a party's message.
// The others log a decision of the Registry.
const (
	TypeStart EntryType = receipt.TypeFirstCeremony + iota
	TypeDealing
	TypeComplaint
	TypeAnswer
	TypeAcknowledgement
	TypeExclusion
	TypeSelection
	TypeActivation
	TypeAbort
	TypeAbandonment
)

const (
	startContext    = "custody/ceremony-start/v1"
	entryHeaderSize = receipt.EntryHeaderSize
)

var typeNames = [...]string{"start", "dealing", "complaint", "answer", "acknowledgement", "exclusion", "selection", "activation", "abort", "abandonment"}

// String returns the type's name, such as "dealing".
func (t EntryType) String() string {
	if t < TypeStart || t > TypeAbandonment {
		return fmt.Sprintf("type %d", uint8(t))
	}
	return typeNames[t-TypeStart]
}

func (t EntryType) isMessage() bool { return t >= TypeDealing && t <= TypeAcknowledgement }

// IsCeremonyEntry reports whether entryType is in the range reserved for ceremonies.
func IsCeremonyEntry(entryType byte) bool {
	return entryType >= byte(TypeStart) && entryType <= receipt.TypeLastCeremony
}

// Exclusion names a dealer whose dealing is left out. Three accusers prove that
// it cheated; with fewer, it missed the deadline for an answer.
type Exclusion struct {
	Dealer   protocol.PartyID
	Accusers protocol.PartySet
}

// Selection asks the parties to acknowledge the sum of the dealings of Dealers.
// Any later complaint cancels it.
type Selection struct {
	Round   uint8
	Dealers protocol.PartySet
	// Accusers holds, at index dealer-1, the parties that the dealer has answered.
	Accusers [protocol.PartyCount]protocol.PartySet
}

// Outcome ends a ceremony that succeeded. The public keys follow it in the
// entry, and the keys' commitments are the entry's attachment.
type Outcome struct {
	Round             uint8
	Dealers, Holders  protocol.PartySet
	CommitmentsDigest protocol.Digest
}

// Abort ends a ceremony that stalled. A new one for the same key IDs follows.
type Abort struct{ WaitingFor protocol.PartySet }

// Abandonment says that a refresh was cancelled or replaced. Its recipients' signer
// keys can never be those of an epoch.
type Abandonment struct{ RecipientsDigest protocol.Digest }

type decisionHeader struct {
	Version    uint8
	CeremonyID uint64
}

type startFields struct {
	Epoch     uint32
	Threshold uint8
}

// fixedFields lists the structures that are encoded field by field, big-endian.
type fixedFields interface {
	Header | decisionHeader | startFields | Exclusion | Selection | Outcome | Abort | Abandonment | ResharingHeader
}

func appendFields[T fixedFields](data []byte, fields T) []byte {
	data, err := binary.Append(data, binary.BigEndian, fields)
	if err != nil {
		panic(err) // It fails only for a type of variable size.
	}
	return data
}

func readFields[T fixedFields](input *cryptobyte.String, fields *T) bool {
	size, err := binary.Decode(*input, binary.BigEndian, fields)
	return err == nil && input.Skip(size)
}

func encodeEntryHeader(entryType EntryType, timestampMS uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{byte(entryType)}, timestampMS)
}

func encodeDecision[T fixedFields](entryType EntryType, timestampMS, ceremonyID uint64, fields T) []byte {
	return appendFields(appendFields(encodeEntryHeader(entryType, timestampMS), decisionHeader{formatVersion, ceremonyID}), fields)
}

func encodeStart(timestampMS uint64, c *Ceremony) []byte {
	entry := appendFields(encodeEntryHeader(TypeStart, timestampMS), decisionHeader{c.getStartVersion(), c.ID})
	entry = appendFields(entry, startFields{c.Epoch, uint8(c.GetThreshold())})
	if c.Resharing != nil {
		return c.Resharing.appendTo(entry)
	}
	for _, keyID := range c.KeyIDs {
		entry = append(append(entry, byte(len(keyID))), keyID...)
	}
	return entry
}

func computeContext(membership *protocol.Membership, startEntry []byte) protocol.Digest {
	if membership.IsPending() {
		membership = membership.Previous
	}
	return sha256.Sum256(protocol.BuildSigningInput(startContext, membership.ComputeKeysDigest(), startEntry))
}

// Entry is a parsed ceremony entry. Type selects which other fields are set.
type Entry struct {
	Type       EntryType
	CeremonyID uint64

	Ceremony    *Ceremony // TypeStart
	Message     *Message  // the four message types; without its payload
	Exclusion   Exclusion
	Selection   Selection
	Outcome     Outcome // TypeActivation
	PublicKeys  []byte  // TypeActivation
	Abort       Abort
	Abandonment Abandonment
}

// ParseEntry parses data, which the result aliases. If the entry logs a message,
// ParseEntry verifies the sender's signature as ParseMessage does.
func ParseEntry(membership *protocol.Membership, data []byte) (*Entry, error) {
	if len(data) < entryHeaderSize {
		return nil, fmt.Errorf("ceremony entry has %d bytes, expected at least %d", len(data), entryHeaderSize)
	}
	entry, input := &Entry{Type: EntryType(data[0])}, cryptobyte.String(data[entryHeaderSize:])
	if entry.Type.isMessage() {
		m, err := parseSignedHeader(membership, input)
		if err != nil {
			return nil, err
		}
		if m.Type != entry.Type || len(input) != signedHeaderSize {
			return nil, fmt.Errorf("%v entry holds a %v and has %d bytes", entry.Type, m.Type, len(data))
		}
		entry.CeremonyID, entry.Message = m.CeremonyID, m
		return entry, nil
	}

	var header decisionHeader
	if !readFields(&input, &header) || header.Version != formatVersion && entry.Type != TypeStart {
		return nil, fmt.Errorf("%v entry is truncated or has version %d, expected %d", entry.Type, header.Version, formatVersion)
	}
	entry.CeremonyID = header.CeremonyID
	isValid := false
	switch entry.Type {
	case TypeStart:
		ceremony, err := parseStart(&input, header.Version)
		if err != nil {
			return nil, fmt.Errorf("start of ceremony %d: %w", entry.CeremonyID, err)
		}
		ceremony.ID, ceremony.Context = entry.CeremonyID, computeContext(membership, data)
		entry.Ceremony, isValid = ceremony, true
	case TypeExclusion:
		isValid = readFields(&input, &entry.Exclusion) && entry.Exclusion.Dealer.IsValid()
	case TypeSelection:
		isValid = readFields(&input, &entry.Selection) && entry.Selection.Dealers.Count() >= protocol.PayoutThreshold
	case TypeActivation:
		isValid = readFields(&input, &entry.Outcome) && entry.Outcome.Dealers.Count() >= protocol.PayoutThreshold && input.ReadBytes(&entry.PublicKeys, len(input))
	case TypeAbort:
		isValid = readFields(&input, &entry.Abort)
	case TypeAbandonment:
		isValid = readFields(&input, &entry.Abandonment)
	}
	if !isValid || !input.Empty() {
		return nil, fmt.Errorf("%v entry of ceremony %d is malformed or of an unknown type", entry.Type, entry.CeremonyID)
	}
	return entry, nil
}

func parseStart(input *cryptobyte.String, version uint8) (*Ceremony, error) {
	var fields startFields
	if !readFields(input, &fields) {
		return nil, errors.New("entry is truncated")
	}
	c := &Ceremony{Epoch: fields.Epoch, IsLogKey: input.Empty()}
	if c.Epoch > 0 {
		var err error
		c.IsLogKey = fields.Threshold == protocol.LogThreshold
		if c.Resharing, err = parseResharing(input, c.IsLogKey, version == rootStartVersion); err != nil {
			return nil, err
		}
	}
	for !input.Empty() {
		var keyID cryptobyte.String
		if len(c.KeyIDs) == MaxCeremonyKeys || !input.ReadUint8LengthPrefixed(&keyID) {
			return nil, fmt.Errorf("key IDs are truncated or more than %d", MaxCeremonyKeys)
		}
		c.KeyIDs = append(c.KeyIDs, string(keyID))
	}
	if version != c.getStartVersion() {
		return nil, fmt.Errorf("entry has version %d, expected %d", version, c.getStartVersion())
	}
	if int(fields.Threshold) != c.GetThreshold() {
		return nil, fmt.Errorf("threshold is %d, expected %d", fields.Threshold, c.GetThreshold())
	}
	return c, nil
}
