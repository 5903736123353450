package transfer

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/test/assert"
)

func TestLyingPeersRankLast(t *testing.T) {
	store, forgedStore := newTestStore(t, 0), newTestStore(t, 1)
	client := startClient(t, identities.Genesis, func(party protocol.PartyID, conn *transport.Conn) {
		if party <= protocol.MaxFaulty {
			serveStore(conn, forgedStore)
		} else {
			// The lying peers are faster, so that they are asked first.
			serveAltered(conn, store, func(*wire.StoreResponse) bool { time.Sleep(20 * time.Millisecond); return true })
		}
	})
	requested, rejectedCount := storage.RecordRange{Table: storage.TableChunks, Count: 1}, 0
	for range 20 {
		assert.RequireValue(client.FetchRecords(t.Context(), requested, func(records [][]byte) error {
			if bytes.Equal(records[0], store.ExportRecords(requested, 1)[0]) {
				return nil
			}
			rejectedCount++
			return errors.New("false record")
		}))
	}
	if rejectedCount == 0 || rejectedCount > protocol.MaxFaulty {
		t.Fatalf("%d responses were rejected, expected some, but at most one of each lying peer", rejectedCount)
	}
}

func TestServerAnswersInvalidRequestsWithNothing(t *testing.T) {
	store := newTestStore(t, 0)
	client := startClient(t, identities.Genesis, func(_ protocol.PartyID, conn *transport.Conn) { serveStore(conn, store) })
	requests := []*wire.StoreRequest{
		{}, {Body: &wire.StoreRequest_Opening{Opening: &wire.OpeningQuery{Index: 1}}},
		{Body: &wire.StoreRequest_SnapshotPiece{SnapshotPiece: &wire.SnapshotPiece{Height: 1}}},
		{Body: &wire.StoreRequest_SnapshotPiece{SnapshotPiece: &wire.SnapshotPiece{Offset: 1<<64 - 1}}},
	}
	for _, first := range []uint64{1, 1 << 60, 1<<64 - 1} {
		for table := range uint32(storage.TableBlocks) + 2 {
			requests = append(requests, &wire.StoreRequest{Body: &wire.StoreRequest_Records{Records: &wire.RecordRange{Table: table, First: first, Count: 1<<64 - 1}}})
		}
		requests = append(requests,
			&wire.StoreRequest{Body: &wire.StoreRequest_Headers{Headers: &wire.HeaderRange{FirstHeight: first}}},
			&wire.StoreRequest{Body: &wire.StoreRequest_Headers{Headers: &wire.HeaderRange{LastHeight: first}}},
			&wire.StoreRequest{Body: &wire.StoreRequest_Envelopes{Envelopes: &wire.EnvelopeRange{Heights: []uint64{first, 0}, Positions: []uint32{1<<32 - 1}}}})
	}
	for _, request := range requests {
		response := assert.RequireValue(client.fetchFromPeer(t.Context(), 1, request))
		records, err := DecodeRecords(response.Records, 10)
		if len(records)+len(response.Frames)+len(response.Headers) > 0 || err != nil || store.GetStatus().CorruptRangeCount > 0 {
			t.Fatalf("request %v got response %v and error %v, or was taken for damage", request, response, err)
		}
	}
	_, err := client.FetchRecords(t.Context(), storage.RecordRange{Table: storage.TableBlocks, First: 5, Count: 1}, nil)
	if !errors.Is(err, ErrUnavailable) {
		t.Fatalf("a fetch of a block that nobody has returned %v, expected %v", err, ErrUnavailable)
	}
}

func TestRecordsSurviveCompressionInPieces(t *testing.T) {
	var records [][]byte
	for number := range 3000 {
		records = append(records, bytes.Repeat([]byte{byte(number), byte(number >> 8)}, number%700))
	}
	for _, count := range []int{0, 1, 500, len(records)} {
		decoded, err := DecodeRecords(EncodeRecords(records[:count]), uint64(count))
		if err != nil || !slices.EqualFunc(decoded, records[:count], bytes.Equal) {
			t.Errorf("%d records are decoded as %d other ones, with error %v", count, len(decoded), err)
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
