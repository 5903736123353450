package main

import (
	"bytes"
	"context"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	tesseraclient "github.com/transparency-dev/tessera/client"

	"github.com/purlane/custody/client"
)

func FuzzSplitBatch(f *testing.F) {
	f.Add(appendRequest(nil, client.Request{RequestID: "id", KeyID: "key", Message: []byte("message")}))
	f.Add([]byte{255, 255, 255, 255, 0})
	f.Fuzz(func(t *testing.T, batch []byte) {
		entries, err := splitBatch(batch)
		if size := len(slices.Concat(entries...)) + 4*len(entries); err == nil && size != len(batch) {
			t.Fatalf("entries cover %d bytes, expected %d", size, len(batch))
		}
	})
}

func TestSweepFindsCapacity(t *testing.T) {
	for _, capacity := range []float64{1000, 1499, 40000} {
		rate, err := findHighestRate(1000, func(rate float64) (bool, error) { return rate <= capacity, nil })
		if err != nil || rate > capacity || rate*sweepPrecision < capacity {
			t.Errorf("rate is %g with error %v, expected just under %g", rate, err, capacity)
		}
	}
	if _, err := findHighestRate(1000, func(float64) (bool, error) { return false, nil }); err == nil {
		t.Error("a sweep without a passed rate returned no error")
	}
}

func TestBlockAuditorDetectsDisagreement(t *testing.T) {
	auditor := &blockAuditor{digests: map[int64]digest{}}
	for i, firstIndex := range []uint64{5, 5, 6} {
		err := auditor.checkReply(&reply{Height: 1, Batches: []batchResult{{FirstIndex: firstIndex}}})
		if (err != nil) != (i == 2) {
			t.Errorf("reply %d with first index %d has error %v", i, firstIndex, err)
		}
	}
}

// startTessera returns a target that is connected to a new log.
func startTessera(t *testing.T) (*target, *logAuditor) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	t.Cleanup(cancel)
	command := &tesseraCommand{BatchSize: 16, BatchAge: time.Millisecond, CheckpointInterval: 100 * time.Millisecond}
	command.Dir = t.TempDir()
	handleBatch, err := command.openLog(ctx)
	if err != nil {
		t.Fatal(err)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go func() { _ = (&server{}).serveClients(ctx, listener, handleBatch) }()
	options := &loadOptions{Peer: "tessera"}
	peer, err := options.connectTarget(ctx, []address{{"127.0.0.1", listener.Addr().(*net.TCPAddr).Port}})
	if err != nil {
		t.Fatal(err)
	}
	auditor := peer.auditor.(*logAuditor)
	auditor.readTile = tesseraclient.FileFetcher{Root: filepath.Join(command.Dir, "log")}.ReadTile
	return peer, auditor
}

func TestTesseraDeduplicatesAndAuditDetectsCorruption(t *testing.T) {
	peer, auditor := startTessera(t)
	for range 2 {
		answer, err := peer.Sign(t.Context(), client.Request{RequestID: "id", KeyID: "key", Message: []byte("message")})
		if err != nil || answer.Proof.Index != 1 {
			t.Fatalf("answer is %+v with error %v, expected index 1, after the probe", answer, err)
		}
	}
	expectError := func(err error, expected string) {
		t.Helper()
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
	_, err := auditor.checkResult([][]byte{{0}}, &batchResult{Indexes: []uint64{2}})
	expectError(err, "outside the checkpoint")
	expectError(auditor.checkReply(&reply{Checkpoint: bytes.Replace(auditor.checkpoint, []byte("\n2\n"), []byte("\n3\n"), 1)}), "invalid checkpoint")

	leafHash, rootHash := auditor.leafHashes[1], auditor.rootHashes[2]
	auditor.leafHashes[1] = digest{}
	expectError(peer.auditRun(t.Context()), "leaf hash")
	auditor.leafHashes[1], auditor.rootHashes[2] = leafHash, digest{}
	expectError(peer.auditRun(t.Context()), "root hash")
	auditor.rootHashes[2] = rootHash
	if err := peer.auditRun(t.Context()); err != nil {
		t.Error(err)
	}
}
