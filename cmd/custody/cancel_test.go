package main

import (
	"errors"
	"testing"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/receipt"
)

func TestUnreadMessageDecidesNothing(t *testing.T) {
	request := client.Request{RequestID: "payout-1", KeyID: "key-0", Message: []byte("message")}
	errs := []error{reportSigned(client.Request{RequestID: "payout-1", KeyID: "key-0"}, &receipt.Receipt{KeyID: "key-1"})}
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
