package client

import (
	"strings"
	"testing"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/sdk"
	"github.com/purlane/custody/test/assert"
)

func TestLaterRoundOfACancellationNeverSaysThatNothingWasSent(t *testing.T) {
	unsent := convertUnsentError(sdk.ErrOverloaded)
	for _, answers := range [][]*Error{{unsent}, {{Code: CodeRequestIDConflict}, unsent}} {
		err := cancelCanonicalForm(Request{RequestID: "0F8FAD5B-D9CB-469F-A165-70867728950E", KeyID: testKeyID}, func(Request) (answer *Error) {
			answer, answers = answers[0], answers[1:]
			return answer
		})
		requireCode(t, err, CodeUnavailable)
		if strings.Contains(err.Detail, "sent nothing") {
			t.Errorf("the detail is %q, although the first round has logged a cancellation", err.Detail)
		}
	}
}

func TestCancellationJustAfterAnActivationCoversTheCanonicalUUID(t *testing.T) {
	const canonicalID = "0f8fad5b-d9cb-469f-a165-70867728950e"
	c := startCluster(t)
	c.setRules(protocol.AllParties, protocol.BlockVersion4)
	first := Request{RequestID: "first", KeyID: "key-0", Message: []byte("payout")}
	c.requireReceipt(first, c.signRequest(first))
	// The client's latest pongs still name version 4 when the cancellation is answered.
	c.setBehavior(protocol.AllParties, func(response *wire.ClientResponse) bool {
		if response.GetResult() != nil {
			c.setRules(protocol.AllParties, protocol.BlockVersion5)
		}
		return true
	})
	if result := assert.RequireValue(c.client.CancelRequest(t.Context(), Request{RequestID: strings.ToUpper(canonicalID), KeyID: first.KeyID})); result.Cancellation == nil {
		t.Fatalf("got %+v, expected a cancellation", result)
	}
	requireCode(t, c.signRequest(Request{RequestID: canonicalID, KeyID: first.KeyID, Message: first.Message}).Err, CodeCancelled)
}
