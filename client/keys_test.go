package client

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/purlane/custody/internal/network/health"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
)

func TestKeyQueryIsRepeatedOnlyAfterItsAnswer(t *testing.T) {
	c := startCluster(t)
	var answerCounts [protocol.PartyCount]atomic.Int32
	for _, id := range protocol.AllParties.ListMembers() {
		c.setBehavior(protocol.NewPartySet(id), func(response *wire.ClientResponse) bool {
			list := response.GetKeys()
			if len(list.GetKeys()) == 0 || list.Keys[0].KeyId != testKeyID {
				return true
			}
			// The first answer is late, and comes from a party that does not have the key yet.
			if answerCounts[id-1].Add(1) == 1 {
				time.Sleep(6 * health.RetryInterval)
				list.Keys = nil
			}
			return true
		})
	}
	c.requireReceipt(newRequest("a"), c.signRequest(newRequest("a")))
	for i := range answerCounts {
		// A third query is possible if the party's second answer is far ahead of the others'.
		if count := answerCounts[i].Load(); count > 3 {
			t.Errorf("party %d answered %d queries for one key, expected at most 3", i+1, count)
		}
	}
}
