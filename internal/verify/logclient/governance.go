package logclient

import (
	"context"
	"fmt"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/receipt"
)

// ReplayGovernance returns the submitters, grants, freezes, limits and voids under checkpoint,
// without downloading the log. It verifies the inclusion and the approvals of every
// proposal. That none is missing is what at least three parties have signed, of
// which one is honest. All keys of the governance state are pending, and it knows no spending.
func (c *Client) ReplayGovernance(ctx context.Context, checkpoint receipt.Checkpoint) (*governance.State, error) {
	var checker governance.Checker
	err := c.VisitGovernanceEntries(ctx, checkpoint, func(index uint64, entry []byte) error {
		if err := checker.CheckEntry(entry); err != nil {
			return markInvalid(fmt.Errorf("entry %d: %w", index, err))
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	if err := checker.CheckComplete(); err != nil {
		return nil, markInvalid(fmt.Errorf("the list of proposals ends with %w", err))
	}
	return checker.GetGovernanceState(), nil
}

// VisitGovernanceEntries calls visit, in log order, with the entries under checkpoint that
// ReplayGovernance applies. It verifies their inclusion, and not their approvals.
func (c *Client) VisitGovernanceEntries(ctx context.Context, checkpoint receipt.Checkpoint, visit func(index uint64, entry []byte) error) error {
	indexes, err := c.fetchAgreedProposalList(ctx, checkpoint.Size)
	if err != nil {
		return err
	}
	return c.visitRuns(ctx, checkpoint, append([]uint64{0}, indexes...), func(lastIndex uint64, run [][]byte) error {
		for offset, entry := range run {
			if err := visit(lastIndex+1-uint64(len(run)-offset), entry); err != nil {
				return err
			}
		}
		return nil
	})
}
