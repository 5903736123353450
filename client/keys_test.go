package client

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/purlane/custody/internal/network/health"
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

func TestKeyQueriesDoNotAccumulateBehindALateAnswer(t *testing.T) {
	c := startCluster(t)
	for _, id := range protocol.AllParties.ListMembers() {
		var answerCount int
		var answeredAt time.Time
		c.setBehavior(protocol.NewPartySet(id), func(response *wire.ClientResponse) bool {
			list := response.GetKeys()
			if len(list.GetKeys()) == 0 || list.Keys[0].KeyId != testKeyID {
				return true
			}
			// The first answer is late, and comes from a party that does not have the key yet.
			if answerCount++; answerCount == 1 {
				time.Sleep(6 * health.RetryInterval)
				list.Keys, answeredAt = nil, time.Now()
			}
			// A party that is ahead of the others is asked again once in each interval.
			if limit := 3 + int(time.Since(answeredAt)/health.RetryInterval); answerCount > limit {
				t.Errorf("%s answered %d queries for one key, expected at most %d", id, answerCount, limit)
			}
			return true
		})
	}
	c.requireReceipt(newRequest("a"), c.signRequest(newRequest("a")))
}
