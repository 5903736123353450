package clientapi

import (
	"math/rand/v2"
	"testing"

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
