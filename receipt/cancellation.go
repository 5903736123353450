package receipt

import (
	"encoding/binary"
	"fmt"
)

// CancellationEntry is a log entry of TypeCancellation. It owns its request ID,
// so no request with that ID is ever logged or signed, under any key.
type CancellationEntry struct {
	// TimestampMS is the agreed Unix time in milliseconds.
	TimestampMS uint64
	// KeyID is the key whose grant authorized the submitter to cancel.
	KeyID, RequestID, SubmitterID []byte
}

// ParseCancellationEntry decodes an entry of TypeCancellation. The IDs alias entry.
func ParseCancellationEntry(entry []byte) (CancellationEntry, error) {
	timestampMS, err := parseTypedHeader(entry, TypeCancellation, EntryHeaderSize)
	if err != nil {
		return CancellationEntry{}, err
	}
	keyID, requestID, submitterID, err := parseIDs(entry[EntryHeaderSize:])
	if err != nil {
		return CancellationEntry{}, err
	}
	return CancellationEntry{timestampMS, keyID, requestID, submitterID}, nil
}

// Append appends the encoded entry to dst. It panics if an ID exceeds 255 bytes.
func (e *CancellationEntry) Append(dst []byte) []byte {
	dst = binary.BigEndian.AppendUint64(append(dst, TypeCancellation), e.TimestampMS)
	return appendID(appendID(appendID(dst, e.KeyID), e.RequestID), e.SubmitterID)
}

// ParseRequestID returns the request ID that a request entry or a cancellation
// entry owns. It returns nil for any other or malformed entry.
func ParseRequestID(entry []byte) []byte {
	if len(entry) > 0 && entry[0] == TypeCancellation {
		cancellation, _ := ParseCancellationEntry(entry)
		return cancellation.RequestID
	}
	request, _ := ParseRequestEntry(entry)
	return request.RequestID
}

// Cancellation is the proof that a request ID never was and never will be signed.
type Cancellation struct {
	RequestID string
	// Entry is the encoded CancellationEntry.
	Entry []byte
	Proof Proof
}

// VerifyCancellation returns nil only if the checkpoint of c satisfies the policy
// and includes the entry, and the entry cancels c.RequestID.
func (v *Verifier) VerifyCancellation(c *Cancellation) error {
	if _, err := v.VerifyEntry(c.Entry, c.Proof); err != nil {
		return err
	}
	return c.CheckEntry()
}

// CheckEntry returns an error unless c.Entry cancels c.RequestID. It does not
// verify the proof.
func (c *Cancellation) CheckEntry() error {
	entry, err := ParseCancellationEntry(c.Entry)
	if err == nil && string(entry.RequestID) != c.RequestID {
		err = fmt.Errorf("request_id is %.128q, the entry has %q", c.RequestID, entry.RequestID)
	}
	return err
}

var cancellationFieldNames = [...]string{"request_id", "entry", "proof"}

// AppendJSON appends the cancellation to dst as a JSON object on one line.
func (c *Cancellation) AppendJSON(dst []byte) []byte {
	dst = appendEscaped(append(dst, `{"request_id":"`...), c.RequestID)
	dst = strictBase64.AppendEncode(append(dst, `","entry":"`...), c.Entry)
	dst = c.Proof.appendPath(append(dst, `","proof":"`...), `\n`)
	return append(appendEscaped(dst, c.Proof.Checkpoint), `"}`...)
}

// MarshalJSON implements json.Marshaler.
func (c Cancellation) MarshalJSON() ([]byte, error) { return c.AppendJSON(nil), nil }

// UnmarshalJSON implements json.Unmarshaler, as strictly as Receipt.UnmarshalJSON.
func (c *Cancellation) UnmarshalJSON(data []byte) error {
	values, err := splitFields(data, cancellationFieldNames[:], nil)
	if err != nil {
		return fmt.Errorf("cancellation JSON: %w", err)
	}
	parsed := Cancellation{RequestID: string(values[0])}
	if parsed.Entry, err = decodeBase64(nil, values[1]); err != nil {
		return fmt.Errorf("cancellation field entry: %w", err)
	}
	if err := parsed.Proof.UnmarshalText(values[2]); err != nil {
		return err
	}
	*c = parsed
	return nil
}
