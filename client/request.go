package client

import (
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
)

// Limits of a call.
const (
	// MaxBatchSize is the largest number of requests in one SignBatch call.
	MaxBatchSize = 15000
	// MaxMessageSize is the size in bytes of the largest message.
	MaxMessageSize = protocol.MaxMessageSize
)

// Request asks for a signature of Message under the key KeyID.
type Request struct {
	// RequestID is 1 to 128 printable ASCII characters with no leading or
	// trailing space. The log binds it to one key and one message for ever.
	RequestID string `json:"request_id"`
	// KeyID is 1 to 64 characters of A-Za-z0-9._-.
	KeyID string `json:"key_id"`
	// Message is 1 to MaxMessageSize bytes.
	Message []byte `json:"message"`
}

// Result is the outcome of one request of a batch. Exactly one field is set.
type Result struct {
	Receipt *receipt.Receipt `json:"receipt,omitempty"`
	Err     *Error           `json:"error,omitempty"`
}

// Unpack returns the result in the form that Sign returns.
func (r Result) Unpack() (*receipt.Receipt, error) {
	if r.Err != nil {
		return nil, r.Err
	}
	return r.Receipt, nil
}

func checkBatchSize(field string, count int) error {
	switch {
	case count == 0:
		return Errorf(CodeInvalidRequest, "%s has 0 elements, expected 1 to %d", field, MaxBatchSize)
	case count > MaxBatchSize:
		return Errorf(CodeTooLarge, "%s has %d elements, expected 1 to %d", field, count, MaxBatchSize)
	}
	return nil
}

func (r *Request) validateIDs() *Error {
	if err := protocol.ValidateRequestID(r.RequestID); err != nil {
		return Errorf(CodeInvalidRequest, "%w", err)
	}
	if err := protocol.ValidateName("key_id", r.KeyID); err != nil {
		return Errorf(CodeInvalidRequest, "%w", err)
	}
	return nil
}

func (r *Request) validateFields() *Error {
	if err := r.validateIDs(); err != nil {
		return err
	}
	if len(r.Message) == 0 {
		return Errorf(CodeInvalidRequest, "message has 0 bytes, expected 1 to %d", MaxMessageSize)
	}
	if len(r.Message) > MaxMessageSize {
		return Errorf(CodeTooLarge, "message has %d bytes, expected 1 to %d", len(r.Message), MaxMessageSize)
	}
	// The parties would refuse it too, but only after storing it.
	if receipt.HasInstruction(r.Message) {
		return Errorf(CodeInvalidRequest, "message is a payout record with its instruction, which no party may see; send it to a gateway's /v1/payouts")
	}
	return nil
}
