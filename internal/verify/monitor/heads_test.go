package monitor

import (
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

// replaceInURL passes each request to handler, with oldText replaced in its path and query.
func replaceInURL(handler http.Handler, oldText, newText string) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		request.URL.Path = strings.Replace(request.URL.Path, oldText, newText, 1)
		request.URL.RawQuery = strings.Replace(request.URL.RawQuery, oldText, newText, 1)
		handler.ServeHTTP(writer, request)
	})
}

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
			"parties of the fourth version": replaceInURL(view, "&signed", ""),
			"a proxy lowers the head":       replaceInURL(lowered, "&signed", ""),
		} {
			t.Log(name)
			config := Config{Keys: f.key, StateDirectory: t.TempDir()}
			f.Serve(protocol.AllParties, replaceInURL(earlier, "&signed", ""))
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
		f.Serve(protocol.AllParties, replaceInURL(f.log.Publish(), "keys=key-1", "keys=key-0"))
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
			replaceInURL(view, "from=", "from=9"),
		} {
			f.Serve(protocol.AllParties, proxy)
			checkReport(t, runOnce(t, f.Cluster, config), view, AlertUnverified)
		}
		// A party of the fourth version ignores the parameter, and signs the whole list.
		f.Serve(protocol.AllParties, replaceInURL(view, "from=", "ignored="))
		checkReport(t, runOnce(t, f.Cluster, config), view)
		if expected := []string{"create-keys", "grant-keys", "freeze-keys"}; !slices.Equal(operations, expected) {
			t.Errorf("got the changes %q, expected %q", operations, expected)
		}
	})
}
