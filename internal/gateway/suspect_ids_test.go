package gateway

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/suite"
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

// stalledSigner answers each request at its deadline, as the SDK does without a quorum. A lookup takes archiveDelay.
type stalledSigner struct{ archiveSigner }

func (s *stalledSigner) SignBatch(ctx context.Context, requests []client.Request) ([]client.Result, error) {
	_ = wait.SleepFor(ctx, client.CallTimeout)
	return slices.Repeat([]client.Result{{Err: client.Errorf(client.CodeUnavailable, "no quorum")}}, len(requests)), nil
}

func (s *stalledSigner) Sign(ctx context.Context, request client.Request) (*receipt.Receipt, error) {
	results, _ := s.SignBatch(ctx, []client.Request{request})
	return results[0].Unpack()
}

func TestLookupOfASuspectIDSharesTheCallTimeout(t *testing.T) {
	suspect := formatMessageRequest("old-None", "")
	for name, c := range map[string]struct{ path, body string }{
		"single request": {"/v1/sign", suspect},
		"alone":          {"/v1/sign-batch", wrapBatch(suspect)},
		"mixed batch":    {"/v1/sign-batch", wrapBatch(formatMessageRequest("payout-1", ""), suspect)},
	} {
		t.Run(name, func(t *testing.T) {
			suite.IsolatePools(t)
			synctest.Test(t, func(t *testing.T) {
				signer := &stalledSigner{archiveSigner{logSigner{messages: map[string][]byte{"old-None": buildPublicMessage("old-None")}}, client.CallTimeout / 2}}
				startedAt := time.Now()
				response := serveBody(newPayoutHandler(signer), c.path, c.body)
				if duration := time.Since(startedAt); duration > client.CallTimeout || !strings.Contains(string(response.body), "no quorum") {
					t.Errorf("the body is %s after %s, expected the signer's error within %s", response.body, duration, client.CallTimeout)
				}
			})
		})
	}
}

// orderSigner records the IDs of the requests that it gets.
type orderSigner struct {
	logSigner
	requestIDs []string
}

func (s *orderSigner) SignBatch(ctx context.Context, requests []client.Request) ([]client.Result, error) {
	for _, request := range requests {
		s.requestIDs = append(s.requestIDs, request.RequestID)
	}
	return s.logSigner.SignBatch(ctx, requests)
}

func TestReplacementDoesNotOvertakeAFirstPayoutThatWaitsForALookup(t *testing.T) {
	replacement := assert.RequireValue(receipt.ParsePayout(buildPublicMessage("b")))
	replacement.Replaces = "a-None"
	signer := &orderSigner{logSigner: logSigner{messages: map[string][]byte{}}}
	body := wrapBatch(formatMessageRequest("a-None", ""), formatMessageRequest("a-None", `"accept_values":["a-None"],`),
		formatRequest("b", "key-0", assert.RequireValue(replacement.BuildMessage())))
	codes := serveBody(newPayoutHandler(signer), "/v1/sign-batch", body).listCodes()
	if codes != "invalid_request ok ok" || !slices.Equal(signer.requestIDs, []string{"a-None", "b"}) {
		t.Errorf("the codes are %s and the signer got %q, expected the second payout and then its replacement", codes, signer.requestIDs)
	}
}

func TestObjectionDoesNotRefuseAPayoutThatItsBatchHasLogged(t *testing.T) {
	handler := newPayoutHandler(&logSigner{messages: map[string][]byte{}}, firstSecret)
	body := wrapBatch(formatMessageRequest("a-None", `"accept_values":["a-None"],`), formatMessageRequest("a-None", ""))
	if codes := serveBody(handler, "/v1/sign-batch", body).listCodes(); codes != "ok ok" {
		t.Errorf("the codes of /v1/sign-batch are %s, expected two receipts", codes)
	}
	suspect := formatPayout("b", `"reference": ""`, `"replaces": "a"`, `Jos\u00e9`, "Null")
	if codes := servePayouts(handler, formatPayout("a"), suspect, `{"accept_values":["Null"],`+suspect[1:], suspect); codes != "ok invalid_request ok ok" {
		t.Errorf("the codes of /v1/payouts are %s, expected a refusal only before the replacement is logged", codes)
	}
}
