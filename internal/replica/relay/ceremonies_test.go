package relay_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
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

// steppedBudget gives a turn for each element of turns.
type steppedBudget struct {
	t     *testing.T
	turns chan struct{}
	// charges gets the sent and the read bytes of each charge.
	charges      chan int
	waitingCount atomic.Int32
}

func (b *steppedBudget) WaitForTurn(ctx context.Context, _ protocol.PartyID) error {
	if count := b.waitingCount.Add(1); count > 1 {
		b.t.Errorf("%d steps wait for one turn, expected each to follow the previous charge", count)
	}
	select {
	case <-b.turns:
		return nil
	case <-ctx.Done():
		b.waitingCount.Add(-1)
		return ctx.Err()
	}
}

func (b *steppedBudget) ChargeAnswer(_ protocol.PartyID, sentBytes, readBytes int) {
	b.waitingCount.Add(-1)
	b.charges <- sentBytes + readBytes
}

// largeRecordStore enlarges each attachment by 200 KiB.
type largeRecordStore struct{ *relaytest.Log }

func (s largeRecordStore) ReadRecords(indexes []uint64) ([]storage.Record, error) {
	records, err := s.Log.ReadRecords(indexes)
	for i := range records {
		records[i].Attachment = slices.Concat(records[i].Attachment, make([]byte, 200<<10))
	}
	return records, err
}

func TestAllConnectionsOfAnotherPartysSignerAreCharged(t *testing.T) {
	const connectionCount, messageSize = 2, 100
	log := relaytest.NewLog(t, 1)
	log.RunCeremonies()
	config, budget := log.NewRelayConfig(), &steppedBudget{t: t, turns: make(chan struct{}), charges: make(chan int, 2*connectionCount)}
	config.Store, config.TransferBudget = largeRecordStore{log}, budget
	config.Submit = func(*protocol.Envelope) error { return nil }
	served := relay.New(config)
	endpoint := relaytest.ServeConnections(t, log.Secrets(1).ReplicaKey, func(conn *transport.Conn) { served.ServeOtherPendingSigner(conn, 7) })
	feeds := make(chan *wire.CeremonyFeed, connectionCount)
	for range connectionCount {
		conn := assert.RequireValue(relaytest.NewIdentity(t, log.Secrets(7).SignerKey).Dial(t.Context(), endpoint, transport.LaneSigner))
		defer conn.Close()
		conn.Send(&wire.SignerHello{Purpose: wire.SignerHello_PURPOSE_CEREMONY})
		conn.Send(&wire.CeremonyUpdate{Body: &wire.CeremonyUpdate_Message{Message: make([]byte, messageSize)}})
		conn.Send(&wire.CeremonyUpdate{Body: &wire.CeremonyUpdate_Request{Request: new(wire.CeremonyFeedRequest)}})
		go func() {
			for feed := new(wire.CeremonyFeed); conn.Receive(feed) == nil; feed = new(wire.CeremonyFeed) {
				feeds <- feed
			}
		}()
	}
	messageCount := 0
	for feedCount := 0; feedCount < connectionCount; {
		select {
		case <-feeds:
			t.Fatal("a feed arrived without a turn")
		case budget.turns <- struct{}{}:
		}
		if charge := <-budget.charges; charge != messageSize {
			if feed := <-feeds; proto.Size(feed) < charge || proto.Size(feed) > charge+8 || len(feed.Indexes) != 2 {
				t.Fatalf("a feed of %d bytes has %d entries and is charged %d, expected 2 entries and its size", proto.Size(feed), len(feed.Indexes), charge)
			}
			feedCount++
		} else {
			messageCount++
		}
	}
	if messageCount != connectionCount {
		t.Errorf("%d messages are charged, expected %d", messageCount, connectionCount)
	}
}

func TestAnotherPartysSignerCausesNoWrite(t *testing.T) {
	log := relaytest.NewLog(t, 0)
	log.RunCeremonies()
	config, saves := log.NewRelayConfig(), new(atomic.Int32)
	config.TransferBudget, config.SaveCheckpoint = &steppedBudget{t: t, turns: make(chan struct{}), charges: make(chan int, 4)}, func(*wire.Checkpoint) { saves.Add(1) }
	close(config.TransferBudget.(*steppedBudget).turns)
	served := relay.New(config)
	for _, serve := range []func(*transport.Conn){func(conn *transport.Conn) { served.ServeOtherPendingSigner(conn, 7) }, served.ServePendingSigner} {
		if saves.Load() != 0 {
			t.Fatal("the feed of another party's signer has saved a checkpoint")
		}
		conn := assert.RequireValue(relaytest.NewIdentity(t, log.Secrets(7).SignerKey).Dial(t.Context(), relaytest.ServeConnections(t, log.Secrets(1).ReplicaKey, serve), transport.LaneSigner))
		conn.Send(&wire.SignerHello{Purpose: wire.SignerHello_PURPOSE_CEREMONY})
		// The second feed follows the save of the first.
		for range 2 {
			conn.Send(&wire.CeremonyUpdate{Body: &wire.CeremonyUpdate_Request{Request: new(wire.CeremonyFeedRequest)}})
			assert.RequireNoError(t, conn.Receive(new(wire.CeremonyFeed)))
		}
		conn.Close()
	}
	if saves.Load() == 0 {
		t.Error("the feed of the party's own signer has saved no checkpoint")
	}
}

func TestAnotherPartysSignerKeepsItsTwoNewestConnections(t *testing.T) {
	log := relaytest.NewLog(t, 0)
	log.RunCeremonies()
	config, budget := log.NewRelayConfig(), &steppedBudget{t: t, turns: make(chan struct{}), charges: make(chan int, 16)}
	close(budget.turns)
	config.TransferBudget = budget
	served := relay.New(config)
	endpoint := relaytest.ServeConnections(t, log.Secrets(1).ReplicaKey, func(conn *transport.Conn) { served.ServeOtherPendingSigner(conn, 7) })
	fetchFeed := func(conn *transport.Conn) error {
		conn.Send(&wire.CeremonyUpdate{Body: &wire.CeremonyUpdate_Request{Request: new(wire.CeremonyFeedRequest)}})
		return conn.Receive(new(wire.CeremonyFeed))
	}
	conns := make([]*transport.Conn, 4)
	for index := range conns {
		conns[index] = assert.RequireValue(relaytest.NewIdentity(t, log.Secrets(7).SignerKey).Dial(t.Context(), endpoint, transport.LaneSigner))
		defer conns[index].Close()
		conns[index].Send(&wire.SignerHello{Purpose: wire.SignerHello_PURPOSE_CEREMONY})
		assert.RequireNoError(t, fetchFeed(conns[index]))
	}
	for index, conn := range conns {
		if err := fetchFeed(conn); (err == nil) != (index >= 2) {
			t.Errorf("connection %d of 4 has the error %v, expected only the last two to be served", index+1, err)
		}
	}
}
