package reconcile

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"
	"time"
	_ "time/tzdata"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/internal/verify/logclient/logtest"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

const payoutsPerDay = 300

var firstDay = time.Date(2040, time.January, 1, 0, 0, 0, 0, time.FixedZone("", 3600))

// fixture is a log of three days. Payouts alternate between 1.50 EUR of key-0 and
// the largest JPY amount of key-1.
type fixture struct {
	*logtest.Cluster
	t          *testing.T
	view       *logtest.View
	firstIndex uint64
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{Cluster: logtest.NewMemoryCluster(t), t: t}
	log := f.NewLog()
	f.firstIndex = log.GetSize()
	amounts := []receipt.Amount{{Currency: receipt.Currency{'E', 'U', 'R'}, MinorUnits: 150}, {Currency: receipt.Currency{'J', 'P', 'Y'}, MinorUnits: 1e18 - 1}}
	for i := range 3 * payoutsPerDay {
		payout := receipt.Payout{RequestID: fmt.Sprint("=", i), KeyID: fmt.Sprint("key-", i%2), Amount: amounts[i%2], Beneficiary: "A"}
		// A day's entries span its first and its last millisecond.
		loggedAt := firstDay.AddDate(0, 0, i/payoutsPerDay).Add((24*time.Hour - 1) * time.Duration(i%payoutsPerDay) / (payoutsPerDay - 1))
		log.AddMessage(payout.KeyID, payout.RequestID, assert.RequireValue(payout.BuildMessage()), func(entry *receipt.RequestEntry) {
			entry.TimestampMS = uint64(loggedAt.UnixMilli())
		})
	}
	f.view = log.Publish()
	f.Serve(protocol.AllParties, f.view)
	return f
}

func (f *fixture) formatReceipts(from, to uint64) (text string) {
	for i := from; i < to; i++ {
		text += string(f.view.CreateReceipt(f.firstIndex+i).AppendJSON(nil)) + "\n"
	}
	return text
}

func (f *fixture) runComparison(options Options, format, receipts string) (string, error) {
	options.ReceiptPaths = []string{filepath.Join(f.t.TempDir(), "receipts.jsonl")}
	assert.RequireNoError(f.t, os.WriteFile(options.ReceiptPaths[0], []byte(receipts), 0o600))
	var output strings.Builder
	_, err := Run(f.t.Context(), f.NewClient(logclient.Options{}), options, NewReport(format, &output))
	return output.String(), err
}

func TestOnlyAFinalRangeIsComparedUnderAnOldCheckpoint(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		f := newFixture(t)
		oldNote := f.SignCheckpoint(f.view.Size, f.view.Root, logtest.Quorum, time.Now().Add(-time.Hour))
		f.Serve(protocol.AllParties, logtest.RewriteBodies(f.view, "/checkpoint", func([]byte) []byte { return oldNote }))
		assert.RequireValue(f.runComparison(Options{Selection: Selection{Day: firstDay}}, "json", ""))
		_, err := f.runComparison(Options{Selection: Selection{Day: firstDay.AddDate(0, 0, 2)}}, "json", "")
		assert.CheckErrorText(t, err, "may have later entries")
	})
}

func TestDayIsTotalledAndDifferencesAreListed(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		f := newFixture(t)
		receipts := f.formatReceipts(299, 400) + f.formatReceipts(401, 601) + f.formatReceipts(310, 312) + "damaged\n"
		options := Options{Selection: Selection{Day: firstDay.AddDate(0, 0, 1)}}
		var report struct {
			Differences []Difference
			Summary     Summary
		}
		assert.RequireNoError(t, json.Unmarshal([]byte(assert.RequireValue(f.runComparison(options, "json", receipts))), &report))
		expected := Summary{
			Range:        Range{Origin: f.Genesis.Origin, From: f.firstIndex + 300, To: f.firstIndex + 600, IsFinal: true},
			RequestCount: 300, CancellationCount: new(uint64), MissingCount: 1, OutsideCount: 2, InvalidCount: 1, RepeatedCount: 2,
			Totals: []Total{{"key-0", "EUR", 149, "223.50"}, {"key-1", "JPY", 150, "149999999999999999850"}},
		}
		if !reflect.DeepEqual(report.Summary, expected) || len(report.Differences) != 4 {
			t.Errorf("report is %+v, expected 4 differences and %+v", report, expected)
		}
		for format, expectedTexts := range map[string][]string{
			"csv":   {"receipt_outside_range,key-0,EUR,,1.50,", "entry_without_receipt,key-0,", ",'=400,", "total,key-0,EUR,149,223.50,"},
			"table": {`request_id "=400"`, "key-0 EUR 149 223.50", "line 304"},
		} {
			output := strings.Join(strings.Fields(assert.RequireValue(f.runComparison(options, format, receipts))), " ")
			for _, text := range expectedTexts {
				if !strings.Contains(output, text) {
					t.Errorf("%s lacks %q: %s", format, text, output)
				}
			}
		}

		options = Options{Selection: Selection{Day: firstDay.AddDate(0, 0, 2)}, KeyIDs: []string{"key-0"}}
		assert.RequireNoError(t, json.Unmarshal([]byte(assert.RequireValue(f.runComparison(options, "json", f.formatReceipts(600, 610)))), &report))
		if summary := report.Summary; summary.IsFinal || summary.RequestCount != 150 || summary.MissingCount != 145 || summary.ExcludedCount != 5 {
			t.Errorf("summary of one key on the last day is %+v", summary)
		}
	})
}

func TestForkAndInvalidRangeAreErrors(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		f := newFixture(t)
		forked := f.NewLog().ExtendTo(f.firstIndex+1, "fork").Publish().CreateReceipt(f.firstIndex)
		_, err := f.runComparison(Options{}, "table", string(forked.AppendJSON(nil)))
		assert.CheckErrorText(t, err, "has forked")
		_, err = f.runComparison(Options{Selection: Selection{To: new(f.view.Size + 1)}}, "table", "")
		assert.CheckErrorText(t, err, "exceeds the published log")
	})
}

func TestUnknownKeyOrSubmitterIsAnError(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		f := newFixture(t)
		_, err := f.runComparison(Options{KeyIDs: []string{"key-1", "key-O"}, SubmitterID: logtest.SubmitterID}, "table", "")
		assert.CheckErrorText(t, err, `key "key-O" does not exist`)
		_, err = f.runComparison(Options{SubmitterID: "unknown"}, "table", "")
		assert.CheckErrorText(t, err, `submitter "unknown" does not exist`)
	})
}

func TestNamespaceSelectsExactlyItsKeys(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		f := &fixture{Cluster: logtest.NewMemoryCluster(t), t: t}
		log := f.NewLog()
		log.AddEntries(f.ListNamespaceEntries(2)...)
		for _, keyID := range []string{"merchant-1", "merchant-2"} {
			log.AddDerivedKey(keyID)
		}
		for _, keyID := range []string{"merchant-1", "key-0", "key-1", "merchant-2"} {
			log.AddRequest(keyID, "payout of "+keyID)
		}
		f.Serve(protocol.AllParties, log.Publish())
		output, err := f.runComparison(Options{KeyIDs: []string{"merchant-*", "key-1"}}, "csv", "")
		if err != nil || strings.Count(output, "payout of ") != 3 || strings.Contains(output, "payout of key-0") {
			t.Errorf("got error %v and the output %s, expected the payouts of all keys but key-0", err, output)
		}
		for name, expected := range map[string]string{"key-*": `namespace "key-*" does not exist`, "merchant-3": `key "merchant-3" does not exist`} {
			_, err = f.runComparison(Options{KeyIDs: []string{name}}, "table", "")
			assert.CheckErrorText(t, err, expected)
		}
	})
}

func TestDayWithoutMidnightHas23Hours(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		for zone, noon := range map[string]string{"Africa/Cairo": "2040-04-27 12:00:00", "America/Santiago": "2040-09-02 12:00:00"} {
			day := assert.RequireValue(time.ParseInLocation(time.DateTime, noon, assert.RequireValue(time.LoadLocation(zone))))
			f := &fixture{Cluster: logtest.NewMemoryCluster(t), t: t}
			log := f.NewLog()
			for hour := -24; hour < 24; hour++ {
				log.AddMessage("key-0", fmt.Sprint(hour), []byte("message"), func(entry *receipt.RequestEntry) {
					entry.TimestampMS = uint64(day.Add(time.Duration(hour) * time.Hour).UnixMilli())
				})
			}
			f.Serve(protocol.AllParties, log.Publish())
			if output := assert.RequireValue(f.runComparison(Options{Selection: Selection{Day: day}}, "json", "")); !strings.Contains(output, `"request_count":23,`) {
				t.Errorf("%s: expected 23 hourly requests in %s", zone, output)
			}
		}
	})
}

func TestReceiptDoesNotMakePayoutExpected(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		f := newFixture(t)
		messages := map[string][]byte{}
		for i := range uint64(3) {
			signed := f.view.CreateReceipt(f.firstIndex + i)
			messages[signed.RequestID] = signed.Message
		}
		messages["=2"] = bytes.Replace(messages["=2"], []byte("1.50"), []byte("1.20"), 1)
		options := Options{
			Selection:    Selection{From: f.firstIndex, To: new(f.firstIndex + 5)},
			FindExpected: func(requestID string) ([]byte, error) { return messages[requestID], nil },
		}
		var report struct {
			Differences []Difference
			Summary     Summary
		}
		assert.RequireNoError(t, json.Unmarshal([]byte(assert.RequireValue(f.runComparison(options, "json", f.formatReceipts(0, 4)))), &report))
		var actual []string
		for _, difference := range report.Differences {
			actual = append(actual, strings.TrimSpace(difference.Kind+" "+difference.RequestID+" "+difference.Detail))
		}
		expected := []string{`different_payout =2 the logged amount is "1.50", expected "1.20"`, "unexpected_payout =3", "unexpected_payout =4", "entry_without_receipt =4"}
		if !reflect.DeepEqual(actual, expected) || report.Summary.CountDifferences() != 4 {
			t.Errorf("differences are %q and the summary is %+v, expected %q", actual, report.Summary, expected)
		}
	})
}

func TestReceiptAheadOfThePublishedLogExtendsTheRange(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		for _, selection := range []Selection{{}, {Day: firstDay}} {
			f := &fixture{Cluster: logtest.NewMemoryCluster(t), t: t}
			log := f.NewLog()
			f.firstIndex = log.GetSize()
			messages := map[string][]byte{"published": []byte("1"), "unpublished": []byte("2")}
			for _, requestID := range []string{"published", "unpublished"} {
				if f.view != nil {
					f.Serve(protocol.AllParties, f.view)
				}
				log.AddMessage("key-0", requestID, messages[requestID], func(entry *receipt.RequestEntry) { entry.TimestampMS = uint64(firstDay.UnixMilli()) })
				f.view = log.Publish()
			}
			// The parties publish the second entry while the first receipt is compared.
			options := Options{Selection: selection, FindExpected: func(requestID string) ([]byte, error) {
				f.Serve(protocol.AllParties, f.view)
				return messages[requestID], nil
			}}
			output := assert.RequireValue(f.runComparison(options, "json", f.formatReceipts(0, 2)))
			if !strings.Contains(output, `"differences":[]`) || !strings.Contains(output, `"request_count":2,`) {
				t.Errorf("report is %s, expected 2 requests and no difference", output)
			}
		}
	})
}

func TestVoidEntryWithoutReceiptIsNotReportedAsOwn(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		f := newFixture(t)
		options := Options{
			Selection: Selection{From: f.firstIndex, To: new(f.firstIndex + 2)},
			Voids:     governance.Voids{{SubmitterID: logtest.SubmitterID}},
			// Both IDs are expected, and only the first has a receipt.
			FindExpected: func(string) ([]byte, error) { return f.view.CreateReceipt(f.firstIndex).Message, nil },
		}
		var kinds []string
		for line := range strings.Lines(assert.RequireValue(f.runComparison(options, "csv", f.formatReceipts(0, 1)))) {
			kind, _, _ := strings.Cut(line, ",")
			kinds = append(kinds, kind)
		}
		if expected := []string{"record", "void_payout", "uncompared_void_payout", "entry_without_receipt", "total"}; !reflect.DeepEqual(kinds, expected) {
			t.Errorf("records are %q, expected %q", kinds, expected)
		}
	})
}

func TestCachedCheckpointDoesNotHideAnEntryBelowMinSize(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		f := &fixture{Cluster: logtest.NewMemoryCluster(t), t: t}
		log := f.NewLog()
		cached := log.Publish()
		log.AddRequest("key-0", "new")
		current := log.Publish()
		var checkpointCount atomic.Int64
		f.Serve(protocol.AllParties, logtest.RoutePrefix("/checkpoint", http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if checkpointCount.Add(1) <= protocol.PartyCount {
				cached.ServeHTTP(writer, request)
			} else {
				current.ServeHTTP(writer, request)
			}
		}), current))
		if output := assert.RequireValue(f.runComparison(Options{MinSize: current.Size}, "json", "")); !strings.Contains(output, `"request_id":"new"`) {
			t.Errorf("report is %s, expected the entry that the cached checkpoint lacks", output)
		}
	})
}

func TestReceiptIsNotCalledInvalidUnderAnOutdatedPolicy(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		f := &fixture{Cluster: logtest.NewMemoryCluster(t), t: t}
		log := f.NewLog()
		earlier := log.Publish()
		log.ReplaceCosigner(1)
		index := log.AddRequest("key-0", "payout-1")
		// The outdated policy knows four of a later receipt's five cosigners.
		signed := log.PublishAs(protocol.NewPartySet(2, 3, 4, 5), time.Now()).CreateReceipt(index)
		view := log.Publish()
		view.Epoch = 1
		for _, handler := range []http.Handler{view, logtest.RoutePrefix("/checkpoint", earlier, view)} {
			f.Serve(protocol.AllParties, handler)
			output, err := f.runComparison(Options{}, "csv", string(signed.AppendJSON(nil)))
			assert.CheckErrorText(t, err, "no URL has served /epochs/1")
			if strings.Contains(output, kindInvalid) {
				t.Errorf("output is %q, expected no %s", output, kindInvalid)
			}
		}
	})
}

func TestChainsGiveTheReportOfTheScanWithoutReadingOtherEntries(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		f := &fixture{Cluster: logtest.NewMemoryCluster(t), t: t}
		log := f.NewLog()
		log.AddEntries(f.ListNamespaceEntries(5)...)
		log.AddDerivedKey("merchant-0")
		log.AddDerivedKey("merchant-1")
		var indexes []uint64
		var stale *logtest.View
		for i := range 12 {
			stale = log.Publish()
			indexes = append(indexes, log.AddRequest([]string{"merchant-0", "key-1", "merchant-1"}[i%3], fmt.Sprint("id-", i)))
			for range 300 {
				log.AddRequest("key-0", fmt.Sprint("filler-", log.GetSize()))
			}
		}
		f.view = log.Publish()
		hiding := log.Publish()
		hiding.Keys = stale.Keys
		receipts := string(f.view.CreateReceipt(indexes[4]).AppendJSON(nil)) + "\n"
		for _, selection := range []Selection{{}, {From: indexes[1], To: &indexes[10]}} {
			options := Options{Selection: selection, KeyIDs: []string{"key-1", "merchant-*", "merchant-1", "key-1"}}
			f.Serve(protocol.AllParties, f.view)
			expected := strings.Replace(assert.RequireValue(f.runComparison(options, "json", receipts)), `"cancellation_count":0`, `"cancellation_count":null`, 1)
			if !strings.Contains(expected, `"id-9"`) || strings.Contains(expected, `"id-11"`) == (selection.To != nil) {
				t.Fatalf("the scan of %+v reports %s", selection, expected)
			}
			options.FollowsChains = true
			withoutBundles := logtest.RoutePrefix("/tile/entries/", http.NotFoundHandler(), f.view)
			withoutHeads := logtest.RoutePrefix("/heads/", logtest.NewStatusHandler(http.StatusServiceUnavailable), f.view)
			// A proxy has no party's key, so it can only change the question or the answer.
			replaceInQuery := func(pairs ...string) [2]http.Handler {
				proxy := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
					request.URL.RawQuery = strings.NewReplacer(pairs...).Replace(request.URL.RawQuery)
					f.view.ServeHTTP(writer, request)
				})
				return [2]http.Handler{proxy, proxy}
			}
			replaceHead := func(pathPrefix string, position int) [2]http.Handler {
				proxy := logtest.RewriteBodies(f.view, pathPrefix, func(body []byte) []byte {
					return []byte(strings.ReplaceAll(string(body), fmt.Sprint(indexes[position]), fmt.Sprint(indexes[position-6])))
				})
				return [2]http.Handler{proxy, proxy}
			}
			for name, handlers := range map[string][2]http.Handler{
				"a proxy lowers the head of a key":  replaceHead("/heads/", 10),
				"a proxy lowers a derived head":     replaceHead("/derived-heads/", 9),
				"a proxy asks about another key":    replaceInQuery("key-1", "key-9"),
				"a proxy asks for another page":     replaceInQuery("offset=0", "offset=1"),
				"a proxy asks only for later heads": replaceInQuery("from=", "from=9999&ignored="),
				"honest parties":                    {withoutBundles, withoutBundles},
				"two parties omit an entry":         {withoutBundles, logtest.RoutePrefix("/tile/entries/", http.NotFoundHandler(), hiding)},
				"too few parties have heads":        {withoutHeads, f.view},
			} {
				f.Serve(protocol.AllParties, handlers[0])
				f.Serve(protocol.NewPartySet(1, 2), handlers[1])
				if actual, err := f.runComparison(options, "json", receipts); err != nil || actual != expected {
					t.Errorf("%s: got %s and error %v, expected %s", name, actual, err, expected)
				}
			}
		}
	})
}
