package epochs_test

import (
	"crypto/ed25519"
	"errors"
	"log/slog"
	"net"
	"sync"
	"testing"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/tlog/epochs"
	"github.com/purlane/custody/test/assert"
)

// startListener returns the address of a listener that knows no epoch after the genesis.
// Without a key, it closes each connection.
func startListener(t *testing.T, key ed25519.PrivateKey) string {
	listener := assert.RequireValue(net.Listen("tcp", "127.0.0.1:0"))
	authorize := func(transport.Lane, ed25519.PublicKey) bool { return key != nil }
	listenerKey := key
	if key == nil {
		listenerKey = protocoltest.DeriveKey("down")
	}
	identity := assert.RequireValue(transport.NewIdentity(listenerKey))
	var server sync.WaitGroup
	t.Cleanup(server.Wait)
	server.Go(func() {
		identity.Serve(t.Context(), listener, slog.New(slog.DiscardHandler), authorize, func(conn *transport.Conn) { epochs.ServeProofs(conn, retired.Genesis) })
	})
	return listener.Addr().String()
}

func TestOnlyFivePartiesConfirmAnEpoch(t *testing.T) {
	ownKey, otherKey := retired.Secrets(5).ReplicaKey, successors.Secrets(5).ReplicaKey
	otherPublicKey := protocoltest.GetPublicKey(otherKey)
	// Parties 1 to 4 answer, 6 and 7 are down, and party 5 decides.
	for name, test := range map[string]struct {
		runningKey  ed25519.PrivateKey
		change      func(*protocol.Party)
		isConfirmed bool
	}{
		"running":                        {ownKey, nil, true},
		"down":                           {nil, nil, false},
		"a stranger at its address":      {otherKey, nil, false},
		"another party at its address":   {retired.Secrets(1).ReplicaKey, nil, false},
		"running with its rotated key":   {ownKey, func(p *protocol.Party) { p.ReplicaKey = otherPublicKey }, true},
		"running at its earlier address": {ownKey, func(p *protocol.Party) { p.Address = startListener(t, nil) }, true},
		"only its predecessor running":   {ownKey, func(p *protocol.Party) { p.ReplicaKey, p.Address = otherPublicKey, startListener(t, nil) }, false},
	} {
		known := new(*retired.Genesis)
		for _, id := range protocol.AllParties.ListMembers() {
			var key ed25519.PrivateKey
			if id < 5 {
				key = retired.Secrets(id).ReplicaKey
			} else if id == 5 {
				key = test.runningKey
			}
			known.GetParty(id).Address = startListener(t, key)
		}
		if test.change != nil {
			known = known.NewSuccessor(&known.Parties)
			test.change(known.GetParty(5))
		}
		latest, err := epochs.ConfirmLatest(t.Context(), known, 0)
		if latest != known || test.isConfirmed != (err == nil) || test.isConfirmed == errors.Is(err, epochs.ErrUnconfirmed) {
			t.Errorf("party 5 %s: error is %v, expected isConfirmed %t", name, err, test.isConfirmed)
		}
	}
}
