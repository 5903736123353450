package client

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
)

func TestPolicyWithAnotherLogKeySendsNothing(t *testing.T) {
	c := startClusterWithTimeout(t, 2500*time.Millisecond)
	for _, party := range protocol.AllParties.ListMembers() {
		c.readiness[party-1].Store(&wire.Readiness{LogKey: make([]byte, 32)})
	}
	const expected = "the policy's log key is not the cluster's"
	waitUntil(t, "no party is ready", func() bool { return c.readMetric("custody_client_ready_parties") == 0 })
	waitUntil(t, "CheckReady names the log key", func() bool { return strings.Contains(fmt.Sprint(c.client.CheckReady()), expected) })
	requireCode(t, c.signRequest(newRequest("a")).Err, CodeUnavailable)
	if count := c.countEnvelopes(); count != 0 {
		t.Errorf("the cluster got %d envelopes, expected none", count)
	}
}

func TestTwoPartiesCannotDenyTheLogKey(t *testing.T) {
	c := startCluster(t)
	for party := range protocol.PartyID(2) {
		c.readiness[party].Store(&wire.Readiness{LogKey: make([]byte, 32)})
	}
	waitUntil(t, "five parties are ready", func() bool { return c.readMetric("custody_client_ready_parties") == protocol.Quorum })
	if err := c.client.CheckReady(); strings.Contains(fmt.Sprint(err), "log key") {
		t.Errorf("CheckReady returned %v, expected no doubt about the log key", err)
	}
	c.requireReceipt(newRequest("a"), c.signRequest(newRequest("a")))
}

func TestRevocationEndsACallThatWaitsForShares(t *testing.T) {
	c := startCluster(t)
	revoked := &wire.Readiness{SubmitterId: "backend", SubmitterRevoked: true}
	c.readiness[0].Store(revoked)
	c.readiness[1].Store(revoked)
	c.requireReceipt(newRequest("a"), c.signRequest(newRequest("a")))

	c.setBehavior(protocol.AllParties, func(response *wire.ClientResponse) bool {
		if response.GetResult() != nil {
			c.readiness[2].Store(revoked)
		}
		return response.GetResult() == nil
	})
	err := c.signRequest(newRequest("b")).Err
	// The request is logged, so a refusal would be a wrong answer.
	requireCode(t, err, CodeUnavailable)
	if message := err.Error(); !strings.Contains(message, "is revoked") || strings.Contains(message, "no verified answer within") {
		t.Errorf("the error is %q, expected the revocation and no timeout", message)
	}
}
