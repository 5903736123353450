package state_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/platform/paged"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/state"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/test/assert"
)

// replayWithLateSnapshots captures a snapshot after each block and encodes all at the end. Each must
// equal the one that another node has encoded at once. It returns the first node.
func replayWithLateSnapshots(t *testing.T, history []recordedBlock) *node {
	late, reference := newNode(t), newNode(t)
	var captures []func() *paged.Snapshot
	var expected []*paged.Snapshot
	for _, block := range history {
		for _, n := range []*node{late, reference} {
			n.timestampMS = block.timestampMS
			n.applyPrepared(n.prepareAll(block.envelopes)...)
		}
		captures, expected = append(captures, late.CaptureSnapshot()), append(expected, reference.MarshalSnapshotAfresh())
	}
	for position, capture := range captures {
		if !capture().Equal(expected[position]) {
			t.Fatalf("the snapshot of block %d lacks a change, or has a later one", position+1)
		}
	}
	return late
}

// The race detector checks that a snapshot can be encoded during later blocks.
func TestCapturedSnapshotIgnoresLaterBlocks(t *testing.T) {
	n := newNamespaceNode(t, 9)
	for round, change := range []func(){
		func() { n.createKeys("m-1") },
		func() { n.submitRequests(request{"1", "a", "m"}, request{"2", "m-1", "m"}) },
		func() {
			n.applyOperations(governance.FreezeKeys([]string{"m-1"}), governance.CreateKeys([]string{"d"}))
		},
		func() { n.runCeremonies(protocol.AllParties) },
	} {
		n.applyOperations(governance.FreezeKeys([]string{"c"}))
		expected, capture := replayWithLateSnapshots(t, n.history).MarshalSnapshot(), n.CaptureSnapshot()
		var encoder sync.WaitGroup
		encoder.Go(func() { capture() })
		change()
		encoder.Wait()
		if !capture().Equal(expected) || n.MarshalSnapshot().Equal(expected) {
			t.Errorf("round %d: a captured snapshot has a later change, or a later snapshot lacks it", round)
		}
	}
}

func TestRequestsReuseEveryPage(t *testing.T) {
	n := newReadyNode(t)
	before := n.MarshalSnapshot()
	n.submitRequests(request{"1", "a", "m"})
	after := n.MarshalSnapshot()
	// Only the registry, which is small, is encoded again.
	if fresh := slices.DeleteFunc(slices.Clone(after.Pages), func(page *paged.Page) bool { return slices.Contains(before.Pages, page) }); len(fresh) != 1 {
		t.Errorf("%d of %d pages are new, expected 1", len(fresh), len(after.Pages))
	}
}

func TestSnapshotsAreDueByTimeAndPositions(t *testing.T) {
	const envelopeSize = 512
	n := newNode(t)
	if n.applyEnvelopes(); !n.IsSnapshotDue() {
		t.Fatal("no snapshot is due after the first block of version 5")
	}
	var requests []request
	for number := range envelopeSize {
		requests = append(requests, request{fmt.Sprint(number), "a", "m"})
	}
	// Positions count although the envelope is refused or was applied before.
	prepared := n.prepareEnvelope(n.signRequests("backend", backendKey, requests...))
	for _, step := range []struct {
		positionCount int
		elapsedMS     uint64
		expected      bool
	}{
		{1<<15 - envelopeSize, 5000, false}, {envelopeSize, 0, true},
		{1 << 17, 999, false}, {0, 1, true},
		{1<<18 - envelopeSize, 0, false}, {envelopeSize, 0, true},
	} {
		n.restoreFromSnapshot()
		n.timestampMS += step.elapsedMS
		block := n.storeBlock(nil)
		assert.RequireValue(n.Apply(block, slices.Repeat([]*state.Prepared{prepared}, step.positionCount/envelopeSize)))
		if n.IsSnapshotDue() != step.expected {
			t.Fatalf("IsSnapshotDue is %t after %+v", n.IsSnapshotDue(), step)
		}
	}
	assert.RequireValue(n.Apply(&protocol.Block{Version: protocol.MaxBlockVersion, Height: storage.SnapshotBlockInterval}, nil))
	if !n.IsSnapshotDue() {
		t.Errorf("no snapshot is due at height %d", storage.SnapshotBlockInterval)
	}
}

func TestStoredRequestsLackTheirPublicKeys(t *testing.T) {
	n := newReadyNode(t)
	var requests []request
	for number := range 48 {
		requests = append(requests, request{fmt.Sprint(number), "b", "m"})
	}
	index := n.submitRequests(requests...).Indexes[24]
	assert.RequireValue(n.store.WaitForRoot(n.store.GetSize()))
	key, _ := n.FindKey([]byte("b"))
	chunk := n.store.ExportRecords(storage.RecordRange{Table: storage.TableChunks, First: index / 16, Count: 1}, 1)[0]
	if entry := assert.RequireValue(n.store.ReadEntry(index)); bytes.Contains(chunk, key.GroupKey.PublicKey[:]) || !bytes.Contains(entry, key.GroupKey.PublicKey[:]) {
		t.Error("the stored chunk has the public key, or the entry lacks it")
	}
}

func TestLargeMessagesMakeASnapshotDueFromVersion6(t *testing.T) {
	for _, blockVersion := range []uint8{protocol.BlockVersion5, protocol.BlockVersion6} {
		n := newNode(t)
		n.blockVersion = blockVersion
		n.applyEnvelopes()
		large := request{"id", "a", strings.Repeat("m", 1<<14)}
		prepared := n.prepareEnvelope(n.signRequests("backend", backendKey, slices.Repeat([]request{large}, 64)...))
		n.timestampMS += 1000
		assert.RequireValue(n.Apply(n.storeBlock(nil), slices.Repeat([]*state.Prepared{prepared}, 64)))
		if n.IsSnapshotDue() != (blockVersion == protocol.BlockVersion6) {
			t.Errorf("after 64 MiB of messages, IsSnapshotDue is %t under version %d", n.IsSnapshotDue(), blockVersion)
		}
	}
}
