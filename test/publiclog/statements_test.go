package publiclog

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/purlane/custody/internal/operator/clusterstatus"
	"github.com/purlane/custody/internal/protocol/status"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
)

// testStatements opens the page through a proxy that edits party 1's report, and
// whose checkpoint has three recent cosignatures and four of an hour ago.
func (l *testLog) testStatements(t *testing.T, tab browser) {
	note := append(receipt.Checkpoint{Origin: l.policy.Log.Name, Size: 1}.Body(), '\n')
	for i, witness := range l.policy.Witnesses {
		timestamp := time.Now().Add(-time.Hour * time.Duration(min(i/3, 1)))
		note = witness.Key.AppendSignatureLine(note, receipt.EncodeCosignature(uint64(timestamp.Unix()), make([]byte, 64)))
	}
	healthy := assert.RequireValue(clusterstatus.FetchReport(t.Context(), l.partyURL, 1))
	healthy.CanSign, healthy.Contributing, healthy.CutOff, healthy.Ready, healthy.Complete = true, true, false, true, true
	healthy.Problems, healthy.Leader = status.Diagnosis{}, 5
	var served atomic.Pointer[[]byte]
	setReport := func(edit func(*status.Report)) {
		report := *healthy
		edit(&report)
		served.Store(new(assert.RequireValue(json.Marshal(report))))
	}
	setReport(func(*status.Report) {})
	party := httputil.NewSingleHostReverseProxy(assert.RequireValue(url.Parse(l.partyURL)))
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/status":
			_, _ = w.Write(*served.Load())
		case "/checkpoint":
			_, _ = w.Write(note)
		default:
			party.ServeHTTP(w, r)
		}
	}))
	defer proxy.Close()
	cluster.RequireNoError(t, chromedp.Do(tab.ctx, chromedp.Navigate(proxy.URL)))
	defer func() { cluster.RequireNoError(t, chromedp.Do(tab.ctx, chromedp.Navigate(l.partyURL))) }()
	tab.waitForText(t, "#age", `^(59|6\d) min$`)
	tab.waitForText(t, "#parties", "Leader")

	request := cluster.NewRequest(3)
	request.RequestID = `order "code": 7`
	signed := l.Sign(t, request)
	l.GetCheckpoint(t, 1, signed.Proof.Index+1)
	tab.submitLookup(t, "request", request.RequestID, fmt.Sprintf(`(?s)may be signed already or later.*Entry %d\b`, signed.Proof.Index))
	for _, text := range []string{"17", "null", `{"request_id":"a","key_id":"key-0","message":"cGF5"}`} {
		tab.submitLookup(t, "receipt", string(signed.AppendJSON(nil)), "^The receipt is valid")
		tab.submitLookup(t, "receipt", text, "^This is not a receipt")
	}
	cluster.RequireNoError(t, chromedp.Do(tab.ctx, chromedp.SendKeys(chromedp.CSS("#lookup-value"), "x")))
	tab.waitForText(t, "#lookup-result", "^$")

	setReport(func(r *status.Report) { r.Complete = false })
	tab.waitForText(t, "#health", "planned work must wait")
	setReport(func(r *status.Report) {
		r.CanSign, r.Contributing = false, false
		r.Problems = status.Diagnosis{{Party: 5, Cause: status.CauseUnreachable}, {Party: 6, Cause: status.CauseNoSigner}, {Party: 7, Cause: status.CauseFutureBlock}}
	})
	tab.waitForText(t, "#parties", "Block time ahead")
	tab.waitForValue(t, `document.querySelector("#parties").innerText.includes("Leader")`, "false")
	tab.submitLookup(t, "key", "key-3", "(?s)^This party last knew key-3 as active.*The cluster cannot sign now")
	setReport(func(r *status.Report) { r.Contributing = false })
	tab.submitLookup(t, "key", "key-4", "(?s)^This party last knew key-4 as active.*may be out of date")
	for _, phase := range []status.Phase{status.PhaseRetired, status.PhaseStandby} {
		setReport(func(r *status.Report) { r.Phase, r.Summary, r.KeyCount = phase, string(phase), 0 })
		tab.waitForText(t, "#health", string(phase))
		tab.waitForValue(t, `document.querySelectorAll("#parties .unknown").length + document.querySelector("#key-count").innerText`, "^7–$")
	}
}
