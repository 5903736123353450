package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/payoutfile/lint"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/scheme"
	"github.com/purlane/custody/receipt"
)

const privatePayoutType = "custody/payout/v4"

// payoutFields holds the members of one payout as its caller wrote them.
type payoutFields struct {
	receipt.Payout
	amount, currency, payoutType string
	// presentFields has the field of each member so far.
	presentFields []*string
	// acceptedValues holds the member accept_values, which is not signed. It is nil without that member.
	acceptedValues []string
}

// decodePayouts reads the body of POST /v1/payouts. An invalid element has an error as its result.
func decodePayouts(body io.Reader, secret *config.BlindingSecret, now time.Time) (payouts []*privatePayout, err error) {
	const typicalFieldCount = 16
	fields := payoutFields{presentFields: make([]*string, 0, typicalFieldCount)}
	var approvals []*client.Approval
	err = decodeList(body, "payouts", true, &approvals, func(decoder *jsontext.Decoder) error {
		fields = payoutFields{presentFields: fields.presentFields[:0]}
		problem, err := fields.readObject(decoder)
		p := new(privatePayout)
		if problem == nil {
			problem = fields.buildPayout(p, secret, now)
		}
		if problem != nil {
			p = &privatePayout{result: client.Result{Err: client.Errorf(client.CodeInvalidRequest, "%v", problem)}}
		}
		payouts = append(payouts, p)
		return err
	})
	shareApprovals(approvals, len(payouts), func(position int) *client.Request { return &payouts[position].Request })
	return payouts, err
}

func (f *payoutFields) findField(name []byte) *string {
	switch string(name) {
	case "amount":
		return &f.amount
	case "currency":
		return &f.currency
	case "type":
		return &f.payoutType
	}
	return f.FindField(name)
}

// readObject consumes one value. problem concerns only that value, and err the whole body.
func (f *payoutFields) readObject(decoder *jsontext.Decoder) (problem, err error) {
	if decoder.PeekKind() != '{' {
		return errors.New("a payout must be a JSON object"), decoder.SkipValue()
	}
	if _, err := decoder.ReadToken(); err != nil {
		return nil, err
	}
	for decoder.PeekKind() != '}' {
		name, err := readName(decoder)
		if err != nil {
			return nil, err
		}
		var buffer [64]byte
		name = buffer[:copy(buffer[:], name)]
		value, err := decoder.ReadValue()
		if err != nil {
			return nil, err
		}
		if problem == nil {
			problem = f.setField(name, value)
		}
	}
	_, err = decoder.ReadToken()
	return problem, err
}

// setField takes null for an absent field.
func (f *payoutFields) setField(name []byte, value jsontext.Value) error {
	field := f.findField(name)
	switch {
	case string(name) == acceptValuesName:
		return parseAcceptedValues(value, &f.acceptedValues)
	case field == nil:
		return fmt.Errorf("field %q is unknown, and would not be signed; see /openapi.yaml", string(name))
	case slices.Contains(f.presentFields, field):
		return fmt.Errorf("%s occurs more than once", string(name))
	case value.Kind() == 'n':
	case value.Kind() != '"':
		return fmt.Errorf("%s must be a string", string(name))
	case len(value) > receipt.MaxInstructionSize:
		return fmt.Errorf("%s has %d bytes of JSON, which exceeds its limit", string(name), len(value))
	default:
		*field = string(unquoteString(value))
	}
	f.presentFields = append(f.presentFields, field)
	return nil
}

// findObjection returns the first objection that the caller has not overridden, or nil.
func (f *payoutFields) findObjection() error {
	for _, objection := range lint.ListObjections(&f.Payout) {
		if !slices.Contains(f.acceptedValues, objection.Value) {
			return describeObjection(objection)
		}
	}
	return nil
}

// buildPayout returns an error if the fields have no message. Such a payout cannot be in the log.
func (f *payoutFields) buildPayout(p *privatePayout, secret *config.BlindingSecret, now time.Time) (err error) {
	if f.payoutType != "" && f.payoutType != privatePayoutType {
		return fmt.Errorf("type is %.40q, expected %s or no such field", f.payoutType, privatePayoutType)
	}
	if f.Amount.Currency, err = receipt.ParseCurrency(f.currency); err == nil {
		f.Amount, err = receipt.ParseAmount(f.amount, f.Amount.Currency)
	}
	if err := cmp.Or(protocol.ValidateRequestID(f.RequestID), protocol.ValidateName("key_id", f.KeyID), err); err != nil {
		return err
	}
	scheme.Normalize(&f.Payout)
	if p.instruction, err = f.BuildInstruction(); err != nil {
		return err
	}
	p.RequestID, p.KeyID, p.replacesID, p.objection = f.RequestID, f.KeyID, f.Replaces, cmp.Or(f.CheckDate(now), f.findObjection())
	if violation := scheme.Check(&f.Payout); violation != nil {
		p.objection = violation
	}
	return p.buildMessage(&f.Payout, secret)
}
