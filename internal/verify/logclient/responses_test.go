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

// runReaders calls each of readers, and returns the paths that they requested. All
// parties pass the responses of route through rewrite, as a proxy in front of them could.
func (f *responseFixture) runReaders(t *testing.T, readers []readerFunc, route string, rewrite func([]byte) []byte) (paths *sync.Map) {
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
		client := assert.RequireValue(logclient.New(f.cluster.Policy, options))
		for _, read := range readers {
			read(readerCall{ctx, t, client, options})
		}
		if ctx.Err() != nil {
			t.Errorf("the readers have not ended after an hour of virtual time")
		}
	})
	return paths
}

// readerCall holds the arguments of a readerFunc.
type readerCall struct {
	ctx     context.Context
	t       *testing.T
	client  *logclient.Client
	options logclient.Options
}

// readerFunc calls a method of a Client. It permits any error, but no wrong result.
type readerFunc func(readerCall)

func (c readerCall) checkResult(name string, err error, isCorrect func() bool) {
	if err == nil && !isCorrect() {
		c.t.Errorf("%s has a wrong result and no error", name)
	}
}

// listReaders covers each method of a Client.
func (f *responseFixture) listReaders() []readerFunc {
	policy, checkpoint := f.cluster.Policy, f.view.Checkpoint
	proveRequestID := func(requestID string, isLogged bool) readerFunc {
		return func(c readerCall) {
			owner, _, err := c.client.ProveRequestID(c.ctx, requestID, checkpoint)
			c.checkResult("ProveRequestID", err, func() bool { return (owner != nil) == isLogged })
		}
	}
	return []readerFunc{
		func(c readerCall) {
			latest, _ := logclient.FetchLatestPolicy(c.ctx, policy, c.options)
			c.checkResult("FetchLatestPolicy", nil, func() bool { return latest.Epoch <= 1 })
		},
		func(c readerCall) { _, _ = logclient.FetchMembershipHistory(c.ctx, policy, c.options) },
		func(c readerCall) { _, _ = logclient.FetchCurrentState(c.ctx, policy, time.Time{}, c.options) },
		func(c readerCall) { _, _ = c.client.CheckEpoch(c.ctx, checkpoint, 0) },
		func(c readerCall) {
			prefix, err := c.client.FetchPrefix(c.ctx, receipt.Checkpoint{Size: f.earlier.Size}, checkpoint, logclient.Sources{})
			c.checkResult("FetchPrefix", err, func() bool { return prefix.Root == f.earlier.Root })
		},
		func(c readerCall) {
			keys, err := c.client.ListKeys(c.ctx, checkpoint)
			c.checkResult("ListKeys", err, func() bool { return len(keys) == len(logtest.KeyIDs) })
		},
		func(c readerCall) {
			key, err := c.client.FetchKeyProof(c.ctx, "key-1")
			c.checkResult("FetchKeyProof", err, func() bool { return key.PublicKey == f.view.Keys["key-1"].PublicKey })
		},
		func(c readerCall) {
			namespace, err := c.client.FetchNamespace(c.ctx, logtest.NamespacePrefix)
			if err != nil {
				return
			}
			var keys []logclient.ListedKey
			err = c.client.VisitDerivedKeys(c.ctx, checkpoint, namespace, func(page []logclient.ListedKey) error {
				keys = append(keys, page...)
				return nil
			})
			c.checkResult("VisitDerivedKeys", err, func() bool { return len(keys) == 1 && keys[0].KeyID == "merchant-0" })
		},
		proveRequestID(cancelledUUID, true), proveRequestID("derived", true), proveRequestID("unused", false),
		func(c readerCall) {
			entry, err := c.client.FindRequest(c.ctx, "derived", checkpoint.Size)
			c.checkResult("FindRequest", err, func() bool { return entry != nil })
		},
		func(c readerCall) {
			search := &logclient.ChainSearch{Checkpoint: checkpoint, Names: []string{"key-0", "merchant-*"}, FirstIndex: f.earlier.Size - 2, ScanLength: 1 << 30}
			entries, err := c.client.SearchChains(c.ctx, search)
			c.checkResult("SearchChains", err, func() bool { return len(entries) == 2*protocol.ChainPageSize+2 })
		},
		func(c readerCall) {
			logclient.FindAgreedHead(c.client.FetchHeads(c.ctx, checkpoint.Size, []string{"key-0"}), 0)
		},
		func(c readerCall) {
			_, _ = c.client.FetchGovernanceState(c.ctx, f.earlier.Checkpoint, protocol.Digest{})
		},
		func(c readerCall) { _, _ = c.client.ReplayGovernance(c.ctx, f.earlier.Checkpoint) },
		func(c readerCall) {
			_ = c.client.VisitProposals(c.ctx, checkpoint, 1, func(*logclient.LoggedProposal) error { return nil })
		},
		func(c readerCall) {
			if tree, err := c.client.OpenTree(c.ctx, checkpoint, logclient.Sources{}); err == nil {
				_, _ = tree.FetchBundleAndCheckTile(c.ctx, 1)
			}
		},
	}
}

// findReadersByRoute returns the readers that request each of readerRoutes if all responses are honest.
func (f *responseFixture) findReadersByRoute(t *testing.T) map[string][]readerFunc {
	readers := map[string][]readerFunc{}
	for _, read := range f.listReaders() {
		paths := f.runReaders(t, []readerFunc{read}, "", func(body []byte) []byte { return body })
		for _, route := range readerRoutes {
			for path := range paths.Range {
				if strings.HasPrefix(path.(string), route) {
					readers[route] = append(readers[route], read)
					break
				}
			}
		}
	}
	return readers
}

func TestNoExtremeNumberCrashesAReader(t *testing.T) {
	t.Parallel()
	f := newResponseFixture(t)
	readers := f.findReadersByRoute(t)
	for _, route := range readerRoutes {
		if len(readers[route]) == 0 {
			t.Errorf("no reader has requested %s", route)
		}
		if strings.HasPrefix(route, "/tile/") || strings.HasPrefix(route, "/entr") || strings.HasPrefix(route, "/proof/") || route == "/chain/" || route == "/absence/" {
			continue // These responses have no decimal number.
		}
		for _, number := range extremeNumbers {
			f.runReaders(t, f.listReaders(), route, func(body []byte) []byte { return numberSyntax.ReplaceAll(body, []byte("${1}"+number)) })
		}
	}
}

// FuzzResponses replaces removedSize bytes at offset, in each response of one route to one of its readers.
// Pass -fuzzminimizetime=1x: the parties' random order varies the coverage, so minimization would take most of the time.
func FuzzResponses(f *testing.F) {
	const maxReadersPerRoute = 8
	fixture := newResponseFixture(f)
	for route := range uint8(len(readerRoutes)) {
		for reader := range uint8(maxReadersPerRoute) {
			f.Add(route, reader, uint16(0), uint16(0xffff), []byte(`{"indexes":[18446744073709551615],"keys":[{}],"state":null,"entry":"","root":{}}`))
			f.Add(route, reader, uint16(0), uint16(2), []byte{0xff, 0xff})
		}
	}
	var readersByRoute map[string][]readerFunc
	f.Fuzz(func(t *testing.T, routeIndex, readerIndex uint8, offset, removedSize uint16, inserted []byte) {
		if readersByRoute == nil {
			readersByRoute = fixture.findReadersByRoute(t)
		}
		route := readerRoutes[int(routeIndex)%len(readerRoutes)]
		readers := readersByRoute[route]
		if len(readers) == 0 || len(readers) > maxReadersPerRoute {
			t.Fatalf("%s has %d readers, expected 1 to %d", route, len(readers), maxReadersPerRoute)
		}
		fixture.runReaders(t, []readerFunc{readers[int(readerIndex)%len(readers)]}, route, func(body []byte) []byte {
			start := int(offset) % (len(body) + 1)
			return bytes.Join([][]byte{body[:start], inserted, body[min(start+int(removedSize), len(body)):]}, nil)
		})
	})
}
