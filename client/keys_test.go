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

// The first two parties never answer. The others lack the key in their first answers, so the
// receipt proves that the query was repeated emptyAnswerCount times.
func TestSilentPartyGetsOneKeyQuery(t *testing.T) {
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

// rewriteKeyAnswers passes rewrite each answer about the test key, with its number from 1 for that party.
func rewriteKeyAnswers(c *fakeCluster, rewrite func(id protocol.PartyID, answerCount int32, list *wire.KeyList)) {
	for _, id := range protocol.AllParties.ListMembers() {
		var answerCount atomic.Int32
		c.setBehavior(protocol.NewPartySet(id), func(response *wire.ClientResponse) bool {
			if list := response.GetKeys(); len(list.GetKeys()) > 0 && list.Keys[0].KeyId == testKeyID {
				rewrite(id, answerCount.Add(1), list)
			}
			return true
		})
	}
}

func TestPartyThatSuppliedAKeyIsNotAskedAgain(t *testing.T) {
	const emptyAnswerCount = 4
	c := startCluster(t)
	rewriteKeyAnswers(c, func(id protocol.PartyID, answerCount int32, list *wire.KeyList) {
		if firstTwo.Contains(id) && answerCount > 1 {
			t.Errorf("%s got %d queries for a key that it had supplied, expected 1", id, answerCount)
		}
		if !firstTwo.Contains(id) && answerCount <= emptyAnswerCount {
			list.Keys = nil
		}
	})
	c.requireReceipt(newRequest("a"), c.signRequest(newRequest("a")))
}

// Honest answers can differ, because a key can gain its seventh holder.
func TestPartiesAreAskedAgainWhileTheirKeysDiffer(t *testing.T) {
	c := startCluster(t)
	rewriteKeyAnswers(c, func(id protocol.PartyID, answerCount int32, list *wire.KeyList) {
		if answerCount == 1 {
			list.Keys[0].Holders = uint32(protocol.AllParties.Without(id))
		}
	})
	c.requireReceipt(newRequest("a"), c.signRequest(newRequest("a")))
}
