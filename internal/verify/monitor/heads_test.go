package monitor

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/logclient/logtest"
)

func TestUnsignedHeadsHideNoPayout(t *testing.T) {
	t.Parallel()
	logtest.Simulate(t, func(t *testing.T) {
		f := newKeyFixture(t)
		earlier := f.log.Publish()
		f.log.AddRequest("key-1", "fourth")
		view := f.log.Publish()
		lowered := f.log.Publish()
		lowered.Keys["key-1"] = earlier.Keys["key-1"]
		for name, handler := range map[string]http.Handler{
			"parties of the fourth version": logtest.ReplaceInURL(view, "&signed", ""),
			"a proxy lowers the head":       logtest.ReplaceInURL(lowered, "&signed", ""),
		} {
			t.Log(name)
			config := Config{Keys: f.key, StateDirectory: t.TempDir()}
			f.Serve(protocol.AllParties, logtest.ReplaceInURL(earlier, "&signed", ""))
			checkReport(t, runOnce(t, f.Cluster, config), earlier)
			f.checkListed(t, "third", "second", "first")
			f.Serve(protocol.AllParties, handler)
			checkReport(t, runOnce(t, f.Cluster, config), view)
			f.checkListed(t, "fourth")
			checkReport(t, runOnce(t, f.Cluster, Config{Keys: f.key}), view)
			f.checkListed(t, "fourth", "third", "second", "first")
		}

		// The scan would start above the key's last entry.
		f.log.AddRequest("key-0", "other")
		f.Serve(protocol.AllParties, logtest.ReplaceInURL(f.log.Publish(), "keys=key-1", "keys=key-0"))
		checkReport(t, runOnce(t, f.Cluster, Config{Keys: f.key}), nil, AlertUnverified)
	})
}

func TestIdleKeyNeedsOneSignaturePerConfirmationInterval(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		f := newKeyFixture(t)
		var signedCount atomic.Int64
		m := newTestMonitor(t, f.Cluster, Config{Keys: f.key})
		// The unsigned heads show no new entry.
		initialKey := f.log.Keys["key-1"]
		publishAndPoll := func() *KeyReport {
			view, lowered := f.log.Publish(), f.log.Publish()
			lowered.Keys["key-1"] = initialKey
			f.Serve(protocol.AllParties, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if request.URL.Query().Has("signed") {
					signedCount.Add(1)
					view.ServeHTTP(writer, request)
				} else {
					lowered.ServeHTTP(writer, request)
				}
			}))
			report := runPass(t, m)
			checkReport(t, report, view)
			return report.Key
		}
		publishAndPoll()
		confirmedSize := publishAndPoll().CompleteSize
		f.checkListed(t, "third", "second", "first")
		f.log.AddRequest("key-1", "fourth")
		for range 3 {
			if key := publishAndPoll(); key.CompleteSize != confirmedSize || signedCount.Load() > 2*protocol.PartyCount {
				t.Fatalf("got %+v after %d signed responses, expected complete_size %d and at most 2 from each party", key, signedCount.Load(), confirmedSize)
			}
		}
		m.follower.keys[0].idleUntil = time.Now()
		publishAndPoll()
		f.checkListed(t, "fourth")
	})
}

func TestProxyHidesNoChange(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		f := newKeyFixture(t)
		var operations []string
		f.key.EmitChanges = func(changes []Change) error {
			for _, change := range changes {
				operations = append(operations, change.Operation)
			}
			return nil
		}
		config := Config{Keys: f.key, StateDirectory: t.TempDir()}
		f.Serve(protocol.AllParties, f.log.Publish())
		runOnce(t, f.Cluster, config)
		f.log.AddEntries(f.ApproveProposal(governance.FreezeKeys(f.key.IDs))...)
		view := f.log.Publish()
		for _, proxy := range []http.Handler{
			logtest.RewriteBodies(view, "/proposals/", func([]byte) []byte { return []byte(`{"indexes":[]}`) }),
			logtest.ReplaceInURL(view, "from=", "from=9"),
		} {
			f.Serve(protocol.AllParties, proxy)
			checkReport(t, runOnce(t, f.Cluster, config), view, AlertUnverified)
		}
		// A party of the fourth version ignores the parameter, and signs the whole list.
		f.Serve(protocol.AllParties, logtest.ReplaceInURL(view, "from=", "ignored="))
		checkReport(t, runOnce(t, f.Cluster, config), view)
		if expected := []string{"create-keys", "grant-keys", "freeze-keys"}; !slices.Equal(operations, expected) {
			t.Errorf("got the changes %q, expected %q", operations, expected)
		}
	})
}

func TestRefusedHeadsHideNoPayout(t *testing.T) {
	t.Parallel()
	logtest.Simulate(t, func(t *testing.T) {
		f := newKeyFixture(t)
		for number := range maxScanWithoutHead {
			f.log.AddCancellation("key-0", fmt.Sprint("filler-", number))
		}
		f.log.AddRequest("key-2", "busy")
		view := f.log.Publish()
		// The parties refuse each request with key-2, as if it had very many later entries. The scan does not reach the last entry of key-1.
		f.Serve(protocol.AllParties, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if strings.Contains(request.URL.Query().Get("keys"), "key-2") {
				writer.WriteHeader(http.StatusServiceUnavailable)
			} else {
				view.ServeHTTP(writer, request)
			}
		}))
		f.key.IDs = []string{"key-1", "key-2"}
		checkReport(t, runOnce(t, f.Cluster, Config{Keys: f.key}), view)
		slices.Sort(f.listed)
		f.checkListed(t, "busy", "first", "second", "third")

		f.Serve(protocol.AllParties, logtest.RoutePrefix("/heads/", logtest.NewStatusHandler(http.StatusServiceUnavailable), view))
		checkReport(t, runOnce(t, f.Cluster, Config{Keys: f.key}), view, AlertUnverified)
		f.checkListed(t, "busy")
	})
}

func TestSilentPartyDoesNotDelayTheHeadsOfOldParties(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		f := newKeyFixture(t)
		view := f.log.Publish()
		f.Serve(protocol.AllParties, logtest.ReplaceInURL(view, "&signed", ""))
		f.Serve(faultyPair, logtest.NewHangingHandler())
		client, start := f.NewClient(testOptions), time.Now()
		client.FetchSignedHeads(t.Context(), view.Size, f.key.IDs)
		if elapsed, limit := time.Since(start), testOptions.Timeout/5; elapsed > limit {
			t.Errorf("the request took %v of virtual time, expected at most %v", elapsed, limit)
		}
	})
}

func TestSlowProofOfAnUnconfirmedCheckpointDoesNotSetThePace(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		f := newKeyFixture(t)
		view := f.log.Publish()
		f.Serve(protocol.AllParties, view)
		f.Serve(faultyPair, logtest.RoutePrefix("/proof/", logtest.NewHangingHandler(), f.log.ExtendTo(1000, "a").PublishAs(faultyPair, time.Now())))
		m, start := newTestMonitor(t, f.Cluster, Config{Keys: f.key}), time.Now()
		runPass(t, m)
		if elapsed, limit := time.Since(start), testOptions.Timeout; elapsed > limit {
			t.Errorf("the pass took %v of virtual time, expected at most %v", elapsed, limit)
		}
		f.checkListed(t, "third", "second", "first")
		time.Sleep(unconfirmedAlertDelay)
		checkReport(t, runPass(t, m), view, AlertUnconfirmed)
	})
}
