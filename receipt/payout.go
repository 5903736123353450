package receipt

import (
	"bytes"
	"errors"
	"fmt"
)

// Replicas run this file's checks on every request, so their verdict on a given
// message must never change. They use no currency or Unicode table of a library.

const (
	payoutTypePrefix = "custody/payout/"
	payoutTypeV1     = payoutTypePrefix + "v1"
	payoutTypeV2     = payoutTypePrefix + "v2"
	payoutTypeV3     = payoutTypePrefix + "v3"
	payoutTypeV4     = payoutTypePrefix + "v4"

	maxRequestIDSize = 128
)

// ErrNotPayout means that a message is opaque: it does not claim to be a payout.
var ErrNotPayout = errors.New("message is not a payout")

// Payout is an order to pay. Its text fields are UTF-8 without surrounding
// white space, U+FFFD, or control characters other than line feed and tab.
type Payout struct {
	// RequestID and KeyID must be those of the signing request.
	RequestID, KeyID string
	Amount           Amount
	Beneficiary      string
	// Reference may be empty.
	Reference string

	// The next four fields are optional before version 4. A message has version 3 if
	// Replaces is set, and otherwise version 2 if another one is.

	// Account is the beneficiary's account. An IBAN has upper case and no spaces.
	Account string
	// ExecutingBank names the only bank that may pay, for example by its BIC.
	ExecutingBank string
	// PayBy is the last day, in UTC, on which the bank may pay, as YYYY-MM-DD.
	PayBy string
	// Replaces is the request ID of the first payout that this one reissues.
	Replaces string

	// BlindingID and InstructionHash are set only in version 4, whose message has them in place of
	// the instruction: Beneficiary, Reference, Account and Details.
	BlindingID, InstructionHash string
	Details
}

// BuildMessage returns the payout as canonical JSON (RFC 8785), the message to sign. A payout
// with Details needs its InstructionHash, so that no instruction becomes part of a message.
func (p *Payout) BuildMessage() ([]byte, error) {
	layout, payoutType := &clearLayout, payoutTypeV2
	switch {
	case p.InstructionHash != "":
		layout, payoutType = &privateLayout, payoutTypeV4
	case p.Details != Details{} || p.BlindingID != "":
		return nil, errors.New("payout is invalid: it has fields of version 4, but no instruction_hash")
	case p.Replaces != "":
		payoutType = payoutTypeV3
	case p.Account == "" && p.ExecutingBank == "" && p.PayBy == "":
		payoutType = payoutTypeV1
	}
	return p.buildObject(layout, payoutType)
}

func (p *Payout) buildObject(layout *memberLayout, payoutType string) ([]byte, error) {
	object := p.encodeMembers(layout, payoutType)
	if _, err := new(payoutMembers).parsePayout(object, layout); err != nil {
		return nil, fmt.Errorf("payout is invalid: %w", err)
	}
	return object, nil
}

// IsPrivate reports whether a message or a record ends with the type custody/payout/v4.
func IsPrivate(message []byte) bool {
	return bytes.HasSuffix(message, []byte(`"type":"`+payoutTypeV4+`"}`))
}

// IsReplacement reports whether a canonical payout message or record has the member replaces.
func IsReplacement(message []byte) bool {
	// A search stops at each occurrence of its first byte, and a comma or a quote is frequent.
	return bytes.HasSuffix(message, []byte(`"type":"`+payoutTypeV3+`"}`)) ||
		IsPrivate(message) && bytes.Contains(message, []byte(`places"`)) && bytes.Contains(message, []byte(`,"replaces":"`))
}

// ParsePayout accepts exactly the outputs of BuildMessage. It returns
// ErrNotPayout for an opaque message. It verifies no signature.
func ParsePayout(message []byte) (payout Payout, err error) {
	var members payoutMembers
	if payout.Amount, err = members.classifyMessage(message); err == nil {
		members.copyTexts(&payout)
	}
	return payout, err
}

// CheckMessage binds a message to its request. The error is nil for an opaque
// message, and for a canonical payout that names requestID and keyID, in which
// case amount is the payout's. It does not allocate for either.
func CheckMessage(message, requestID, keyID []byte) (amount Amount, isPayout bool, err error) {
	var members payoutMembers
	amount, err = members.classifyMessage(message)
	var escaped [256]byte
	switch {
	case errors.Is(err, ErrNotPayout):
		return Amount{}, false, nil
	case err != nil:
		return Amount{}, false, err
	case !bytes.Equal(members[memberRequestID], appendEscaped(escaped[:0], requestID)):
		return Amount{}, false, fmt.Errorf("payout message has request_id %.128q, but its request has %.128q", string(members[memberRequestID]), string(requestID))
	case !bytes.Equal(members[memberKeyID], appendEscaped(escaped[:0], keyID)):
		return Amount{}, false, fmt.Errorf("payout message has key_id %.64q, but its request has %.64q", string(members[memberKeyID]), string(keyID))
	}
	return amount, true, nil
}

// CheckUUIDAccount returns an error if the account of a payout message is a
// UUID that replicas take for an invalid IBAN before block version 5, as they do one UUID in 18.
func CheckUUIDAccount(message []byte) error {
	rest, hasAccount := bytes.CutPrefix(message, []byte(`{"account":"`))
	if account, _, _ := bytes.Cut(rest, []byte(`"`)); hasAccount && IsUUID(account) {
		if err := checkAccount(account); err != nil {
			return fmt.Errorf("payout message is not canonical: %w", err)
		}
	}
	return nil
}

// classifyMessage is parsePayout, but returns ErrNotPayout for an opaque message.
func (m *payoutMembers) classifyMessage(message []byte) (Amount, error) {
	layout := &clearLayout
	if IsPrivate(message) {
		layout = &privateLayout
	} else if !hasPayoutType(message) {
		return Amount{}, ErrNotPayout
	}
	amount, err := m.parsePayout(message, layout)
	if err != nil {
		return Amount{}, fmt.Errorf("payout message is not canonical: %w", err)
	}
	return amount, nil
}

// parsePayout reads a message or a record.
func (m *payoutMembers) parsePayout(object []byte, layout *memberLayout) (Amount, error) {
	if err := m.cutMembers(object, layout); err != nil {
		return Amount{}, err
	}
	expectedType := payoutTypeV1
	switch {
	case layout != &clearLayout:
		expectedType = payoutTypeV4
	case m[memberReplaces] != nil:
		expectedType = payoutTypeV3
	case m[memberAccount] != nil || m[memberExecutingBank] != nil || m[memberPayBy] != nil:
		expectedType = payoutTypeV2
	}
	switch {
	case string(m[memberType]) != expectedType:
		return Amount{}, fmt.Errorf("type is %.40q, expected %q for these members", string(m[memberType]), expectedType)
	case m[memberPayBy] != nil && !isCalendarDate(m[memberPayBy]):
		return Amount{}, fmt.Errorf("pay_by is %.40q, expected a date as YYYY-MM-DD", string(m[memberPayBy]))
	case m[memberReplaces] != nil && !isRequestID(m[memberReplaces]):
		return Amount{}, fmt.Errorf("replaces is %.140q, expected a request ID of at most %d printable ASCII characters", string(m[memberReplaces]), maxRequestIDSize)
	case m[memberReplaces] != nil && bytes.Equal(m[memberReplaces], m[memberRequestID]):
		return Amount{}, errors.New("replaces equals request_id, but a replacement needs a new request ID")
	case layout == &privateLayout && !isBlindingID(m[memberBlindingID]):
		return Amount{}, fmt.Errorf("blinding_id is %.40q, expected %d hexadecimal digits in lower case", string(m[memberBlindingID]), blindingIDSize)
	case layout == &privateLayout && !isEncodedHash(m[memberInstructionHash]):
		return Amount{}, fmt.Errorf("instruction_hash is %.60q, expected the canonical base64 of 32 bytes", string(m[memberInstructionHash]))
	case layout == &clearLayout && !IsUUID(m[memberAccount]):
		if err := checkAccount(m[memberAccount]); err != nil {
			return Amount{}, err
		}
	}
	return parseCanonicalAmount(m[memberAmount], m[memberCurrency])
}
