package logclient_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/internal/verify/logclient/logtest"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

func fetchBody(handler http.Handler, path string) []byte {
	recorder := httptest.NewRecorder()
	handler.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, path, nil))
	return recorder.Body.Bytes()
}

const cancelledUUID = "6f9619ff-8b86-d011-b42d-00c04fc964ff"

// readerRoutes are the prefixes of all paths that a Client requests.
var readerRoutes = []string{
	"/checkpoint", "/proof/inclusion/", "/proof/consistency/", "/tile/entries/", "/tile/0/", "/tile/1/", "/chain/", "/chain-starts/", "/heads/", "/entry/", "/entries/",
	"/lookup/request/", "/absence/", "/lookup/key/", "/lookup/namespace/", "/keys", "/derived-keys/", "/derived-heads/", "/proposals/", "/size/", "/epochs/",
}

var extremeNumbers = []string{"0", "-1", "2147483648", "4294967296", "9223372036854775807", "9223372036854775808", "18446744073709551615", "18446744073709551616", "1e999", "null"}

// numberSyntax matches a number in JSON, a checkpoint's size and a proof's index.
var numberSyntax = regexp.MustCompile(`([:,\[\n]|\\n|index )\d+\b`)

// responseFixture is a log with every kind of entry that a reader looks up. A party has moved in its epoch 1.
type responseFixture struct {
	cluster       *logtest.Cluster
	earlier, view *logtest.View
	handler       http.Handler
	// responses has the honest response of each URL that has been requested.
	responses sync.Map
}

func newResponseFixture(t testing.TB) *responseFixture {
	f := &responseFixture{cluster: logtest.NewMemoryCluster(t)}
	log := f.cluster.NewLog()
	log.AddEntries(f.cluster.ListNamespaceEntries(10)...)
	log.AddDerivedKey("merchant-0")
	log.AddRequest("merchant-0", "derived")
	log.AddCancellation("key-0", cancelledUUID)
	f.earlier = log.Publish()
	for number := range 2*protocol.ChainPageSize + 1 {
		log.AddRequest("key-0", fmt.Sprint("payout-", number))
	}
	next := f.cluster.Genesis.NewSuccessor(&f.cluster.Genesis.Parties)
	next.GetParty(2).PublicURL += "/moved"
	log.AddEntries(f.cluster.ApproveProposal(governance.ChangeMembers(f.cluster.Genesis, &next.Parties))...)
	proof := log.AddEpochEntry(next)
	f.view = log.Publish()
	// The first lookup of a UUID opens an index, whose goroutines must not belong to one simulation.
	fetchBody(f.view, "/lookup/request/"+cancelledUUID)
	f.handler = logtest.RoutePrefix("/epochs/1", logtest.NewProofHandler(proof), f.view)
	return f
}

type transportFunc func(*http.Request) (*http.Response, error)

func (f transportFunc) RoundTrip(request *http.Request) (*http.Response, error) { return f(request) }

// runReaders calls each method of a Client, and returns the paths that they requested. All
// parties pass the responses of route through rewrite, as a proxy in front of them could.
func (f *responseFixture) runReaders(t *testing.T, route string, rewrite func([]byte) []byte) (paths *sync.Map) {
	paths = new(sync.Map)
	options := logclient.Options{Timeout: time.Second, Transport: transportFunc(func(request *http.Request) (*http.Response, error) {
		paths.Store(request.URL.Path, true)
		stored, isStored := f.responses.Load(request.URL.String())
		if !isStored {
			stored = f.cluster.RecordResponse(f.handler, request)
			if !strings.HasPrefix(request.URL.Path, "/size/") {
				f.responses.Store(request.URL.String(), stored)
			}
		}
		statusCode, body := stored.(*httptest.ResponseRecorder).Code, stored.(*httptest.ResponseRecorder).Body.Bytes()
		if statusCode == http.StatusOK && strings.HasPrefix(request.URL.Path, route) {
			body = rewrite(bytes.Clone(body))
		}
		return &http.Response{StatusCode: statusCode, Body: io.NopCloser(bytes.NewReader(body))}, request.Context().Err()
	})}
	logtest.Simulate(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		f.callReaders(ctx, t, options)
		if ctx.Err() != nil {
			t.Errorf("the readers have not ended after an hour of virtual time")
		}
	})
	return paths
}

// callReaders permits any error, but no wrong result.
func (f *responseFixture) callReaders(ctx context.Context, t *testing.T, options logclient.Options) {
	policy, checkpoint := f.cluster.Policy, f.view.Checkpoint
	client := assert.RequireValue(logclient.New(policy, options))
	checkResult := func(name string, err error, isCorrect func() bool) {
		if err == nil && !isCorrect() {
			t.Errorf("%s has a wrong result and no error", name)
		}
	}
	latest, _ := logclient.FetchLatestPolicy(ctx, policy, options)
	checkResult("FetchLatestPolicy", nil, func() bool { return latest.Epoch <= 1 })
	_, _ = logclient.FetchMembershipHistory(ctx, policy, options)
	_, _ = logclient.FetchCurrentState(ctx, policy, time.Time{}, options)
	_, _ = client.CheckEpoch(ctx, checkpoint, 0)
	prefix, err := client.FetchPrefix(ctx, receipt.Checkpoint{Size: f.earlier.Size}, checkpoint, logclient.Sources{})
	checkResult("FetchPrefix", err, func() bool { return prefix.Root == f.earlier.Root })
	keys, err := client.ListKeys(ctx, checkpoint)
	checkResult("ListKeys", err, func() bool { return len(keys) == len(logtest.KeyIDs) })
	key, err := client.FetchKeyProof(ctx, "key-1")
	checkResult("FetchKeyProof", err, func() bool { return key.PublicKey == f.view.Keys["key-1"].PublicKey })
	if namespace, err := client.FetchNamespace(ctx, logtest.NamespacePrefix); err == nil {
		keys = nil
		err = client.VisitDerivedKeys(ctx, checkpoint, namespace, func(page []logclient.ListedKey) error {
			keys = append(keys, page...)
			return nil
		})
		checkResult("VisitDerivedKeys", err, func() bool { return len(keys) == 1 && keys[0].KeyID == "merchant-0" })
	}
	for requestID, isLogged := range map[string]bool{cancelledUUID: true, "derived": true, "unused": false} {
		owner, _, err := client.ProveRequestID(ctx, requestID, checkpoint)
		checkResult("ProveRequestID", err, func() bool { return (owner != nil) == isLogged })
	}
	entry, err := client.FindRequest(ctx, "derived", checkpoint.Size)
	checkResult("FindRequest", err, func() bool { return entry != nil })
	entries, err := client.SearchChains(ctx, &logclient.ChainSearch{Checkpoint: checkpoint, Names: []string{"key-0", "merchant-*"}, FirstIndex: f.earlier.Size - 2, ScanLength: 1 << 30})
	checkResult("SearchChains", err, func() bool { return len(entries) == 2*protocol.ChainPageSize+2 })
	logclient.FindAgreedHead(client.FetchHeads(ctx, checkpoint.Size, []string{"key-0"}), 0)
	_, _ = client.FetchGovernanceState(ctx, f.earlier.Checkpoint, protocol.Digest{})
	_, _ = client.ReplayGovernance(ctx, f.earlier.Checkpoint)
	_ = client.VisitProposals(ctx, checkpoint, 1, func(*logclient.LoggedProposal) error { return nil })
	if tree, err := client.OpenTree(ctx, checkpoint, logclient.Sources{}); err == nil {
		_, _ = tree.FetchBundleAndCheckTile(ctx, 1)
	}
}

func TestNoExtremeNumberCrashesAReader(t *testing.T) {
	t.Parallel()
	f := newResponseFixture(t)
	paths := f.runReaders(t, "", func(body []byte) []byte { return body })
	for _, route := range readerRoutes {
		var isRequested bool
		for path := range paths.Range {
			isRequested = isRequested || strings.HasPrefix(path.(string), route)
		}
		if !isRequested {
			t.Errorf("no reader has requested %s", route)
		}
		if strings.HasPrefix(route, "/tile/") || strings.HasPrefix(route, "/entr") || strings.HasPrefix(route, "/proof/") || route == "/chain/" || route == "/absence/" {
			continue // These responses have no decimal number.
		}
		for _, number := range extremeNumbers {
			f.runReaders(t, route, func(body []byte) []byte { return numberSyntax.ReplaceAll(body, []byte("${1}"+number)) })
		}
	}
}

// FuzzResponses replaces removedSize bytes at offset, in each response of one route.
func FuzzResponses(f *testing.F) {
	fixture := newResponseFixture(f)
	for route := range readerRoutes {
		f.Add(uint8(route), uint16(0), uint16(0xffff), []byte(`{"indexes":[18446744073709551615],"keys":[{}],"state":null,"entry":"","root":{}}`))
		f.Add(uint8(route), uint16(0), uint16(2), []byte{0xff, 0xff})
	}
	f.Fuzz(func(t *testing.T, route uint8, offset, removedSize uint16, inserted []byte) {
		fixture.runReaders(t, readerRoutes[int(route)%len(readerRoutes)], func(body []byte) []byte {
			start := int(offset) % (len(body) + 1)
			return bytes.Join([][]byte{body[:start], inserted, body[min(start+int(removedSize), len(body)):]}, nil)
		})
	})
}
