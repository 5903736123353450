package transfer

import (
	"bytes"
	"testing"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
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
	store.SaveSnapshot(0, bytes.Repeat([]byte{stateByte}, 5*minResponseBytes))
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

func TestSnapshotIsTakenOnlyIfItIsFaster(t *testing.T) {
	store := newTestStore(t, 0)
	for _, c := range []struct {
		requestBytes     int
		height, treeSize uint64
		expected         bool
	}{
		{0, 9000, 2 * minSnapshotEntryDistance, false},
		{80, 9000, 2 * minSnapshotEntryDistance, false},
		{300, 9000, 2 * minSnapshotEntryDistance, true},
		{300, 9000, minSnapshotEntryDistance / 2, false},
		{80, storage.RetainedBlockCount, 100, true},
	} {
		service := New(discardLogger, nil)
		service.recordEnvelopes([]*protocol.Envelope{{Kind: protocol.KindRequests, Frame: make([]byte, 10*c.requestBytes), Requests: make([]protocol.Request, 10)}})
		if actual := service.isFarAhead(c.height, c.treeSize, store); actual != c.expected {
			t.Errorf("isFarAhead is %t for %+v", actual, c)
		}
	}
}
