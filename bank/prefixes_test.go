package bank

import (
	"context"
	"slices"
	"strings"
	"testing"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/verify/logclient/logtest"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

func addSubmitter(submitterID string) governance.Operation {
	return governance.AddSubmitter(submitterID, protocoltest.GetPublicKey(protocoltest.DeriveKey(submitterID)))
}

// FetchGovernanceState gives each submitter of the log no prefix, except that "restricted" has "r-".
func (s *service) FetchGovernanceState(context.Context, receipt.Checkpoint, protocol.Digest) (*governance.State, error) {
	entries, submitterIDs := s.ListSetUpEntries(), []string{logtest.SubmitterID}
	for _, entry := range s.entries {
		if submitterID := string(parseEntry(entry).SubmitterID); !slices.Contains(submitterIDs, submitterID) {
			operations := []governance.Operation{addSubmitter(submitterID)}
			if submitterID == "restricted" {
				operations = append(operations, governance.SetPrefix(submitterID, "r-"))
			}
			entries, submitterIDs = append(entries, s.ApproveProposal(operations...)...), append(submitterIDs, submitterID)
		}
	}
	var checker governance.Checker
	for _, entry := range entries {
		if err := checker.CheckEntry(entry); err != nil {
			return nil, err
		}
	}
	return checker.GetGovernanceState(), nil
}

// The ledger of this test asks the parties' real log servers.
func TestReplacementOutsideItsSubmittersPrefixIsRejected(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		b := newService(t).createBank(t, ownBank, ownKeys)
		b.RulesVersion = protocol.BlockVersion5
		log := b.NewLog()
		log.AddEntries(b.ApproveProposal(addSubmitter("b"), governance.SetPrefix("b", "b-"), addSubmitter("unrestricted"))...)
		first := addPayout(log, logtest.SubmitterID, "a-1")
		addReplacement := func(submitterID, requestID string) uint64 {
			payout := buildPayout(requestID)
			payout.Replaces = "a-1"
			return log.AddMessage(payout.KeyID, requestID, assert.RequireValue(payout.BuildMessage()), func(entry *receipt.RequestEntry) { entry.SubmitterID = []byte(submitterID) })
		}
		indexes := []uint64{addReplacement("b", "b-1"), addReplacement("unrestricted", "u-1")}
		view := log.Publish()
		var receipts []*receipt.Receipt
		for _, index := range indexes {
			signed := view.CreateReceipt(index)
			signed.Replaced = view.CreateReceipt(first)
			receipts = append(receipts, signed)
		}
		outcomes := assert.RequireValue(b.acceptFromParties(view, receipts...))
		if !strings.Contains(outcomes[0], `submitter "b" cannot replace "a-1"`) || outcomes[1] != accepted {
			t.Errorf("outcomes are %q, expected a rejection for the prefix, and %s", outcomes, accepted)
		}
	})
}
