package main

import (
	"context"
	"errors"
	"testing"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/payoutfile/signing"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

func TestUnreadMessageDecidesNothing(t *testing.T) {
	request := client.Request{RequestID: "payout-1", KeyID: "key-0", Message: []byte("message")}
	errs := []error{reportSigned(expectedRequest{Request: client.Request{RequestID: "payout-1", KeyID: "key-0"}}, &receipt.Receipt{KeyID: "key-1"})}
	for _, loggedKeyID := range []string{"key-0", "key-1", ""} {
		errs = append(errs, reportUnreadConflict(request, loggedKeyID))
	}
	for _, err := range errs {
		_, isConflict := errors.AsType[conflictError](err)
		if _, isSigned := errors.AsType[negativeResult](err); err == nil || isConflict || isSigned {
			t.Errorf("error is %#v, expected one with exit code 1", err)
		}
	}
}

func TestDifferenceFromAFileWithObjectionsDecidesNothing(t *testing.T) {
	buildMessage := func(minorUnits uint64) []byte {
		payout := receipt.Payout{RequestID: "a", KeyID: "k", Beneficiary: "A", Amount: receipt.Amount{Currency: receipt.Currency{'E', 'U', 'R'}, MinorUnits: minorUnits}}
		return assert.RequireValue(payout.BuildMessage())
	}
	for _, objections := range []error{nil, errors.New("a title says cents")} {
		request := expectedRequest{client.Request{RequestID: "a", KeyID: "k", Message: buildMessage(125000)}, objections}
		err := reportSigned(request, &receipt.Receipt{KeyID: "k", Message: buildMessage(1250)})
		if _, isConflict := errors.AsType[conflictError](err); err == nil || isConflict != (objections == nil) {
			t.Errorf("objections are %v and the error is %#v, expected exit code 3 only without objections", objections, err)
		}
	}
}

// lookupGateway answers every lookup with one receipt.
type lookupGateway struct {
	signing.Signer
	logged *receipt.Receipt
}

func (g lookupGateway) GetReceipt(context.Context, string) (*receipt.Receipt, error) {
	return g.logged, nil
}

func TestReceiptOfAReplacementGetsItsFirstPayout(t *testing.T) {
	buildReceipt := func(requestID, replacesID string) *receipt.Receipt {
		payout := receipt.Payout{RequestID: requestID, Replaces: replacesID, KeyID: "k", Beneficiary: "A", Amount: receipt.Amount{Currency: receipt.Currency{'E', 'U', 'R'}, MinorUnits: 1}}
		return &receipt.Receipt{RequestID: requestID, Message: assert.RequireValue(payout.BuildMessage())}
	}
	for _, logged := range []*receipt.Receipt{buildReceipt("a", ""), buildReceipt("other", "")} {
		replacement := buildReceipt("b", "a")
		addReplaced(t.Context(), lookupGateway{logged: logged}, nil, replacement)
		if (replacement.Replaced == logged) != (logged.RequestID == "a") {
			t.Errorf("replaced is %v after a lookup that gave %q", replacement.Replaced, logged.RequestID)
		}
	}
}
