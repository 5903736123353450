package gateway

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

func buildPublicMessage(requestID string) []byte {
	payout := receipt.Payout{RequestID: requestID, KeyID: "key-0", Beneficiary: "A", Amount: receipt.Amount{Currency: receipt.Currency{'E', 'U', 'R'}, MinorUnits: 1}}
	return assert.RequireValue(payout.BuildMessage())
}

// formatMessageRequest takes further members, each with its comma.
func formatMessageRequest(requestID, members string) string {
	return "{" + members + formatRequest(requestID, "key-0", buildPublicMessage(requestID))[1:]
}

func TestMessageRoutesRefuseNewPayoutWithMissingID(t *testing.T) {
	s, signer := startLogServer(t)
	signer.messages["logged-None"] = buildPublicMessage("logged-None")
	cases := []struct{ body, expectedDetail string }{
		{formatMessageRequest("payout-None", ""), "marker of a missing value"},
		{formatMessageRequest("payout-1", ""), ""},
		{"7", "JSON object"},
		{formatMessageRequest("eBayPayOut-", `"accept_values":["payout-"],`), "ends with a separator"},
		{formatMessageRequest("logged-None", ""), ""},
		{formatMessageRequest("accepted-None", `"accept_values":["accepted-None"],`), ""},
		{formatMessageRequest("payout-2", `"accept_values":"payout-2",`), "array of strings"},
		{formatRequest("opaque-None", "key-0", []byte("opaque")), ""},
	}
	var bodies []string
	for _, c := range cases {
		bodies = append(bodies, c.body)
		if response := s.postBody("/v1/sign", c.body); (response.status == http.StatusOK) != (c.expectedDetail == "") || !strings.Contains(string(response.body), c.expectedDetail) {
			t.Errorf("%s: the status is %d and the body %s, expected the detail %q", c.body, response.status, response.body, c.expectedDetail)
		}
	}
	var batch struct{ Results []client.Result }
	assert.RequireNoError(t, json.Unmarshal(s.postBody("/v1/sign-batch", wrapBatch(bodies...)).body, &batch))
	for i, c := range cases {
		switch result := batch.Results[i]; {
		case c.expectedDetail == "" && result.Receipt != nil && strings.Contains(c.body, result.Receipt.RequestID):
		case c.expectedDetail != "" && result.Err != nil && result.Err.Code == client.CodeInvalidRequest && strings.Contains(result.Err.Detail, c.expectedDetail):
		default:
			t.Errorf("%s: the batch's result is %+v, expected the detail %q", c.body, result, c.expectedDetail)
		}
	}
	if len(signer.messages) != 4 {
		t.Errorf("the log has %d requests, expected 4", len(signer.messages))
	}

	for lookupCode, expectedStatus := range map[client.Code]int{client.CodeArchived: http.StatusOK, client.CodeOverloaded: http.StatusServiceUnavailable} {
		signer.lookupCode = lookupCode
		if response := s.postBody("/v1/sign", formatMessageRequest("logged-None", "")); response.status != expectedStatus {
			t.Errorf("after a lookup with %s, the status is %d, expected %d", lookupCode, response.status, expectedStatus)
		}
	}
}
