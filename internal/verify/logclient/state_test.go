package logclient_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/internal/verify/logclient/logtest"
	"github.com/purlane/custody/test/assert"
)

func TestPublicStateEqualsTheReplayAndCostsOneRequestForEachParty(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		cluster := logtest.NewMemoryCluster(t)
		log := cluster.NewLog()
		earlier := log.Publish()
		log.AddEntries(cluster.ListNamespaceEntries(5)...)
		log.AddEntries(cluster.ApproveProposal(governance.FreezeKeys([]string{"key-1"}), governance.RevokeSubmitter(logtest.SubmitterID))...)
		view, hiding := log.Publish(), log.Publish()
		hiding.HidesProposals = true
		cluster.Serve(protocol.AllParties, view)
		client := cluster.NewClient(logclient.Options{})
		expected := assert.RequireValue(json.Marshal(assert.RequireValue(client.ReplayGovernance(t.Context(), view.Checkpoint)).GetPermissions().BuildState()))
		rewriteURL := func(handler http.Handler, path, query string) http.Handler {
			return logtest.RoutePrefix("/proposals/", http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if request.URL.RawQuery == "" {
					view.ServeHTTP(writer, request)
					return
				}
				request.URL.Path, request.URL.RawQuery = path, query
				handler.ServeHTTP(writer, request)
			}), view)
		}
		for name, test := range map[string]struct {
			parties     protocol.PartySet
			handler     http.Handler
			needsReplay bool
		}{
			"two parties lie":             {protocol.NewPartySet(1, 2), hiding, false},
			"a cache has an older answer": {protocol.AllParties, rewriteURL(earlier, fmt.Sprint("/proposals/", earlier.Size), "view=state"), true},
			"the parties ignore the view": {protocol.AllParties, rewriteURL(view, fmt.Sprint("/proposals/", view.Size), ""), true},
		} {
			var requestCount atomic.Int64
			for parties, handler := range map[protocol.PartySet]http.Handler{protocol.AllParties &^ test.parties: view, test.parties: test.handler} {
				cluster.Serve(parties, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
					requestCount.Add(1)
					handler.ServeHTTP(writer, request)
				}))
			}
			state := assert.RequireValue(client.FetchPublicState(t.Context(), view.Checkpoint))
			if actual := assert.RequireValue(json.Marshal(state)); !slices.Equal(actual, expected) || (requestCount.Load() > protocol.PartyCount) != test.needsReplay {
				t.Errorf("%s: %d requests gave the state %s, expected %s", name, requestCount.Load(), actual, expected)
			}
			if secret, _ := state.Secrets.Classify([][]byte{protocoltest.GetPublicKey(protocoltest.DeriveKey(logtest.SubmitterID))}); secret != governance.KeyRetired {
				t.Errorf("%s: the revoked submitter's secret is %q", name, secret)
			}
		}
	})
}

func TestDerivedKeysAreListedAtTheSizeWithTheirLoggedPublicKeys(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		const keyCount = 3000
		cluster := logtest.NewMemoryCluster(t)
		log := cluster.NewLog()
		log.AddEntries(cluster.ListNamespaceEntries(2 * keyCount)...)
		empty := log.Publish()
		for number := range keyCount {
			log.AddDerivedKey(fmt.Sprint("merchant-", number))
		}
		earlier := log.Publish()
		log.AddDerivedKey("merchant-later")
		view, hiding := log.Publish(), log.Publish()
		hiding.Namespaces = empty.Namespaces
		cluster.Serve(protocol.AllParties, view)
		cluster.Serve(protocol.NewPartySet(1, 2), hiding)
		client, count := cluster.NewClient(logclient.Options{}), 0
		namespace := assert.RequireValue(client.FetchNamespace(t.Context(), logtest.NamespacePrefix))
		assert.RequireNoError(t, client.VisitDerivedKeys(t.Context(), earlier.Checkpoint, namespace, func(page []logclient.ListedKey) error {
			for _, key := range page {
				if logged := view.Keys[fmt.Sprint("merchant-", count)]; key.KeyID != logged.ID || [32]byte(key.PublicKey) != logged.PublicKey || key.ActivationIndex != logged.ActivationIndex {
					return fmt.Errorf("key %d is %+v, expected %+v", count, key, logged)
				}
				count++
			}
			return nil
		}))
		if count != keyCount {
			t.Errorf("listed %d keys, expected %d", count, keyCount)
		}

		cluster.Serve(protocol.AllParties, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			request.URL.Path = "/lookup/namespace/" + logtest.NamespacePrefix
			view.ServeHTTP(writer, request)
		}))
		assert.CheckErrorText(t, client.ProveKeyName(t.Context(), "merchant*"), "not the root")
	})
}
