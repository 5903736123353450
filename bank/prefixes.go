package bank

import (
	"bytes"
	"fmt"
	"math"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
)

// checkSubmitter returns the reason to reject a replacement that could block the payout of another submitter,
// whose authentic receipt is first. The parties refuse such a replacement only from block version 6.
// A run without a quorum knows no prefixes, as it knows no new voids.
func (v *logView) checkSubmitter(replacement *loggedPayout, first *receipt.Receipt) (reason, err error) {
	firstEntry, err := receipt.ParseRequestEntry(first.Entry)
	if err != nil || !v.hasQuorum || bytes.Equal(firstEntry.SubmitterID, replacement.entry.SubmitterID) {
		return nil, err
	}
	state, err := v.loadGovernance()
	if err != nil {
		return nil, v.abortRequests(fmt.Errorf("the parties have not proven the submitters' prefixes: %w", err))
	}
	submitter := state.GetSubmitter(string(replacement.entry.SubmitterID))
	if submitter == nil {
		return fmt.Errorf("the current log has no submitter %q", replacement.entry.SubmitterID), nil
	}
	if err := state.CheckReplacementPrefix(submitter, state.GetSubmitter(string(firstEntry.SubmitterID)), []byte(replacement.Replaces)); err != nil {
		return fmt.Errorf("submitter %q cannot replace %q: %w; have submitter %q or its successor sign any replacement", replacement.entry.SubmitterID, replacement.Replaces, err, firstEntry.SubmitterID), nil
	}
	return nil, nil
}

func (v *logView) fetchGovernance() (*governance.State, error) {
	checkpoint, err := v.fetchHead(math.MaxUint64)
	if err != nil {
		return nil, err
	}
	return v.log.FetchGovernanceState(v.ctx, checkpoint, protocol.Digest{})
}
