package transfer

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/test/assert"
)

// archiveOnlyStore has no local records. It answers each request for records with export.
type archiveOnlyStore struct {
	Store
	export func() (records [][]byte, isPending bool)
}

func (archiveOnlyStore) ExportRecords(storage.RecordRange, int) [][]byte { return nil }

func (s archiveOnlyStore) ExportArchivedRecords(protocol.PartyID, storage.RecordRange, int) ([][]byte, bool) {
	return s.export()
}

func startArchiveClient(t *testing.T, export func(protocol.PartyID, *transport.Conn) ([][]byte, bool)) *Service {
	client := startClient(t, identities.Genesis, func(party protocol.PartyID, conn *transport.Conn) {
		serveStore(conn, archiveOnlyStore{export: func() ([][]byte, bool) { return export(party, conn) }})
	})
	t.Cleanup(func() {
		client.mutex.Lock()
		defer client.mutex.Unlock()
		for party := range client.peers {
			if count := client.peers[party].pendingCount; count != 0 {
				t.Errorf("party %d has pendingCount %d after the last fetch, expected 0", party, count)
			}
		}
	})
	return client
}

func fetchFirstChunk(ctx context.Context, client *Service, isLocalOnly bool) error {
	_, err := client.FetchRecords(ctx, storage.RecordRange{Table: storage.TableChunks, Count: 1, IsLocalOnly: isLocalOnly}, func([][]byte) error { return nil })
	return err
}

// Only party 1 has the record.
func TestPendingResponseIsNotAbsence(t *testing.T) {
	var requestCount atomic.Int64
	client := startArchiveClient(t, func(party protocol.PartyID, _ *transport.Conn) ([][]byte, bool) {
		if party != 1 {
			return nil, false
		}
		if requestCount.Add(1) <= 10 {
			return nil, true
		}
		return [][]byte{{1}}, false
	})
	assert.RequireNoError(t, fetchFirstChunk(t.Context(), client, false))
}

// Party 6 has the record, but ranks last.
func TestEndlessPendingResponsesAreHedged(t *testing.T) {
	t.Parallel()
	client := startArchiveClient(t, func(party protocol.PartyID, _ *transport.Conn) ([][]byte, bool) {
		if party == 6 {
			return [][]byte{{1}}, false
		}
		return nil, party <= protocol.MaxFaulty
	})
	client.demotePeer(6, true)
	assert.RequireNoError(t, fetchFirstChunk(t.Context(), client, false))
}

func TestPendingResponseToLocalRequestIsAbsence(t *testing.T) {
	client := startArchiveClient(t, func(protocol.PartyID, *transport.Conn) ([][]byte, bool) { return nil, true })
	if err := fetchFirstChunk(t.Context(), client, true); !errors.Is(err, ErrUnavailable) {
		t.Fatalf("the fetch returned %v, expected %v", err, ErrUnavailable)
	}
}

// Party 1 disconnects during its read, and the others fail theirs.
func TestFailedArchiveReadsEndFetch(t *testing.T) {
	var requestCounts [protocol.PartyCount + 1]atomic.Int64
	client := startArchiveClient(t, func(party protocol.PartyID, conn *transport.Conn) ([][]byte, bool) {
		count := requestCounts[party].Add(1)
		if party == 1 && count == 2 {
			conn.Close()
		}
		return nil, count <= 3
	})
	if err := fetchFirstChunk(t.Context(), client, false); !errors.Is(err, ErrUnavailable) {
		t.Fatalf("the fetch returned %v, expected %v", err, ErrUnavailable)
	}
}
