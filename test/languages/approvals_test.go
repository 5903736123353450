package languages

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/approval"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
)

// checkApprovals makes every payout of key-0 need an approval.
func checkApprovals(t *testing.T, driven driver, running *cluster.Cluster) {
	publicKey, key, err := ed25519.GenerateKey(nil)
	assert.RequireNoError(t, err)
	euro, keyIDs := receipt.Currency{'E', 'U', 'R'}, []string{"key-0"}
	assert.RequireNoError(t, running.Manifest.SubmitOperations(t.Context(), governance.SetLimits("", keyIDs, governance.Limit{Currency: euro}),
		governance.SetApprovers("", keyIDs, governance.NewApproverList(1, publicKey), governance.Limit{Currency: euro, MaxAmount: 10000, MaxDailyTotal: 10000})))
	private := newPayoutCall("approved-1", "Ada")
	prepared := assert.RequireValue(running.Client.PreparePayouts(t.Context(), []client.Request{{Message: private.Payout}}))
	payout := receipt.Payout{RequestID: "approved-2", KeyID: "key-0", Amount: receipt.Amount{Currency: euro, MinorUnits: 1}, Beneficiary: "Ada"}
	message := assert.RequireValue(payout.BuildMessage())
	tree := assert.RequireValue(approval.NewTree([][32]byte{approval.HashMessage(prepared[0].Payout.Message), approval.HashMessage(message)}))

	input := newScript(running, private, call{Method: "sign_message", RequestID: payout.RequestID, KeyID: "key-0", Message: string(message)},
		newPayoutCall("unapproved", "Eve"), call{Method: "create_key", KeyID: "merchant-0"})
	checkOutcomes(t, driven.runScript(t, input), "approval_required:", "approval_required:", "approval_required:", `"public_key"`)
	input.Approvals = []*client.Approval{approval.Sign(key, running.Genesis.ClusterID(), time.Now().Add(time.Hour), tree)}
	checkOutcomes(t, driven.runScript(t, input), `"instruction"`, `"signature"`, "approval_required:", `"public_key"`)

	replacement := newPayoutFields("approved-3", payoutFields{"replaces": "approved-1"}).buildCall()
	prepared = assert.RequireValue(running.Client.PreparePayouts(t.Context(), []client.Request{{Message: replacement.Payout}}))
	tree = assert.RequireValue(approval.NewTree([][32]byte{approval.HashMessage(prepared[0].Payout.Message)}))
	input.Approvals = []*client.Approval{approval.Sign(key, running.Genesis.ClusterID(), time.Now().Add(time.Hour), tree)}
	checkFirstPayout(t, driven, input, private, replacement)
	checkRefusedFirstPayout(t, driven, input, newPayoutCall("approved-1", "Eve"), replacement)
}

// checkRefusedFirstPayout passes a first that differs from the logged payout. Its refusal must be reported unless the
// receipt of replacement has replaced, which the gateway omits if the logged payout is archived.
func checkRefusedFirstPayout(t *testing.T, driven driver, input script, first, replacement call) {
	replacement.FirstPayout = first.Payout
	input.Calls = []call{replacement}
	checkOutcomes(t, driven.runScript(t, input), `"replaced"`)

	proxy := httputil.NewSingleHostReverseProxy(assert.RequireValue(url.Parse(input.URLs[0])))
	proxy.ModifyResponse = func(response *http.Response) error {
		defer response.Body.Close()
		var body map[string][]map[string]map[string]json.RawMessage
		if err := json.NewDecoder(response.Body).Decode(&body); err != nil {
			return err
		}
		for _, result := range body["results"] {
			delete(result["receipt"], "replaced")
		}
		changed, err := json.Marshal(body)
		response.Body = io.NopCloser(bytes.NewReader(changed))
		response.Header.Del("Content-Length")
		return err
	}
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)
	input.URLs = []string{server.URL}
	outcomes := driven.runScript(t, input)
	checkOutcomes(t, outcomes, "unavailable:")
	checkOutcomes(t, outcomes, "the receipt lacks replaced, because the first payout got request_id_conflict")
}

// checkFirstPayout expects first in each HTTP call that has one of its replacements, retries included, because the gateway has
// no other source of an archived payout. input has an approval of only replacement.
func checkFirstPayout(t *testing.T, driven driver, input script, first, replacement call) {
	var callCount atomic.Int64
	proxy := httputil.NewSingleHostReverseProxy(assert.RequireValue(url.Parse(input.URLs[0])))
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		var body bytes.Buffer
		request.Body = io.NopCloser(io.TeeReader(request.Body, &body))
		payouts := readRequests(request)
		for position, payout := range payouts {
			if payout["replaces"] != "" && (position == 0 || payouts[position-1]["request_id"] != payout["replaces"]) {
				t.Errorf("the replacement %q does not follow its first payout", payout["request_id"])
			}
		}
		if callCount.Add(1) == 1 {
			response.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		request.Body = io.NopCloser(&body)
		proxy.ServeHTTP(response, request)
	}))
	t.Cleanup(server.Close)
	input.URLs, input.Calls = []string{server.URL}, []call{
		replacement,
		newPayoutFields("unapproved-replacement", payoutFields{"replaces": "approved-1"}).buildCall(),
		newPayoutFields("other-bank", payoutFields{"replaces": "approved-1", "executing_bank": "COBADEFF"}).buildCall(),
		newPayoutFields("other-first", payoutFields{"replaces": "approved-2"}).buildCall(),
		newPayoutCall("no-replacement", "Ada"),
	}
	for i := range input.Calls {
		input.Calls[i].FirstPayout = first.Payout
	}
	const notSent = "invalid_request: the request cannot be encoded"
	checkOutcomes(t, driven.runScript(t, input), `"replaced"`, "approval_required:", "invalid_request: replaces", notSent, notSent)
}
