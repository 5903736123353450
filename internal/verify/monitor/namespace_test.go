package monitor

import (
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
		keyCount   int
		unusedPath string
	}{"few keys": {3, "/tile/"}, "many keys": {2100, "/heads/"}} {
		t.Run(name, func(t *testing.T) {
			f, directory := newNamespaceFixture(t, test.keyCount), t.TempDir()
			publishAndPoll := func() *KeyReport {
				view := f.log.Publish()
				f.Serve(protocol.AllParties, logtest.RoutePrefix(test.unusedPath, http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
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
			f.log.ExtendTo(f.log.GetSize()+1000, "filler")
			if key := publishAndPoll(); key.ID != namespaceName || key.EntryCount != 5 || key.CompleteSize != f.log.GetSize() {
				t.Errorf("got %+v, expected 5 entries below size %d", key, f.log.GetSize())
			}
			f.checkListed(t, "d", "e")
		})
	}
}

func TestPartiesCannotHideAnEntryOfANamespace(t *testing.T) {
	f := newNamespaceFixture(t, 3)
	stale := f.log.Publish()
	f.log.AddDerivedKey("merchant-stolen")
	f.log.AddRequest("merchant-stolen", "theft")
	view, hiding := f.log.Publish(), f.log.Publish()
	hiding.Namespaces = stale.Namespaces
	for name, serve := range map[string]func(){
		"two omit the key": func() { f.Serve(faultyPair, hiding) },
		"four list nothing": func() {
			f.Serve(protocol.NewPartySet(1, 2, 3, 4), logtest.RoutePrefix("/derived-keys/", logtest.NewStatusHandler(http.StatusServiceUnavailable), view))
		},
		"none serves the heads": func() {
			f.Serve(protocol.AllParties, logtest.RoutePrefix("/heads/", logtest.NewStatusHandler(http.StatusServiceUnavailable), view))
		},
		"two alter what they send": func() { f.Serve(faultyPair, logtest.RewriteBodies(view, "/chain/", logtest.FlipLastBit)) },
	} {
		t.Run(name, func(t *testing.T) {
			f.Serve(protocol.AllParties, view)
			serve()
			checkReport(t, runOnce(t, f.Cluster, Config{Keys: f.key}), view)
			f.checkListed(t, "a", "b", "c", "theft")
		})
	}
}

func TestUnknownPayoutOfANamespaceOutlastsARestart(t *testing.T) {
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
}

func TestChangesOfANamespaceConcernItsKeys(t *testing.T) {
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
}
