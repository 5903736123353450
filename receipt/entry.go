package receipt

import (
	"encoding/binary"
	"fmt"
)

// The types of log entry. The type is an entry's first byte.
const (
	TypeRequest    = 1
	TypeActivation = 2
	// TypeGenesis is entry 0. It holds the cluster's identity.
	TypeGenesis = 3
	// TypeProposal holds a governance proposal, or one of its consecutive fragments.
	TypeProposal = 4
	// TypeApprovals follows a proposal's last fragment and holds its approvals.
	// The proposal takes effect at this entry.
	TypeApprovals    = 5
	TypeCancellation = 6
	// TypeEpoch is the last entry of an epoch, and holds the next membership.
	// TypeEpochStart is the first entry of every epoch after the genesis.
	TypeEpoch      = 7
	TypeEpochStart = 8
	// TypeRules holds the block version (1) whose rules apply to all later entries.
	// A log has none before version 3.
	TypeRules = 9
	// TypeRoot holds the root key of a namespace.
	TypeRoot = 10
	// The types from TypeFirstCeremony to TypeLastCeremony record key ceremonies.
	TypeFirstCeremony = 32
	TypeLastCeremony  = 63
)

// EntryHeaderSize is the size of the type (1) and timestamp_ms (8) of an entry.
const EntryHeaderSize = 1 + 8

const (
	requestFixedSize    = EntryHeaderSize + 8 + 32 + 32
	activationFixedSize = EntryHeaderSize + 32
)

// ParseEntryHeader returns the type and the timestamp with which every log
// entry starts.
func ParseEntryHeader(entry []byte) (entryType byte, timestampMS uint64, err error) {
	if len(entry) < EntryHeaderSize {
		return 0, 0, fmt.Errorf("entry has %d bytes, expected at least %d", len(entry), EntryHeaderSize)
	}
	return entry[0], binary.BigEndian.Uint64(entry[1:]), nil
}

// RequestEntry is a log entry of TypeRequest: one signing request.
type RequestEntry struct {
	// TimestampMS is the agreed Unix time in milliseconds.
	TimestampMS uint64
	// PreviousIndex is the index of the key's previous request entry or, for
	// its first request, of its activation entry.
	PreviousIndex uint64
	// PublicKey is the Ed25519 payout key.
	PublicKey [32]byte
	// Commitment is the result of ComputeCommitment.
	Commitment [32]byte
	// Each ID has 1 to 255 bytes.
	KeyID, RequestID, SubmitterID []byte
}

// ParseRequestEntry decodes an entry of TypeRequest without allocating. The IDs
// alias entry.
func ParseRequestEntry(entry []byte) (RequestEntry, error) {
	timestampMS, err := parseTypedHeader(entry, TypeRequest, requestFixedSize)
	if err != nil {
		return RequestEntry{}, err
	}
	fields := entry[EntryHeaderSize:]
	parsed := RequestEntry{
		TimestampMS:   timestampMS,
		PreviousIndex: binary.BigEndian.Uint64(fields),
		PublicKey:     [32]byte(fields[8:]),
		Commitment:    [32]byte(fields[40:]),
	}
	if parsed.KeyID, parsed.RequestID, parsed.SubmitterID, err = parseIDs(entry[requestFixedSize:]); err != nil {
		return RequestEntry{}, err
	}
	return parsed, nil
}

// parseIDs decodes the IDs that end a request entry or a cancellation entry.
func parseIDs(input []byte) (keyID, requestID, submitterID []byte, err error) {
	if keyID, input, err = cutID(input, "key_id"); err != nil {
		return nil, nil, nil, err
	}
	if requestID, input, err = cutID(input, "request_id"); err != nil {
		return nil, nil, nil, err
	}
	if submitterID, input, err = cutID(input, "submitter_id"); err != nil {
		return nil, nil, nil, err
	}
	if len(input) != 0 {
		return nil, nil, nil, fmt.Errorf("entry has %d trailing bytes", len(input))
	}
	return keyID, requestID, submitterID, nil
}

// Append appends the encoded entry to dst. It panics if an ID exceeds 255 bytes.
func (e *RequestEntry) Append(dst []byte) []byte {
	dst = binary.BigEndian.AppendUint64(append(dst, TypeRequest), e.TimestampMS)
	dst = binary.BigEndian.AppendUint64(dst, e.PreviousIndex)
	dst = append(append(dst, e.PublicKey[:]...), e.Commitment[:]...)
	return appendID(appendID(appendID(dst, e.KeyID), e.RequestID), e.SubmitterID)
}

// ActivationEntry is a log entry of TypeActivation: it binds a key ID to a
// public key, permanently.
type ActivationEntry struct {
	TimestampMS uint64
	PublicKey   [32]byte
	KeyID       []byte
	// Extension is the rest of the entry. Only a derived key has one; see Derivation.
	Extension []byte
}

// ParseActivationEntry decodes an entry of TypeActivation. KeyID and Extension
// alias entry.
func ParseActivationEntry(entry []byte) (ActivationEntry, error) {
	timestampMS, err := parseTypedHeader(entry, TypeActivation, activationFixedSize)
	if err != nil {
		return ActivationEntry{}, err
	}
	keyID, extension, err := cutID(entry[activationFixedSize:], "key_id")
	if err != nil {
		return ActivationEntry{}, err
	}
	return ActivationEntry{timestampMS, [32]byte(entry[EntryHeaderSize:]), keyID, extension}, nil
}

// Append appends the encoded entry to dst. It panics if KeyID exceeds 255 bytes.
func (e *ActivationEntry) Append(dst []byte) []byte {
	dst = binary.BigEndian.AppendUint64(append(dst, TypeActivation), e.TimestampMS)
	dst = appendID(append(dst, e.PublicKey[:]...), e.KeyID)
	return append(dst, e.Extension...)
}

func parseTypedHeader(entry []byte, expectedType byte, minSize int) (timestampMS uint64, err error) {
	entryType, timestampMS, err := ParseEntryHeader(entry)
	switch {
	case err != nil:
		return 0, err
	case entryType != expectedType:
		return 0, fmt.Errorf("entry has type %d, expected %d", entryType, expectedType)
	case len(entry) < minSize:
		return 0, fmt.Errorf("entry of type %d has %d bytes, expected at least %d", entryType, len(entry), minSize)
	}
	return timestampMS, nil
}

func cutID(input []byte, field string) (id, rest []byte, err error) {
	if len(input) == 0 || len(input) <= int(input[0]) {
		return nil, nil, fmt.Errorf("entry is truncated in %s", field)
	}
	if input[0] == 0 {
		return nil, nil, fmt.Errorf("entry has an empty %s", field)
	}
	end := 1 + int(input[0])
	return input[1:end:end], input[end:], nil
}

func appendID(dst, id []byte) []byte {
	if len(id) > 255 {
		panic(fmt.Sprintf("receipt: ID has %d bytes, the limit is 255", len(id)))
	}
	return append(append(dst, byte(len(id))), id...)
}
