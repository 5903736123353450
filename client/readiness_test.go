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
	checkEndOfSubmitterKey(t, &wire.Readiness{SubmitterId: "backend", SubmitterRevoked: true}, protocol.WeakQuorum, "is revoked")
}

func TestRotationEndsACallThatWaitsForShares(t *testing.T) {
	checkEndOfSubmitterKey(t, new(wire.Readiness), protocol.Quorum, "is not the current key")
}

// checkEndOfSubmitterKey requires that readiness ends a logged call once partyCount parties send it, and no sooner.
func checkEndOfSubmitterKey(t *testing.T, readiness *wire.Readiness, partyCount int, expectedCause string) {
	c := startCluster(t)
	for index := range partyCount - 1 {
		c.readiness[index].Store(readiness)
	}
	c.requireReceipt(newRequest("a"), c.signRequest(newRequest("a")))

	c.setBehavior(protocol.AllParties, func(response *wire.ClientResponse) bool {
		if response.GetResult() != nil {
			c.readiness[partyCount-1].Store(readiness)
		}
		return response.GetResult() == nil
	})
	err := c.signRequest(newRequest("b")).Err
	// The request is logged, so a refusal would be a wrong answer.
	requireCode(t, err, CodeUnavailable)
	if message := err.Error(); !strings.Contains(message, expectedCause) || strings.Contains(message, "no verified answer within") {
		t.Errorf("the error is %q, expected %q and no timeout", message, expectedCause)
	}
}
