package client

import (
	"slices"

	"github.com/purlane/custody/internal/approval"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
)

// Limits of a call.
const (
	// MaxBatchSize is the largest number of requests in one SignBatch call.
	MaxBatchSize = 15000
	// MaxMessageSize is the size in bytes of the largest message.
	MaxMessageSize = protocol.MaxMessageSize
	// MaxApprovals is the largest number of approvals of one request.
	MaxApprovals = approval.MaxPerRequest
)

// Approval is one approver's signature of a batch of payouts. It is immutable, and encodes to the JSON of an approval file.
type Approval = approval.Approval

// ParseApproval reads an approval file, which `custody approve-payouts` writes. The parties check its signature and its expiry.
func ParseApproval(data []byte) (*Approval, error) { return approval.Parse(data) }

// Request asks for a signature of Message under the key KeyID.
type Request struct {
	// RequestID is 1 to 128 printable ASCII characters with no leading or
	// trailing space. The log binds it to one key and one message for ever.
	RequestID string `json:"request_id"`
	// KeyID is 1 to 64 characters of A-Za-z0-9._-.
	KeyID string `json:"key_id"`
	// Message is 1 to MaxMessageSize bytes.
	Message []byte `json:"message"`
	// Approvals count only if the payout exceeds a limit that approvers can lift. Those that do not cover Message
	// are ignored, so all requests of a batch can share one slice, which the caller must not modify afterwards.
	Approvals []*Approval `json:"approvals,omitempty"`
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
	if len(r.Approvals) > MaxApprovals {
		return Errorf(CodeInvalidRequest, "approvals has %d elements, expected at most %d", len(r.Approvals), MaxApprovals)
	}
	if index := slices.IndexFunc(r.Approvals, func(a *Approval) bool { return a == nil || a.GetTree() == nil }); index >= 0 {
		return Errorf(CodeInvalidRequest, "approval %d is empty, expected a result of ParseApproval", index)
	}
	// The parties would refuse it too, but only after storing it.
	if receipt.HasInstruction(r.Message) {
		return Errorf(CodeInvalidRequest, "message is a payout record with its instruction, which no party may see; send it to a gateway's /v1/payouts")
	}
	return nil
}
