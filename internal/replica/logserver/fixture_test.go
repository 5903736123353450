package logserver

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"testing"

	"github.com/transparency-dev/merkle/rfc6962"
	"github.com/transparency-dev/merkle/testonly"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/status"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/internal/tlog/cosign"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

const testKeyCount = 3

type testSource struct {
	mutex        sync.Mutex
	isCatchingUp bool
	note         []byte
	size         uint64
	keys         []Key
}

func (s *testSource) IsReady() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return !s.isCatchingUp
}

func (s *testSource) GetPublished() ([]byte, uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.note, s.size
}

func (s *testSource) setState(isReady bool, note []byte, size uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isCatchingUp, s.note, s.size = !isReady, note, size
}

func (s *testSource) CanSign() bool { return s.GetReport().CanSign }

func (s *testSource) GetReport() status.Report {
	return status.Report{Party: 4, CanSign: true, Ready: s.IsReady()}
}

func (s *testSource) FindKey(id string) (Key, bool) {
	for _, key := range s.keys {
		if key.ID == id {
			return key, true
		}
	}
	return Key{}, false
}

func (s *testSource) DescribeKeyAccess(id string) governance.KeyAccess {
	key, _ := s.FindKey(id)
	return governance.KeyAccess{Frozen: key.Frozen}
}

func (*testSource) ListVoids() governance.Voids { return governance.Voids{} }

func (*testSource) ListProposalIndexes(uint64) []uint64 { return nil }

func (*testSource) SignProposalList(uint64) cosign.ProposalList { return cosign.ProposalList{} }

func (*testSource) SignAbsence(uint64, string) cosign.Absence { return cosign.Absence{} }

func (*testSource) SignSummary(uint64) governance.Summary { return governance.Summary{} }

func (*testSource) SignSizeStatement(cosign.Challenge) cosign.SizeStatement {
	return cosign.SizeStatement{}
}

func (*testSource) FindNamespace(string) (Namespace, bool) { return Namespace{}, false }

func (*testSource) GetPermissions() governance.Permissions {
	return governance.NewState(new(protocol.Membership)).GetPermissions()
}

func (*testSource) IsProposalApplied(protocol.Digest) bool { return false }

func (*testSource) SignState(uint64, [32]byte) []byte { return nil }

func (s *testSource) ListKeys(_ string, offset, limit int) []Key {
	return s.keys[min(offset, len(s.keys)):min(offset+limit, len(s.keys))]
}

func openTestStore(t testing.TB, directory string) *storage.Store {
	store, err := storage.Open(directory, slog.New(slog.DiscardHandler), nil)
	assert.RequireNoError(t, err)
	t.Cleanup(func() { _ = store.Close() })
	return store
}

func startServer(t testing.TB, server *Server) (baseURL string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	assert.RequireNoError(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error)
	go func() { result <- server.Serve(ctx, listener) }()
	t.Cleanup(func() {
		cancel()
		assert.RequireNoError(t, <-result)
	})
	return "http://" + listener.Addr().String()
}

type testResponse struct {
	code   int
	header http.Header
	body   []byte
}

func sendRequest(t testing.TB, client *http.Client, method, url, acceptEncoding string) testResponse {
	request, err := http.NewRequest(method, url, nil)
	if err != nil {
		t.Error(err)
		return testResponse{}
	}
	if acceptEncoding != "" {
		request.Header.Set("Accept-Encoding", acceptEncoding)
	}
	result, err := client.Do(request)
	if err != nil {
		t.Error(err)
		return testResponse{}
	}
	defer result.Body.Close()
	body, err := io.ReadAll(result.Body)
	if err != nil {
		t.Error(err)
	}
	return testResponse{code: result.StatusCode, header: result.Header, body: body}
}

// testLog is a served log. It starts with the activations of testKeyCount keys;
// the request at index i uses key i % testKeyCount.
type testLog struct {
	directory string
	store     *storage.Store
	source    *testSource
	server    *Server
	baseURL   string
	client    *http.Client
	entries   [][]byte
	reference *testonly.Tree
}

// unusualRequestIDs are the IDs of the first requests.
var unusualRequestIDs = []string{"/", "..", ".", "a//b/../c", "a b?c#d%e", "<script>"}

func getRequestID(index int) string {
	if index-testKeyCount < len(unusualRequestIDs) {
		return unusualRequestIDs[index-testKeyCount]
	}
	return fmt.Sprintf("request-%d", index)
}

func newTestLog(t testing.TB, size int) *testLog {
	l := &testLog{directory: t.TempDir(), source: new(testSource), reference: testonly.New(rfc6962.DefaultHasher)}
	l.store = openTestStore(t, l.directory)
	entries := make([]storage.Entry, size)
	for index := range entries {
		keyID, publicKey := fmt.Sprintf("key-%d", index%testKeyCount), [32]byte{byte(index % testKeyCount)}
		if index < testKeyCount {
			entries[index].Data = (&receipt.ActivationEntry{PublicKey: publicKey, KeyID: []byte(keyID)}).Append(nil)
			l.source.keys = append(l.source.keys, Key{ID: keyID, PublicKey: publicKey, ActivationIndex: uint64(index), Frozen: index == 1})
		} else {
			request := receipt.RequestEntry{PreviousIndex: uint64(index - testKeyCount), PublicKey: publicKey, KeyID: []byte(keyID), RequestID: []byte(getRequestID(index)), SubmitterID: []byte("s")}
			entries[index] = storage.Entry{Data: request.Append(nil), RequestID: request.RequestID}
		}
		l.source.keys[index%testKeyCount].HeadIndex = uint64(index)
		l.entries = append(l.entries, entries[index].Data)
	}
	l.reference.AppendData(l.entries...)
	assert.RequireNoError(t, l.store.AppendEntries(0, 0, entries))
	l.publishSize(uint64(size))
	l.client = &http.Client{Transport: &http.Transport{DisableCompression: true}}
	t.Cleanup(l.client.CloseIdleConnections)
	l.serveStore(t)
	return l
}

func (l *testLog) serveStore(t testing.TB) {
	l.server = New(l.store, l.source, &protocol.Membership{}, config.PublicBandwidth{}, slog.New(slog.DiscardHandler), nil)
	l.baseURL = startServer(t, l.server)
}

func (l *testLog) publishSize(size uint64) []byte {
	note := receipt.Checkpoint{Origin: "example.test/log", Size: size, Root: [32]byte(l.reference.HashAt(size))}.Body()
	note = append(note, "\n— example.test/log AAAAAAAA\n"...)
	l.source.setState(true, note, size)
	return note
}

const immutable = "public, max-age=31536000, immutable"

// fetchPath checks the status and Cache-Control of a GET.
func (l *testLog) fetchPath(t testing.TB, path string, expectedCode int, expectedCacheControl string) testResponse {
	t.Helper()
	result := sendRequest(t, l.client, http.MethodGet, l.baseURL+path, "")
	if cacheControl := result.header.Get("Cache-Control"); result.code != expectedCode || cacheControl != expectedCacheControl {
		t.Fatalf("GET %s: got %d with Cache-Control %q and body %.80q, expected %d with %q", path, result.code, cacheControl, result.body, expectedCode, expectedCacheControl)
	}
	return result
}
