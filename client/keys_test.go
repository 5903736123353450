package client

import (
	"sync/atomic"
	"testing"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
)

// The first two parties never answer. The others lack the key in their first answers, so the
// receipt proves that the query was repeated emptyAnswerCount times.
func TestKeyQueryIsRepeatedOnlyAfterItsAnswer(t *testing.T) {
	const emptyAnswerCount = 6
	c := startCluster(t)
	var queryCounts [protocol.PartyCount]atomic.Int32
	for _, id := range protocol.AllParties.ListMembers() {
		c.setBehavior(protocol.NewPartySet(id), func(response *wire.ClientResponse) bool {
			list := response.GetKeys()
			if len(list.GetKeys()) > 0 && list.Keys[0].KeyId == testKeyID && queryCounts[id-1].Add(1) <= emptyAnswerCount {
				list.Keys = nil
			}
			return list == nil || !firstTwo.Contains(id)
		})
	}
	c.requireReceipt(newRequest("a"), c.signRequest(newRequest("a")))
	for _, id := range firstTwo.ListMembers() {
		if count := queryCounts[id-1].Load(); count > 1 {
			t.Errorf("%s got %d queries for one key without answering any, expected at most 1", id, count)
		}
	}
}
