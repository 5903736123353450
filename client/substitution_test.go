package client

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/assert"
)

// A backend that took the result of a paid request for a cancellation would pay it again.
func TestFalseReadResultCancelsNoLoggedRequest(t *testing.T) {
	for name, falsify := range map[string]func(result, otherCancellation *wire.JobResult){
		"proven cancellation of another ID": func(result, otherCancellation *wire.JobResult) {
			result.Entries, result.Proof = otherCancellation.Entries, otherCancellation.Proof
		},
		"no list of messages": func(result, _ *wire.JobResult) { result.Messages = nil },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			logged := newRequest("a")
			c.requireReceipt(logged, c.signRequest(logged))
			otherCancellation := c.proveEntry(assert.RequireValue(c.client.Cancel(t.Context(), "b", testKeyID)).Cancellation.Proof.Index)
			for _, result := range c.callWhileLiarsAnswerFirst(100*time.Millisecond, func(r *wire.JobResult) { falsify(r, otherCancellation) }, keepResult, func() Result {
				outcome, err := c.client.CancelRequest(t.Context(), logged)
				if outcome.Cancellation != nil {
					err = Errorf(CodeCancelled, "the result is the cancellation in entry %d", outcome.Cancellation.Proof.Index)
				}
				return Result{outcome.Receipt, AsError(err)}
			}) {
				c.requireReceipt(logged, result)
			}
		})
	}
}

// Both requests have the same key and message, so only the ID tells their entries apart.
func TestProvenEntryOfAnotherIDYieldsNoReceipt(t *testing.T) {
	c := startCluster(t)
	c.requireReceipt(newRequest("a"), c.signRequest(newRequest("a")))
	other := c.proveEntry(assert.RequireValue(c.client.Sign(t.Context(), newRequest("b"))).Proof.Index)
	var resultCount atomic.Int32
	c.setBehavior(protocol.AllParties, rewriteProofs(func(result *wire.JobResult) {
		if resultCount.Add(1) <= 2*protocol.PayoutThreshold {
			result.Entries, result.Proof = other.Entries, other.Proof
		}
	}))
	c.requireReceipt(newRequest("a"), c.signRequest(newRequest("a")))
}

// proveEntry returns the whole entry at index, with its proof in the current tree.
func (c *fakeCluster) proveEntry(index uint64) *wire.JobResult {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	lookup := &appliedEnvelope{envelope: &protocol.Envelope{Kind: protocol.KindLookups}, indexes: map[uint32]uint64{0: index}}
	return c.proveEntries(lookup, []uint32{0}, c.cosignTree())
}
