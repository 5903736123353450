package publiclog

import (
	"context"
	"encoding/base64"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/cluster"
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
	tab := startBrowser(t)
	cluster.RequireNoError(t, chromedp.Do(tab.ctx, chromedp.Navigate(l.partyURL)))
	signRequest := func(t *testing.T, id string) uint64 {
		request := cluster.NewRequest(3)
		request.RequestID = id
		index := l.Sign(t, request).Proof.Index
		l.GetCheckpoint(t, 1, index+1)
		return index
	}

	t.Run("FollowsTheLog", func(t *testing.T) {
		tab.waitForText(t, "#health", "^Up to date$")
		tab.waitForText(t, "#origin", regexp.QuoteMeta(l.policy.Log.Name))
		checkpoint := l.extendLog(t, 100)
		tab.waitForText(t, "#root", regexp.QuoteMeta(base64.StdEncoding.EncodeToString(checkpoint.Root[:])))
		tab.waitForValue(t, `document.querySelector("#size").innerText.replaceAll(",", "")`, fmt.Sprintf("^%d$", checkpoint.Size))
		tab.waitForText(t, "#age", `^\d+ s$`)
		tab.waitForValue(t, `document.querySelectorAll("#cosigners .cosigned").length`, "^[567]$")
		tab.waitForValue(t, `document.querySelector("#rate-line").getBBox().height > 0`, "true")
	})
	t.Run("Lookups", func(t *testing.T) {
		first, second := signRequest(t, "invoice 1/a?b#c%d+e&f"), signRequest(t, "..")
		tab.submitLookup(t, "request", "invoice 1/a?b#c%d+e&f", fmt.Sprintf(`(?s)^Entry %d\b.*key-3`, first))
		tab.submitLookup(t, "request", "..", fmt.Sprintf(`^Entry %d\b`, second))
		tab.submitLookup(t, "key", "key-3", fmt.Sprintf(`(?s)is active.*Latest request: entry %d\b.*key activation`, second))
		// The first link leads to the key's previous entry.
		cluster.RequireNoError(t, chromedp.Do(tab.ctx, chromedp.Click(chromedp.CSS("#lookup-result a"))))
		tab.waitForText(t, "#lookup-result", fmt.Sprintf(`(?s)^Entry %d\b.*invoice 1/a`, first))
		tab.submitLookup(t, "index", "0", "genesis")
		tab.submitLookup(t, "index", "-1", "expected a decimal number")
		tab.submitLookup(t, "index", strconv.Itoa(1<<30), "beyond this party's tree")
		tab.submitLookup(t, "key", "absent", "not in the published log")
	})
	t.Run("MarkupStaysText", func(t *testing.T) {
		const markup = "<b>bold</b><img src=x>&amp;"
		signRequest(t, markup)
		// The first ID comes from an entry, and the second from an error message.
		for id, suffix := range map[string]string{markup: `\s+Submitter`, markup + "!": `" is not in`} {
			tab.submitLookup(t, "request", id, regexp.QuoteMeta(id)+suffix)
			tab.waitForValue(t, `document.querySelectorAll("b, img").length`, "^0$")
		}
	})
	t.Run("SecurityPolicyIsEnforced", func(t *testing.T) {
		tab.waitForValue(t, `performance.getEntriesByType("resource").every(entry => entry.name.startsWith(location.origin + "/"))`, "true")
		tab.waitForValue(t, `getComputedStyle(document.querySelector("main")).display`, "grid")
		tab.waitForValue(t, `(() => { try { document.createElement("p").innerHTML = "text"; } catch (error) { return error.message; } })()`, "TrustedHTML")
	})
	t.Run("ShowsFailures", func(t *testing.T) {
		l.KillParties(protocol.NewPartySet(6, 7))
		l.extendLog(t, 1)
		tab.waitForText(t, "#cosigners", `^(party-[1-5]\s+✓ cosigned\s+connected\s+){5}(party-[67]\s+no cosignature\s+disconnected\s*){2}$`)
		l.KillParties(protocol.NewPartySet(5))
		tab.waitForText(t, "#health", "^(Checkpoint is stale|No checkpoint from this party)$")
		l.KillParties(protocol.NewPartySet(1))
		tab.waitForText(t, "#health", "^Party unreachable")
	})
}
