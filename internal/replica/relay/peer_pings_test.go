package relay_test

import (
	"testing"
	"time"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/test/assert"
)

func TestPingsOfAPeerAreLimitedByRate(t *testing.T) {
	const pingCount = 150
	f, start := startFixture(t), time.Now()
	peer := f.connectPeer(2)
	for range pingCount {
		peer.Send(&wire.ClientRequest{Body: &wire.ClientRequest_Ping{Ping: true}})
		for response := new(wire.ClientResponse); response.GetPong() == nil; {
			assert.RequireNoError(t, peer.Receive(response))
		}
	}
	if elapsed := time.Since(start); elapsed < 500*time.Millisecond {
		t.Errorf("a peer got %d pongs in %v, expected a burst of 100 and then 100 a second", pingCount, elapsed)
	}
}
