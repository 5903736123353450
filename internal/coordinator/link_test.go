package coordinator

import (
	"testing"

	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/network/wire"
)

func TestCommitmentsOfAPartyAreBounded(t *testing.T) {
	commitments := make([]frost.Commitment, wire.MaxSigningItems)
	for name, advance := range map[string]func(*wire.NonceCommitments){
		"new pools": func(received *wire.NonceCommitments) { received.PoolId++ },
		"one pool":  func(received *wire.NonceCommitments) { received.FirstSequence += wire.MaxSigningItems },
	} {
		party := link{queues: make(map[uint64]*commitmentQueue)}
		for received := new(wire.NonceCommitments); party.extendQueue(received, commitments) == nil; advance(received) {
			if len(party.queues) > wire.MaxPartySigners || party.countCommitments() > maxPartyCommitments+len(commitments) {
				t.Fatalf("%s: accepted %d commitments in %d pools", name, party.countCommitments(), len(party.queues))
			}
		}
	}
}
