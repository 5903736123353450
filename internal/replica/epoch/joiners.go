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

// findPendingSigner returns the party for which an approved change of membership lists signerKey among new keys, or 0.
func (e *Epoch) findPendingSigner(signerKey ed25519.PublicKey) protocol.PartyID {
	_, pending := e.config.Machine.GetMemberships()
	if pending == nil || pending.HasSameKeys(e.membership) {
		return 0
	}
	return protocol.PartyID(slices.IndexFunc(pending.Parties[:], func(party protocol.Party) bool { return party.SignerKey.Equal(signerKey) }) + 1)
}

// closeUnlessPending closes conn gracePeriod after isPending has become false.
func closeUnlessPending(conn *transport.Conn, isPending func() bool, gracePeriod time.Duration) {
	defer conn.Close()
	for isPending() {
		if wait.SleepFor(conn.Context(), time.Second) != nil {
			return
		}
	}
	_ = wait.SleepFor(conn.Context(), gracePeriod)
}

// servePendingReplica serves the store to a replica that is about to join. The store has
// private messages, so the connection ends if the change is cancelled or replaced.
func (e *Epoch) servePendingReplica(conn *transport.Conn) {
	go closeUnlessPending(conn, func() bool { return e.isPendingReplica(conn.GetPeerKey()) }, 0)
	e.config.Transfer.Serve(conn, 0, e.config.Store)
}

// servePendingSigner serves the ceremony feed to a signer of the next epoch. That of another party may be
// faulty, so it has a budget, and keeps its connection only for long enough to read that its change has ended.
func (e *Epoch) servePendingSigner(conn *transport.Conn) {
	const gracePeriod = 3 * time.Second
	switch party := e.findPendingSigner(conn.GetPeerKey()); {
	case party == e.self:
		e.relay.ServePendingSigner(conn)
	case party.IsValid():
		go closeUnlessPending(conn, func() bool { return e.findPendingSigner(conn.GetPeerKey()) == party }, gracePeriod)
		e.relay.ServeOtherPendingSigner(conn, party)
	}
}
