package client

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

func (c *fakeCluster) setRules(parties protocol.PartySet, blockVersion uint32) {
	for _, id := range parties.ListMembers() {
		c.readiness[id-1].Store(&wire.Readiness{SubmitterId: "backend", RulesVersion: blockVersion})
	}
}

func startClusterWithNamespace(t *testing.T) *fakeCluster {
	c := startCluster(t)
	c.setRules(protocol.AllParties, protocol.BlockVersion5)
	return c
}

func (c *fakeCluster) requireKey(keyID string, result KeyResult) *receipt.Key {
	c.t.Helper()
	if result.Err != nil || result.Key.KeyID != keyID {
		c.t.Fatalf("got key %v and error %v, expected key %q", result.Key, result.Err, keyID)
	}
	assert.RequireNoError(c.t, c.auditor.VerifyKey(result.Key))
	return result.Key
}

func TestCreatedKeysAreProvenAndRepeatable(t *testing.T) {
	c := startClusterWithNamespace(t)
	keyIDs := []string{"key-9", "shop 1", testPrefix + "7"}
	for number := range protocol.MaxEnvelopeRequests + 1 {
		keyIDs = append(keyIDs, fmt.Sprint(testPrefix, number))
	}
	first, second := assert.RequireValue(c.client.CreateKeys(t.Context(), keyIDs)), assert.RequireValue(c.client.CreateKeys(t.Context(), keyIDs))
	requireCode(t, first[0].Err, CodeForbidden)
	requireCode(t, first[1].Err, CodeInvalidRequest)
	for position := 2; position < len(keyIDs); position++ {
		if index := c.requireKey(keyIDs[position], first[position]).Proof.Index; second[position].Key.Proof.Index != index {
			t.Fatalf("key %q has the entries %d and %d", keyIDs[position], index, second[position].Key.Proof.Index)
		}
	}
}

func TestDerivedKeysSignWithoutAQueryOfTheirOwn(t *testing.T) {
	c := startClusterWithNamespace(t)
	keyIDs := []string{testPrefix + "a", testPrefix + "b", testPrefix + "c"}
	assert.RequireValue(c.client.CreateKeys(t.Context(), keyIDs))
	var rootCounts [protocol.PartyCount]atomic.Int32
	for _, id := range protocol.AllParties.ListMembers() {
		c.setBehavior(protocol.NewPartySet(id), func(response *wire.ClientResponse) bool {
			for _, root := range response.GetKeys().GetNamespaces() {
				rootCounts[id-1].Add(1)
				if firstTwo.Contains(id) {
					root.PublicKey = testLogKey.PublicKey[:]
				}
			}
			return true
		})
	}
	first := Request{RequestID: "first", KeyID: keyIDs[0], Message: []byte("payout")}
	c.requireReceipt(first, c.signRequest(first))
	// A party answers in order, so each has then answered all earlier queries.
	var lateCount atomic.Int32
	for _, id := range protocol.AllParties.ListMembers() {
		waitUntil(t, "the party has sent the root", func() bool { return rootCounts[id-1].Load() > 0 })
	}
	c.setBehavior(protocol.AllParties, func(response *wire.ClientResponse) bool {
		lateCount.Add(int32(len(response.GetKeys().GetNamespaces())))
		return true
	})
	requests := []Request{{RequestID: "a", KeyID: keyIDs[1], Message: []byte("1")}, {RequestID: "b", KeyID: keyIDs[2], Message: []byte("2")}, {RequestID: "c", KeyID: keyIDs[1], Message: []byte("3")}, newRequest("d"), {RequestID: "e", KeyID: testPrefix + "mistyped", Message: []byte("5")}}
	results := assert.RequireValue(c.client.SignBatch(t.Context(), requests))
	for position, request := range requests[:4] {
		c.requireReceipt(request, results[position])
	}
	requireCode(t, results[4].Err, CodeUnknownKey)
	c.requireReceipt(requests[0], c.fetchReceipt("a"))
	if count := lateCount.Load(); count > 0 {
		t.Errorf("the parties sent the root %d more times, expected no query", count)
	}
}

func TestPartyCannotSubstituteAnotherActivation(t *testing.T) {
	c := startClusterWithNamespace(t)
	c.setBehavior(protocol.AllParties.Without(7), func(response *wire.ClientResponse) bool {
		if entries := response.GetResult().GetEntries(); len(entries.GetEntries()) == 2 {
			slices.Reverse(entries.Entries)
			entries.IndexDeltas = []int64{entries.IndexDeltas[0] + entries.IndexDeltas[1], -entries.IndexDeltas[1]}
		}
		return true
	})
	keyIDs := []string{testPrefix + "a", testPrefix + "b"}
	for position, result := range assert.RequireValue(c.client.CreateKeys(t.Context(), keyIDs)) {
		c.requireKey(keyIDs[position], result)
	}
}

func TestCreationWaitsForTheRoot(t *testing.T) {
	c := startClusterWithNamespace(t)
	c.mutex.Lock()
	c.pendingRootCount = 2
	c.mutex.Unlock()
	key, err := c.client.CreateKey(t.Context(), testPrefix+"a")
	c.requireKey(testPrefix+"a", KeyResult{key, AsError(err)})
}

func TestCreationWithoutARootEndsAsRetryableUnknownKey(t *testing.T) {
	c := startClusterWithTimeout(t, 2500*time.Millisecond)
	c.setRules(protocol.AllParties, protocol.BlockVersion5)
	c.mutex.Lock()
	c.pendingRootCount = math.MaxInt
	c.mutex.Unlock()
	_, err := c.client.CreateKey(t.Context(), testPrefix+"a")
	requireCode(t, AsError(err), CodeUnknownKey)
	if !AsError(err).IsRetryable() {
		t.Errorf("the error %v is final, expected a retryable one", err)
	}
}

// The repetition creates the key, so the first refusal would be false.
func TestUndecidedRepetitionOfACreationIsNotRefused(t *testing.T) {
	c := startClusterWithNamespace(t)
	c.mutex.Lock()
	c.pendingRootCount = 1
	c.mutex.Unlock()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	c.setBehavior(protocol.AllParties, func(response *wire.ClientResponse) bool {
		isCreated := response.GetOutcome() != nil && len(response.GetOutcome().Refusals) == 0
		if isCreated {
			cancel()
		}
		return !isCreated
	})
	_, err := c.client.CreateKey(ctx, testPrefix+"a")
	requireCode(t, AsError(err), CodeUnavailable)
}

// The root never comes, so only the short wait lets the parties get fewer envelopes than fit the timeout.
func TestKeyWithoutARootDelaysOtherResultsOnlyBriefly(t *testing.T) {
	c := startClusterWithNamespace(t)
	c.mutex.Lock()
	c.pendingRootCount = math.MaxInt
	c.mutex.Unlock()
	results := assert.RequireValue(c.client.CreateKeys(t.Context(), []string{"outside", testPrefix + "a"}))
	requireCode(t, results[0].Err, CodeForbidden)
	requireCode(t, results[1].Err, CodeUnknownKey)
	if count := c.countEnvelopes(); count > 5 {
		t.Errorf("the parties got %d envelopes, expected at most the 5 of one second", count)
	}
}

func TestCreationBeforeTheRulesIsRefusedWithoutAnEnvelope(t *testing.T) {
	c := startCluster(t)
	c.setRules(protocol.AllParties&^firstTwo, protocol.BlockVersion4)
	c.setRules(firstTwo, protocol.BlockVersion5)
	_, err := c.client.CreateKey(t.Context(), testPrefix+"a")
	requireCode(t, AsError(err), CodeForbidden)
	if count := c.countEnvelopes(); count != 0 || !strings.Contains(err.Error(), "not activated") {
		t.Errorf("the cluster got %d envelopes, and the error is %v", count, err)
	}
}

func TestCreationJustAfterTheActivationIsNotRefusedForOutdatedPongs(t *testing.T) {
	c := startCluster(t)
	c.setRules(protocol.AllParties, protocol.BlockVersion4)
	_, err := c.client.CreateKey(t.Context(), testPrefix+"a")
	requireCode(t, AsError(err), CodeForbidden)
	c.setRules(protocol.AllParties, protocol.BlockVersion5)
	assert.RequireValue(c.client.CreateKey(t.Context(), testPrefix+"a"))
}
