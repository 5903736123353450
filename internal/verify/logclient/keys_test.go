package logclient_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/internal/verify/logclient/logtest"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

func TestTwoPartiesCannotFalsifyKeys(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		cluster := logtest.NewMemoryCluster(t)
		log := cluster.NewLog()
		honest, falsified := log.Publish(), log.Publish()
		// The false view gives the key of key-1 for key-0, and calls it frozen.
		substitute := honest.Keys["key-1"]
		substitute.ID, substitute.Frozen = "key-0", true
		falsified.Keys = maps.Clone(honest.Keys)
		falsified.Keys["key-0"] = substitute
		cluster.Serve(protocol.AllParties, honest)
		cluster.Serve(protocol.NewPartySet(1, 2), falsified)
		client, expected := cluster.NewClient(logclient.Options{}), honest.Keys["key-0"].PublicKey

		keys, err := client.ListKeys(t.Context(), honest.Checkpoint)
		if err != nil || len(keys) != len(logtest.KeyIDs) || [32]byte(keys[0].PublicKey) != expected || keys[0].Frozen {
			t.Fatalf("keys are %+v, error is %v", keys, err)
		}
		key, err := client.FetchKeyProof(t.Context(), "key-0")
		if err != nil || key.PublicKey != expected || honest.VerifyInclusion(key.Proof.Index, receipt.HashLeaf(key.Entry), key.Proof.Hashes) != nil {
			t.Fatalf("key is %+v, error is %v", key, err)
		}

		cluster.Serve(protocol.AllParties, falsified)
		if _, err := client.ListKeys(t.Context(), honest.Checkpoint); !errors.Is(err, logclient.ErrInvalid) {
			t.Errorf("unanimous false list gave the error %v", err)
		}
		if key, err := client.FetchKeyProof(t.Context(), "key-0"); err == nil {
			t.Errorf("unanimous false lookup gave the key %+v", key)
		}
	})
}

func TestProxyCannotChangeTheKeyList(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		cluster := logtest.NewMemoryCluster(t)
		log := cluster.NewLog()
		log.AddEntries(cluster.ListNamespaceEntries(10)...)
		log.AddDerivedKey("merchant-0")
		log.AddEntries(cluster.ApproveProposal(governance.FreezeKeys([]string{"key-1"}))...)
		log.AddEntries(cluster.ApproveProposal(governance.CreateKeys([]string{"key-pending"}))...)
		view := log.Publish()
		derived := view.Keys["merchant-0"]
		listKeys := func(edit func([]logclient.ListedKey) []logclient.ListedKey) ([]logclient.ListedKey, error) {
			cluster.Serve(protocol.AllParties, logtest.RewriteBodies(view, "/keys", func(body []byte) []byte {
				var page struct{ Keys []logclient.ListedKey }
				assert.RequireNoError(t, json.Unmarshal(body, &page))
				page.Keys = edit(page.Keys)
				return assert.RequireValue(json.Marshal(page))
			}))
			return cluster.NewClient(logclient.Options{}).ListKeys(t.Context(), view.Checkpoint)
		}
		keys, err := listKeys(func(keys []logclient.ListedKey) []logclient.ListedKey {
			keys[0].Frozen, keys[1].Frozen = true, false
			return keys
		})
		if err != nil || len(keys) != len(logtest.KeyIDs) || keys[0].Frozen || !keys[1].Frozen {
			t.Errorf("got the keys %+v and error %v, expected that only key-1 is frozen", keys, err)
		}
		for name, edit := range map[string]func([]logclient.ListedKey) []logclient.ListedKey{
			"omission":   func(keys []logclient.ListedKey) []logclient.ListedKey { return keys[:2] },
			"repetition": func(keys []logclient.ListedKey) []logclient.ListedKey { return append(keys, keys[0]) },
			"derived key": func(keys []logclient.ListedKey) []logclient.ListedKey {
				return append(keys, logclient.ListedKey{KeyID: derived.ID, PublicKey: derived.PublicKey[:], ActivationIndex: derived.ActivationIndex})
			},
		} {
			if keys, err := listKeys(edit); !errors.Is(err, logclient.ErrInvalid) {
				t.Errorf("%s: got the keys %+v and error %v, expected ErrInvalid", name, keys, err)
			}
		}
	})
}

func TestProxyCannotChangeTheKeysOfANamespace(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		cluster := logtest.NewMemoryCluster(t)
		log := cluster.NewLog()
		log.AddEntries(cluster.ListNamespaceEntries(10)...)
		log.AddDerivedKey("merchant-0")
		log.AddDerivedKey("merchant-1")
		log.AddEntries(cluster.ApproveProposal(governance.FreezeKeys([]string{"merchant-*"}))...)
		view := log.Publish()
		inventKey := func(handler http.Handler) http.Handler {
			return logtest.RewriteBodies(handler, "/derived-keys/", func(body []byte) []byte {
				return bytes.ReplaceAll(body, []byte("merchant-1"), []byte("merchant-invented"))
			})
		}
		for name, test := range map[string]struct {
			handler      http.Handler
			expectsError bool
		}{
			"signed pages":           {handler: logtest.RoutePrefix("/tile/", http.NotFoundHandler(), view)},
			"unsigned pages":         {handler: logtest.ReplaceInURL(view, "&signed", "")},
			"altered unsigned pages": {handler: inventKey(logtest.ReplaceInURL(view, "&signed", ""))},
			"altered signed pages":   {inventKey(view), true},
			"page of another offset": {logtest.ReplaceInURL(view, "offset=0", "offset=1"), true},
		} {
			cluster.Serve(protocol.AllParties, test.handler)
			client := cluster.NewClient(logclient.Options{})
			var listed []string
			err := client.VisitDerivedKeys(t.Context(), view.Checkpoint, assert.RequireValue(client.FetchNamespace(t.Context(), logtest.NamespacePrefix)), func(page []logclient.ListedKey) error {
				for _, key := range page {
					listed = append(listed, fmt.Sprint(key.KeyID, " ", key.Frozen))
				}
				return nil
			})
			if (err != nil) != test.expectsError || err == nil && !slices.Equal(listed, []string{"merchant-0 true", "merchant-1 true"}) {
				t.Errorf("%s: got the keys %q and error %v", name, listed, err)
			}
		}
	})
}

func TestTwoPartiesCannotSlowTheKeysOfANamespace(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		const timeout, listingCount = 5 * time.Second, 30
		cluster := logtest.NewMemoryCluster(t)
		publishKey := func(keyID string) *logtest.View {
			log := cluster.NewLog()
			log.AddEntries(cluster.ListNamespaceEntries(10)...)
			log.AddDerivedKey(keyID)
			return log.Publish()
		}
		view := publishKey("merchant-0")
		slow := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if !strings.HasPrefix(request.URL.Path, "/derived-keys/") || wait.SleepFor(request.Context(), timeout-time.Second) == nil {
				view.ServeHTTP(writer, request)
			}
		})
		for name, second := range map[string]http.Handler{"slow": slow, "lying": logtest.RoutePrefix("/derived-keys/", publishKey("merchant-1"), view)} {
			cluster.Serve(protocol.AllParties, view)
			cluster.Serve(protocol.NewPartySet(1), slow)
			cluster.Serve(protocol.NewPartySet(2), second)
			client, start := cluster.NewClient(logclient.Options{Timeout: timeout}), time.Now()
			namespace := assert.RequireValue(client.FetchNamespace(t.Context(), logtest.NamespacePrefix))
			for range listingCount {
				assert.RequireNoError(t, client.VisitDerivedKeys(t.Context(), view.Checkpoint, namespace, func(page []logclient.ListedKey) error {
					if len(page) != 1 || page[0].KeyID != "merchant-0" {
						t.Errorf("a slow and a %s party: got the keys %+v, expected merchant-0", name, page)
					}
					return nil
				}))
			}
			if elapsed := time.Since(start); elapsed > 2*timeout/10 {
				t.Errorf("a slow and a %s party: %d listings took %v, expected at most one hedge delay for each party", name, listingCount, elapsed)
			}
		}
	})
}
