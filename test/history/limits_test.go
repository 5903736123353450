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
	h.config.FirstIndex, h.config.Limits = h.log.tree.Size(), []Limit{{KeyID: "key", Currency: "EUR", MaxAmount: 600, MaxTotal: 1000}}
	for number, amount := range amounts {
		request := newPayoutRequest(fmt.Sprint(number), amount)
		h.log.appendEntry(h.log.encodeRequest(request))
		h.recordFailure(request, client.CodeUnavailable, 30)
	}
}

// addApprovers lets two approvers lift that limit to 20.00 each and 30.00 in all. Each of approvers approves all of amounts.
func (h *testHistory) addApprovers(approvers []string, amounts ...string) {
	h.appendPayouts(amounts...)
	limit := &h.config.Limits[0]
	limit.Quorum, limit.MaxApprovedAmount, limit.MaxApprovedTotal = 2, 2000, 3000
	for number, amount := range amounts {
		for _, approver := range approvers {
			h.RecordApproval(approver, nil, []client.Request{newPayoutRequest(fmt.Sprint(number), amount)})
		}
	}
}

func (h *testHistory) recordApprovalRequired(amount string, approvers ...string) {
	h.addApprovers(nil)
	request := newPayoutRequest("c", amount)
	for _, approver := range approvers {
		request.Approvals = append(request.Approvals, new(client.Approval))
		h.RecordApproval(approver, request.Approvals[len(request.Approvals)-1], []client.Request{request})
	}
	h.recordFailure(request, client.CodeApprovalRequired, 40)
}

var limitCases = []testCase{
	{"approved payouts have their own total", "", func(h *testHistory) { h.addApprovers([]string{"x", "y"}, "20.00", "6.00", "10.00", "4.00") }},
	{"one approver counted twice", ExceededLimit, func(h *testHistory) { h.addApprovers([]string{"x", "x"}, "20.00") }},
	{"amount above the approvers' limit", ExceededLimit, func(h *testHistory) { h.addApprovers([]string{"x", "y"}, "20.01") }},
	{"total above the approvers' limit", ExceededLimit, func(h *testHistory) { h.addApprovers([]string{"x", "y"}, "20.00", "10.01") }},
	{"approval is required", "", func(h *testHistory) { h.recordApprovalRequired("6.01", "x") }},
	{"approval required below the limit", FalseRefusal, func(h *testHistory) { h.recordApprovalRequired("6.00") }},
	{"approval required above the approvers' limit", FalseRefusal, func(h *testHistory) { h.recordApprovalRequired("20.01") }},
	{"approval required despite a quorum", FalseRefusal, func(h *testHistory) { h.recordApprovalRequired("6.01", "x", "y") }},
	{"limit exceeded although approvers can lift it", FalseRefusal, func(h *testHistory) {
		h.addApprovers(nil)
		h.recordFailure(newPayoutRequest("c", "6.01"), client.CodeLimitExceeded, 40)
	}},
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
