package logserver

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/transparency-dev/merkle/proof"
	"github.com/transparency-dev/merkle/rfc6962"
	"github.com/transparency-dev/merkle/testonly"
	"golang.org/x/time/rate"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/status"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

func decodeJSON[T any](t *testing.T, result testResponse) (value T) {
	t.Helper()
	if contentType := result.header.Get("Content-Type"); contentType != "application/json" {
		t.Fatalf("Content-Type is %q, expected application/json", contentType)
	}
	assert.RequireNoError(t, json.Unmarshal(result.body, &value))
	return value
}

func TestProofsMatchReference(t *testing.T) {
	const size = 70_000
	log, random := newTestLog(t, size), rand.New(rand.NewPCG(1, 2))
	pairs := [][2]uint64{{65535, 65536}, {65536, 65537}, {256, size}, {size, size}, {0, size}}
	for second := range uint64(20) {
		for first := range second + 1 {
			pairs = append(pairs, [2]uint64{first, second})
		}
	}
	for range 300 {
		second := 1 + random.Uint64N(size)
		pairs = append(pairs, [2]uint64{random.Uint64N(second), second})
	}
	for _, pair := range pairs {
		for kind, buildProof := range map[string]func(a, b uint64) ([][]byte, error){"inclusion": log.reference.InclusionProof, "consistency": log.reference.ConsistencyProof} {
			if kind == "inclusion" && pair[0] == pair[1] {
				continue
			}
			expected, err := buildProof(pair[0], pair[1])
			assert.RequireNoError(t, err)
			result := log.fetchPath(t, fmt.Sprintf("/proof/%s/%d/%d", kind, pair[0], pair[1]), http.StatusOK, immutable)
			if hashes := decodeJSON[map[string][][]byte](t, result)["hashes"]; hashes == nil || !slices.EqualFunc(hashes, expected, bytes.Equal) {
				t.Fatalf("%s proof for %v is %s, expected %x", kind, pair, result.body, expected)
			}
		}
	}
}

func encodeBundle(entries [][]byte) (bundle []byte) {
	for _, entry := range entries {
		bundle = append(binary.BigEndian.AppendUint16(bundle, uint16(len(entry))), entry...)
	}
	return bundle
}

func TestTilesMatchReference(t *testing.T) {
	log := newTestLog(t, 1001*256+7)
	for _, tile := range []struct {
		level, number, width int
		path                 string
	}{
		{0, 0, 256, "000"}, {0, 0, 1, "000.p/1"}, {0, 12, 255, "012.p/255"}, {0, 1000, 256, "x001/000"}, {0, 1001, 7, "x001/001.p/7"},
		{1, 0, 256, "000"}, {1, 1, 100, "001.p/100"}, {1, 3, 233, "003.p/233"}, {2, 0, 3, "000.p/3"},
	} {
		var expected []byte
		for i, leafCount := 0, 1<<(8*tile.level); i < tile.width; i++ {
			subtree := testonly.New(rfc6962.DefaultHasher)
			subtree.AppendData(log.entries[(tile.number*256+i)*leafCount:][:leafCount]...)
			expected = append(expected, subtree.Hash()...)
		}
		result := log.fetchPath(t, fmt.Sprintf("/tile/%d/%s", tile.level, tile.path), http.StatusOK, immutable)
		if !bytes.Equal(result.body, expected) || result.header.Get("Content-Type") != "application/octet-stream" {
			t.Errorf("tile %v differs, or has headers %v", tile, result.header)
		}
		if tile.level == 0 && !bytes.Equal(log.fetchPath(t, "/tile/entries/"+tile.path, http.StatusOK, immutable).body, encodeBundle(log.entries[tile.number*256:][:tile.width])) {
			t.Errorf("entry bundle %v differs", tile)
		}
	}
}

func TestBundleIsCompressedOnlyWhenAccepted(t *testing.T) {
	log := newTestLog(t, 300)
	for acceptEncoding, isGzipExpected := range map[string]bool{"gzip": true, "br, GZIP ; q=0.5": true, "": false, "gzip;q=0": false, "identity": false, "notgzip": false} {
		for path, width := range map[string]int{"000": 256, "000.p/9": 9} {
			result := sendRequest(t, log.client, http.MethodGet, log.baseURL+"/tile/entries/"+path, acceptEncoding)
			if isGzipExpected != (result.header.Get("Content-Encoding") == "gzip") || result.header.Get("Vary") != "Accept-Encoding" {
				t.Fatalf("Accept-Encoding %q gave headers %v", acceptEncoding, result.header)
			}
			if isGzipExpected {
				reader, err := gzip.NewReader(bytes.NewReader(result.body))
				assert.RequireNoError(t, err)
				result.body, err = io.ReadAll(reader)
				assert.RequireNoError(t, err)
			}
			if !bytes.Equal(result.body, encodeBundle(log.entries[:width])) {
				t.Errorf("bundle %s differs with Accept-Encoding %q", path, acceptEncoding)
			}
		}
	}
}

func TestOnlyLongJSONIsCompressed(t *testing.T) {
	log := newTestLog(t, 300)
	log.source.mutex.Lock()
	for number := range 200 {
		log.source.keys = append(log.source.keys, Key{ID: fmt.Sprint("listed-", number), ActivationIndex: 1})
	}
	log.source.mutex.Unlock()
	plain, compressed := sendRequest(t, log.client, http.MethodGet, log.baseURL+"/keys", ""), sendRequest(t, log.client, http.MethodGet, log.baseURL+"/keys", "gzip")
	decompressed := assert.RequireValue(io.ReadAll(assert.RequireValue(gzip.NewReader(bytes.NewReader(compressed.body)))))
	if !bytes.Equal(decompressed, plain.body) || compressed.header.Get("Content-Encoding") != "gzip" || plain.header.Get("Vary") != "Accept-Encoding" {
		t.Errorf("the list has %d bytes and the headers %v, and with gzip %d bytes and %v", len(plain.body), plain.header, len(decompressed), compressed.header)
	}
	if proof := sendRequest(t, log.client, http.MethodGet, log.baseURL+"/proof/inclusion/1/300", "gzip"); proof.header.Get("Content-Encoding") != "" {
		t.Errorf("a proof has the headers %v, expected no Content-Encoding", proof.header)
	}
}

func TestEntryListRefusesBadIndexes(t *testing.T) {
	log := newTestLog(t, 400)
	tooMany := "0"
	for index := range protocol.MaxListedEntries {
		tooMany += fmt.Sprint(",", index+1)
	}
	for _, indexes := range []string{"", "1,1", "2,1", "400", "1,", "01", tooMany} {
		log.fetchPath(t, "/entries/400?indexes="+indexes, http.StatusBadRequest, "no-store")
	}
	log.fetchPath(t, "/entries/401?indexes=1", http.StatusNotFound, "no-store")
}

func TestErrorsAreNotCacheable(t *testing.T) {
	log := newTestLog(t, 300)
	for code, paths := range map[int]string{
		http.StatusBadRequest: `/proof/inclusion/5/5 /proof/inclusion/0/0 /proof/inclusion/999/998 /proof/inclusion/-1/5 /proof/inclusion/+1/5
			/proof/inclusion/01/5 /proof/inclusion/1 /proof/inclusion/1/5/ /proof/inclusion/1/18446744073709551616 /proof/consistency/6/5
			/proof/consistency/a/5 /proof/consistency// /tile/0/0 /tile/00/000 /tile/64/000 /tile/0/x000/000 /tile/0/001/000 /tile/0/x001
			/tile/0/000.p/0 /tile/0/000.p/256 /tile/0/000.p/01 /tile/0/000%0A /tile/entries/ /tile/entries/../0/000 /entry/ /entry/1e2
			/lookup/request/ /lookup/request/%00 /lookup/key/a%20b /keys?limit=1001 /keys?offset=-1 /keys?offset=18446744073709551615`,
		http.StatusNotFound: `/proof/inclusion/0/301 /proof/inclusion/0/18446744073709551615 /proof/consistency/0/301 /proof/consistency/301/301
			/proof/consistency/1/18446744073709551615 /tile/0/001 /tile/0/001.p/45 /tile/entries/001.p/45 /tile/1/000.p/2 /tile/8/000.p/1 /tile/63/000
			/tile/0/x072/x057/x594/x037/x927/936 /entry/300 /lookup/request/absent /lookup/key/absent /checkpoint/ //checkpoint /metrics /proof`,
	} {
		for path := range strings.FieldsSeq(paths) {
			if result := log.fetchPath(t, path, code, "no-store"); result.header.Get("Content-Type") != contentTypeText {
				t.Errorf("error for %s has headers %v", path, result.header)
			}
		}
	}
	result := sendRequest(t, log.client, http.MethodPost, log.baseURL+"/checkpoint", "")
	if result.code != http.StatusMethodNotAllowed || result.header.Get("Allow") != "GET, HEAD" || result.header.Get("Cache-Control") != "no-store" {
		t.Errorf("POST gave %d with headers %v", result.code, result.header)
	}
	if result := sendRequest(t, log.client, http.MethodGet, log.baseURL+"/checkpoint", strings.Repeat("x", 4*maxHeaderBytes)); result.code != http.StatusRequestHeaderFieldsTooLarge {
		t.Errorf("an oversized header gave %d, expected 431", result.code)
	}
}

func TestPartyThatIsBehindServesOnlyVerifiableData(t *testing.T) {
	log := newTestLog(t, 20)
	note := log.publishSize(10)
	if result := log.fetchPath(t, "/checkpoint", http.StatusOK, "no-store"); !bytes.Equal(result.body, note) || result.header.Get("Content-Type") != "text/plain; charset=utf-8" {
		t.Errorf("checkpoint is %q with headers %v", result.body, result.header)
	}
	if entry := log.fetchPath(t, "/entry/19", http.StatusOK, immutable).body; !bytes.Equal(entry, log.entries[19]) {
		t.Errorf("entry 19 is %x, expected %x", entry, log.entries[19])
	}
	log.fetchPath(t, "/proof/consistency/10/20", http.StatusOK, immutable)
	verifiablePaths := strings.Fields("/checkpoint /tile/0/000.p/1 /tile/entries/000.p/1 /proof/inclusion/0/1 /entry/0")
	statePaths := strings.Fields("/keys /lookup/key/key-0 /lookup/request/a")
	for isReady, note := range map[bool][]byte{true: nil, false: note} {
		log.source.setState(isReady, note, 10)
		for _, path := range slices.Concat(verifiablePaths, statePaths) {
			result, expected := sendRequest(t, log.client, http.MethodGet, log.baseURL+path, ""), http.StatusServiceUnavailable
			if note != nil && slices.Contains(verifiablePaths, path) {
				expected = http.StatusOK
			} else if result.header.Get("Retry-After") == "" || result.header.Get("Cache-Control") != "no-store" {
				t.Errorf("%s has the headers %v, expected Retry-After and no-store", path, result.header)
			}
			if result.code != expected {
				t.Errorf("%s has status %d with IsReady %t, expected %d", path, result.code, isReady, expected)
			}
		}
		if report := decodeJSON[status.Report](t, log.fetchPath(t, "/status", http.StatusOK, "no-store")); report.Party != 4 || report.Ready != isReady {
			t.Errorf("report is %+v", report)
		}
	}
}

func (l *testLog) verifyProvenEntry(t *testing.T, fields map[string]json.RawMessage, index, size uint64) {
	t.Helper()
	var entry []byte
	var proofText string
	assert.RequireNoError(t, json.Unmarshal(fields["entry"], &entry))
	assert.RequireNoError(t, json.Unmarshal(fields["proof"], &proofText))
	parsed, err := receipt.ParseProof([]byte(proofText))
	assert.RequireNoError(t, err)
	if note, _ := l.source.GetPublished(); parsed.Index != index || !bytes.Equal(parsed.Checkpoint, note) {
		t.Fatalf("proof has index %d and checkpoint %q, expected %d and %q", parsed.Index, parsed.Checkpoint, index, note)
	}
	var hashes [][]byte
	for _, hash := range parsed.Hashes {
		hashes = append(hashes, hash[:])
	}
	assert.RequireNoError(t, proof.VerifyInclusion(rfc6962.DefaultHasher, index, size, rfc6962.DefaultHasher.HashLeaf(entry), hashes, l.reference.HashAt(size)))
}

func TestRequestLookupUsesPublishedCheckpoint(t *testing.T) {
	log := newTestLog(t, 40)
	log.publishSize(30)
	for index := testKeyCount; index < 30; index++ {
		result := log.fetchPath(t, "/lookup/request/"+url.PathEscape(getRequestID(index)), http.StatusOK, "no-store")
		log.verifyProvenEntry(t, decodeJSON[map[string]json.RawMessage](t, result), uint64(index), 30)
	}
	log.fetchPath(t, "/lookup/request/"+getRequestID(30), http.StatusServiceUnavailable, "no-store")
}

func TestKeyLookupSkipsUnpublishedEntries(t *testing.T) {
	log := newTestLog(t, 40)
	for size, expectedHead := range map[uint64]uint64{40: 37, 29: 28, 28: 25, 2: 1} {
		log.publishSize(size)
		result := decodeJSON[struct {
			Activation, Head map[string]json.RawMessage
			Frozen           bool
		}](t, log.fetchPath(t, "/lookup/key/key-1", http.StatusOK, "no-store"))
		log.verifyProvenEntry(t, result.Activation, 1, size)
		log.verifyProvenEntry(t, result.Head, expectedHead, size)
		if !result.Frozen {
			t.Error("key-1 is not reported as frozen")
		}
	}
	log.publishSize(1)
	log.fetchPath(t, "/lookup/key/key-1", http.StatusNotFound, "no-store")
}

func TestKeyListPages(t *testing.T) {
	log := newTestLog(t, 10)
	for query, expected := range map[string]string{
		"offset=1&limit=1": `{"keys":[{"key_id":"key-1","public_key":"AQ` + strings.Repeat("A", 41) + `=","activation_index":1,"frozen":true}]}`,
		"offset=3":         `{"keys":[]}`,
	} {
		if body := log.fetchPath(t, "/keys?"+query, http.StatusOK, "no-store").body; string(body) != expected+"\n" {
			t.Errorf("query %s gave %s, expected %s", query, body, expected)
		}
	}
	if keys := decodeJSON[keyList](t, log.fetchPath(t, "/keys", http.StatusOK, "no-store")).Keys; len(keys) != testKeyCount {
		t.Errorf("the default page has %d keys, expected %d", len(keys), testKeyCount)
	}
}

func TestEachLimitRefusesWithRetryAfter(t *testing.T) {
	for name, exhaust := range map[string]func(*admission) (release func()){
		"CPU budget": func(a *admission) func() {
			limit := a.budget.Limit()
			a.budget.SetLimit(1)
			a.chargeCost(2 * maxQueueTime * 1000)
			return func() { a.budget.SetLimit(limit * rate.Limit(1e9)) }
		},
		"workers": func(a *admission) func() {
			for range cap(a.workers) {
				a.workers <- struct{}{}
			}
			return a.releaseWorker
		},
		"memory": func(a *admission) func() {
			a.reserveMemory(maxResponseBytes)
			return func() { a.releaseMemory(maxResponseBytes) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			log := newTestLog(t, 300)
			release := exhaust(log.server.bulkAdmission)
			if log.fetchPath(t, "/tile/entries/000", http.StatusTooManyRequests, "no-store").header.Get("Retry-After") != "1" {
				t.Error("429 has no Retry-After of 1")
			}
			release()
			log.fetchPath(t, "/tile/entries/000", http.StatusOK, immutable)
		})
	}
}

func TestCorruptEntriesAreNotServed(t *testing.T) {
	log := newTestLog(t, 300)
	log.store.SaveSnapshot(0, nil)
	assert.RequireNoError(t, log.store.Close())
	path := filepath.Join(log.directory, "log", "level-0", "00000000.segment")
	data, err := os.ReadFile(path)
	assert.RequireNoError(t, err)
	data[len(data)-1] ^= 1
	assert.RequireNoError(t, os.WriteFile(path, data, 0o600))
	log.store = openTestStore(t, log.directory)
	log.serveStore(t)
	if body := log.fetchPath(t, "/tile/entries/001.p/44", http.StatusInternalServerError, "no-store").body; bytes.Contains(body, []byte(log.directory)) {
		t.Errorf("error %q reveals a local path", body)
	}
	if status := log.store.GetStatus(); status.CorruptRangeCount != 1 || log.store.Err() != nil {
		t.Errorf("store has status %+v and error %v, expected it to run with one damaged range", status, log.store.Err())
	}
}

func FuzzParseTileAddress(f *testing.F) {
	for _, path := range []string{"000", "x001/x234/067.p/8", "x000/001", "999.p/256"} {
		f.Add(path)
	}
	f.Fuzz(func(t *testing.T, path string) {
		address, err := parseTileAddress(path)
		if err != nil {
			return
		}
		canonical := fmt.Sprintf("%03d", address.number%1000)
		for number := address.number / 1000; number > 0; number /= 1000 {
			canonical = fmt.Sprintf("x%03d/%s", number%1000, canonical)
		}
		if address.width != 256 {
			canonical += fmt.Sprintf(".p/%d", address.width)
		}
		if canonical != path || address.width == 0 || address.width > 256 {
			t.Fatalf("%q parses as %+v, whose path is %q", path, address, canonical)
		}
	})
}

// blockingSource holds each key lookup until released is closed.
type blockingSource struct {
	*testSource
	entered, released chan struct{}
}

func (s blockingSource) FindKey(id string) (Key, bool) {
	close(s.entered)
	<-s.released
	return s.testSource.FindKey(id)
}

func TestOnlyAChangeOfStoreWaitsForRequests(t *testing.T) {
	log := newTestLog(t, 10)
	source := blockingSource{log.source, make(chan struct{}), make(chan struct{})}
	log.server.SetSource(log.store, source, new(protocol.Membership))
	var running sync.WaitGroup
	running.Go(func() {
		if result := sendRequest(t, log.client, http.MethodGet, log.baseURL+"/lookup/key/key-0", ""); result.code != http.StatusOK {
			t.Errorf("the lookup has status %d, expected 200", result.code)
		}
	})
	<-source.entered
	log.server.SetSource(log.store, log.source, &protocol.Membership{Epoch: 1})
	var isReplaced atomic.Bool
	running.Go(func() {
		log.server.SetSource(nil, new(testSource), new(protocol.Membership))
		isReplaced.Store(true)
	})
	time.Sleep(50 * time.Millisecond)
	if isReplaced.Load() {
		t.Error("the store was replaced while a request was reading it")
	}
	close(source.released)
	running.Wait()
	log.fetchPath(t, "/entry/0", http.StatusServiceUnavailable, "no-store")
}
