package monitor

import (
	"cmp"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/logclient/logtest"
)

const namespaceName = logtest.NamespacePrefix + protocol.NamespaceSuffix

// newNamespaceFixture has keyCount derived keys, of which two have signed among 2,000 other requests.
func newNamespaceFixture(t *testing.T, keyCount int) *keyFixture {
	f := newKeyFixture(t)
	f.key.IDs = []string{"merchant-1", namespaceName}
	f.log.AddEntries(f.ListNamespaceEntries(1 << 20)...)
	for number := range keyCount {
		f.log.AddDerivedKey(fmt.Sprint("merchant-", number))
	}
	for _, request := range [][2]string{{"merchant-1", "a"}, {"merchant-0", "b"}, {"merchant-1", "c"}, {"key-1", "other"}} {
		f.log.AddRequest(request[0], request[1])
		f.log.ExtendTo(f.log.GetSize()+500, "filler")
	}
	return f
}

func TestNamespaceIsReadByItsCheaperMethod(t *testing.T) {
	for name, test := range map[string]struct {
		keyCount, fillerCount int
		unusedPath            string
	}{"few keys": {3, 1000, "/tile/"}, "two pages of keys": {protocol.KeysPerHeadPage + 1, 4000, "/tile/"}, "many keys and a short log": {2100, 100, ""}} {
		t.Run(name, func(t *testing.T) {
			logtest.Simulate(t, func(t *testing.T) {
				f, directory := newNamespaceFixture(t, test.keyCount), t.TempDir()
				unusedPath := cmp.Or(test.unusedPath, "/none")
				publishAndPoll := func() *KeyReport {
					view := f.log.Publish()
					f.Serve(protocol.AllParties, logtest.RoutePrefix(unusedPath, http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
						t.Errorf("the monitor requested %s", request.URL.Path)
					}), view))
					report := runOnce(t, f.Cluster, Config{Keys: f.key, StateDirectory: directory})
					checkReport(t, report, view)
					return report.Key
				}
				publishAndPoll()
				f.checkListed(t, "a", "b", "c")
				publishAndPoll()
				f.checkListed(t)
				f.log.AddRequest("merchant-1", "d")
				f.log.AddDerivedKey("merchant-new")
				f.log.AddRequest("merchant-new", "e")
				f.log.ExtendTo(f.log.GetSize()+uint64(test.fillerCount), "filler")
				unusedPath = cmp.Or(test.unusedPath, "/chain/")
				if key := publishAndPoll(); key.ID != namespaceName || key.EntryCount != 5 || key.CompleteSize != f.log.GetSize() {
					t.Errorf("got %+v, expected 5 entries below size %d", key, f.log.GetSize())
				}
				f.checkListed(t, "d", "e")
			})
		})
	}
}

func TestPartiesCannotHideAnEntryOfANamespace(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		f := newNamespaceFixture(t, 3)
		stale := f.log.Publish()
		f.log.AddDerivedKey("merchant-stolen")
		f.log.AddRequest("merchant-stolen", "theft")
		view, hiding := f.log.Publish(), f.log.Publish()
		hiding.Namespaces = stale.Namespaces
		refuseHeads := logtest.RoutePrefix("/derived-heads/", logtest.NewStatusHandler(http.StatusServiceUnavailable), view)
		for name, test := range map[string]struct {
			refusers   protocol.PartySet
			faultyPair http.Handler
			alerts     []AlertKind
		}{
			// The refusals make the monitor wait for the answers of the pair.
			"two omit the key":         {protocol.NewPartySet(1, 2), hiding, []AlertKind{AlertOmittedEntry}},
			"four list nothing":        {protocol.NewPartySet(1, 2, 3, 4), view, nil},
			"none serves the heads":    {protocol.AllParties, view, nil},
			"two alter what they send": {0, logtest.RewriteBodies(view, "/chain/", logtest.FlipLastBit), nil},
		} {
			t.Log(name)
			f.Serve(protocol.AllParties, view)
			f.Serve(faultyPair, test.faultyPair)
			f.Serve(test.refusers, refuseHeads)
			checkReport(t, runOnce(t, f.Cluster, Config{Keys: f.key}), view, test.alerts...)
			f.checkListed(t, "a", "b", "c", "theft")
		}
	})
}

func TestUnknownPayoutOfANamespaceOutlastsARestart(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		f, directory := newNamespaceFixture(t, 3), t.TempDir()
		f.Serve(protocol.AllParties, f.log.Publish())
		f.key.ExpectedIDsFile = filepath.Join(t.TempDir(), "ids")
		writeFile(t, f.key.ExpectedIDsFile, "a\nc\n")
		for _, expected := range [][]string{{"a", "b!", "c"}, nil} {
			checkReport(t, runOnce(t, f.Cluster, Config{Keys: f.key, StateDirectory: directory}), nil, AlertUnknownPayout)
			f.checkListed(t, expected...)
		}
		writeFile(t, f.key.ExpectedIDsFile, "a\nb\nc\n")
		checkReport(t, runOnce(t, f.Cluster, Config{Keys: f.key, StateDirectory: directory}), nil)

		f.key.IDs = []string{"merchant*"}
		checkReport(t, runOnce(t, f.Cluster, Config{Keys: f.key}), nil, AlertUnverified)
	})
}

func TestChangesOfANamespaceConcernItsKeys(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		f := newNamespaceFixture(t, 3)
		for _, operation := range []governance.Operation{
			governance.FreezeKeys([]string{"merchant-2", "key-0"}), governance.FreezeKeys([]string{namespaceName}),
			governance.WithdrawKeys(logtest.SubmitterID, []string{"merchant-1"}), governance.RevokeSubmitter(logtest.SubmitterID),
		} {
			f.log.AddEntries(f.ApproveProposal(operation)...)
		}
		f.Serve(protocol.AllParties, f.log.Publish())
		for followed, expected := range map[string][]string{
			namespaceName: {"create-namespace merchant-*", "grant-keys merchant-*", "freeze-keys merchant-2", "freeze-keys merchant-*", "withdraw-keys merchant-1", "revoke-submitter merchant-*"},
			"merchant-1":  {"create-namespace merchant-1 merchant-*", "grant-keys merchant-1 merchant-*", "freeze-keys merchant-1 merchant-*", "withdraw-keys merchant-1"},
		} {
			var listed []string
			f.key.IDs, f.key.EmitChanges = []string{followed}, func(changes []Change) error {
				for _, change := range changes {
					listed = append(listed, strings.Join(slices.Concat([]string{change.Operation}, change.KeyIDs, change.Namespaces), " "))
				}
				return nil
			}
			checkReport(t, runOnce(t, f.Cluster, Config{Keys: f.key}), nil)
			if !slices.Equal(listed, expected) {
				t.Errorf("the monitor of %s listed %q, expected %q", followed, listed, expected)
			}
		}
	})
}
