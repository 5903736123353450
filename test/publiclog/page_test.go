package publiclog

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/operator/submit"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/payoutcases"
	"github.com/purlane/custody/test/suite"
)

// browser is one tab of a headless Chromium.
type browser struct{ ctx context.Context }

func startBrowser(t *testing.T) browser {
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip(err)
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.DisableGPU, chromedp.StartTimeout(cluster.Timeout),
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true), chromedp.Flag("no-sandbox", os.Geteuid() == 0))
	ctx, cancel := context.WithTimeout(t.Context(), 2*cluster.Timeout)
	t.Cleanup(cancel)
	ctx, closeBrowser := chromedp.NewExecAllocator(ctx, options...)
	t.Cleanup(closeBrowser)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	return browser{ctx}
}

// waitForValue waits until a JavaScript expression, as a string, matches pattern.
func (b browser) waitForValue(t *testing.T, expression, pattern string) {
	t.Helper()
	cluster.WaitUntil(t, expression, func() error {
		value, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("String("+expression+")"))
		if err == nil && !regexp.MustCompile(pattern).MatchString(value) {
			return fmt.Errorf("got %q, expected a match of %q", value, pattern)
		}
		return err
	})
}

func (b browser) waitForText(t *testing.T, selector, pattern string) {
	t.Helper()
	b.waitForValue(t, fmt.Sprintf("document.querySelector(%q).innerText", selector), pattern)
}

func (b browser) waitUntilOnScreen(t *testing.T, selector string) {
	t.Helper()
	b.waitForValue(t, fmt.Sprintf("(box => box.top >= 0 && box.bottom <= innerHeight)(document.querySelector(%q).getBoundingClientRect())", selector), "true")
}

// saveScreenshot writes a file that `go test -artifacts` keeps.
func (b browser) saveScreenshot(t *testing.T, name string) {
	image, err := chromedp.Run(b.ctx, chromedp.CaptureScreenshot())
	cluster.RequireNoError(t, err)
	cluster.RequireNoError(t, os.WriteFile(filepath.Join(t.ArtifactDir(), name+".png"), image, 0o600))
}

// submitLookup fills in the form and waits for a result that matches pattern.
func (b browser) submitLookup(t *testing.T, kind, value, pattern string) {
	t.Helper()
	cluster.RequireNoError(t, chromedp.Do(b.ctx,
		chromedp.SetValue(chromedp.CSS("#lookup-kind"), kind),
		chromedp.SetValue(chromedp.CSS("#lookup-value"), value),
		chromedp.Click(chromedp.CSS("#lookup button")),
	))
	b.waitForText(t, "#lookup-result", pattern)
}

func (l *testLog) testStatusPage(t *testing.T) {
	suite.RequireFull(t)
	tab := startBrowser(t)
	cluster.RequireNoError(t, chromedp.Do(tab.ctx, chromedp.EmulateViewport(1200, 900), chromedp.Navigate(l.partyURL)))
	signRequest := func(t *testing.T, id string) uint64 {
		request := cluster.NewRequest(3)
		request.RequestID = id
		index := l.Sign(t, request).Proof.Index
		l.GetCheckpoint(t, 1, index+1)
		return index
	}

	t.Run("FollowsTheLog", func(t *testing.T) {
		tab.waitForText(t, "#health", "can sign, and tolerates 2 more failures")
		tab.waitForText(t, "#origin", regexp.QuoteMeta(l.policy.Log.Name))
		checkpoint := l.extendLog(t, 100)
		tab.waitForText(t, "#root", regexp.QuoteMeta(base64.StdEncoding.EncodeToString(checkpoint.Root[:])))
		tab.waitForValue(t, `document.querySelector("#size").innerText.replaceAll(",", "")`, fmt.Sprintf("^%d$", checkpoint.Size))
		tab.waitForText(t, "#latency", `^[\d,]+ ms$`)
		tab.waitForText(t, "#parties", "Leader")
		tab.saveScreenshot(t, "healthy")
		tab.waitForText(t, "#age", `^\d+ s$`)
		tab.waitForValue(t, `document.querySelectorAll("#parties .success").length`, "^7$")
		tab.waitForValue(t, `document.querySelector("#rate-line").getBBox().height > 0`, "true")
	})
	t.Run("Lookups", func(t *testing.T) {
		first, second := signRequest(t, "invoice 1/a?b#c%d+e&f"), signRequest(t, "..")
		tab.submitLookup(t, "request", "invoice 1/a?b#c%d+e&f", fmt.Sprintf(`(?s)as logged.*Entry %d\b.*key-3`, first))
		tab.submitLookup(t, "request", "..", fmt.Sprintf(`Entry %d\b`, second))
		tab.submitLookup(t, "key", "key-3", fmt.Sprintf(`(?s)as active.*Latest request: entry %d\b.*key activation`, second))
		// The first link leads to the key's previous entry.
		cluster.RequireNoError(t, chromedp.Do(tab.ctx, chromedp.Click(chromedp.CSS("#lookup-result a"))))
		tab.waitForText(t, "#lookup-result", fmt.Sprintf(`(?s)^Entry %d\b.*invoice 1/a`, first))
		tab.submitLookup(t, "key", "key-2", `(?s)Spending limits.*no limit of its own.*submitter that is granted the key`)
		l.applyOperations(t, governance.SetLimits("", []string{"key-2"}, newEuroLimit(2500)))
		tab.submitLookup(t, "key", "key-3", "key-3 as active")
		tab.submitLookup(t, "key", "key-2", `(?s)only within the restrictions.*Spending limits.*EUR\s+at most 25.00 in one payout, any amount in any 24 hours`)
		tab.submitLookup(t, "index", "0", "genesis")
		tab.submitLookup(t, "index", "-1", "is a whole number")
		tab.submitLookup(t, "index", strconv.Itoa(1<<30), "no such entry")
		tab.submitLookup(t, "key", "absent", "no such key")
		tab.submitLookup(t, "request", "café", "only unaccented letters")
		tab.submitLookup(t, "request", "absent", "does not prove.*Do not reissue")
	})
	t.Run("Namespace", func(t *testing.T) {
		tab.submitLookup(t, "key", "merchant-*", "no such key")
		cluster.RequireNoError(t, l.CreateDerivedKeys(t.Context(), 2))
		l.applyOperations(t, governance.SetLimits("", []string{"merchant-*"}, newEuroLimit(700)))
		tab.submitLookup(t, "key", "merchant-1", `(?s)EUR\s+at most 7.00.*Namespace\s+merchant-\*\s+Created by\s+gateway`)
		tab.submitLookup(t, "key", "merchant-*", `(?s)only within the restrictions.*2 of at most 20,000,000 keys.*EUR\s+at most 7.00.*gateway.*root key of a namespace`)
		namespace := []string{"merchant-*"}
		for _, step := range []struct {
			operation governance.Operation
			expected  string
		}{
			{governance.SetLimits("", namespace, newEuroLimit(0)), "unusable, because the limits refuse every payout"},
			{governance.WithdrawKeys(devnet.SubmitterID, namespace), "unusable, because it is granted to no current submitter"},
		} {
			l.applyOperations(t, step.operation)
			tab.submitLookup(t, "key", "merchant-*", step.expected)
		}
		tab.waitForValue(t, `document.querySelector("#lookup-result .verdict").className`, "warning")
	})
	t.Run("MarkupStaysText", func(t *testing.T) {
		const markup = "<b>bold</b><img src=x>&amp;"
		signRequest(t, markup)
		tab.submitLookup(t, "request", markup, regexp.QuoteMeta(markup)+`\s+Submitter`)
		tab.waitForValue(t, `document.querySelectorAll("b, img").length`, "^0$")
	})
	t.Run("SecurityPolicyIsEnforced", func(t *testing.T) {
		tab.waitForValue(t, `performance.getEntriesByType("resource").every(entry => entry.name.startsWith(location.origin + "/"))`, "true")
		tab.waitForValue(t, `getComputedStyle(document.querySelector("main")).display`, "grid")
		tab.waitForValue(t, `(() => { try { document.createElement("p").innerHTML = "text"; } catch (error) { return error.message; } })()`, "TrustedHTML")
	})
	t.Run("Receipts", func(t *testing.T) { l.testPastedReceipts(t, tab) })
	t.Run("RestrictedSubmitter", func(t *testing.T) { l.testRestrictedSubmitter(t, tab) })
	t.Run("TabFromBeforeReplacement", func(t *testing.T) { l.testOutdatedPolicy(t, tab) })
	t.Run("Statements", func(t *testing.T) { l.testStatements(t, tab) })
	t.Run("Phone", func(t *testing.T) {
		cluster.RequireNoError(t, chromedp.Do(tab.ctx, chromedp.EmulateViewport(375, 600), chromedp.Navigate(l.partyURL+"/?phone")))
		tab.waitUntilOnScreen(t, "#parties li:nth-child(7)")
		tab.saveScreenshot(t, "phone")
		cluster.RequireNoError(t, chromedp.Do(tab.ctx, chromedp.Navigate(l.partyURL+"/#request=absent")))
		tab.waitUntilOnScreen(t, "#lookup-result .verdict")
		tab.waitForValue(t, "document.documentElement.scrollWidth <= innerWidth", "true")
		tab.saveScreenshot(t, "phone-link")
		cluster.RequireNoError(t, chromedp.Do(tab.ctx, chromedp.EmulateViewport(1200, 900), chromedp.Navigate(l.partyURL+"/?desktop")))
	})
	t.Run("HeadlineAgreesWithSigning", func(t *testing.T) {
		tab.waitForText(t, "#rules", fmt.Sprintf("version %d are active", protocol.MaxBlockVersion))
		tab.waitForText(t, "#versions", fmt.Sprintf(`party-2\s+\S+, knows the rules of version %d`, protocol.MaxBlockVersion))
		l.KillParties(protocol.NewPartySet(7))
		tab.waitForText(t, "#health", "can sign, and tolerates 1 more failure\n")
		l.GetParty(6).Signers[0].Kill()
		tab.waitForText(t, "#health", "can sign, but tolerates no more")
		l.extendLog(t, 1)
		l.GetParty(5).Signers[0].Kill()
		tab.waitForText(t, "#health", "cannot sign")
		tab.waitForText(t, "#parties", `(?s)party-4\s+Ready\s+Replica up\s+1 signer.*party-6\s+No signer\s+Replica up\s+0 signers.*party-7\s+Unreachable`)
		request := cluster.NewRequest(0)
		if _, err := l.Client.Sign(t.Context(), request); err == nil {
			t.Error("the cluster signed while the page said that it cannot")
		}
		tab.submitLookup(t, "request", request.RequestID, "(?s)cannot answer now.*do not reissue")
		tab.saveScreenshot(t, "outage")
		l.StartParties(t, protocol.NewPartySet(5))
		tab.waitForText(t, "#health", "can sign")
		l.Sign(t, request)

		l.KillParties(protocol.NewPartySet(1))
		tab.waitForText(t, "#health", "^This party does not answer")
		tab.waitForValue(t, `document.querySelectorAll("#parties .unknown").length`, "^7$")
		cluster.RequireNoError(t, chromedp.Do(tab.ctx, chromedp.Click(chromedp.CSS("#parties li:nth-child(2) a"))))
		tab.waitForText(t, "#party", "party-2")
		tab.waitForText(t, "#parties", `^party-1\s+Unreachable`)

		// To party-2, the end of all others is the same as being cut off from them.
		l.KillParties(protocol.NewPartySet(3, 4, 5, 6))
		tab.waitForText(t, "#health", "(?s)^This party reaches no other party.*does not know whether the cluster can sign")
		tab.waitForValue(t, `document.querySelectorAll("#parties .unknown").length`, "^6$")
		tab.saveScreenshot(t, "cut-off")
	})
}

func (l *testLog) testPastedReceipts(t *testing.T, tab browser) {
	signed := l.Sign(t, client.Request{RequestID: "pasted", KeyID: "key-1", Message: []byte(
		`{"amount":"12.50","beneficiary":"<b>Café</b>","currency":"EUR","key_id":"key-1","reference":"","request_id":"pasted","type":"custody/payout/v1"}`)})
	private := l.Sign(t, client.Request{RequestID: payoutcases.RequestID, KeyID: payoutcases.KeyID, Message: []byte(payoutcases.Version4)})
	cancelled, err := l.Client.Cancel(t.Context(), "cancelled", "key-1")
	cluster.RequireNoError(t, err)
	const uuid = "0f8fad5b-d9cb-469f-a165-70867728950e"
	signedUUID := l.Sign(t, client.Request{RequestID: uuid, KeyID: "key-1", Message: []byte("m")})
	l.GetCheckpoint(t, 1, max(cancelled.Cancellation.Proof.Index, signedUUID.Proof.Index)+1)
	tab.submitLookup(t, "request", strings.ToUpper(uuid), "(?s)another spelling.*as "+uuid+`\. Do not reissue`)
	tab.submitLookup(t, "request", "cancelled", `(?s)as cancelled.*cancellation \(6\).*key-1`)

	// The browser can record an earlier lookup late, if the page did not read its body.
	tab.waitForValue(t, "(performance.clearResourceTimings(), window.pasteStartTime = performance.now())", `^\d`)
	text := string(signed.AppendJSON(nil))
	tab.submitLookup(t, "request", text, `(?s)^The receipt is valid\n.*EUR 12\.50.*<b>Café</b>`)
	tab.saveScreenshot(t, "receipt")
	tab.submitLookup(t, "receipt", string(private.AppendJSON(nil)), "^The receipt is valid, but it does not show the payee")
	withoutPayee := string(private.AppendJSON(nil))
	tab.submitLookup(t, "receipt", "\ufeff"+text, "^The receipt is valid\n")
	private.Instruction, private.InstructionSalt = []byte(payoutcases.Instruction), []byte(payoutcases.InstructionSalt)
	tab.submitLookup(t, "receipt", string(private.AppendJSON(nil)), `(?s)^The receipt is valid\n.*José.*sepa.*Purlane.*DE02120300000000202051`)
	tab.submitLookup(t, "request", text[:128], "not a complete receipt")
	tab.submitLookup(t, "receipt", string(cancelled.Cancellation.AppendJSON(nil)), "^The cancellation is valid")
	tab.submitLookup(t, "receipt", string(l.Sign(t, cluster.NewRequest(0)).AppendJSON(nil)), "not a payout")
	batch := `{"results": [{"receipt": ` + text + `}, {"error": {"code": "forbidden", "detail": "key is frozen"}}]}`
	tab.submitLookup(t, "request", batch, "(?s)^2 results: 1 not checked, 1 valid\n+This is an error message, not a receipt.*key is frozen.*The receipt is valid")
	tab.saveScreenshot(t, "batch")
	tab.submitLookup(t, "receipt", strings.Replace(batch, `"salt"`, `"message":"","salt"`, 1), "^The receipt is not valid")
	signed.Signature[0] ^= 1
	tab.submitLookup(t, "receipt", text+"\n"+string(signed.AppendJSON(nil)), "(?s)^2 results: 1 not valid or void, 1 valid\n+The receipt is not valid.*The receipt is valid")
	tab.submitLookup(t, "receipt", strings.Repeat(withoutPayee+"\n", 11)+string(signed.AppendJSON(nil)),
		"^12 results: 1 not valid or void, 11 valid with a warning\n+The receipt is not valid")
	tab.waitUntilOnScreen(t, "#lookup-result .error")
	tab.submitLookup(t, "receipt", "\n"+text[:200]+"\n"+text+"\n"+text[200:]+"\n\n"+string(signed.AppendJSON(nil)),
		`(?s)^4 results[^\n]+\n+The receipt is not valid.*line 6.*not checked.*line 2\s+Request ID, not verified\s+pasted.*not checked.*line 4.*The receipt is valid.*line 3`)
	var indented bytes.Buffer
	cluster.RequireNoError(t, json.Indent(&indented, []byte(text), "", "  "))
	tab.submitLookup(t, "receipt", indented.String()+"\n"+batch, `(?s)^3 results[^\n]+\n+This is an error message.*line 10, element 2.*is valid.*line 1\s.*is valid.*line 10, element 1`)
	tab.waitForValue(t, `location.hash + performance.getEntriesByType("resource")
		.filter(entry => entry.startTime >= pasteStartTime).map(entry => entry.name.slice(location.origin.length)).join("")`,
		"^(/status|/history|/checkpoint|/lookup/voids)+$")
}

// testOutdatedPolicy opens the page while its server has a policy with three other cosigner keys.
func (l *testLog) testOutdatedPolicy(t *testing.T, tab browser) {
	outdated := string(l.policy.Text)
	for _, witness := range l.policy.Witnesses[:3] {
		key := witness.Key
		key.PublicKey = protocoltest.GetPublicKey(protocoltest.DeriveKey(witness.Name))
		outdated = strings.Replace(outdated, witness.Key.String(), key.String(), 1)
	}
	target, err := url.Parse(l.partyURL)
	cluster.RequireNoError(t, err)
	var isReplaced, isRetired atomic.Bool
	party := httputil.NewSingleHostReverseProxy(target)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/status" && isRetired.Load() {
			fmt.Fprint(w, `{"party":1,"phase":"retired","summary":"party-1 is retired","key_count":0,"peers":[],"problems":[]}`)
			return
		}
		if r.URL.Path != "/policy" || isReplaced.Load() {
			party.ServeHTTP(w, r)
			return
		}
		w.Header().Set("Cache-Control", "max-age=3600")
		fmt.Fprint(w, outdated)
	}))
	defer proxy.Close()
	cluster.RequireNoError(t, chromedp.Do(tab.ctx, chromedp.Navigate(proxy.URL)))
	tab.waitForText(t, "#health", "can sign")
	text := string(l.Sign(t, cluster.NewRequest(0)).AppendJSON(nil))
	tab.submitLookup(t, "receipt", text, "(?s)^The receipt was not checked.*policy is out of date")
	isReplaced.Store(true)
	tab.submitLookup(t, "receipt", text, "^The receipt is valid")
	isRetired.Store(true)
	tab.waitForText(t, "#health", "(?s)^This party takes no part.*party-1 is retired")
	cluster.RequireNoError(t, chromedp.Do(tab.ctx, chromedp.Navigate(l.partyURL)))
}

// applyOperations logs a proposal, and waits until party 1 has applied it.
func (l *testLog) applyOperations(t *testing.T, operations ...governance.Operation) {
	proposal, err := governance.NewProposal(l.Genesis, time.Now().Add(time.Hour), operations...)
	cluster.RequireNoError(t, err)
	approvals, err := l.ApproveProposal(proposal, protocol.AllParties)
	cluster.RequireNoError(t, err)
	index, err := submit.SubmitAndGetIndex(t.Context(), l.Genesis, proposal, approvals)
	cluster.RequireNoError(t, err)
	l.GetCheckpoint(t, 1, index+1)
}

func newEuroLimit(maxAmount uint64) governance.Limit {
	return governance.Limit{Currency: receipt.Currency{'E', 'U', 'R'}, MaxAmount: maxAmount, MaxDailyTotal: governance.Unlimited}
}
