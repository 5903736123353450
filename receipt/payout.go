package receipt

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// Replicas run this file's checks on every request, so their verdict on a given
// message must never change. They use no currency or Unicode table of a library.

const (
	payoutTypePrefix = "custody/payout/"
	payoutTypeV1     = payoutTypePrefix + "v1"
	payoutTypeV2     = payoutTypePrefix + "v2"
	payoutTypeV3     = payoutTypePrefix + "v3"

	maxRequestIDSize = 128
)

// ErrNotPayout means that a message is opaque: it does not claim to be a payout.
var ErrNotPayout = errors.New("message is not a payout")

// Payout is an instruction to pay. Its text fields are UTF-8 without surrounding
// white space, U+FFFD, or control characters other than line feed and tab.
type Payout struct {
	// RequestID and KeyID must be those of the signing request.
	RequestID, KeyID string
	Amount           Amount
	Beneficiary      string
	// Reference may be empty.
	Reference string

	// The remaining fields are optional. A message has version 3 if Replaces is
	// set, and otherwise version 2 if another one is.

	// Account is the beneficiary's account. An IBAN has upper case and no spaces.
	Account string
	// ExecutingBank names the only bank that may pay, for example by its BIC.
	ExecutingBank string
	// PayBy is the last day, in UTC, on which the bank may pay, as YYYY-MM-DD.
	PayBy string
	// Replaces is the request ID of the first payout that this one reissues.
	Replaces string
}

// The members of a message, in canonical order.
const (
	memberAccount = iota
	memberAmount
	memberBeneficiary
	memberCurrency
	memberExecutingBank
	memberKeyID
	memberPayBy
	memberReference
	memberReplaces
	memberRequestID
	memberType
	memberCount
)

var memberNames = [memberCount]string{"account", "amount", "beneficiary", "currency", "executing_bank", "key_id", "pay_by", "reference", "replaces", "request_id", "type"}

func isOptionalMember(member int) bool {
	return member == memberAccount || member == memberExecutingBank || member == memberPayBy || member == memberReplaces
}

// BuildMessage returns the payout as canonical JSON (RFC 8785), the message to sign.
func (p *Payout) BuildMessage() ([]byte, error) {
	values := [memberCount]string{p.Account, p.Amount.FormatDecimal(), p.Beneficiary, p.Amount.Currency.String(),
		p.ExecutingBank, p.KeyID, p.PayBy, p.Reference, p.Replaces, p.RequestID, payoutTypeV2}
	if p.Replaces != "" {
		values[memberType] = payoutTypeV3
	} else if p.Account == "" && p.ExecutingBank == "" && p.PayBy == "" {
		values[memberType] = payoutTypeV1
	}
	message := append(make([]byte, 0, 256), '{')
	for member, value := range values {
		if value != "" || !isOptionalMember(member) {
			message = append(append(append(message, '"'), memberNames[member]...), `":"`...)
			message = append(appendEscaped(message, value), `",`...)
		}
	}
	message[len(message)-1] = '}'
	if _, err := new(payoutMembers).parseMessage(message); err != nil {
		return nil, fmt.Errorf("payout is invalid: %w", err)
	}
	return message, nil
}

// IsReplacement reports whether message, which CheckMessage accepts as a payout,
// has the type custody/payout/v3.
func IsReplacement(message []byte) bool {
	return bytes.HasSuffix(message, []byte(`"type":"`+payoutTypeV3+`"}`))
}

var textUnescaper = strings.NewReplacer(`\"`, `"`, `\\`, `\`, `\n`, "\n", `\t`, "\t")

func unescapeText(text []byte) string {
	if bytes.IndexByte(text, '\\') < 0 {
		return string(text)
	}
	return textUnescaper.Replace(string(text))
}

// ParsePayout accepts exactly the outputs of BuildMessage. It returns
// ErrNotPayout for an opaque message. It verifies no signature.
func ParsePayout(message []byte) (Payout, error) {
	var members payoutMembers
	amount, err := members.classifyMessage(message)
	if err != nil {
		return Payout{}, err
	}
	getText := func(member int) string { return unescapeText(members[member]) }
	return Payout{
		RequestID: getText(memberRequestID), KeyID: getText(memberKeyID), Amount: amount,
		Beneficiary: getText(memberBeneficiary), Reference: getText(memberReference),
		Account: getText(memberAccount), ExecutingBank: getText(memberExecutingBank), PayBy: getText(memberPayBy),
		Replaces: getText(memberReplaces),
	}, nil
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

// payoutMembers holds the escaped value of each member, or nil if it is absent.
type payoutMembers [memberCount][]byte

// classifyMessage is parseMessage, but returns ErrNotPayout for an opaque message.
func (m *payoutMembers) classifyMessage(message []byte) (Amount, error) {
	if !hasPayoutType(message) {
		return Amount{}, ErrNotPayout
	}
	amount, err := m.parseMessage(message)
	if err != nil {
		return Amount{}, fmt.Errorf("payout message is not canonical: %w", err)
	}
	return amount, nil
}

func (m *payoutMembers) parseMessage(message []byte) (Amount, error) {
	rest, delimiter, expectedType := message, byte('{'), payoutTypeV1
	for member, name := range memberNames {
		valueOffset := len(`{"`) + len(name) + len(`":"`)
		if len(rest) < valueOffset || rest[0] != delimiter || rest[1] != '"' || string(rest[2:valueOffset-3]) != name || string(rest[valueOffset-3:valueOffset]) != `":"` {
			if isOptionalMember(member) {
				continue
			}
			return Amount{}, explainMismatch(message, rest, name)
		}
		var err error
		if m[member], rest, err = cutCanonicalText(rest[valueOffset:]); err != nil {
			return Amount{}, fmt.Errorf("%s %w", name, err)
		}
		if len(m[member]) == 0 && member != memberReference {
			return Amount{}, fmt.Errorf("%s is empty", name)
		}
		delimiter = ','
		if member == memberReplaces { // It is the last optional member.
			expectedType = payoutTypeV3
		} else if isOptionalMember(member) {
			expectedType = payoutTypeV2
		}
	}
	switch {
	case string(rest) != "}":
		return Amount{}, explainMismatch(message, rest, "")
	case string(m[memberType]) != expectedType:
		return Amount{}, fmt.Errorf("type is %.40q, expected %q for these members", string(m[memberType]), expectedType)
	case m[memberPayBy] != nil && !isCalendarDate(m[memberPayBy]):
		return Amount{}, fmt.Errorf("pay_by is %.40q, expected a date as YYYY-MM-DD", string(m[memberPayBy]))
	case m[memberReplaces] != nil && !isRequestID(m[memberReplaces]):
		return Amount{}, fmt.Errorf("replaces is %.140q, expected a request ID of at most %d printable ASCII characters", string(m[memberReplaces]), maxRequestIDSize)
	case m[memberReplaces] != nil && bytes.Equal(m[memberReplaces], m[memberRequestID]):
		return Amount{}, errors.New("replaces equals request_id, but a replacement needs a new request ID")
	}
	if !IsUUID(m[memberAccount]) {
		if err := checkAccount(m[memberAccount]); err != nil {
			return Amount{}, err
		}
	}
	return parseCanonicalAmount(m[memberAmount], m[memberCurrency])
}

// explainMismatch returns the error for a message that continues with rest in place of the
// member expectedName, or in place of its end if expectedName is empty.
func explainMismatch(message, rest []byte, expectedName string) error {
	offset := len(message) - len(rest)
	if len(rest) > 2 && (rest[0] == '{' || rest[0] == ',') && rest[1] == '"' {
		name, _, isMember := bytes.Cut(rest[2:], []byte(`":`))
		if isMember && !slices.Contains(memberNames[:], string(name)) {
			return fmt.Errorf("member %.64q is unknown; a payout has only the members %s", string(name), strings.Join(memberNames[:], ", "))
		}
	}
	switch {
	case expectedName == "":
		return fmt.Errorf("expected } and the end of the message at offset %d", offset)
	case !bytes.Contains(message, []byte(`"`+expectedName+`"`)):
		return fmt.Errorf("member %q is missing", expectedName)
	}
	return fmt.Errorf(`expected "%s":" after offset %d; members are strings, sorted by name, without white space`, expectedName, offset)
}
