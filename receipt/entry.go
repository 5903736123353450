package receipt

import (
	"encoding/binary"
	"fmt"
)

// The entry types that a receipt verifier needs. Higher types record the
// genesis, governance and key ceremonies.
const (
	TypeRequest    = 1
	TypeActivation = 2
)

const (
	entryHeaderSize     = 1 + 8
	requestFixedSize    = entryHeaderSize + 8 + 32 + 32
	activationFixedSize = entryHeaderSize + 32
)

// ParseEntryHeader returns the type and the timestamp with which every log
// entry starts.
func ParseEntryHeader(entry []byte) (entryType byte, timestampMS uint64, err error) {
	if len(entry) < entryHeaderSize {
		return 0, 0, fmt.Errorf("entry has %d bytes, expected at least %d", len(entry), entryHeaderSize)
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
	fields := entry[entryHeaderSize:]
	parsed := RequestEntry{
		TimestampMS:   timestampMS,
		PreviousIndex: binary.BigEndian.Uint64(fields),
		PublicKey:     [32]byte(fields[8:]),
		Commitment:    [32]byte(fields[40:]),
	}
	rest := entry[requestFixedSize:]
	if parsed.KeyID, rest, err = cutID(rest, "key_id"); err != nil {
		return RequestEntry{}, err
	}
	if parsed.RequestID, rest, err = cutID(rest, "request_id"); err != nil {
		return RequestEntry{}, err
	}
	if parsed.SubmitterID, rest, err = cutID(rest, "submitter_id"); err != nil {
		return RequestEntry{}, err
	}
	if len(rest) != 0 {
		return RequestEntry{}, fmt.Errorf("request entry has %d trailing bytes", len(rest))
	}
	return parsed, nil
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
	// Extension is the rest of the entry, which refers to the key ceremony.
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
	return ActivationEntry{timestampMS, [32]byte(entry[entryHeaderSize:]), keyID, extension}, nil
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
