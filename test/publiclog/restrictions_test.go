package publiclog

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
)

// testRestrictedSubmitter gives key-9 to a submitter of its own, and then restricts that submitter step by step.
func (l *testLog) testRestrictedSubmitter(t *testing.T, tab browser) {
	const submitterID, voidID = "payments-backend-eu-west-restricted", "7c9e6679-7425-40de-944b-e07fc1f90ae7"
	key, keyIDs := protocoltest.DeriveKey(submitterID), []string{"key-9"}
	l.applyOperations(t, governance.AddSubmitter(submitterID, protocoltest.GetPublicKey(key)), governance.GrantKeys(submitterID, keyIDs))
	sdk := l.NewClient(t, func(configuration *client.Config) {
		configuration.SubmitterID, configuration.SubmitterKey = submitterID, key
	})
	signPayout := func(requestID string) (text string, loggedAt time.Time) {
		message := fmt.Appendf(nil, `{"amount":"1.00","beneficiary":"B","currency":"EUR","key_id":"key-9","reference":"","request_id":%q,"type":"custody/payout/v1"}`, requestID)
		var signed *receipt.Receipt
		cluster.WaitUntil(t, "the new submitter signs", func() (err error) {
			signed, err = sdk.Sign(t.Context(), client.Request{RequestID: requestID, KeyID: "key-9", Message: message})
			return err
		})
		entry := assert.RequireValue(receipt.ParseRequestEntry(signed.Entry))
		return string(signed.AppendJSON(nil)), time.UnixMilli(int64(entry.TimestampMS))
	}
	earlierText, _ := signPayout("before-the-void")
	tab.submitLookup(t, "key", "key-9", `(?s)key-9 as active.*gateway\s+No limit.*restricted\s+No limit`)
	voidText, voidTime := signPayout(voidID)

	for _, step := range []struct {
		operation governance.Operation
		expected  string
	}{
		{governance.SetLimits(submitterID, nil, newEuroLimit(500)), `(?s)only within the restrictions.*restricted\s+Only EUR, at most 5.00`},
		{governance.WithdrawKeys(devnet.SubmitterID, keyIDs), `(?s)only within the restrictions.*Submitters\s+\S+restricted`},
		{governance.SetLimits(submitterID, nil, newEuroLimit(0)), "unusable, because the limits refuse every payout"},
		{governance.VoidPayouts(submitterID, voidTime), `(?s)unusable, because it is granted to no current submitter.*restricted\s+Revoked`},
	} {
		tab.submitLookup(t, "key", "absent", "no such key")
		l.applyOperations(t, step.operation)
		tab.submitLookup(t, "key", "key-9", step.expected)
	}
	tab.submitLookup(t, "receipt", voidText, `(?s)^The payout is void.*EUR 1\.00`)
	tab.submitLookup(t, "receipt", earlierText, "^The receipt is valid\n")
	tab.submitLookup(t, "request", voidID, "^The payout is void")
	tab.submitLookup(t, "request", strings.ToUpper(voidID), "(?s)^The payout is void.*another spelling")
	var void receipt.Receipt
	assert.RequireNoError(t, json.Unmarshal([]byte(voidText), &void))
	tab.submitLookup(t, "index", fmt.Sprint(void.Proof.Index), `(?s)^The payout is void.*Entry \d`)
	tab.submitLookup(t, "request", "before-the-void", "as logged")

	cluster.RequireNoError(t, chromedp.Do(tab.ctx, chromedp.EmulateViewport(390, 800)))
	defer func() { cluster.RequireNoError(t, chromedp.Do(tab.ctx, chromedp.EmulateViewport(1200, 900))) }()
	tab.submitLookup(t, "key", "key-9", submitterID)
	tab.waitForValue(t, `[...document.querySelectorAll("#lookup-result dd")].every(value => value.offsetWidth > innerWidth / 3)`, "true")
	tab.saveScreenshot(t, "phone-submitter")
}
