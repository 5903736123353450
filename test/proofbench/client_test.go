package main

import (
	"encoding/json"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/replica/logserver"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/receipt"
)

// A flipped bit in any hash of a proof must count as a failure, although the
// client takes the old root from the proof.
func TestClientVerifiesEveryHash(t *testing.T) {
	logger := slog.New(slog.DiscardHandler)
	store, err := storage.Open(t.TempDir(), logger, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	if err := extendTree(store, 140_003); err != nil {
		t.Fatal(err)
	}
	keys := protocoltest.NewCluster("example.com/log")
	size, root := store.GetTreeHead()
	note, policyText := signTreeHead(keys, size, root)
	policy, err := receipt.ParsePolicy(policyText)
	if err != nil {
		t.Fatal(err)
	}
	handler := logserver.New(store, fixedSource{note, size}, keys.Genesis, config.PublicBandwidth{}, logger, nil)
	var corruptPosition atomic.Int64 // -1 for none
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		recorder := httptest.NewRecorder()
		handler.ServeHTTP(recorder, request)
		body := recorder.Body.Bytes()
		var proof struct{ Hashes [][]byte }
		if position := int(corruptPosition.Load()); position >= 0 && json.Unmarshal(body, &proof) == nil {
			proof.Hashes[position%len(proof.Hashes)][0] ^= 1
			body, _ = json.Marshal(proof)
		}
		_, _ = writer.Write(body)
	}))
	defer server.Close()

	for _, usesInclusion := range []bool{false, true} {
		client := &proofClient{
			baseURL: server.URL, options: loadOptions{usesInclusion: usesInclusion},
			verifier: receipt.NewVerifier(policy), random: rand.New(rand.NewPCG(1, 2)),
		}
		for iteration := range int64(420) {
			position := iteration%21 - 1
			corruptPosition.Store(position)
			var expected []string
			if position >= 0 {
				expected = []string{errInvalidProof.Error()}
			}
			if failures := client.runPoll(t.Context()); !slices.Equal(failures, expected) {
				t.Fatalf("inclusion %v, corrupt position %d: got failures %q, expected %q", usesInclusion, position, failures, expected)
			}
		}
		client.transport.CloseIdleConnections()
	}
}
