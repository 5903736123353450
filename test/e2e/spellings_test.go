package e2e

import (
	"context"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/suite"
)

func formatUUID(number int) string { return fmt.Sprintf("0f8fad5b-d9cb-469f-a165-%012d", number) }

func respellPayout(payout receipt.Payout, requestID string) receipt.Payout {
	payout.RequestID = requestID
	return payout
}

func buildRequest(payout receipt.Payout) client.Request {
	return client.Request{RequestID: payout.RequestID, KeyID: payout.KeyID, Message: assert.RequireValue(payout.BuildMessage())}
}

// requireOtherSpelling requires that each route and command refuses payout, whose UUID is logged as loggedID.
func (p *platform) requireOtherSpelling(payout receipt.Payout, loggedID string, expectsField bool) {
	p.Helper()
	gateway, request := p.running.Client, buildRequest(payout)
	_, signErr := signRequest(p.T, gateway, request)
	_, fetchErr := fetchReceipt(p.T, gateway, request.RequestID)
	_, cancelErr := gateway.CancelRequest(p.Context(), request)
	for _, refusal := range []*client.Error{signErr, fetchErr, client.AsError(cancelErr)} {
		if refusal == nil || refusal.Code != client.CodeRequestIDConflict || !strings.Contains(refusal.Detail, loggedID) || expectsField && refusal.LoggedRequestID != loggedID {
			p.Fatalf("request_id %q has the refusal %+v, expected a conflict that names %q", request.RequestID, refusal, loggedID)
		}
	}
	file := p.writePayouts("other-spelling.jsonl", payout)
	p.requireErrorText(p.callGateway([]int{1}, "sign", "--out", payout.RequestID+".refused", file), loggedID)
	p.callGateway([]int{1}, "cancel", "--expected", file, payout.RequestID)
	p.callGateway([]int{1}, "cancel", "--key", payout.KeyID, payout.RequestID)
}

func (p *platform) requireCancellation(requestID, keyID string) *receipt.Cancellation {
	p.Helper()
	var result client.CancelResult
	_, refusal := cluster.CallUntilDefinitive(p.T, func(ctx context.Context) (_ *receipt.Receipt, err error) {
		result, err = p.running.Client.CancelRequest(ctx, client.Request{RequestID: requestID, KeyID: keyID})
		return result.Receipt, err
	})
	if result.Cancellation == nil {
		p.Fatalf("the cancellation of %q gives %+v and the error %v, expected a proof", requestID, result, refusal)
	}
	return result.Cancellation
}

func TestSpellingsOfAUUIDArePaidOnce(t *testing.T) {
	p := startPlatformWithOptions(t, devnet.Options{KeyCount: 2, KeepsRules: true})

	// The rules of version 4 sign both spellings, and only the ledger stops the second.
	signedTwice, oldUpperCase := p.addDebt(formatUUID(1), "A"), p.addDebt(strings.ToUpper(formatUUID(2)), "A")
	secondSpelling := respellPayout(signedTwice, strings.ToUpper(signedTwice.RequestID))
	p.reissuePayout(signedTwice, signedTwice.RequestID, "", 0)
	p.reissuePayout(oldUpperCase, oldUpperCase.RequestID, "", 0)
	secondReceipt, original := p.signMessage(secondSpelling, nil)
	p.requireErrorText(p.acceptReceipt(secondReceipt, 2), signedTwice.RequestID)
	report := p.runCommand([]int{2}, "reconcile", "--policy", p.running.Manifest.PolicyFile, "--expected", p.writePayouts("records.jsonl", p.debts...), secondReceipt)
	if !strings.Contains(report.Stdout, "unexpected payout") {
		t.Errorf("the report is %q, expected the second spelling as an unexpected payout", report.Stdout)
	}

	repeatedID, unrepeatedID := strings.ToUpper(formatUUID(4)), strings.ToUpper(formatUUID(5))
	oldMixedCase := p.addDebt("0F8Fad5b"+formatUUID(6)[8:], "A")
	p.reissuePayout(oldMixedCase, oldMixedCase.RequestID, "", 0)
	cancellation := p.requireCancellation(repeatedID, oldUpperCase.KeyID)
	p.requireCancellation(unrepeatedID, oldUpperCase.KeyID)

	cluster.RequireNoError(t, p.running.ActivateVersion(t.Context(), protocol.BlockVersion5, 0))
	// The proof permits a reissue, so no spelling may be signed after it.
	if repeated := p.requireCancellation(repeatedID, oldUpperCase.KeyID); repeated.Proof.Index != cancellation.Proof.Index {
		t.Errorf("the repeated cancellation is entry %d, expected %d", repeated.Proof.Index, cancellation.Proof.Index)
	}
	requireSignRefusal(t, p.running.Client, buildRequest(respellPayout(oldUpperCase, formatUUID(4))), client.CodeCancelled)
	again, refusal := signRequest(t, p.running.Client, buildRequest(secondSpelling))
	requireSameEntry(t, p.running.Endpoint, original, again, refusal)
	p.requireOtherSpelling(respellPayout(signedTwice, "{"+signedTwice.RequestID+"}"), signedTwice.RequestID, true)
	p.callGateway([]int{1}, "cancel", "--key", oldUpperCase.KeyID, formatUUID(2))
	// Under version 5, a signing request does not find an entry of version 4 that is in neither its own nor the canonical spelling.
	p.requireErrorText(p.reissuePayout(oldUpperCase, formatUUID(2), "", 2), oldUpperCase.RequestID)

	cluster.RequireNoError(t, p.running.ActivateRules(t.Context(), 0))
	p.requireOtherSpelling(respellPayout(oldMixedCase, formatUUID(6)), oldMixedCase.RequestID, true)
	p.requireOtherSpelling(respellPayout(oldUpperCase, formatUUID(5)), unrepeatedID, true)

	debt := p.addDebt("{"+strings.ToUpper(formatUUID(3))+"}", "A")
	debtReceipt, signed := p.signMessage(debt, nil)
	p.acceptReceipt(debtReceipt, 0)
	p.running.CheckLogged(t, protocol.AllParties, []*receipt.Receipt{signed})
	withoutHyphens := respellPayout(debt, strings.ReplaceAll(formatUUID(3), "-", ""))
	p.requireOtherSpelling(withoutHyphens, debt.RequestID, true)
	lookup := sendHTTP(t, http.MethodGet, p.running.GetParty(1).PublicURL+"/lookup/request/"+url.PathEscape(withoutHyphens.RequestID), "", "")
	if !strings.Contains(string(lookup.body), base64.StdEncoding.EncodeToString(signed.Entry)) {
		t.Errorf("the public lookup is %+v, expected the entry of %q", lookup, debt.RequestID)
	}
	for _, firstID := range []string{withoutHyphens.RequestID, "absent"} {
		replacement := respellPayout(debt, "replacement")
		replacement.Replaces = firstID
		requireSignRefusal(t, p.running.Client, buildRequest(replacement), client.CodeInvalidRequest)
		p.callGateway([]int{1}, "sign", "--out", "replacement.refused", p.writePayouts("replacement.jsonl", replacement))
	}
	p.reissuePayout(debt, "replacement", debt.RequestID, 2)

	if suite.IsFull() {
		gateway := p.running.Gateway
		cluster.RequireNoError(t, gateway.Stop())
		gateway.Command[0] = cluster.GetProgramOfCommit(t, cluster.Version4ReleaseCommit, "./cmd/custody")
		cluster.RequireNoError(t, gateway.Start())
		p.requireOtherSpelling(withoutHyphens, debt.RequestID, false)
	}
	auditLog(t, p.running.Endpoint)
	p.requireEachDebtPaidOnce()
}
