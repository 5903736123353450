package transfer

import (
	"context"
	"testing"
	"time"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/storage"
)

// joinerStore states that its index lacks the first entry.
type joinerStore struct{ *storage.Store }

func (joinerStore) GetUnindexedPrefix() (size uint64, root [32]byte) { return 1, root }

func TestPendingJoinerNeedsFiveIndexedParties(t *testing.T) {
	indexed := newTestStore(t, 0)
	for _, test := range []struct {
		own      pendingStore
		joiners  protocol.PartySet
		expected bool
	}{
		{joinerStore{indexed}, protocol.NewPartySet(1), true},
		{joinerStore{indexed}, protocol.NewPartySet(1, 2), false},
		{indexed, protocol.NewPartySet(1, 2), true},
	} {
		// The client is party 7, so it has six peers.
		client := startClient(t, identities.Genesis, func(party protocol.PartyID, conn *transport.Conn) {
			if test.joiners.Contains(party) {
				serveStore(conn, joinerStore{indexed})
			} else {
				serveStore(conn, indexed)
			}
		})
		timeout := time.Minute
		if !test.expected {
			timeout = 200 * time.Millisecond
		}
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		if actual := client.WaitUntilNear(ctx, test.own); actual != test.expected {
			t.Errorf("WaitUntilNear is %t with the joiners %s, expected %t", actual, test.joiners, test.expected)
		}
		cancel()
	}
}
