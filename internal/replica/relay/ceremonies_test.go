package relay_test

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/replica/relay"
	"github.com/purlane/custody/internal/replica/relay/relaytest"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/test/assert"
)

// deletingStore cannot hash a subtree that ends at deletedEnd, as after the deletion of that entry's chunk.
type deletingStore struct {
	*relaytest.Log
	deletedEnd atomic.Uint64
}

func (s *deletingStore) ReadSubtreeHash(begin, end uint64) ([32]byte, error) {
	if end == s.deletedEnd.Load() {
		return [32]byte{}, storage.ErrUnavailable
	}
	return s.Log.ReadSubtreeHash(begin, end)
}

func TestFeedOutlivesLastEntryOfSavedCheckpoint(t *testing.T) {
	store := &deletingStore{Log: relaytest.NewLog(t, 0)}
	store.RunCeremonies()
	config, request := store.NewRelayConfig(), relaytest.NewRequest([32]byte{}, []byte("message"))
	// The saved checkpoint ends inside a chunk of its own, which no proof under a later one needs.
	config.Store, config.SavedCheckpoint = store, store.AppendRecords(slices.Repeat([]storage.Record{request}, 16)...)
	for config.SavedCheckpoint.Size%16 != 3 {
		config.SavedCheckpoint = store.AppendRecords(request)
	}
	latest := store.AppendRecords(request, request, request, request)
	endpoint := relaytest.ServeConnections(t, store.Secrets(1).ReplicaKey, relay.New(config).ServeSigner)
	for _, expected := range []*wire.Checkpoint{config.SavedCheckpoint, latest} {
		conn := assert.RequireValue(relaytest.NewIdentity(t, store.Secrets(1).SignerKey).Dial(t.Context(), endpoint, transport.LaneSigner))
		conn.Send(&wire.SignerHello{Purpose: wire.SignerHello_PURPOSE_CEREMONY})
		conn.Send(&wire.CeremonyUpdate{Body: &wire.CeremonyUpdate_Request{Request: new(wire.CeremonyFeedRequest)}})
		var feed wire.CeremonyFeed
		assert.RequireNoError(t, conn.Receive(&feed))
		conn.Close()
		if feed.Checkpoint.GetSize() != expected.Size {
			t.Fatalf("the feed has a checkpoint of size %d, expected %d", feed.Checkpoint.GetSize(), expected.Size)
		}
		store.deletedEnd.Store(config.SavedCheckpoint.Size)
	}
}
