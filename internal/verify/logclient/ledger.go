package logclient

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/receipt"
)

// proposalBatchSize is the number of proposals that are fetched concurrently.
const proposalBatchSize = 64

// FetchLedger returns the submitters, grants, freezes, limits and voids under checkpoint,
// without downloading the log. It verifies the inclusion and the approvals of every
// proposal. That none is missing is what at least three parties have signed, of
// which one is honest. All keys of the ledger are pending, and it knows no spending.
func (c *Client) FetchLedger(ctx context.Context, checkpoint receipt.Checkpoint) (*governance.Ledger, error) {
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
	return checker.GetLedger(), nil
}

// VisitGovernanceEntries calls visit, in log order, with the entries under checkpoint that
// FetchLedger applies. It verifies their inclusion, and not their approvals.
func (c *Client) VisitGovernanceEntries(ctx context.Context, checkpoint receipt.Checkpoint, visit func(index uint64, entry []byte) error) error {
	indexes, err := c.fetchAgreedProposalList(ctx, checkpoint.Size, requireSignature)
	if err != nil {
		return err
	}
	for batch := range slices.Chunk(append([]uint64{0}, indexes...), proposalBatchSize) {
		runs := make([][][]byte, len(batch))
		var fetches errgroup.Group
		for i, index := range batch {
			fetches.Go(func() (err error) {
				runs[i], err = c.fetchWithFragments(ctx, checkpoint, index)
				return err
			})
		}
		if err := fetches.Wait(); err != nil {
			return err
		}
		for i, run := range runs {
			for offset, entry := range run {
				if err := visit(batch[i]+1-uint64(len(run)-offset), entry); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// fetchWithFragments returns the entry at index, after the proposal fragments that precede it.
// It reads no tiles, whose budget audits can use up. It fails at rules that this program lacks.
func (c *Client) fetchWithFragments(ctx context.Context, checkpoint receipt.Checkpoint, index uint64) (entries [][]byte, err error) {
	for offset := range index + 1 {
		entry, err := c.fetchEntry(ctx, checkpoint, index-offset)
		if err != nil {
			return nil, err
		}
		if offset == 0 {
			if err := governance.CheckKnownRules(entry); err != nil {
				return nil, err
			}
		}
		if offset > 0 && (len(entry) <= receipt.EntryHeaderSize || entry[0] != receipt.TypeProposal) {
			break
		}
		entries = slices.Insert(entries, 0, entry)
	}
	return entries, nil
}
