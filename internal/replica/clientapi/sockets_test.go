package clientapi

import (
	"testing"

	"github.com/purlane/custody/internal/network/transport"
)

func TestSubmittersShareASocketBudgetThatExcludesNoOperator(t *testing.T) {
	f := startFixture(t, func(server *Server) { server.sockets = transport.NewSocketBudget(func() int { return 2 }) })
	for index, label := range []string{"backend", "other", "other", "anonymous"} {
		if isServed := f.dialAs(label).exchangePing() != nil; isServed != (index != 2) {
			t.Errorf("connection %d, of %s, is served: %t, expected only connection 2 to be refused", index, label, isServed)
		}
	}
}
