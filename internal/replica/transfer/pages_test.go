package transfer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/platform/paged"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/test/assert"
)

// newPagedStore returns a store whose snapshot has a page for each of pageNumbers.
func newPagedStore(t *testing.T, pageNumbers ...int) *storage.Store {
	directory := t.TempDir()
	store := assert.RequireValue(storage.Open(directory, discardLogger, nil))
	assert.RequireNoError(t, store.AppendEntries(0, 0, []storage.Entry{{Data: governance.MarshalRulesEntry(0, protocol.BlockVersion5)}}))
	state := new(paged.Snapshot)
	for _, number := range pageNumbers {
		state.Pages = append(state.Pages, &paged.Page{Data: fmt.Append(nil, "page ", number)})
	}
	store.SaveSnapshot(0, state)
	assert.RequireNoError(t, store.Close())
	store = assert.RequireValue(storage.Open(directory, discardLogger, nil))
	t.Cleanup(func() { _ = store.Close() })
	return store
}

type countingSource struct {
	storage.Source
	successCount atomic.Int64
}

func (s *countingSource) FetchRecords(ctx context.Context, requested storage.RecordRange, verify func([][]byte) error) ([][]byte, error) {
	records, err := s.Source.FetchRecords(ctx, requested, verify)
	if err == nil {
		s.successCount.Add(1)
	}
	return records, err
}

// The peers have dropped the first snapshot, and parties 1 and 2 answer with other pages.
func TestDownloadKeepsItsPagesForTheNextSnapshot(t *testing.T) {
	own, dropped, current := newPagedStore(t, 1), newPagedStore(t, 1, 2, 3, 4), newPagedStore(t, 1, 2, 3, 3, 5)
	peers := &countingSource{Source: startClient(t, identities.Genesis, func(party protocol.PartyID, conn *transport.Conn) {
		if party <= protocol.MaxFaulty {
			for request := new(wire.StoreRequest); conn.Receive(request) == nil; {
				conn.Send(&wire.StoreResponse{Records: EncodeRecords([][]byte{[]byte("page 6")})})
			}
		}
		serveStore(conn, current)
	})}
	var download pageDownload
	if snapshot, err := download.fetchPages(t.Context(), peers, own, 0, assert.RequireValue(dropped.ReadSnapshot(0))); snapshot != nil || !errors.Is(err, ErrUnavailable) {
		t.Fatalf("the download of the dropped snapshot has error %v, expected ErrUnavailable", err)
	}
	snapshot := assert.RequireValue(download.fetchPages(t.Context(), peers, own, 0, assert.RequireValue(current.ReadSnapshot(0))))
	var contents []string
	for _, page := range snapshot.Pages {
		contents = append(contents, string(page.Data))
	}
	if !slices.Equal(contents, []string{"page 1", "page 2", "page 3", "page 5"}) || peers.successCount.Load() != 3 {
		t.Errorf("the download has %q after fetching %d pages, expected 3", contents, peers.successCount.Load())
	}
}
