package protocol

import (
	"fmt"
)

// Limits of one signing request.
const (
	SaltSize         = 16
	MaxMessageSize   = 16384
	MaxRequestIDSize = 128
	MaxNameSize      = 64
)

// ValidateRequestID checks that id is 1 to 128 printable ASCII characters with
// no leading or trailing space.
func ValidateRequestID[T string | []byte](id T) error {
	if len(id) < 1 || len(id) > MaxRequestIDSize {
		return fmt.Errorf("request_id has %d bytes, expected 1 to %d", len(id), MaxRequestIDSize)
	}
	for i := range len(id) {
		if id[i] < ' ' || id[i] > '~' {
			return fmt.Errorf("request_id has byte 0x%02x at offset %d, expected printable ASCII", id[i], i)
		}
	}
	if id[0] == ' ' || id[len(id)-1] == ' ' {
		return fmt.Errorf("request_id %q starts or ends with a space", id)
	}
	return nil
}

// ValidateName checks that name, a key ID or a submitter ID, is 1 to 64
// characters of A-Za-z0-9._-. The error refers to it as field.
func ValidateName[T string | []byte](field string, name T) error {
	if len(name) < 1 || len(name) > MaxNameSize {
		return fmt.Errorf("%s has %d bytes, expected 1 to %d", field, len(name), MaxNameSize)
	}
	for i := range len(name) {
		switch c := name[i]; {
		case 'a' <= c && c <= 'z', 'A' <= c && c <= 'Z', '0' <= c && c <= '9', c == '.', c == '_', c == '-':
		default:
			return fmt.Errorf("%s has byte 0x%02x at offset %d, expected one of A-Za-z0-9._-", field, c, i)
		}
	}
	return nil
}

// Request is one request of a parsed envelope. Its slices alias the envelope's
// bytes. A cancellation has no Opening, a lookup has only ID, and a query of
// allowances or the creation of a key has only KeyID.
type Request struct {
	ID    []byte
	KeyID []byte
	// Opening is salt ‖ message, the preimage of the entry's commitment.
	Opening []byte
	// OpeningOffset is the offset of Opening in the envelope's bytes.
	OpeningOffset int
}

// GetMessage returns the message to sign.
func (r *Request) GetMessage() []byte { return r.Opening[SaltSize:] }

func (r *Request) validateFields(kind EnvelopeKind) error {
	if !kind.HasRequestIDs() {
		return ValidateName("key_id", r.KeyID)
	}
	if err := ValidateRequestID(r.ID); err != nil || kind == KindLookups {
		return err
	}
	if err := ValidateName("key_id", r.KeyID); err != nil || kind == KindCancellations {
		return err
	}
	if size := len(r.Opening) - SaltSize; size < 1 || size > MaxMessageSize {
		return fmt.Errorf("message has %d bytes, expected 1 to %d", size, MaxMessageSize)
	}
	return nil
}
