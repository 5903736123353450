package approvers

import (
	"crypto/rand"
	"strings"
	"testing"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
)

// newRecord returns a request for SignPayouts. The endpoint refuses the reference "unknown".
func newRecord(keyID string, euros uint64, account, reference string) client.Request {
	payout := receipt.Payout{
		RequestID: rand.Text(), KeyID: keyID, Amount: receipt.Amount{Currency: euro, MinorUnits: 100 * euros}, Beneficiary: "Ada", Account: account, Reference: reference,
		ExecutingBank: "BANKDEFF", Details: receipt.Details{Scheme: "sepa", DebtorName: "Purlane", DebtorAccount: debtorAccount},
	}
	return client.Request{RequestID: payout.RequestID, KeyID: keyID, Message: assert.RequireValue(payout.BuildRecord())}
}

// checkCodes sends records in one call, and returns the details of its errors.
func (p *platform) checkCodes(t *testing.T, expectedCodes string, records ...client.Request) (details string) {
	t.Helper()
	results, err := p.Client.SignPayouts(t.Context(), records)
	assert.RequireNoError(t, err)
	var codes []string
	for _, result := range results {
		if result.Err == nil {
			assert.RequireNoError(t, p.Verifier.Verify(result.Receipt))
			codes = append(codes, "ok")
		} else {
			codes, details = append(codes, string(result.Err.Code)), details+result.Err.Detail+"\n"
		}
	}
	if strings.Join(codes, " ") != expectedCodes {
		t.Fatalf("codes are %v, expected %s\n%s", codes, expectedCodes, details)
	}
	return details
}

func TestServiceApprovesTheDailyFlow(t *testing.T) {
	cluster.RunInParallel(t)
	p := startPlatform(t, devnet.Options{KeyCount: 2})
	p.setRule(t, "key-{0..1}", governance.Limit{MaxAmount: 100_00, MaxDailyTotal: 150_00}, 1, p.createApprover(t, "service"))
	p.writeFile(t, "service/accounts.csv", "key_id,account\nkey-0,de89 3704 0044 0532 0130 00\n")
	endpoint := p.startEndpoint(t)
	service, table := p.startService(t, "service", endpoint)
	p.extendGatewayConfig(t, "[[approvers]]\nkeys = [\"key-*\"]\nask_above = { EUR = \"100\" }\n"+table)

	logged, refused := newRecord("key-0", 500, listedAccount, "unknown"), newRecord("key-0", 500, otherAccount, "unknown")
	details := p.checkCodes(t, "ok approval_required ok approval_required ok limit_exceeded", logged, refused, newRecord("key-0", 500, otherAccount, "Invoice 7"),
		newRecord("key-1", 500, listedAccount, "unknown"), newRecord("key-0", 100, otherAccount, "unknown"), newRecord("key-0", 2_000_000, listedAccount, ""))
	checkSubstrings(t, details, "max-amount of 100.00", "no such invoice")
	checkSubstrings(t, assert.RequireValue(fetchText(p.Gateway.AdminURL+"/metrics")), "custody_gateway_approver_second_rounds_total 0")

	t.Run("DailyTotalTakesASecondRound", func(t *testing.T) {
		p.checkCodes(t, "ok approval_required", newRecord("key-0", 100, listedAccount, "unknown"), newRecord("key-0", 100, otherAccount, "unknown"))
		checkSubstrings(t, assert.RequireValue(fetchText(p.Gateway.AdminURL+"/metrics")), "custody_gateway_approver_second_rounds_total 1")
	})
	t.Run("BrokenEndpointRefusesNothing", func(t *testing.T) {
		endpoint.isBroken.Store(true)
		defer endpoint.isBroken.Store(false)
		checkSubstrings(t, p.checkCodes(t, "ok unavailable", newRecord("key-0", 500, listedAccount, ""), newRecord("key-0", 500, otherAccount, "")), "status is 500")
	})
	t.Run("Reload", func(t *testing.T) {
		p.writeFile(t, "service/accounts.csv", "key_id,account\nkey-0,"+otherAccount+"\nkey-0,DE00\n,\"")
		reloadProcess(t, service, "reload failed")
		p.checkCodes(t, "ok approval_required", newRecord("key-0", 500, listedAccount, "unknown"), refused)
		checkSubstrings(t, assert.RequireValue(fetchText(service.AdminURL+"/metrics")), "custody_approver_reload_failed 1", "custody_approver_allowlist_rows 1")
		p.writeFile(t, "service/accounts.csv", "key_id,account\nkey-0,"+otherAccount+"\n")
		reloadProcess(t, service, "loaded the allowlist")
		p.checkCodes(t, "approval_required ok ok", newRecord("key-0", 500, listedAccount, "unknown"), refused, logged)
	})
	t.Run("StoppedServiceRefusesNothing", func(t *testing.T) {
		assert.RequireNoError(t, service.Stop())
		waiting := newRecord("key-0", 500, otherAccount, "")
		p.checkCodes(t, "ok unavailable ok", logged, waiting, newRecord("key-1", 1, otherAccount, ""))
		assert.RequireNoError(t, service.Start())
		waitUntilReady(t, service)
		p.checkCodes(t, "ok", waiting)
	})
}
