package storesync

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/test/assert"
)

var discardLogger = slog.New(slog.DiscardHandler)

// newTestClient returns the client of party 7, whose peers serve each connection with handle.
func newTestClient(t *testing.T, handle func(protocol.PartyID, *transport.Conn)) *Client {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	assert.RequireNoError(t, err)
	config := ClientConfig{Self: 7, Identity: assert.RequireValue(transport.NewIdentity(privateKey)), Logger: discardLogger}
	for _, party := range protocol.AllParties.ListMembers() {
		listener := assert.RequireValue(net.Listen("tcp", "127.0.0.1:0"))
		config.Endpoints[party-1] = transport.Endpoint{Address: listener.Addr().String(), Key: publicKey}
		go config.Identity.Serve(t.Context(), listener, discardLogger, func(transport.Lane, ed25519.PublicKey) bool { return true }, func(conn *transport.Conn) { handle(party, conn) })
	}
	return NewClient(t.Context(), config)
}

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
	client := newTestClient(t, func(party protocol.PartyID, conn *transport.Conn) { NewServer(stores[party-1], party).Serve(conn, 7) })
	agreed := stores[0].ListSnapshots()[0]
	if snapshot, err := client.fetchSnapshot(t.Context(), client.peers[0], agreed); err != nil || !bytes.Equal(snapshot, assert.RequireValue(stores[0].ReadSnapshot(0))) {
		t.Fatalf("the snapshot differs, or has error %v", err)
	}
	_, err := client.fetchSnapshot(t.Context(), client.peers[1], agreed)
	assert.CheckErrorText(t, err, "the snapshot has digest")
}

func TestFaultyPeersAreNotAskedAgain(t *testing.T) {
	store, forgedStore := newTestStore(t, 0), newTestStore(t, 1)
	var silentConnectionCount atomic.Int64
	client := newTestClient(t, func(party protocol.PartyID, conn *transport.Conn) {
		switch party {
		case 1:
			NewServer(forgedStore, party).Serve(conn, 7)
		case 2:
			silentConnectionCount.Add(1)
			<-conn.Context().Done()
		default:
			NewServer(store, party).Serve(conn, 7)
		}
	})
	requested, rejectedCount := storage.RecordRange{Table: storage.TableChunks, Count: 1}, 0
	for range 5 {
		assert.RequireValue(client.FetchRecords(t.Context(), requested, func(records [][]byte) error {
			if bytes.Equal(records[0], store.ExportRecords(requested, 1)[0]) {
				return nil
			}
			rejectedCount++
			return errors.New("false record")
		}))
	}
	if rejectedCount != 1 || silentConnectionCount.Load() != 1 {
		t.Fatalf("the lying peer was asked %d times and the silent one %d times, expected once each", rejectedCount, silentConnectionCount.Load())
	}
}

func TestServerAnswersInvalidRequestsWithNothing(t *testing.T) {
	server := NewServer(newTestStore(t, 0), 1)
	client := newTestClient(t, func(_ protocol.PartyID, conn *transport.Conn) { server.Serve(conn, 7) })
	requests := []*wire.StoreRequest{
		{}, {Body: &wire.StoreRequest_Opening{Opening: &wire.OpeningQuery{Index: 1}}},
		{Body: &wire.StoreRequest_SnapshotPiece{SnapshotPiece: &wire.SnapshotPiece{Height: 1}}},
		{Body: &wire.StoreRequest_SnapshotPiece{SnapshotPiece: &wire.SnapshotPiece{Offset: 1<<64 - 1}}},
	}
	for table := range uint32(storage.TableBlocks) + 2 {
		for _, first := range []uint64{1, 1 << 60, 1<<64 - 1} {
			requests = append(requests, &wire.StoreRequest{Body: &wire.StoreRequest_Records{Records: &wire.RecordRange{Table: table, First: first, Count: 1<<64 - 1}}})
		}
	}
	for _, request := range requests {
		response := assert.RequireValue(client.exchangeMessages(t.Context(), client.peers[0], request))
		if records, err := DecodeRecords(response.Records, 10); len(records) > 0 || err != nil || server.store.GetStatus().DamagedRangeCount > 0 {
			t.Fatalf("request %v got records %q and error %v, or was taken for damage", request, records, err)
		}
	}
	// A request in place of the acknowledgement ends the connection.
	conn := client.peers[0].conn
	conn.Send(requests[1])
	conn.Send(requests[1])
	if errors.Join(conn.Receive(new(wire.StoreResponse)), conn.Receive(new(wire.StoreResponse))) == nil {
		t.Fatal("two requests without an acknowledgement got two responses")
	}
}

func TestPacerFollowsSpareCapacity(t *testing.T) {
	const roundTrip = 30 * time.Millisecond
	pacer := newPacer()
	pacer.observeResponse(0, roundTrip)
	for _, link := range []struct {
		spareMbit          int
		minLimit, maxLimit int
	}{{100, 100 << 10, 240 << 10}, {10_000, maxResponseBytes, maxResponseBytes}, {10, minResponseBytes, minResponseBytes}} {
		for round := range 100 {
			pacer.observeResponse(pacer.byteLimit, roundTrip+time.Duration(pacer.byteLimit*8/link.spareMbit)*time.Microsecond)
			if round >= 30 && (pacer.byteLimit < link.minLimit || pacer.byteLimit > link.maxLimit) {
				t.Fatalf("at %d Mbit/s a response has %d bytes, expected %d to %d", link.spareMbit, pacer.byteLimit, link.minLimit, link.maxLimit)
			}
		}
	}
}

func FuzzDecodeRecords(f *testing.F) {
	f.Add(EncodeRecords([][]byte{[]byte("first"), {}, []byte("third")}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if records, err := DecodeRecords(data, 2); err == nil && len(records) > 2 {
			t.Fatalf("got %d records, expected at most 2", len(records))
		}
	})
}
