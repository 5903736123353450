package main

import (
	"errors"
	"testing"

	"github.com/purlane/custody/client"
)

func TestUnreadMessageIsAConflictOnlyUnderAnotherKey(t *testing.T) {
	request := client.Request{RequestID: "payout-1", KeyID: "key-0", Message: []byte("message")}
	for loggedKeyID, isExpectedConflict := range map[string]bool{"key-0": false, "key-1": true, "": true} {
		err := reportUnreadConflict(request, loggedKeyID)
		if _, isConflict := errors.AsType[conflictError](err); err == nil || isConflict != isExpectedConflict {
			t.Errorf("logged key %q gives the error %v, expected a conflict: %t", loggedKeyID, err, isExpectedConflict)
		}
	}
}
