package logclient

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
)

// fetchSummary returns the epoch, the rules and the voids that result from all proposals under
// checkpoint, and possibly from later ones. It costs one request to each party, however many
// proposals the log has. Three parties have signed the result, of which one is honest.
//
// While too few parties serve summaries, it verifies every proposal instead.
func (c *Client) fetchSummary(ctx context.Context, checkpoint receipt.Checkpoint) (*governance.Summary, error) {
	summary, err := c.fetchSignedSummary(ctx, checkpoint.Size)
	if errors.Is(err, errUnsigned) {
		return c.summarizeGovernanceState(ctx, checkpoint)
	}
	return summary, err
}

// fetchSignedSummary is fetchSummary, but fails instead of reading the proposals.
func (c *Client) fetchSignedSummary(ctx context.Context, size uint64) (*governance.Summary, error) {
	origin := c.policy.Log.Name
	answers := fetchFromAll(ctx, c, func(ctx context.Context, source *party) ([]governance.Summary, error) {
		summary, err := fetchWhenPublished[governance.Summary](ctx, c, source, fmt.Sprintf("/proposals/%d?view=summary", size))
		switch {
		case err != nil:
			return nil, err
		case summary.Voids == nil:
			return nil, errUnsigned
		case !summary.IsSignedBy(c.policy.Witnesses[source.witness].Key.PublicKey, origin, size):
			return nil, fmt.Errorf("%w: the summary of size %d lacks the party's signature", ErrInvalid, size)
		}
		return []governance.Summary{summary}, nil
	})
	agreed, err := selectList(c.policy, "void", answers, func(a, b governance.Summary) bool {
		return a.Epoch == b.Epoch && a.RulesVersion == b.RulesVersion && slices.Equal(a.Voids, b.Voids)
	})
	switch {
	case err != nil:
		return nil, err
	case agreed[0].RulesVersion > protocol.MaxBlockVersion:
		return nil, fmt.Errorf("the log has %w", &protocol.UnknownRulesError{BlockVersion: agreed[0].RulesVersion})
	}
	return &agreed[0], nil
}

func (c *Client) summarizeGovernanceState(ctx context.Context, checkpoint receipt.Checkpoint) (*governance.Summary, error) {
	governanceState, err := c.ReplayGovernance(ctx, checkpoint)
	if err != nil {
		return nil, err
	}
	return &governance.Summary{Epoch: governanceState.GetMembership().Epoch, RulesVersion: governanceState.GetRulesVersion(), Voids: governanceState.ListVoids()}, nil
}
