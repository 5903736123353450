package signer_test

import (
	"sync"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/purlane/custody/internal/crypto/dkg"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/replica/relay/relaytest"
	"github.com/purlane/custody/internal/signer"
	"github.com/purlane/custody/test/assert"
)

func TestSignersGenerateKeysThroughRelays(t *testing.T) {
	log := relaytest.NewLog(t, 2)
	for _, party := range protocol.AllParties.ListMembers() {
		_, endpoint := relaytest.StartRelay(t, log, party)
		relaytest.StartSigner(t, log.Cluster, party, endpoint.Address)
		if party == 1 {
			relaytest.StartSigner(t, log.Cluster, party, endpoint.Address)
		}
	}
	relaytest.WaitUntil(t, "all parties hold the log key and two payout keys", func() bool {
		keyCount := 0
		for _, activation := range log.ListActivations() {
			if activation.Holders == protocol.AllParties {
				keyCount += len(activation.Keys)
			}
		}
		return keyCount == 3
	})
}

// startFeeder starts a signer, and returns it with its ceremony connection after
// the first feed request.
func startFeeder(t *testing.T, log *relaytest.Log) (isReady func() bool, conn *transport.Conn) {
	conns := make(chan *transport.Conn, 1)
	endpoint := relaytest.ServeConnections(t, log.Secrets(1).ReplicaKey, func(conn *transport.Conn) {
		var hello wire.SignerHello
		if conn.Receive(&hello) == nil && hello.Purpose == wire.SignerHello_PURPOSE_CEREMONY && conn.Receive(new(wire.CeremonyUpdate)) == nil {
			select {
			case conns <- conn:
			default:
			}
		}
		<-conn.Context().Done()
	})
	started, _ := relaytest.StartSigner(t, log.Cluster, 1, endpoint.Address)
	relaytest.WaitUntil(t, "the signer requests a feed", func() bool { return len(conns) > 0 })
	return started.IsReady, <-conns
}

func TestSignerDealsOnlyOnceCaughtUp(t *testing.T) {
	log := relaytest.NewLog(t, 0)
	isReady, conn := startFeeder(t, log)
	feed := buildFeed(t, log)
	feed.CaughtUp = false
	var update wire.CeremonyUpdate
	for _, feed := range []*wire.CeremonyFeed{feed, {}, {CaughtUp: true}} {
		if isReady() {
			t.Fatal("signer is ready before it has caught up")
		}
		conn.Send(feed)
		if err := conn.Receive(&update); err != nil || update.GetRequest().GetFromIndex() != 1 {
			t.Fatalf("got %v and error %v, expected a request from index 1", &update, err)
		}
	}
	if err := conn.Receive(&update); err != nil {
		t.Fatal(err)
	}
	if message, err := dkg.ParseMessage(log.Genesis, update.GetMessage()); err != nil || message.Type != dkg.TypeDealing {
		t.Fatalf("got %v and error %v, expected a dealing", message, err)
	}
	relaytest.WaitUntil(t, "the signer is ready", isReady)
}

func TestSignerRejectsUnprovenFeed(t *testing.T) {
	log := relaytest.NewLog(t, 0)
	valid := buildFeed(t, log)
	for name, alter := range map[string]func(*wire.CeremonyFeed){
		"four cosignatures": func(feed *wire.CeremonyFeed) { feed.Checkpoint.Cosignatures = feed.Checkpoint.Cosignatures[:4] },
		"altered entry":     func(feed *wire.CeremonyFeed) { feed.Entries.Entries[0][8] ^= 1 },
		"no attachments":    func(feed *wire.CeremonyFeed) { feed.Entries.Attachments = nil },
	} {
		t.Run(name, func(t *testing.T) {
			isReady, conn := startFeeder(t, log)
			feed := proto.CloneOf(valid)
			alter(feed)
			conn.Send(feed)
			var update wire.CeremonyUpdate
			if err := conn.Receive(&update); err == nil || isReady() {
				t.Errorf("signer answered %v, expected it to disconnect", &update)
			}
		})
	}
}

func TestSuccessorRereadsTheFeedOnlyAfterItsEnd(t *testing.T) {
	log, conns := relaytest.NewLog(t, 0), make(chan *transport.Conn)
	endpoint := relaytest.ServeConnections(t, log.Secrets(1).ReplicaKey, func(conn *transport.Conn) {
		var hello wire.SignerHello
		if conn.Receive(&hello) == nil && hello.Purpose == wire.SignerHello_PURPOSE_CEREMONY {
			select {
			case conns <- conn:
			case <-conn.Context().Done():
			}
		}
		<-conn.Context().Done()
	})
	successor := assert.RequireValue(signer.New(signer.Config{
		Membership: log.Genesis, Party: 1, SignerKey: protocoltest.DeriveKey("successor"), EncryptionKey: log.Secrets(2).EncryptionKey,
		ReplicaAddress: endpoint.Address, Logger: relaytest.Logger,
	}))
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { _ = successor.Run(t.Context()) })
	firstPart := buildFeed(t, log)
	firstPart.CaughtUp = false
	for index, connection := range []struct {
		expectedIndex uint64
		feed          *wire.CeremonyFeed
	}{{0, firstPart}, {1, &wire.CeremonyFeed{CaughtUp: true}}, {0, firstPart}} {
		conn := <-conns
		var update wire.CeremonyUpdate
		if err := conn.Receive(&update); err != nil || update.GetRequest().GetFromIndex() != connection.expectedIndex {
			t.Fatalf("connection %d starts with %v and the error %v, expected a request from index %d", index, &update, err, connection.expectedIndex)
		}
		conn.Send(connection.feed)
		assert.RequireNoError(t, conn.Receive(&update))
		conn.Close()
	}
}
