package state_test

import (
	"errors"
	"testing"
	"time"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/suite"
)

// applyFutureBlock applies an empty block that is two days ahead, and restores the machine from its snapshot.
func (n *node) applyFutureBlock() {
	const leadMS = uint64(48 * time.Hour / time.Millisecond)
	n.timestampMS += leadMS
	n.applyEnvelopes()
	n.restoreFromSnapshot()
	n.timestampMS -= leadMS
}

func TestEmptyFutureBlockExpiresNothing(t *testing.T) {
	n := newReadyNode(t)
	refused := n.signRequests("backend", backendKey, request{"refused", "c", "message"})
	if outcome := n.applyEnvelopes(refused)[0]; len(outcome.Refusals) != 1 {
		t.Fatalf("a request without a grant has outcome %v, expected a refusal", outcome)
	}
	grant := n.wrapProposal(n.createProposal(governance.GrantKeys("backend", []string{"c"})), 5)
	n.applyFutureBlock()
	if outcome := n.FindOutcome(n.prepareEnvelope(grant)); outcome != nil {
		t.Fatalf("the proposal has outcome %v before it is ordered", outcome)
	}
	outcomes := n.applyEnvelopes(grant, refused, n.signRequests("backend", backendKey, request{"new", "c", "message"}))
	if outcomes[1].Applied || !outcomes[2].Applied || len(outcomes[2].Refusals) > 0 {
		t.Fatalf("the repeated envelope has outcome %v and the new one %v, expected only the new one to apply", outcomes[1], outcomes[2])
	}
	entry := assert.RequireValue(receipt.ParseRequestEntry(assert.RequireValue(n.store.ReadEntry(outcomes[2].Indexes[0]))))
	if entry.TimestampMS != n.timestampMS {
		t.Errorf("the entry has timestamp %d, expected %d", entry.TimestampMS, n.timestampMS)
	}
	n.auditLog()
}

func TestExpiryOutlastsADecreaseOfBlockTime(t *testing.T) {
	n := newReadyNode(t)
	proposal, correctTimeMS := n.createProposal(governance.GrantKeys("backend", []string{"c"})), n.timestampMS
	n.timestampMS = proposal.ExpiryMS
	if outcome := n.applyEnvelopes(n.wrapProposal(proposal, 5))[0]; len(outcome.Refusals) != 1 {
		t.Fatalf("the expired proposal has outcome %v, expected a refusal", outcome)
	}
	size := n.store.GetSize()
	n.timestampMS = correctTimeMS
	n.applyEnvelopes()
	n.applyEnvelopes(n.wrapProposal(proposal, 5), n.signRequests("backend", backendKey, request{"new", "a", "message"}))
	if n.store.GetSize() != size || n.GetTimestampMS() <= proposal.ExpiryMS {
		t.Errorf("the log has %d entries at time %d, expected %d at a time after %d", n.store.GetSize(), n.GetTimestampMS(), size, proposal.ExpiryMS)
	}
}

func TestEmptyFutureBlockRenewsNoLimit(t *testing.T) {
	n := newReadyNode(t)
	n.applyOperations(governance.SetLimits("", []string{"a"}, newEuroLimit(600, 1000)))
	base := n.store.GetSize()
	checkOutcome(t, n.submitRequests(newPayout("1", "a", "6.00 EUR")), base, "0")
	n.applyFutureBlock()
	checkOutcome(t, n.submitRequests(newPayout("2", "a", "6.00 EUR"), newPayout("3", "a", "4.00 EUR")), base, "limit_exceeded 1")
}

// The submitter's clock is an hour ahead too, so its payout is logged with that time.
func TestServiceResumesAfterAnEntryWithAFutureTime(t *testing.T) {
	n := newReadyNode(t)
	n.timestampMS += dayMS / 24
	n.submitRequests(request{"future", "a", "message"})
	n.timestampMS -= dayMS / 24
	n.applyEnvelopes()
	suite.ExpectFailure(t, suite.KnownBug{Name: "future-entry-time-halts"}, func() error {
		if !n.submitRequests(request{"new", "a", "message"}).Applied {
			return errors.New("an envelope with the correct time has expired")
		}
		return nil
	})
}
