package history

import (
	"fmt"

	"github.com/purlane/custody/client"
)

func newPayoutRequest(requestID, amount string) client.Request {
	return client.Request{RequestID: requestID, KeyID: "key", Message: fmt.Appendf(nil, `{"amount":%q,"currency":"EUR","type":"custody/payout/v1"}`, amount)}
}

// appendPayouts logs payouts under a limit of 6.00 each and 10.00 in all.
func (h *testHistory) appendPayouts(amounts ...string) {
	h.config.FirstIndex, h.config.Limits = h.log.tree.Size(), []Limit{{"key", "EUR", 600, 1000}}
	for number, amount := range amounts {
		request := newPayoutRequest(fmt.Sprint(number), amount)
		h.log.appendEntry(h.log.encodeRequest(request))
		h.recordFailure(request, client.CodeUnavailable, 30)
	}
}

var limitCases = []testCase{
	{"limit is kept", "", func(h *testHistory) {
		h.appendPayouts("6.00", "4.00")
		h.recordFailure(newPayoutRequest("c", "0.01"), client.CodeLimitExceeded, 40)
	}},
	{"amount above the limit", ExceededLimit, func(h *testHistory) { h.appendPayouts("6.01") }},
	{"total above the limit", ExceededLimit, func(h *testHistory) { h.appendPayouts("6.00", "4.01") }},
	{"opaque message under a limit", ExceededLimit, func(h *testHistory) { h.appendPayouts(); h.config.FirstIndex = 0 }},
	{"refusal below the limit", FalseRefusal, func(h *testHistory) {
		h.appendPayouts("6.00")
		h.recordFailure(newPayoutRequest("c", "4.00"), client.CodeLimitExceeded, 40)
	}},
}
