package client

import (
	"crypto/ed25519"
	"fmt"
	"testing"
	"time"

	"github.com/purlane/custody/internal/approval"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/assert"
)

func TestPartsOfASplitEnvelopeKeepTheirApprovals(t *testing.T) {
	c := startCluster(t)
	c.setRules(protocol.AllParties, protocol.BlockVersion5)
	c.isArchiveDown.Store(true)
	requests, leaves := make([]Request, 21), make([][32]byte, 21)
	for i := range requests {
		requests[i] = Request{RequestID: fmt.Sprint([]string{"fresh-", oldPrefix}[i%2], i), KeyID: testKeyID, Message: fmt.Append(nil, "payout ", i)}
		leaves[i] = approval.HashMessage(requests[i].Message)
	}
	clusterID := c.identities.Genesis.ClusterID()
	signed := approval.Sign(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), clusterID, time.Now().Add(time.Hour), assert.RequireValue(approval.NewTree(leaves)))
	for i := range requests {
		requests[i].Approvals = []*Approval{signed.NarrowTo([][]byte{requests[i].Message})}
	}
	waitForResults := c.startBatch(requests...)
	waitUntil(t, "the fresh part is applied", func() bool { return c.isLogged("fresh-0") })
	c.isArchiveDown.Store(false)
	for position, result := range waitForResults() {
		c.requireReceipt(requests[position], result)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.applied) < 2 {
		t.Fatalf("the parties have applied %d envelopes, expected both parts", len(c.applied))
	}
	for _, applied := range c.applied {
		envelope := applied.envelope
		evidence := approval.VerifySection(clusterID, envelope.Approvals, envelope.Requests, func(approval.PublicKey) bool { return true })
		for position := range envelope.Requests {
			if count := evidence.CountApprovers(position, []approval.PublicKey{signed.GetApprover()}, uint64(time.Now().UnixMilli())); count != 1 {
				t.Errorf("request_id %q has %d approvals in an envelope of %d requests, expected 1", envelope.Requests[position].ID, count, len(envelope.Requests))
			}
		}
	}
}

// The parties have activated the rules and set approvers since their last pongs.
func TestRequestIsNotRefusedForApprovalsThatTheClientOmitted(t *testing.T) {
	c := startCluster(t)
	c.setRules(protocol.AllParties, protocol.BlockVersion4)
	c.setBehavior(protocol.AllParties, func(response *wire.ClientResponse) bool {
		for _, refusal := range response.GetOutcome().GetRefusals() {
			refusal.Code, refusal.Cause = wire.Refusal_CODE_LIMIT_EXCEEDED, wire.Refusal_CAUSE_APPROVAL_REQUIRED
		}
		return true
	})
	request := Request{RequestID: "large", KeyID: frozenKeyID, Message: []byte("payout")}
	requireCode(t, c.signRequest(request).Err, CodeApprovalRequired)
	tree := assert.RequireValue(approval.NewTree([][32]byte{approval.HashMessage(request.Message)}))
	request.Approvals = []*Approval{approval.Sign(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), c.identities.Genesis.ClusterID(), time.Now().Add(time.Hour), tree)}
	requireCode(t, c.signRequest(request).Err, CodeUnavailable)
	c.setRules(protocol.AllParties, protocol.BlockVersion5)
	waitUntil(t, "the approval is sent", func() bool { return c.signRequest(request).Err.Code == CodeApprovalRequired })
}
