package transfer

import (
	"bytes"
	"context"
	"crypto/sha256"
	"math"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/platform/paged"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/test/assert"
)

// newTestStore returns a store with one chunk of entries, and a snapshot of several pieces.
func newTestStore(t *testing.T, stateByte byte) *storage.Store {
	directory := t.TempDir()
	store := assert.RequireValue(storage.Open(directory, discardLogger, nil))
	for range 16 {
		assert.RequireNoError(t, store.AppendEntries(0, 0, []storage.Entry{{Data: []byte{3, stateByte}}}))
	}
	store.SaveSnapshot(0, &paged.Snapshot{Root: bytes.Repeat([]byte{stateByte}, 5*minResponseBytes)})
	assert.RequireNoError(t, store.Close())
	store = assert.RequireValue(storage.Open(directory, discardLogger, nil))
	t.Cleanup(func() { _ = store.Close() })
	return store
}

func TestSnapshotNeedsThreeEqualOffers(t *testing.T) {
	var tally offerTally
	offer, forged := &wire.SnapshotOffer{Height: 5, ByteCount: 9, Digest: []byte{1}}, &wire.SnapshotOffer{Height: 6, Digest: []byte{2}}
	for _, step := range []struct {
		party          protocol.PartyID
		offers         []*wire.SnapshotOffer
		expectedHeight uint64
	}{
		{1, []*wire.SnapshotOffer{forged, forged, forged}, 0},
		{2, []*wire.SnapshotOffer{forged, {Height: 5, ByteCount: 1 << 40, Digest: offer.Digest}}, 0},
		{1, []*wire.SnapshotOffer{forged}, 0},
		{3, []*wire.SnapshotOffer{offer}, 0},
		{4, []*wire.SnapshotOffer{offer}, 0},
		{5, []*wire.SnapshotOffer{offer}, 5},
	} {
		if agreed := tally.recordOffers(step.party, step.offers); agreed.Height != step.expectedHeight {
			t.Fatalf("after %s the agreed snapshot is %+v, expected height %d", step.party, agreed, step.expectedHeight)
		}
	}
}

func TestSnapshotMustMatchAgreedDigest(t *testing.T) {
	stores := []*storage.Store{newTestStore(t, 0), newTestStore(t, 1)}
	client := startClient(t, identities.Genesis, func(party protocol.PartyID, conn *transport.Conn) { serveStore(conn, stores[(party+1)%2]) })
	agreed := stores[0].ListSnapshots()[0]
	snapshot, err := client.fetchSnapshot(t.Context(), 1, agreed)
	if err != nil || !bytes.Equal(snapshot, assert.RequireValue(stores[0].ReadSnapshot(0))) {
		t.Fatalf("the snapshot differs, or has error %v", err)
	}
	_, err = client.fetchSnapshot(t.Context(), 2, agreed)
	assert.CheckErrorText(t, err, "the snapshot has digest")
}

// recordReplay gives service the first blockCount headers, and an envelope whose frame has a quarter of its decoded size.
func recordReplay(service *Service, blockCount, frameBytesPerBlock uint64) {
	blocks := make([]protocol.FinalizedBlock, blockCount)
	for i := range blocks {
		blocks[i].Block = &protocol.Block{Height: uint64(i + 1), Envelopes: []protocol.EnvelopeRef{{Size: uint32(4 * frameBytesPerBlock)}}}
	}
	service.recordHeaders(blocks)
	service.replaySizes.frameBytes, service.replaySizes.decodedBytes = 1, 4
}

func TestSnapshotIsTakenOnlyIfItIsFaster(t *testing.T) {
	store := newTestStore(t, 0)
	for _, c := range []struct {
		requestBytes, requestCount, height, treeSize uint64
		expected                                     bool
	}{
		{0, 0, 9000, 2 << 20, false},
		{80, 2 << 20, 9000, 2 << 20, false},
		{80, maxReplayEntryDistance, 9000, store.GetSize() + maxReplayEntryDistance, true},
		{300, 2 << 20, 9000, 2 << 20, true},
		{300, 1 << 19, 9000, 1 << 19, false},
		{80, 100, storage.RetainedBlockCount, 100, true},
		{16 << 10, 33_000, 700, 33_000, true},
		{16 << 10, 33_000, 33_000, 33_000, true},
		{16 << 10, 3000, 700, 3000, false},
		// Retries add no entry.
		{80, 2 << 20, 9000, 0, true},
	} {
		service := New(discardLogger, nil)
		recordReplay(service, headersPerResponse, c.requestBytes*c.requestCount/c.height)
		if actual := service.isFarAhead(c.height, c.treeSize, store); actual != c.expected {
			t.Errorf("isFarAhead is %t for %+v", actual, c)
		}
	}
}

func TestCatchUpMeasuresTheSizeOfItsReplay(t *testing.T) {
	chain := new(testChain).appendBlocks(identities.Genesis, "genuine", 10, 1, 1)
	client := startClient(t, identities.Genesis, func(_ protocol.PartyID, conn *transport.Conn) { serveStore(conn, chain) })
	readChain(t, client, identities.Genesis, chain)
	expected := float64(len(slices.Concat(slices.Concat(chain.frames...)...)))
	client.mutex.Lock()
	defer client.mutex.Unlock()
	if actual := client.replaySizes.estimateFrameBytes(0, 10); math.Abs(actual-expected) > expected/100 {
		t.Errorf("the estimate is %.0f bytes, expected %.0f", actual, expected)
	}
}

// A faulty server can delay its last piece until the store has replayed the blocks.
func TestDelayedSnapshotIsDiscardedAfterCatchUp(t *testing.T) {
	store := newTestStore(t, 0)
	snapshot := assert.RequireValue(store.ReadSnapshot(0))
	digest := sha256.Sum256(snapshot)
	offer := &wire.SnapshotOffer{Height: 1, TreeSize: 2 * minSnapshotEntryDistance, ByteCount: uint64(len(snapshot)), Digest: digest[:]}
	var tally offerTally
	tally.recordOffers(2, []*wire.SnapshotOffer{offer})
	tally.recordOffers(3, []*wire.SnapshotOffer{offer})
	var replaysBlocks atomic.Bool
	client := startClient(t, identities.Genesis, func(_ protocol.PartyID, conn *transport.Conn) {
		for request := new(wire.StoreRequest); conn.Receive(request) == nil; {
			if request.GetSnapshotPiece() != nil && replaysBlocks.Load() {
				block := &protocol.Block{Version: protocol.MinProposedBlockVersion, Height: 1}
				assert.RequireNoError(t, store.AppendBlock(protocol.FinalizedBlock{Block: block}, nil))
			}
			conn.Send(&wire.StoreResponse{Snapshots: []*wire.SnapshotOffer{offer}, Records: EncodeRecords([][]byte{snapshot})})
		}
	})
	recordReplay(client, 1, 2*maxReplayBytes*offer.TreeSize)
	if fetched := client.pollSnapshots(t.Context(), store, 1, &tally, new(pageDownload)); fetched == nil || !bytes.Equal(fetched.Root, snapshot) {
		t.Fatal("the snapshot is absent or differs while the store is behind")
	}
	replaysBlocks.Store(true)
	if fetched := client.pollSnapshots(t.Context(), store, 1, &tally, new(pageDownload)); fetched != nil {
		t.Fatalf("the snapshot of height %d is returned at store height %d, expected none", offer.Height, store.GetHeight())
	}
}

func TestOffersAreNotPolledWithoutConnection(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	New(discardLogger, nil).WaitForSnapshot(ctx, nil, func() bool {
		t.Error("a poll began before any connection, so the next is a whole offerPollInterval later")
		return false
	})
}

func TestSnapshotIsTakenIfPeersLackTheBlocks(t *testing.T) {
	store := newTestStore(t, 0)
	snapshot := assert.RequireValue(store.ReadSnapshot(0))
	digest := sha256.Sum256(snapshot)
	offer := &wire.SnapshotOffer{Height: 9, TreeSize: 100, ByteCount: uint64(len(snapshot)), Digest: digest[:]}
	client := startClient(t, identities.Genesis, func(_ protocol.PartyID, conn *transport.Conn) {
		for conn.Receive(new(wire.StoreRequest)) == nil {
			conn.Send(&wire.StoreResponse{Snapshots: []*wire.SnapshotOffer{offer}, Records: EncodeRecords([][]byte{snapshot}), LastAbsentHeight: 1})
		}
	})
	var tally offerTally
	for peer := protocol.PartyID(1); peer <= 4; peer++ {
		if fetched := client.pollSnapshots(t.Context(), store, peer, &tally, new(pageDownload)); (fetched != nil) != (peer == 4) {
			t.Fatalf("the snapshot is present (%t) after %d peers have said that they lack block 1, expected it after 4", fetched != nil, peer)
		}
	}
}

func TestSnapshotIsTakenWhileAnEnvelopeIsBlocked(t *testing.T) {
	store := newTestStore(t, 0)
	snapshot := assert.RequireValue(store.ReadSnapshot(0))
	digest := sha256.Sum256(snapshot)
	offer := &wire.SnapshotOffer{Height: 9, TreeSize: 100, ByteCount: uint64(len(snapshot)), Digest: digest[:]}
	client := startClient(t, identities.Genesis, func(_ protocol.PartyID, conn *transport.Conn) {
		for conn.Receive(new(wire.StoreRequest)) == nil {
			conn.Send(&wire.StoreResponse{Snapshots: []*wire.SnapshotOffer{offer}, Records: EncodeRecords([][]byte{snapshot})})
		}
	})
	withdraw := client.ReportBlocked()
	if client.WaitForSnapshot(t.Context(), store, func() bool { return false }) == nil {
		t.Fatal("a party with a blocked envelope takes no snapshot")
	}
	withdraw()
	var tally offerTally
	for peer := protocol.PartyID(1); peer <= 4; peer++ {
		if client.pollSnapshots(t.Context(), store, peer, &tally, new(pageDownload)) != nil {
			t.Fatal("a party takes a snapshot that is near, although no envelope is blocked")
		}
	}
}

func TestTwoPeersCannotRaiseArchivedHeight(t *testing.T) {
	heights := [...]uint64{1: 1 << 60, 2: 1 << 60, 3: 65535, 7: 0}
	client := startClient(t, identities.Genesis, func(party protocol.PartyID, conn *transport.Conn) {
		for conn.Receive(new(wire.StoreRequest)) == nil {
			conn.Send(&wire.StoreResponse{ArchivedHeight: heights[party]})
		}
	})
	if height := client.FetchArchivedHeight(t.Context()); height != 65535 {
		t.Fatalf("the archived height is %d, expected 65535", height)
	}
}
