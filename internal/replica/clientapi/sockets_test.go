package clientapi

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/replica/relay/relaytest"
	"github.com/purlane/custody/test/assert"
)

func TestSubmittersShareASocketBudgetThatExcludesNoOperator(t *testing.T) {
	f := startFixture(t, func(server *Server) { server.sockets = transport.NewSocketBudget(func() int { return 2 }) })
	for index, label := range []string{"backend", "other", "other", "anonymous"} {
		if isServed := f.dialAs(label).exchangePing() != nil; isServed != (index != 2) {
			t.Errorf("connection %d, of %s, is served: %t, expected only connection 2 to be refused", index, label, isServed)
		}
	}
}

// Each replica sees the clients in another order, and a client needs five replicas.
func TestOldestClientsOfASubmitterAreKeptInAnyOrderOfArrival(t *testing.T) {
	f := startFixture(t)
	identities := make([]*transport.Identity, 2*maxSubmitterConnections)
	for index := range identities {
		identities[index] = relaytest.NewIdentity(t, protocoltest.DeriveKey("backend"))
	}
	clients := make([]client, len(identities))
	for _, index := range rand.New(rand.NewPCG(1, 2)).Perm(len(identities)) {
		clients[index] = client{assert.RequireValue(identities[index].Dial(t.Context(), f.endpoint, transport.LaneClient)), t}
		clients[index].exchangePing()
	}
	for index, c := range clients {
		if isServed := c.exchangePing() != nil; isServed != (index < maxSubmitterConnections) {
			t.Errorf("client %d is served: %t, expected only the oldest %d to be", index, isServed, maxSubmitterConnections)
		}
	}
}

func TestFullSocketBudgetKeepsTheSameClientsInAnyOrderOfArrival(t *testing.T) {
	const socketLimit = 7
	labels := slices.Concat(slices.Repeat([]string{"other"}, 8), slices.Repeat([]string{"backend"}, 8))
	identities := make([]*transport.Identity, len(labels))
	for index, label := range labels {
		identities[index] = relaytest.NewIdentity(t, protocoltest.DeriveKey(label))
	}
	for seed := range uint64(4) {
		f := startFixture(t, func(server *Server) { server.sockets = transport.NewSocketBudget(func() int { return socketLimit }) })
		clients := make([]client, len(identities))
		for _, index := range rand.New(rand.NewPCG(seed, 2)).Perm(len(identities)) {
			clients[index] = client{assert.RequireValue(identities[index].Dial(t.Context(), f.endpoint, transport.LaneClient)), t}
			clients[index].exchangePing()
		}
		var servedIndexes []int
		for index, c := range clients {
			if c.exchangePing() != nil {
				servedIndexes = append(servedIndexes, index)
			}
		}
		if expected := []int{0, 1, 2, 8, 9, 10, 11}; !slices.Equal(servedIndexes, expected) {
			t.Errorf("with seed %d, the clients %v are served, expected %v", seed, servedIndexes, expected)
		}
	}
}

func TestFullSocketBudgetEvictsStaleConnectionsAndRetiredKeysFirst(t *testing.T) {
	f := startFixture(t, func(server *Server) { server.sockets = transport.NewSocketBudget(func() int { return 3 }) })
	f.applyEnvelope(f.buildProposal(governance.RevokeSubmitter("other")))
	identity := relaytest.NewIdentity(t, protocoltest.DeriveKey("backend"))
	connectClient := func() client {
		c := client{assert.RequireValue(identity.Dial(t.Context(), f.endpoint, transport.LaneClient)), t}
		c.exchangePing()
		return c
	}
	retired := f.dialAs("other")
	retired.exchangePing()
	stale, clients := connectClient(), f.connectClients(2)
	if f.dialAs("other").exchangePing() != nil {
		t.Error("a retired key was admitted to the full budget, expected a refusal")
	}
	checkAllAreServed(t, append(clients, connectClient()))
	if isStaleServed, isRetiredServed := stale.exchangePing() != nil, retired.exchangePing() != nil; isStaleServed || isRetiredServed {
		t.Errorf("isStaleServed is %t and isRetiredServed is %t, expected both to be false", isStaleServed, isRetiredServed)
	}
}
