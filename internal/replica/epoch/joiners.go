package epoch

import (
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
)

// isPendingReplica reports whether an approved change of membership lists replicaKey.
func (e *Epoch) isPendingReplica(replicaKey ed25519.PublicKey) bool {
	_, pending := e.config.Machine.GetMemberships()
	if pending == nil {
		return false
	}
	_, found := pending.FindReplica(replicaKey)
	return found
}

// isPendingSigner reports whether an approved change of membership lists signerKey among new keys.
func (e *Epoch) isPendingSigner(signerKey ed25519.PublicKey) bool {
	_, pending := e.config.Machine.GetMemberships()
	if pending == nil || pending.HasSameKeys(e.membership) {
		return false
	}
	return slices.ContainsFunc(pending.Parties[:], func(party protocol.Party) bool { return party.SignerKey.Equal(signerKey) })
}

// servePendingReplica serves the store to a replica that is about to join. The store has
// private messages, so the connection ends if the change is cancelled or replaced.
func (e *Epoch) servePendingReplica(conn *transport.Conn) {
	go func() {
		defer conn.Close()
		for e.isPendingReplica(conn.GetPeerKey()) {
			if wait.SleepFor(conn.Context(), time.Second) != nil {
				return
			}
		}
	}()
	e.config.Transfer.Serve(conn, 0, e.config.Store)
}
